#include <memory>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "admin/worker_edits.h"
#include "base/byte_text.h"
#include "cli/command.h"

namespace moehub {
namespace {

struct WorkerArguments {
  std::string config;
  std::vector<std::string> host_line;
  NewWorker worker;
  std::string name;
};

Result<> add(WorkerArguments arguments) {
  return parse_hosts(fmt::to_string(fmt::join(arguments.host_line, " ")))
      .and_then([&](const std::vector<Host>& hosts) -> Result<NodeConfig> {
        if (hosts.size() != 1) return fail("give one HOST [rack=NAME] [site=NAME]");
        arguments.worker.host = hosts.front();
        return add_worker(arguments.config, arguments.worker);
      })
      .map([](const NodeConfig& node) {
        fmt::print("Added {} on {} {}, with {} and {} threads. `moehub deploy --package FILE` starts it.\n",
                   node.name, node.link.host,
                   node.spare ? "as a spare" : fmt::format("to group {}", node.group),
                   format_bytes(node.memory), node.threads);
      });
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<WorkerArguments>();
  app.require_subcommand(1);
  CLI::App* adding = app.add_subcommand("add", "Add a worker that is like the others, on a new host");
  adding->add_option("host", arguments->host_line, "As in the hosts file: HOST [rack=NAME] [site=NAME]")
      ->required();
  auto* group = adding->add_option("--group", arguments->worker.group, "[the one with the fewest workers]");
  adding->add_flag("--spare", arguments->worker.spare, "Keep it for any group that loses a worker")
      ->excludes(group);
  adding->add_option("--set", arguments->worker.overrides, "A key of its table: memory=56GiB, threads=16")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  CLI::App* removing =
      app.add_subcommand("remove", "Take a worker out, if the others have room for the model");
  removing->add_option("name", arguments->name, "Its name in the cluster file")->required();
  for (CLI::App* verb : {adding, removing})
    verb->add_option("--config", arguments->config, "The cluster file")->envname("MOEHUB_CONFIG")->required();
  return [=] {
    if (adding->parsed()) return add(*arguments);
    return remove_worker(arguments->config, arguments->name).map([&] {
      fmt::print("Removed {}. `moehub deploy` drains and stops it.\n", arguments->name);
    });
  };
}

const Command kWorker("worker", "Add a worker to the cluster file, or remove one", declare);

}  // namespace
}  // namespace moehub
