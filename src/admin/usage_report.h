#pragma once

#include <map>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "admin/cluster_client.h"

namespace moehub {

// Adds up each group's counts, removed ones too, from the answers of ask_every_coordinator to GET /usage:
// {"since": the earliest, "keys": {name: counts}, "total": counts, "missing": [why a group is left out]}.
nlohmann::json sum_usage(const std::vector<nlohmann::json>& answers);

// Has the heirs save the counts of the groups that leave, and of any that left before. It can be repeated.
Result<> hand_over_usage(const std::vector<GroupId>& leaving, const std::vector<GroupId>& heirs,
                         const ClusterClient& cluster);
// The same for groups that may have been added since others left.
Result<> pass_on_removed_usage(const std::vector<GroupId>& heirs, const ClusterClient& cluster);
bool has_handed_over_usage(GroupId group, const ClusterClient& cluster);
// Bodies for POST /admin/usage, from each group's counts by its number and start.
std::vector<nlohmann::json> pieces_to_hand_over(const std::map<nlohmann::json, nlohmann::json>& counts);

// A table of that sum, heaviest user first.
std::string describe_usage(const nlohmann::json& usage);

}  // namespace moehub
