#include "sim/scenario.h"

#include <fmt/format.h>

#include "base/probe.h"
#include "engine/tuning/rounds.h"
#include "model/head_share.h"
#include "model/span_cache.h"
#include "plan/cost_model.h"
#include "plan/planner.h"

namespace moehub {
namespace {

void add_nodes(ClusterConfig& config, Role role, char prefix, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    const std::string name = fmt::format("{}{}", prefix, index);
    config.nodes.push_back({.name = name, .role = role, .spare = prefix == 's', .machine = name});
  }
}

// Each has workers like the home group's, so that one cut suits all.
void add_neighbour(ClusterConfig& config, GroupId group, uint32_t coordinators) {
  ClusterConfig own;
  add_nodes(own, Role::kCoordinator, 'c', coordinators);
  add_nodes(own, Role::kWorker, 'w', config.workers(kHomeGroup).size());
  for (NodeConfig& node : own.nodes) {
    node.name = node.machine = fmt::format("g{}{}", group, node.name);
    node.group = group;
    config.nodes.push_back(node);
  }
}

void give_room_to_spare(Scenario& scenario) {
  scenario.has_room_to_spare = true;
  scenario.tight_memory = scenario.short_deadline = scenario.short_retention = scenario.changing_settings =
      false;
  Settings& settings = scenario.config.settings;
  settings.planned_streams = settings.max_running_streams = settings.max_queued_streams = 100;
  settings.kept_tokens_per_s = 0;
  settings.queue_timeout = 3 * kSecond;
}

// So that lines outlast `stall_timeout`.
void crowd(Scenario& scenario, Dice& dice) {
  scenario.is_healthy = true;
  scenario.broken_machines = 0;
  scenario.most_users_in_a_burst = dice.pick({10, 40});
  scenario.tight_memory = dice.one_in(2);
}

void mix_long_and_short(Scenario& scenario, Dice& dice) {
  scenario.long_prompt_one_in = dice.pick({2, 3});
  scenario.most_users_in_a_burst = dice.pick({4, 10});
  scenario.config.settings.max_running_streams = 100;
}

// The least that the planner accepts.
void tighten_memory(ClusterConfig& config, const ModelConfig& model) {
  const auto give = [&](uint64_t bytes) {
    for (NodeConfig& node : config.nodes) node.memory = bytes;
  };
  uint64_t bytes = 8 << 10;
  for (give(bytes); !settle_layout(config, model); give(bytes)) bytes += bytes / 8;
}

// So that runners must call each other. False if the cut then does not fit.
bool cap_experts(ClusterConfig& config, const ModelConfig& model) {
  ClusterConfig capped = config;
  for (NodeConfig& node : capped.nodes) node.max_expert_share = {2, 3};
  if (!settle_layout(capped, model)) return false;
  config = capped;
  return true;
}

// As for a large head. The planner has not counted the shares of so small a one.
void split_head(Scenario& scenario, const ModelConfig& model) {
  scenario.layout.splits_head = scenario.layout.kind != LayoutKind::kPerLayer;
  for (NodeConfig& node : scenario.config.nodes)
    node.memory += scenario.layout.splits_head ? HeadShare::bytes_for(model, {0, model.vocabulary}) : 0;
}

void count_regime(const Layout& layout) {
  if (layout.kind == LayoutKind::kSpans) MOEHUB_PROBE("sim.large_experts_in_spans");
  if (layout.kind == LayoutKind::kPerLayer) MOEHUB_PROBE("sim.large_experts_per_layer");
  if (layout.kind != LayoutKind::kMixed) return;
  if (layout.spans.size() == 1) MOEHUB_PROBE("sim.large_experts_in_one_stage");
  if (layout.spans.size() > 1) MOEHUB_PROBE("sim.large_experts_in_stages");
}

}  // namespace

Scenario Scenario::draw(Dice& dice, const ModelConfig& model, ScenarioOptions options) {
  Scenario scenario;
  scenario.has_large_experts = moehub::has_large_experts(model);
  scenario.has_a_wide_team = options.has_a_wide_team;
  scenario.delay.least = dice.duration(20, 15 * kMillisecond);
  scenario.delay.jitter = scenario.delay.least * dice.pick({0, 1, 1, 4});
  scenario.link_timeout = dice.duration(300 * kMillisecond, 5 * kSecond);
  scenario.disk_latency = dice.duration(100, 20 * kMillisecond);
  scenario.long_prompt_one_in = is_heavy(model) ? dice.pick({1, 1, 3}) : dice.pick({1, 3, 20, 20});
  scenario.cancel_one_in = dice.pick({2, 5, 50});
  scenario.erase_one_in = dice.pick({2, 10, 1000, 1000});
  scenario.conversation_one_in = dice.pick({2, 10, 1000, 1000});
  scenario.api_call_one_in = dice.pick({1, 2, 5, 1000});
  scenario.most_users_in_a_burst = dice.one_in(40) ? 40 : dice.pick({2, 4, 4, 10});
  scenario.has_flex_users = dice.one_in(3);
  scenario.tight_memory = dice.one_in(5);
  scenario.short_deadline = dice.one_in(4);
  scenario.short_retention = dice.one_in(6);
  scenario.changing_settings = scenario.short_retention && dice.one_in(2);
  scenario.large_requests = dice.one_in(60);
  scenario.broken_machines = dice.one_in(10) ? dice.pick({1, 5}) : 0;
  scenario.wrong_token_one_in = dice.pick({2, 12});

  ClusterConfig& config = scenario.config;
  add_nodes(config, Role::kCoordinator, 'c', dice.pick({1, 3, 3, 3, 3, 3, 3, 3, 5, 5}));
  // A few losses make a wide team narrow again.
  const uint32_t more_workers = options.has_a_wide_team ? kMostRunnersWithoutSpokesman - 1 : 0;
  add_nodes(config, Role::kWorker, 'w', more_workers + dice.between(2, 5));
  add_nodes(config, Role::kWorker, 's', dice.one_in(6) ? 1 : 0);
  if (options.has_a_wide_team && options.groups == 0) options.groups = 1;
  const uint32_t groups = options.groups > 0 ? options.groups : dice.one_in(4) ? dice.pick({2, 2, 3}) : 1;
  for (uint32_t group = 1; group < groups; ++group) add_neighbour(config, group, dice.pick({1, 3}));
  config.cut.kind =
      dice.pick({LayoutKind::kSpans, LayoutKind::kSpans, LayoutKind::kPerLayer, LayoutKind::kMixed});
  config.cut.spans = dice.between(1, most_spans(model));
  config.cut.shards_per_layer = dice.between(1, 2);
  // The real job's layout, with its ring of shards.
  if (options.has_a_wide_team || (options.has_long_prompts && dice.one_in(2)) ||
      (scenario.has_large_experts && dice.one_in(2)))
    config.cut = {LayoutKind::kMixed, 1, dice.between(1, model.experts)};

  Settings& settings = config.settings;
  settings.hub_lanes = dice.between(1, 2);
  settings.api_lanes = 1;
  settings.cache_copies = dice.pick({2, 3, 3});
  if (dice.one_in(8)) settings.checkpoint_disk_mib = 0;
  settings.max_running_streams = dice.pick({1, 2, 100, 100});
  settings.max_queued_streams = dice.pick({0, 2, 100});
  settings.queue_timeout = kSecond;
  settings.stall_timeout = dice.duration(2 * kSecond, 6 * kSecond);
  settings.reader_grace = dice.duration(kMillisecond, 2 * kSecond);
  settings.restore_after = dice.duration(100 * kMillisecond, 3 * kSecond);
  settings.drain_time = dice.duration(10 * kMillisecond, 3 * kSecond);
  settings.rebalance_interval = dice.pick({kSecond, 30 * kSecond});
  settings.planned_streams = 1;
  // Few steps are quick enough for the last, so prompts and flex work are held back.
  settings.kept_tokens_per_s = dice.pick({0, 32, 32, 5000});
  settings.token_log_commits = dice.pick({4, 64, 4096});
  settings.max_unfinished_mib = 5;
  if (options.has_long_prompts) mix_long_and_short(scenario, dice);
  const bool is_special = options.has_long_prompts || options.has_a_wide_team;
  if (options.is_healthy || (is_special && dice.one_in(8))) crowd(scenario, dice);
  // Or too few of them would have room for the span.
  if (options.has_a_wide_team) scenario.tight_memory = false;
  if (options.has_room_to_spare) give_room_to_spare(scenario);
  if (scenario.short_deadline) settings.deadline = dice.duration(scenario.answer_time() / 4, 5 * kSecond);
  if (scenario.short_retention) settings.retention = kShortRetention;

  if (scenario.tight_memory) tighten_memory(config, model);
  scenario.small_workers = !scenario.tight_memory && dice.one_in(2) && cap_experts(config, model);
  scenario.layout = settle_layout(config, model).value();
  // As for large experts, whose placement takes other room than the planner has checked.
  scenario.layout.in_step |=
      !scenario.layout.shards.empty() && !scenario.tight_memory && !scenario.small_workers && dice.one_in(2);
  if (model.vocabulary > IdRange::kUnit) split_head(scenario, model);
  if (scenario.has_large_experts) count_regime(scenario.layout);
  return scenario;
}

ClusterConfig Scenario::config_of(GroupId group) const {
  ClusterConfig alone = config;
  std::erase_if(alone.nodes, [group](const NodeConfig& node) { return node.group != group; });
  return alone;
}

Micros Scenario::answer_time() const {
  const Micros hops = (layout.kind == LayoutKind::kSpans ? 3 : 8) + (layout.splits_head ? 6 : 0);
  return 30 * hops * (delay.least + delay.jitter / 2) + 4 * disk_latency;
}

std::string Scenario::describe() const {
  return fmt::format(
      "{} groups, {} coordinators, {} workers, {} layout, {} spans, links {} us, disks {} "
      "us{}{}{}{}{}{}{}{}{}",
      config.groups().size(), config.coordinators(0).size(), config.workers(0).size(),
      layout_name(layout.kind), layout.spans.size(), delay.least, disk_latency,
      has_large_experts ? ", large experts" : "", layout.in_step ? ", in step" : "",
      tight_memory ? ", tight memory" : "", short_deadline ? ", short deadline" : "",
      short_retention ? ", short retention" : "", changing_settings ? ", changing settings" : "",
      large_requests ? ", large requests" : "", broken_machines > 0 ? ", broken machines" : "",
      config.settings.cache_copies == 2 ? ", no spare copies" : "");
}

}  // namespace moehub
