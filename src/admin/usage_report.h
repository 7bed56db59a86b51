#pragma once

#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "admin/cluster_client.h"

namespace moehub {

// Adds up each group's counts, removed ones too, from the answers of ask_every_coordinator to GET /usage:
// {"since": the earliest, "keys": {name: counts}, "total": counts, "missing": [why a group is left out]}.
nlohmann::json sum_usage(const std::vector<nlohmann::json>& answers);

// Has every other group save the counts of those that leave, and of any that left before. It can be repeated.
Result<> hand_over_usage(const std::vector<GroupId>& leaving, const ClusterClient& cluster);

// A table of that sum, heaviest user first.
std::string describe_usage(const nlohmann::json& usage);

}  // namespace moehub
