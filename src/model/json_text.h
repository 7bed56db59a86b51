#pragma once

#include <string_view>

#include <nlohmann/json_fwd.hpp>

#include "base/result.h"

namespace moehub {

constexpr int kMaxJsonDepth = 32;

// Parses a JSON object from outside, refusing it early if it nests too deeply or has more than `max_values`
// values. The error reads on from the name of what was parsed ("is not ..."), and quotes none of it.
Result<nlohmann::json> parse_json_object(std::string_view text, size_t max_values);

}  // namespace moehub
