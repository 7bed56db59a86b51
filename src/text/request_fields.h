#pragma once

// Reading single fields of a request's body. Null means absent.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <nlohmann/json_fwd.hpp>
#include <tl/expected.hpp>

#include "base/json_text.h"

namespace moehub {

// A parsed value takes 16 to 100 bytes, so this bounds what a body can cost.
constexpr size_t kMaxJsonValues = 1 << 18;

// Always the client's mistake: a 400. The message names the field and never quotes the prompt.
struct RequestError {
  std::string field;  // empty if the body as a whole is at fault
  // invalid_json, missing_required_parameter, invalid_type, invalid_value, unsupported_parameter or
  // context_length_exceeded
  std::string code;
  std::string message;
};

template <typename T = void>
using Parsed = tl::expected<T, RequestError>;

// The message is "`field` complaint".
tl::unexpected<RequestError> refuse_field(std::string_view field, std::string_view code,
                                          std::string_view complaint);

// A JSON object within kMaxJsonDepth and kMaxJsonValues. Its strings are valid UTF-8.
Parsed<nlohmann::json> parse_request_body(std::string_view text);

// Null if the field is absent or null.
const nlohmann::json* find_field(const nlohmann::json& object, std::string_view field);
// The same, for fields within fields, with dots between them.
const nlohmann::json* find_path(const nlohmann::json& object, std::string_view path);
// `lacking` maps each path that we do not apply to the values that change nothing. Refuses any other value.
Parsed<> refuse_any_of(const nlohmann::json& lacking, const nlohmann::json& body);
Parsed<bool> parse_flag(const nlohmann::json& object, std::string_view field, bool if_absent = false);
// Takes 5.0 for 5, as JSON Schema does. Values past the range of the result become its largest.
std::optional<int64_t> whole_number(const nlohmann::json& value);
Parsed<int64_t> parse_integer(const nlohmann::json& object, std::string_view field, int64_t least,
                              int64_t if_absent);

}  // namespace moehub
