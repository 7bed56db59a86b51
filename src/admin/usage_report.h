#pragma once

#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace moehub {

// Adds up the coordinators' answers to GET /usage, as ClusterClient::ask_every_coordinator gives them:
// {"since": the earliest, "keys": {name: counts}, "total": counts, "missing": [why one did not answer]}.
nlohmann::json sum_usage(const std::vector<nlohmann::json>& answers);

// A table of that sum, heaviest user first.
std::string describe_usage(const nlohmann::json& usage);

}  // namespace moehub
