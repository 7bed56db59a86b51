#include "text/response_format.h"

#include <algorithm>
#include <array>

#include <nlohmann/json.hpp>

#include "text/jinja/conversions.h"

namespace moehub {

using jinja::Value;

Value in_order(const nlohmann::json& body, std::string_view text) {
  constexpr std::array kOrdered{"tools",           "documents",  "controls", "chat_template_kwargs",
                                "response_format", "text.format"};
  if (std::ranges::none_of(kOrdered, [&](const char* path) { return find_path(body, path) != nullptr; }))
    return {};
  const Value ordered = jinja::from_json(text);
  return ordered.is_defined() ? ordered : jinja::from_json(body.dump());
}

Parsed<std::optional<Demands::Schema>> parse_response_format(const Value& ordered_body) {
  std::optional<Demands::Schema> found;
  for (const std::string field : {"response_format", "text.format"}) {
    const Value format =
        field == "text.format" ? ordered_body.field("text").field("format") : ordered_body.field(field);
    const Value type = format.field("type");
    if (!is_given(format) || are_equal(type, "text")) continue;
    if (field == "text.format" && format.is<jinja::Dictionary>() && !is_true(format)) continue;
    if (found) return refuse_field(field, "invalid_value", "cannot be used with `response_format`");
    if (are_equal(type, "json_object") && !is_given(format.field("schema"))) {
      found = {field, jinja::Fields{{"type", "object"}}};
      continue;
    }
    if (!are_equal(type, "json_schema") && !are_equal(type, "json_object"))
      return refuse_field(field + ".type", "invalid_value", "must be text, json_object or json_schema");
    const bool is_nested = is_given(format.field("json_schema"));
    found = {field + (is_nested ? ".json_schema.schema" : ".schema"),
             (is_nested ? format.field("json_schema") : format).field("schema")};
    if (!is_given(found->value))
      return refuse_field(found->field, "missing_required_parameter", "is required");
  }
  return found;
}

}  // namespace moehub
