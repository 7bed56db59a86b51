#include "plan/cut_overrides.h"

#include <algorithm>

#include "plan/cost_model.h"

namespace moehub {

Result<> apply_overrides_to_settled(ClusterConfig& config, const ModelConfig& model,
                                    const std::vector<std::string>& assignments) {
  const auto settled_kind = config.cut.kind;
  return apply_overrides(config, assignments).and_then([&]() -> Result<> {
    if (!settled_kind || config.cut.kind == settled_kind) return {};
    config.cut = {};
    if (config.settings.hub_lanes == hub_lanes_for({}, *settled_kind, model)) config.settings.hub_lanes = 0;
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
