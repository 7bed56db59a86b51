#pragma once

// Values as Python writes them, and from JSON.

#include <optional>
#include <string>
#include <string_view>

#include "text/jinja/values.h"

namespace moehub::jinja {

// As str(), but nothing for an undefined value.
std::string printed(const Value& value);

// The settings of json.dumps.
struct JsonStyle {
  bool ensure_ascii = false;
  bool sort_keys = false;
  std::optional<std::string> indent;
  std::string after_item = ", ";
  std::string after_key = ": ";
};
std::string to_json(const Value& value, const JsonStyle& style = {});

// As json.loads, which keeps the order of an object's keys. Undefined if `text` is not JSON, or is past
// kMaxJsonDepth by more than `free_levels`.
Value from_json(std::string_view text, size_t free_levels = 0);

}  // namespace moehub::jinja
