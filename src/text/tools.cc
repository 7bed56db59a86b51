#include "text/tools.h"

#include <algorithm>
#include <array>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "text/jinja/conversions.h"

namespace moehub {
namespace {

using jinja::Dictionary;
using jinja::Fields;
using jinja::Value;
using nlohmann::json;

Parsed<> check_function(const Value& function, const std::string& place) {
  const Value name = function.field("name");
  if (!name.is<jinja::Text>() || name.text().empty() || name.text().size() > kMaxToolNameBytes)
    return refuse_field(place + ".name", "invalid_value",
                        fmt::format("must be a string of 1 to {} bytes", kMaxToolNameBytes));
  if (is_given(function.field("description")) && !function.field("description").is<jinja::Text>())
    return refuse_field(place + ".description", "invalid_type", "must be a string");
  if (is_given(function.field("parameters")) && !function.field("parameters").is<Dictionary>())
    return refuse_field(place + ".parameters", "invalid_type", "must be an object");
  if (is_true(function.field("strict")) && !function.field("strict").is<bool>())
    return refuse_field(place + ".strict", "invalid_type", "must be true or false");
  if (is_true(function.field("defer_loading")))
    return refuse_field(place + ".defer_loading", "unsupported_parameter",
                        "is not supported, except as false");
  if (const Value callers = function.field("allowed_callers");
      is_given(callers) && !are_equal(callers, std::vector<Value>{"direct"}))
    return refuse_field(place + ".allowed_callers", "unsupported_parameter",
                        R"(is not supported, except as ["direct"])");
  return {};
}

Demands::Tool demands_of(const Value& function, bool is_strict, const std::string& place) {
  Demands::Tool tool{function.field("name").text(), {place + ".parameters"}};
  if (!is_strict) return tool;
  const Value parameters = function.field("parameters");
  tool.arguments.value = is_given(parameters) ? parameters : Fields{{"additionalProperties", false}};
  return tool;
}

// Harmony's template fails on an object's `required: true`, which says nothing about its properties, and on a
// parameter's default that is no string, beside `enum` or `oneOf`.
Value schema_for_harmony(const Value& schema, int depth = 0) {
  if (!schema.is<Dictionary>()) return schema;
  Fields fields = schema.as<Dictionary>()->fields;
  const bool has_options = is_true(schema.field("enum")) || is_true(schema.field("oneOf"));
  for (auto& [key, value] : fields) {
    if (key == "default" && depth == 1 && has_options && !value.is<jinja::Text>()) value = to_json(value);
    if (key == "required" && value.is<bool>()) value = false;
    if (key == "items") value = schema_for_harmony(value, depth + 1);
    if (key != "properties" || !value.is<Dictionary>()) continue;
    Fields properties = value.as<Dictionary>()->fields;
    for (auto& [name, property] : properties) property = schema_for_harmony(property, depth + 1);
    value = std::move(properties);
  }
  return fields;
}

// OpenAI's servers run these themselves. Agents list them unasked, and a model does without them.
bool is_hosted(const Value& tool) {
  return std::ranges::any_of(
      std::array{"web_search", "web_search_preview", "file_search", "code_interpreter", "image_generation"},
      [&](const char* type) { return are_equal(tool.field("type"), type); });
}

Parsed<> add_tool(const Value& tool, std::string place, CallSyntax syntax, Tools& tools) {
  if (!are_equal(tool.field("type"), "function"))
    return refuse_field(place + ".type", "unsupported_parameter", "must be function");
  const bool is_nested = is_given(tool.field("function"));
  const Value function = is_nested ? tool.field("function") : tool;
  if (is_nested) place += ".function";
  return check_function(function, place).map([&] {
    const bool is_strict = is_true(function.field("strict")) || are_equal(tool.field("strict"), true);
    tools.demands.tools.push_back(demands_of(function, is_strict, place));
    if (is_nested && syntax != CallSyntax::kHarmony) return tools.shown.push_back(tool);
    Fields fields = function.as<Dictionary>()->fields;
    std::erase_if(fields, [](const auto& field) {
      return field.second.is_none() || field.first == "type" || field.first == "strict";
    });
    if (syntax == CallSyntax::kHarmony) {
      // Its template fails without one.
      if (!is_given(function.field("description"))) fields.emplace_back("description", "");
      if (const Value* schema = find_in(fields, "parameters"))
        set_in(fields, "parameters", schema_for_harmony(*schema));
    }
    tools.shown.emplace_back(Fields{{"type", "function"}, {"function", std::move(fields)}});
  });
}

Parsed<> apply_choice(const json& choice, Demands& demands) {
  if (choice == "auto") return {};
  demands.needs_call = true;
  if (choice != "required") {
    const json* name =
        find_path(choice, find_field(choice, "function") != nullptr ? "function.name" : "name");
    if (name == nullptr || choice.value("type", json()) != "function")
      return refuse_field("tool_choice", "unsupported_parameter",
                          "must be none, auto, required or one function");
    std::erase_if(demands.tools, [name](const Demands::Tool& tool) { return *name != tool.name; });
    demands.allows_several_calls = false;
  }
  if (demands.tools.empty())
    return refuse_field("tool_choice", "invalid_value", "asks for a tool that is not in `tools`");
  return {};
}

std::vector<Value> items_of(const Value& value) {
  return value.is<jinja::List>() ? value.as<jinja::List>()->items : std::vector<Value>();
}

}  // namespace

Parsed<Tools> parse_tools(const json& body, const Value& ordered, CallSyntax syntax) {
  Tools tools;
  const json* choice = find_field(body, "tool_choice");
  if (choice != nullptr && *choice == "none") return tools;
  const json* given = find_field(body, "tools");
  if (given != nullptr && !given->is_array()) return refuse_field("tools", "invalid_type", "must be a list");
  if (given != nullptr && !given->empty() && syntax == CallSyntax::kNone)
    return refuse_field("tools", "unsupported_parameter",
                        "is only for a chat or response, with a model whose way of calling tools is known");
  for (size_t index = 0; const Value& tool : items_of(ordered.field("tools"))) {
    const std::string place = fmt::format("tools[{}]", index++);
    const Parsed<> added = is_hosted(tool) ? Parsed<>() : add_tool(tool, place, syntax, tools);
    if (!added) return tl::unexpected(added.error());
  }
  return (tools.shown.empty() ? true : parse_flag(body, "parallel_tool_calls", true))
      .and_then([&](bool parallel) {
        tools.demands.allows_several_calls = parallel;
        return choice != nullptr ? apply_choice(*choice, tools.demands) : Parsed<>();
      })
      .map([&] { return std::move(tools); });
}

}  // namespace moehub
