#pragma once

// Overrides for a cluster file whose cut may be settled already.

#include <string>
#include <vector>

#include "plan/cluster_config.h"

namespace moehub {

// As apply_overrides(), but a new layout opens the rest of the cut and `hub_lanes` again, since what was
// settled for the old one does not suit it.
Result<> apply_overrides_to_settled(ClusterConfig& config, const std::vector<std::string>& assignments);

bool overrides_key(const std::vector<std::string>& assignments, std::string_view key);

}  // namespace moehub
