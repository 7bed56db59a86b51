#pragma once

// Python's operations on strings, for texts that may hold marked control tokens. Plain text is also found
// inside a control token, but a control token is found in no plain text, and none is ever cut.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "text/jinja/values.h"

namespace moehub::jinja {

// Removes the first character of `text`, or a mark, and returns its bytes.
std::string_view take_character(std::string_view& text);
char32_t code_point_of(std::string_view character);

int64_t count_characters(std::string_view text);
std::vector<Value> characters_of(std::string_view text);

// By Python's idea of a space.
std::string_view without_spaces(std::string_view text, bool left, bool right);
// `characters` may be undefined or none, for spaces.
std::string stripped(const std::string& text, const Value& characters, bool left, bool right);

// What of `text` a search for `wanted` sees.
std::string searched_for(const std::string& wanted, const std::string& text);
// Its place in `text`, or npos. Takes linear time, whatever both are.
size_t find_text(std::string_view text, std::string_view wanted);

// As str.split, where `separator` may be undefined or none, and a negative `most_cuts` is no limit.
std::vector<Value> split(const std::string& text, const Value& separator, int64_t most_cuts);
std::string joined(const std::vector<Value>& texts, std::string_view separator);

enum class Case : uint8_t { kLower, kUpper, kCapitalized };
// Refuses the few letters that Python turns into several, or by their neighbours.
std::string in_case(std::string_view text, Case wanted);

}  // namespace moehub::jinja
