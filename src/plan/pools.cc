#include "plan/pools.h"

#include <set>

#include "plan/planner.h"

namespace moehub {
namespace {

struct PoolKeys {
  std::string model;
  Cut cut;
  uint32_t hub_lanes = 0;
  uint32_t planned_streams = 0;

  bool operator==(const PoolKeys&) const = default;
};

PoolKeys keys_of(const ClusterConfig& config, std::optional<GroupId> group) {
  PoolKeys keys{config.model, config.cut, config.settings.hub_lanes, config.settings.planned_streams};
  const GroupConfig* own = group ? config.find_group(*group) : nullptr;
  if (own == nullptr) return keys;
  // The parts of a cut only make sense together, and only for one model.
  if (config.model_of(group) != config.model || own->cut != Cut())
    keys = {config.model_of(group), own->cut, 0, keys.planned_streams};
  if (own->hub_lanes != 0) keys.hub_lanes = own->hub_lanes;
  if (own->planned_streams != 0) keys.planned_streams = own->planned_streams;
  return keys;
}

void put_at_top_level(const PoolKeys& keys, ClusterConfig& config) {
  config.model = keys.model;
  config.cut = keys.cut;
  config.settings.hub_lanes = keys.hub_lanes;
  config.settings.planned_streams = keys.planned_streams;
}

void put_in_table(const PoolKeys& keys, GroupConfig& table) {
  table = {table.number, keys.model, keys.cut, keys.hub_lanes, keys.planned_streams, table.standby};
}

bool follows_top_level(const ClusterConfig& config, std::optional<GroupId> group) {
  return keys_of(config, group) == keys_of(config, std::nullopt);
}

}  // namespace

ClusterConfig pool_of(const ClusterConfig& config, std::optional<GroupId> group) {
  const PoolKeys keys = keys_of(config, group);
  std::set<std::optional<GroupId>> members;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kWorker && keys_of(config, node.own_group()) == keys)
      members.insert(node.own_group());
  }
  ClusterConfig pool = config;
  std::erase_if(pool.nodes, [&](const NodeConfig& node) { return !members.contains(node.own_group()); });
  pool.models.clear();
  pool.group_tables.clear();
  put_at_top_level(keys, pool);
  return pool;
}

void save_pool(const ClusterConfig& pool, ClusterConfig& config) {
  const PoolKeys keys = keys_of(pool, std::nullopt);
  for (const GroupId group : pool.groups()) {
    const GroupConfig plain{.number = group, .standby = config.is_standby(group)};
    if (const GroupConfig* own = config.find_group(group); own == nullptr || *own == plain) {
      put_at_top_level(keys, config);
    } else {
      put_in_table(keys, config.group_table(group));
    }
  }
}

void make_top_level(GroupId group, ClusterConfig& config) {
  const PoolKeys top = keys_of(config, group);
  for (const GroupId other : config.groups()) {
    const PoolKeys own = keys_of(config, other);
    put_in_table(own == top ? PoolKeys() : own, config.group_table(other));
  }
  put_at_top_level(top, config);
}

std::vector<GroupId> one_group_of_each_pool(const ClusterConfig& config) {
  std::vector<GroupId> firsts;
  for (const GroupId group : config.groups()) {
    const auto is_alike = [&](GroupId first) { return keys_of(config, first) == keys_of(config, group); };
    if (!config.workers(group).empty() && std::ranges::none_of(firsts, is_alike)) firsts.push_back(group);
  }
  return firsts;
}

Result<Layout> settle_pool(ClusterConfig& pool, const ModelConfig& model) {
  if (!pool.groups().empty()) return settle_layout(pool, model);
  if (const std::optional<Layout> fixed = settle_fixed_layout(pool, model)) return *fixed;
  pool.cut = {LayoutKind::kSpans, 1};
  return settle_pool(pool, model);
}

ClusterConfig as_run_by(const NodeConfig& node, const ClusterConfig& config, const ClusterConfig& settled) {
  ClusterConfig run = config;
  if (!follows_top_level(config, node.own_group())) std::erase_if(run.nodes, std::mem_fn(&NodeConfig::spare));
  put_at_top_level(keys_of(settled, std::nullopt), run);
  run.model = config.model;
  return run;
}

}  // namespace moehub
