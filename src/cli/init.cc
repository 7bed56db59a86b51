#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "admin/text_table.h"
#include "cli/command.h"
#include "cli/deployment_options.h"

namespace moehub {
namespace {

struct InitArguments {
  DeploymentOptions hosts;
  std::vector<std::string> gateways;
  std::string out;
};

void show_deployment(const ClusterConfig& config, const std::string& dir, const std::string& admin_key) {
  std::vector<TableRow> rows{{"NODE", "HOST", "MEMORY", "URL"}};
  for (const NodeConfig& node : config.nodes) {
    rows.push_back({node.name, node.link.host, format_bytes(node.memory), config.url_of(node)});
  }
  fmt::print(
      "{}\nWrote the cluster's files in {}. `moehub deploy` takes them to the hosts, and starts the nodes.\n",
      format_table(rows), dir);
  fmt::print(
      "One host must have the model in {}. The others fetch what they need into that folder, so their\n"
      "nodes must be able to make or write it, as the package's can below /srv/moehub.\n",
      config.model);
  for (const std::string& crowd : find_crowded_coordinators(config))
    fmt::print("Warning: {}, which would stop without it.\n", crowd);
  if (!config.tls_ca.empty())
    fmt::print("Clients must trust {}.\n", (std::filesystem::path(dir) / config.tls_ca).string());
  fmt::print("The admin's key, which is not stored anywhere:\n{}\n", admin_key);
}

Result<> initialise(InitArguments arguments) {
  return arguments.hosts.design().and_then([&](const ClusterConfig& config) {
    if (arguments.gateways.empty()) arguments.gateways = {config.nodes.front().link.host};
    return write_deployment(config, arguments.gateways, arguments.out).map([&](const std::string& key) {
      show_deployment(config, arguments.out, key);
    });
  });
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<InitArguments>();
  arguments->hosts.add_to(app);
  app.add_option("--out", arguments->out, "The folder to write the files in")->required();
  app.add_option("--gateway", arguments->gateways,
                 "A host for a gateway; repeatable [the first coordinator's]")
      ->default_str("")
      ->type_name("HOST");
  app.add_option("--spares", arguments->hosts.deployment.spares,
                 "Hosts kept for any group that loses a worker")
      ->check(CLI::Range(0, 1024));
  return [=] { return initialise(*arguments); };
}

const Command kInit("init", "Turn a list of hosts into a cluster file, its secrets and an admin's key",
                    declare);

}  // namespace
}  // namespace moehub
