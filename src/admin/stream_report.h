#pragma once

#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace moehub {

// Joins coordinators' answers to GET /admin/streams, or their {"error"}, into
// {"streams": [each once, the oldest first], "left_out", "errors"}.
nlohmann::json merge_stream_lists(const std::vector<nlohmann::json>& answers);

std::string describe_streams(const nlohmann::json& streams);

}  // namespace moehub
