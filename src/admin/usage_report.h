#pragma once

#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace moehub {

// Adds up one answer to GET /usage from each group, out of those that ask_every_coordinator gives:
// {"since": the earliest, "keys": {name: counts}, "total": counts, "missing": [why a group is left out]}.
nlohmann::json sum_usage(const std::vector<nlohmann::json>& answers);

// A table of that sum, heaviest user first.
std::string describe_usage(const nlohmann::json& usage);

}  // namespace moehub
