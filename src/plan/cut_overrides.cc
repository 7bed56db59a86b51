#include "plan/cut_overrides.h"

#include <algorithm>

#include "plan/cost_model.h"

namespace moehub {

Result<> apply_overrides_to_settled(ClusterConfig& config, const ModelConfig& model,
                                    const std::vector<std::string>& assignments) {
  const ClusterConfig before = config;
  const auto reopen = [&](const Cut& settled, Cut& cut, uint32_t& hub_lanes) {
    if (!settled.kind || cut.kind == settled.kind) return false;
    cut = {};
    if (hub_lanes == hub_lanes_for({}, *settled.kind, model)) hub_lanes = 0;
    return true;
  };
  return apply_overrides(config, assignments).and_then([&]() -> Result<> {
    bool reopened = reopen(before.cut, config.cut, config.settings.hub_lanes);
    for (size_t i = 0; i < before.group_tables.size(); ++i)
      reopened |=
          reopen(before.group_tables[i].cut, config.group_tables[i].cut, config.group_tables[i].hub_lanes);
    if (!reopened) return {};
    return apply_overrides(config, assignments);
  });
}

bool overrides_key(const std::vector<std::string>& assignments, std::string_view key) {
  return std::ranges::any_of(assignments, [&](std::string_view assignment) {
    const std::string_view name = assignment.substr(0, assignment.find('='));
    return name == key || name == "settings." + std::string(key);
  });
}

}  // namespace moehub
