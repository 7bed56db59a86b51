#include <memory>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "admin/deployment.h"
#include "cli/command.h"
#include "node/takeovers.h"

namespace moehub {
namespace {

struct FilesArguments {
  std::string config;
  std::string host;
  bool gateway = false;
};

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<FilesArguments>();
  app.add_option("host", arguments->host, "As in a node's `link` or `machine`")->required();
  app.add_option("--config", arguments->config, "The cluster file")->envname("MOEHUB_CONFIG")->required();
  app.add_flag("--gateway", arguments->gateway, "The host runs a gateway");
  return [=] {
    return read_cluster_config(arguments->config)
        .and_then([&](const ClusterConfig& config) {
          return files_for_host(config, arguments->host, arguments->gateway)
              .map([&](std::vector<std::string> files) {
                for (const GroupId group : config.groups()) {
                  const std::filesystem::path note = takeover_file(arguments->config, group);
                  if (!arguments->gateway && std::filesystem::exists(note)) files.push_back(note);
                }
                return files;
              });
        })
        .map([&](const std::vector<std::string>& files) {
          fmt::print("{}\n{}\n", fmt::join(files, "\n"), arguments->config);
        });
  };
}

const Command kFiles("files", "List the cluster's files that one host needs, and no other secret", declare);

}  // namespace
}  // namespace moehub
