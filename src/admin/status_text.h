#pragma once

#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace moehub {

bool lists_workers(const nlohmann::json& status);

// One group's /status, for a terminal.
std::string describe_status(const nlohmann::json& status);
// A line for each of ClusterClient::group_statuses.
std::string describe_groups(const std::vector<nlohmann::json>& statuses);

}  // namespace moehub
