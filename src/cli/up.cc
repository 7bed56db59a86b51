#include <csignal>
#include <memory>

#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/override_options.h"
#include "load/local_nodes.h"
#include "model/presets.h"
#include "node/local/supervisor.h"

namespace moehub {
namespace {

// `moehub bench --fault` and `moehub chaos` restart nodes, which are then no longer our children.
void stop_restarted_nodes(const std::filesystem::path& dir) {
  const Result<LocalNodes> cluster = LocalNodes::open(dir);
  if (!cluster) return;
  for (const LocalNode& node : cluster->nodes) node.process.signal(SIGINT);
  for (const LocalNode& node : cluster->nodes) {
    if (!node.process.wait(kSecond)) kill_node(node);
  }
}

CommandAction declare(CLI::App& app) {
  const auto options = std::make_shared<LocalOptions>();
  app.add_option("--dir", options->dir, "The cluster's folder. If it holds a cluster, that one comes back")
      ->required();
  auto* preset = app.add_option("--preset", options->presets, "A synthetic model. Repeat it to serve several")
                     ->check(CLI::IsMember(preset_names()))
                     ->default_str("fernhollow");
  app.add_option("--model", options->models, "A model folder. Likewise")->excludes(preset);
  // Off, since 4 is another model. Turn it on when memory or its bandwidth is short: journal/arithmetic-4.md.
  app.add_option("--expert-bits", options->expert_bits, "4 halves the memory of a preset's experts")
      ->check(CLI::IsMember({4, 8}))
      ->default_str("8");
  app.add_option("--workers", options->workers, "In all")->check(CLI::Range(1, 4096))->default_str("15");
  app.add_option("--coordinators", options->coordinators, "In each group")
      ->check(CLI::IsMember({1, 3, 5}))
      ->default_str("3");
  app.add_option("--groups", options->groups, "Each has its own coordinators and workers")
      ->check(CLI::Range(1, 1024))
      ->default_str("1 a model");
  app.add_option("--spares", options->spares, "More workers, for any group that loses one")
      ->check(CLI::Range(0, 1024));
  app.add_option("--sites", options->places.sites, "Spread a new cluster's nodes over so many made-up sites")
      ->check(CLI::Range(1, 64));
  app.add_option("--racks", options->places.racks, "Likewise over racks, in each site")
      ->check(CLI::Range(1, 64));
  app.add_option("--port", options->port, "The first coordinator's; the others follow. 0 picks free ports")
      ->default_str("8000");
  app.add_flag("--keys", options->keys, "Require API keys, and put an admin's key in nodes.json");
  app.add_flag("--gateway", options->gateway, "Also run a gateway, and put gateway_url in nodes.json");
  add_override_options(app, options->overrides);
  return [options] {
    return run_local_cluster(*options).map([&] {
      stop_restarted_nodes(options->dir);
      // Its presence means that the cluster can answer.
      std::filesystem::remove(options->dir / "nodes.json");
    });
  };
}

const Command kUp("up", "Run a whole cluster on this machine", declare);

}  // namespace
}  // namespace moehub
