#include "text/tools.h"

#include <set>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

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
  return {};
}

Demands::Tool demands_of(const Value& function, const std::string& place) {
  Demands::Tool tool{function.field("name").text(), {place + ".parameters"}};
  if (!is_true(function.field("strict"))) return tool;
  const Value parameters = function.field("parameters");
  tool.arguments.value = is_given(parameters) ? parameters : Fields{{"additionalProperties", false}};
  return tool;
}

Parsed<> add_tool(const Value& tool, std::string place, CallSyntax syntax, Tools& tools) {
  if (!are_equal(tool.field("type"), "function"))
    return refuse_field(place + ".type", "unsupported_parameter", "must be function");
  const bool is_nested = is_given(tool.field("function"));
  const Value function = is_nested ? tool.field("function") : tool;
  if (is_nested) place += ".function";
  return check_function(function, place).map([&] {
    tools.demands.tools.push_back(demands_of(function, place));
    // Harmony's template fails without a description.
    const bool needs_description = syntax == CallSyntax::kHarmony && !is_given(function.field("description"));
    if (is_nested && !needs_description) return tools.shown.push_back(tool);
    Fields fields = function.as<Dictionary>()->fields;
    std::erase_if(fields, [](const auto& field) {
      return field.second.is_none() || field.first == "type" || field.first == "strict";
    });
    if (needs_description) fields.emplace_back("description", "");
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

// Adds "" where the schema names no type.
void add_types(const Value& schema, std::set<std::string>& types) {
  const Value type = schema.field("type");
  for (const Value& name : type.is<jinja::Text>() ? std::vector{type} : items_of(type))
    types.insert(name.is<jinja::Text>() ? name.text() : "");
  if (type.is_defined()) return;
  const std::vector<Value> others =
      items_of(schema.field(is_given(schema.field("anyOf")) ? "anyOf" : "oneOf"));
  const std::vector<Value> values = items_of(schema.field("enum"));
  for (const Value& other : others) add_types(other, types);
  for (const Value& value : values)
    types.insert(value.is<jinja::Text>() ? "string" : value.is_none() ? "null" : "");
  if (others.empty() && values.empty()) types.insert("");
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
  for (const Value& tool : items_of(ordered.field("tools"))) {
    const Parsed<> added = add_tool(tool, fmt::format("tools[{}]", tools.shown.size()), syntax, tools);
    if (!added) return tl::unexpected(added.error());
  }
  return (tools.shown.empty() ? true : parse_flag(body, "parallel_tool_calls", true))
      .and_then([&](bool parallel) {
        tools.demands.allows_several_calls = parallel;
        return choice != nullptr ? apply_choice(*choice, tools.demands) : Parsed<>();
      })
      .map([&] { return std::move(tools); });
}

std::vector<AnswerFormat::TextParameter> text_parameters_of(const std::vector<Value>& tools) {
  std::vector<AnswerFormat::TextParameter> parameters;
  for (const Value& tool : tools) {
    const Value function = tool.field("function");
    const Value properties = function.field("parameters").field("properties");
    if (!properties.is<Dictionary>()) continue;
    for (const auto& [name, schema] : properties.as<Dictionary>()->fields) {
      std::set<std::string> types;
      add_types(schema, types);
      const bool may_be_null = types.erase("null") > 0;
      if (types == std::set<std::string>{"string"})
        parameters.push_back({function.field("name").text(), name, may_be_null});
    }
  }
  return parameters;
}

}  // namespace moehub
