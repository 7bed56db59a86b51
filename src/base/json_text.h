#pragma once

#include <cstdint>
#include <string_view>

#include <nlohmann/json_fwd.hpp>

#include "base/result.h"

namespace moehub {

constexpr int kMaxJsonDepth = 32;

// Parses a JSON object from outside, refusing it early if it nests too deeply or has more than `max_values`
// values. The error reads on from the name of what was parsed ("is not ..."), and quotes none of it.
Result<nlohmann::json> parse_json_object(std::string_view text, size_t max_values);
// The same for a line of a JSON Lines file, with any number of values.
Result<nlohmann::json> parse_json_line(std::string_view line);

// Throws a json::exception for anything but an integer from 0 up, where get() would cast a float unchecked.
uint64_t json_count(const nlohmann::json& value);

// With its quotes. `text` is valid UTF-8.
void append_json_string(std::string_view text, std::string& out);

}  // namespace moehub
