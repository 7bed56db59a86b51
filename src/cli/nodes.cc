#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "plan/cluster_config.h"

namespace moehub {
namespace {

Result<> print_data_dir(const ClusterConfig& config, const std::string& name) {
  const NodeConfig* node = config.find(name);
  if (node == nullptr) return fail("the cluster file has no node called " + name);
  fmt::print("{}\n", node->data_dir);
  return {};
}

CommandAction declare(CLI::App& app) {
  const auto file = std::make_shared<std::string>("/etc/moehub/cluster.toml");
  const auto name = std::make_shared<std::string>();
  app.add_option("--config", *file, "The cluster file")->envname("MOEHUB_CONFIG")->capture_default_str();
  const auto* data_dir =
      app.add_option("--data-dir-of", *name, "Print only this node's data_dir; run it on its host");
  return [=] {
    return read_cluster_config(*file).and_then([&](const ClusterConfig& config) -> Result<> {
      if (*data_dir) return print_data_dir(config, *name);
      for (const NodeConfig& node : config.nodes) fmt::print("{} {}\n", node.link.host, node.name);
      return {};
    });
  };
}

const Command kNodes("nodes", "List the host and name of every node in the cluster file", declare);

}  // namespace
}  // namespace moehub
