#include "text/request_fields.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace moehub {

using nlohmann::json;

tl::unexpected<RequestError> refuse_field(std::string_view field, std::string_view code,
                                          std::string_view complaint) {
  return tl::unexpected(
      RequestError{std::string(field), std::string(code), fmt::format("`{}` {}", field, complaint)});
}

Parsed<json> parse_request_body(std::string_view text) {
  Result<json> body = parse_json_object(text, kMaxJsonValues);
  if (!body) return tl::unexpected(RequestError{"", "invalid_json", "The request " + body.error().message});
  return std::move(*body);
}

const json* find_field(const json& object, std::string_view field) {
  const auto found = object.find(field);
  return found == object.end() || found->is_null() ? nullptr : &*found;
}

const json* find_path(const json& object, std::string_view path) {
  const size_t dot = path.find('.');
  const json* value = find_field(object, path.substr(0, dot));
  return value != nullptr && dot != path.npos ? find_path(*value, path.substr(dot + 1)) : value;
}

Parsed<> refuse_any_of(const json& lacking, const json& body) {
  for (const auto& [path, neutral] : lacking.items()) {
    const json* value = find_path(body, path);
    if (value == nullptr || std::find(neutral.begin(), neutral.end(), *value) != neutral.end()) continue;
    return refuse_field(path, "unsupported_parameter",
                        neutral.empty() ? "is not supported"
                                        : fmt::format("is not supported, except as {}", neutral[0].dump()));
  }
  return {};
}

Parsed<bool> parse_flag(const json& object, std::string_view field, bool if_absent) {
  const json* value = find_field(object, field);
  if (value == nullptr) return if_absent;
  if (!value->is_boolean()) return refuse_field(field, "invalid_type", "must be true or false");
  return value->get<bool>();
}

std::optional<int64_t> whole_number(const json& value) {
  constexpr double kExactLimit = 1ULL << 53;
  if (value.is_number_unsigned()) {
    return std::min<uint64_t>(value.get<uint64_t>(), std::numeric_limits<int64_t>::max());
  }
  if (value.is_number_integer()) return value.get<int64_t>();
  if (!value.is_number_float()) return {};
  const double number = value.get<double>();
  if (number != std::trunc(number) || std::abs(number) > kExactLimit) return {};
  return static_cast<int64_t>(number);
}

Parsed<int64_t> parse_integer(const json& object, std::string_view field, int64_t least, int64_t if_absent) {
  const json* value = find_field(object, field);
  if (value == nullptr) return if_absent;
  const std::optional<int64_t> number = whole_number(*value);
  if (!number) return refuse_field(field, "invalid_type", "must be an integer");
  if (*number < least) return refuse_field(field, "invalid_value", fmt::format("must be at least {}", least));
  return *number;
}

}  // namespace moehub
