#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "plan/cluster_config.h"

namespace moehub {
namespace {

CommandAction declare(CLI::App& app) {
  const auto file = std::make_shared<std::string>();
  app.add_option("--config", *file, "The cluster file")->envname("MOEHUB_CONFIG")->required();
  return [=] {
    return read_cluster_config(*file).map([](const ClusterConfig& config) {
      for (const NodeConfig& node : config.nodes) fmt::print("{} {}\n", node.link.host, node.name);
    });
  };
}

const Command kNodes("nodes", "List the host and name of every node in the cluster file", declare);

}  // namespace
}  // namespace moehub
