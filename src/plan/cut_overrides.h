#pragma once

// Overrides for a cluster file whose cut may be settled already.

#include <string>
#include <vector>

#include "model/config.h"
#include "plan/cluster_config.h"

namespace moehub {

// As apply_overrides(), but a new layout opens the rest of the cut again, since what was settled for the old
// one does not suit it. So it does `hub_lanes`, if that is the old one's default.
Result<> apply_overrides_to_settled(ClusterConfig& config, const ModelConfig& model,
                                    const std::vector<std::string>& assignments);

bool overrides_key(const std::vector<std::string>& assignments, std::string_view key);

}  // namespace moehub
