#include <array>
#include <cstdlib>
#include <filesystem>
#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "admin/plan_report.h"
#include "base/edit_lock.h"
#include "cli/command.h"
#include "cli/override_options.h"
#include "import/architecture.h"
#include "model/model_folder.h"
#include "model/presets.h"
#include "plan/cut_overrides.h"
#include "plan/group_edits.h"
#include "plan/planner.h"
#include "plan/pools.h"

namespace moehub {
namespace {

constexpr uint64_t kServerMemory = uint64_t{256} << 30;
constexpr uint32_t kServerThreads = 64;

struct PlanArguments {
  std::string config;
  std::string preset;
  std::optional<uint32_t> expert_bits;
  std::string model;
  std::string checkpoint;
  uint32_t workers = 15;
  std::optional<GroupId> group;
  std::vector<std::string> overrides;
  bool json = false;
  bool write = false;
};

// The other overrides come later, since stand-in nodes depend on the model.
Result<ModelConfig> model_for(const PlanArguments& arguments, ClusterConfig config, GroupId group) {
  for (const std::string& assignment : arguments.overrides) std::ignore = apply_override(config, assignment);
  const std::string listed = std::filesystem::path(arguments.config).parent_path() / config.model_of(group);
  const std::string& folder = arguments.model.empty() ? listed : arguments.model;
  if (!arguments.preset.empty()) return find_preset(arguments.preset, 0, arguments.expert_bits.value_or(8));
  if (!arguments.checkpoint.empty())
    return read_architecture(arguments.checkpoint, {.expert_bits = arguments.expert_bits})
        .map([](const Architecture& read) { return read.config; });
  if (folder.empty()) return find_preset("fernhollow");
  return open_model(folder).map([](const ModelFolder& model) { return model.config; });
}

// As `up` makes them. But a checkpoint is sized for real servers, whose experts only their memory limits.
std::vector<NodeConfig> stand_in_nodes(const PlanArguments& arguments, const ModelConfig& model) {
  const uint32_t workers = arguments.workers;
  const NodeConfig usual = arguments.checkpoint.empty()
                               ? NodeConfig{.max_expert_share = stand_in_expert_share(model, workers)}
                               : NodeConfig{.memory = kServerMemory, .threads = kServerThreads};
  std::vector<NodeConfig> nodes;
  nodes.reserve(3 + workers);
  for (int i = 0; i < 3; ++i)
    nodes.push_back({.name = fmt::format("c{}", i),
                     .role = Role::kCoordinator,
                     .memory = usual.memory,
                     .threads = usual.threads});
  for (uint32_t i = 0; i < workers; ++i) nodes.emplace_back(usual).name = fmt::format("w{}", i);
  return nodes;
}

// A cut that is changed is written whole, or the next edit of the workers could change it again.
Result<> write_overrides(const PlanArguments& arguments, const ModelConfig& model, GroupId group) {
  const bool names_cut =
      std::ranges::any_of(std::array{"layout", "spans", "shards_per_layer"}, [&](const char* key) {
        return overrides_key(arguments.overrides, key) ||
               overrides_key(arguments.overrides, fmt::format("group{}.{}", group, key));
      });
  return read_cluster_config(arguments.config, Paths::kAsWritten).and_then([&](ClusterConfig config) {
    const ClusterConfig before = config;
    return apply_overrides_to_settled(config, model, arguments.overrides)
        .and_then([&]() -> Result<> {
          if (!names_cut) return {};
          ClusterConfig pool = pool_of(config, group);
          return settle_layout(pool, model).map([&](const Layout&) { save_pool(pool, config); });
        })
        .and_then([&] { return parse_cluster_config(format_cluster_config(config), arguments.config); })
        .and_then([&](const ClusterConfig&) {
          // Reading gives each folder one spelling.
          return parse_cluster_config(format_cluster_config(config), arguments.config, Paths::kAsWritten);
        })
        .and_then([&](ClusterConfig edited) {
          let_aliases_follow_groups(before, edited);
          return write_cluster_config(edited, arguments.config);
        });
  });
}

Result<> show_plan(const PlanArguments& arguments) {
  const Result<Descriptor> lock = arguments.write ? lock_for_editing(arguments.config) : Descriptor();
  if (!lock) return tl::unexpected(lock.error());
  Result<ClusterConfig> config =
      arguments.config.empty() ? ClusterConfig() : read_cluster_config(arguments.config);
  if (!config) return tl::unexpected(config.error());
  const GroupId group =
      arguments.config.empty() ? 0 : arguments.group.value_or(one_group_of_each_pool(*config).front());
  const Result<ModelConfig> model = model_for(arguments, *config, group);
  if (!model) return tl::unexpected(model.error());
  if (arguments.config.empty()) config->nodes = stand_in_nodes(arguments, *model);
  return apply_overrides_to_settled(*config, *model, arguments.overrides)
      .and_then([&]() -> Result<nlohmann::ordered_json> {
        if (config->workers(group).empty()) return fail(fmt::format("group {} has no workers", group));
        return plan_report(pool_of(*config, group), *model);
      })
      .and_then([&](const nlohmann::ordered_json& report) {
        fmt::print("{}", arguments.json ? report.dump(2) + "\n" : describe_plan(report));
        return arguments.write ? write_overrides(arguments, *model, group) : Result<>();
      });
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<PlanArguments>();
  auto* config = app.add_option("--config", arguments->config,
                                "A cluster file [$MOEHUB_CONFIG, unless a model or --workers is given; else "
                                "the cluster that `up` makes]");
  auto* preset = app.add_option("--preset", arguments->preset, "A synthetic model [fernhollow]");
  app.add_option("--expert-bits", arguments->expert_bits,
                 "Of a preset's or a checkpoint's experts [as for synth or import]")
      ->check(CLI::IsMember({4, 8}));
  auto* model = app.add_option("--model", arguments->model, "A model folder")->excludes(preset);
  auto* checkpoint =
      app.add_option("--checkpoint", arguments->checkpoint,
                     "A Hugging Face folder with just its config.json; nodes get 64 threads and 256GiB")
          ->excludes(preset)
          ->excludes(model);
  auto* workers = app.add_option("--workers", arguments->workers, "In one group [15]")
                      ->check(CLI::Range(1, 4096))
                      ->excludes(config);
  app.add_option("--group", arguments->group, "Plan this group's model and cut [the first with workers]");
  add_override_options(app, arguments->overrides);
  app.add_flag("--write", arguments->write, "Save the changes in the cluster file")
      ->excludes(model)
      ->excludes(checkpoint)
      ->excludes(preset);
  app.add_flag("--json", arguments->json, "For scripts");
  return [=]() -> Result<> {
    const char* usual = std::getenv("MOEHUB_CONFIG");
    const bool describes_another = *workers || *preset || *model || *checkpoint;
    if (usual != nullptr && !*config && !describes_another) arguments->config = usual;
    if (arguments->config.empty() && (arguments->write || arguments->group))
      return fail("--write and --group need a cluster file: give --config");
    if (arguments->expert_bits && !*preset && !*checkpoint)
      return fail("--expert-bits requires --preset or --checkpoint");
    return show_plan(*arguments);
  };
}

const Command kPlan("plan", "Show where the model would go and how fast it should run", declare);

}  // namespace
}  // namespace moehub
