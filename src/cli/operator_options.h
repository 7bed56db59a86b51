#pragma once

#include <cstdlib>
#include <memory>

#include <CLI/CLI.hpp>

#include "admin/cluster_client.h"

namespace moehub {

// The options of every command that calls a running cluster.
inline std::shared_ptr<ClusterAddress> add_cluster_options(CLI::App& app) {
  auto address = std::make_shared<ClusterAddress>();
  auto* url =
      app.add_option("--url", address->urls, "A coordinator's address; repeatable [http://127.0.0.1:8000]")
          ->allow_extra_args(false);
  app.add_option("--config", address->config, "A cluster file, to try each of its coordinators")
      ->envname("MOEHUB_CONFIG");
  app.add_option("--dir", address->dir, "The folder of a running `moehub up`")->excludes(url);
  app.add_option("--api-key", address->api_key, "The environment keeps it out of the process list")
      ->envname("MOEHUB_API_KEY")
      ->each([address](const std::string& key) {
        const char* usual = std::getenv("MOEHUB_API_KEY");
        address->key_is_the_only_proof = usual == nullptr || key != usual;
      });
  app.add_option("--ca-file", address->ca_file, "The certificate to trust for https")
      ->check(CLI::ExistingFile);
  return address;
}

// A command that takes a node's name, and runs `action` with a client for that node's group.
template <typename Action>
auto add_node_command(CLI::App& app, const std::shared_ptr<ClusterAddress>& address, Action action) {
  const auto node = std::make_shared<std::string>();
  app.add_option("node", *node, "Its name in the cluster file")->required();
  return [=] {
    return ClusterClient::connect(*address)
        .and_then([&](const ClusterClient& client) { return client.for_node(*node); })
        .and_then([&](const ClusterClient& group) { return action(group, *node); });
  };
}

template <typename Action>
auto add_node_command(CLI::App& app, Action action) {
  return add_node_command(app, add_cluster_options(app), std::move(action));
}

}  // namespace moehub
