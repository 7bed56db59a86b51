#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "admin/deployment.h"
#include "admin/text_table.h"
#include "base/files.h"
#include "cli/command.h"
#include "model/model_folder.h"

namespace moehub {
namespace {

struct InitArguments {
  Deployment deployment;
  std::string hosts_file;
  std::string memory;
  std::string out;
};

void show_deployment(const ClusterConfig& config, const std::string& dir, const std::string& admin_key) {
  std::vector<TableRow> rows{{"NODE", "HOST", "MEMORY", "URL"}};
  for (const NodeConfig& node : config.nodes) {
    rows.push_back({node.name, node.link.host, format_bytes(node.memory), config.url_of(node)});
  }
  fmt::print("{}\nWrote the cluster's files in {}. `moehub files HOST` lists those to copy to a host.\n",
             format_table(rows), dir);
  for (const std::string& crowd : find_crowded_coordinators(config))
    fmt::print("Warning: {}, which would stop without it.\n", crowd);
  if (!config.tls_ca.empty())
    fmt::print("Clients must trust {}.\n", (std::filesystem::path(dir) / config.tls_ca).string());
  fmt::print("The admin's key, which is not stored anywhere:\n{}\n", admin_key);
}

Result<> initialise(InitArguments arguments) {
  Deployment& deployment = arguments.deployment;
  deployment.model = std::filesystem::absolute(deployment.model).lexically_normal();
  deployment.machine_memory = parse_byte_size(arguments.memory).value_or(0);
  if (deployment.machine_memory == 0) return fail("--memory must be a size such as 32GiB");
  return read_file(arguments.hosts_file, 1 << 20)
      .and_then(parse_hosts)
      .and_then([&](std::vector<Host> hosts) {
        deployment.hosts = std::move(hosts);
        return open_model(deployment.model);
      })
      .and_then([&](const ModelFolder& model) { return design_deployment(deployment, model.config); })
      .and_then([&](const ClusterConfig& config) {
        return write_deployment(config, arguments.out).map([&](const std::string& key) {
          show_deployment(config, arguments.out, key);
        });
      });
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<InitArguments>();
  Deployment& deployment = arguments->deployment;
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", arguments->hosts_file, "A file with one `HOST [rack=NAME] [site=NAME]` a line")
      ->required();
  app.add_option("--model", deployment.model, "The model folder, at the same path here and on every host")
      ->required();
  app.add_option("--memory", arguments->memory, "Each machine's memory, such as 32GiB")->required();
  app.add_option("--out", arguments->out, "The folder to write the files in")->required();
  app.add_option("--threads", deployment.threads, "That share a large batch, on each node")
      ->check(CLI::Range(1, 256));
  app.add_option("--coordinators", deployment.coordinators, "In each group")->check(CLI::IsMember({1, 3, 5}));
  app.add_option("--groups", deployment.groups, "The hosts are shared out among them")
      ->check(CLI::Range(1, 1024));
  app.add_option("--spares", deployment.spares, "Hosts kept for any group that loses a worker")
      ->check(CLI::Range(0, 1024));
  app.add_option("--data-dir", deployment.data_dir, "Each node gets a folder in it");
  app.add_option("--link-port", deployment.link_port, "A coordinator's; a worker's is the next")
      ->check(CLI::Range(1, 65534));
  app.add_option("--port", deployment.api_port, "The API's; a worker's metrics are on the next")
      ->check(CLI::Range(1, 65534));
  app.add_flag("--plain-http", deployment.plain_http,
               "No TLS: keys and prompts cross the network in the clear");
  app.add_option("--set", deployment.overrides, "Any key of the cluster file: layout=spans, w0.speed=50")
      ->type_name("KEY=VALUE");
  return [=] { return initialise(*arguments); };
}

const Command kInit("init", "Turn a list of hosts into a cluster file, its secrets and an admin's key",
                    declare);

}  // namespace
}  // namespace moehub
