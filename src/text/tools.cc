#include "text/tools.h"

#include <algorithm>
#include <array>
#include <map>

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
      std::array{"web_search", "web_search_2025_08_26", "web_search_preview", "web_search_preview_2025_03_11",
                 "file_search", "code_interpreter", "image_generation"},
      [&](const char* type) { return are_equal(tool.field("type"), type); });
}

Parsed<> add_function(const Value& tool, std::string place, CallSyntax syntax, Tools& tools) {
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

std::vector<Value> items_of(const Value& value) {
  return value.is<jinja::List>() ? value.as<jinja::List>()->items : std::vector<Value>();
}

std::string text_of(const Value& value) { return value.is<jinja::Text>() ? value.text() : ""; }

std::string paragraphs(const std::string& first, const std::string& second) {
  return first.empty() || second.empty() ? first + second : fmt::format("{}\n\n{}", first, second);
}

// Sampling is not held to a grammar, which the model only reads.
Parsed<Value> parameters_of_custom(const Value& format, const std::string& place) {
  std::string about = "The tool's whole input, as plain text.";
  if (are_equal(format.field("type"), "grammar")) {
    const std::string syntax = text_of(format.field("syntax"));
    if ((syntax != "lark" && syntax != "regex") || !format.field("definition").is<jinja::Text>())
      return refuse_field(place, "invalid_value", "needs a `definition`, and lark or regex as its `syntax`");
    about += fmt::format(" It must match this {} grammar:\n{}", syntax, format.field("definition").text());
  } else if (is_given(format) && !are_equal(format.field("type"), "text")) {
    return refuse_field(place + ".type", "invalid_value", "must be text or grammar");
  }
  return Fields{{"type", "object"},
                {"properties", Fields{{"input", Fields{{"type", "string"}, {"description", about}}}}},
                {"required", std::vector<Value>{"input"}},
                {"additionalProperties", false}};
}

class ToolReader {
 public:
  ToolReader(CallSyntax syntax, bool is_response, bool needs_call)
      : syntax_(syntax), is_response_(is_response), needs_call_(needs_call) {}

  Parsed<Tools> read(const Value& list) && {
    return add_each(list, "tools", "").map([&] { return std::move(tools_); });
  }

 private:
  Parsed<> add_each(const Value& list, const std::string& place, const std::string& space) {
    for (size_t index = 0; const Value& tool : items_of(list)) {
      if (const Parsed<> added = add(tool, fmt::format("{}[{}]", place, index++), space); !added)
        return added;
    }
    return {};
  }

  Parsed<> add(const Value& tool, const std::string& place, const std::string& space) {
    const std::string type = text_of(tool.field("type"));
    if (space.empty() && is_hosted(tool)) return {};
    if (space.empty() && type == "function") return add_shown(tool, place, {});
    if (is_response_ && space.empty() && type == "namespace") return add_namespace(tool, place);
    if (is_response_ && (type == "function" || type == "custom"))
      return check_function(tool, place).and_then([&] {
        return add_formed(tool, place, {space, type == "custom"});
      });
    return refuse_field(place + ".type", "unsupported_parameter",
                        !is_response_   ? "must be function"
                        : space.empty() ? "must be function, custom or namespace"
                                        : "must be function or custom");
  }

  Parsed<> add_namespace(const Value& space, const std::string& place) {
    return check_function(space, place).and_then([&]() -> Parsed<> {
      if (!space.field("tools").is<jinja::List>())
        return refuse_field(place + ".tools", "invalid_type", "must be a list");
      about_space_ = text_of(space.field("description"));
      const Parsed<> added = add_each(space.field("tools"), place + ".tools", space.field("name").text());
      about_space_.clear();
      return added;
    });
  }

  Parsed<> add_formed(const Value& tool, const std::string& place, const ToolForm& form) {
    const std::string name = form.shown_name(tool.field("name").text());
    if (name.size() > kMaxToolNameBytes)
      return refuse_field(
          place + ".name", "invalid_value",
          fmt::format("may have at most {} bytes together with its namespace's", kMaxToolNameBytes - 2));
    const Parsed<Value> parameters = form.is_custom
                                         ? parameters_of_custom(tool.field("format"), place + ".format")
                                         : tool.field("parameters");
    if (!parameters) return tl::unexpected(parameters.error());
    Fields function{{"name", name}};
    // A namespace is described once, in its first tool.
    if (std::string about = paragraphs(std::exchange(about_space_, {}), text_of(tool.field("description")));
        !about.empty())
      function.emplace_back("description", std::move(about));
    if (is_given(*parameters)) function.emplace_back("parameters", *parameters);
    function.emplace_back("strict", form.is_custom ? needs_call_ : is_true(tool.field("strict")));
    tools_.formed.push_back({name, form});
    return add_shown(function, place, form);
  }

  Parsed<> add_shown(const Value& function, const std::string& place, const ToolForm& form) {
    return add_function(function, place, syntax_, tools_).and_then([&]() -> Parsed<> {
      const std::string& name = tools_.demands.tools.back().name;
      const auto [earlier, is_new] = forms_.try_emplace(name, form);
      if (is_new || (form == ToolForm() && earlier->second == form)) return {};
      return refuse_field(place + ".name", "invalid_value",
                          fmt::format("and an earlier tool would both be shown to the model as {}", name));
    });
  }

  const CallSyntax syntax_;
  const bool is_response_;
  const bool needs_call_;
  Tools tools_;
  std::map<std::string, ToolForm> forms_;  // by shown name
  std::string about_space_;
};

Parsed<> apply_choice(const json& choice, Tools& tools) {
  if (choice == "auto") return {};
  Demands& demands = tools.demands;
  demands.needs_call = true;
  if (choice != "required") {
    const json* name =
        find_path(choice, find_field(choice, "function") != nullptr ? "function.name" : "name");
    const json type = name != nullptr ? choice.value("type", json()) : json();
    if (type != "function" && type != "custom")
      return refuse_field("tool_choice", "unsupported_parameter", "must be none, auto, required or one tool");
    std::map<std::string_view, ToolForm> forms;
    for (const auto& [shown_name, form] : tools.formed) forms.emplace(shown_name, form);
    std::erase_if(demands.tools, [&](const Demands::Tool& tool) {
      const ToolForm form = forms.contains(tool.name) ? forms.at(tool.name) : ToolForm();
      return *name != form.own_name(tool.name) || form.is_custom != (type == "custom");
    });
    // A choice names no namespace. So it means the tool that is in none, or else those in all of them.
    const auto is_in_a_space = [&](const Demands::Tool& tool) { return *name != tool.name; };
    if (!std::ranges::all_of(demands.tools, is_in_a_space)) std::erase_if(demands.tools, is_in_a_space);
    demands.allows_several_calls = false;
  }
  if (demands.tools.empty())
    return refuse_field("tool_choice", "invalid_value", "asks for a tool that is not in `tools`");
  return {};
}

}  // namespace

Parsed<Tools> parse_tools(const json& body, const Value& ordered, CallSyntax syntax, bool is_response) {
  const json* choice = find_field(body, "tool_choice");
  if (choice != nullptr && *choice == "none") return Tools();
  const json* given = find_field(body, "tools");
  if (given != nullptr && !given->is_array()) return refuse_field("tools", "invalid_type", "must be a list");
  if (given != nullptr && !given->empty() && syntax == CallSyntax::kNone)
    return refuse_field("tools", "unsupported_parameter",
                        "is only for a chat or response, with a model whose way of calling tools is known");
  const bool needs_call = choice != nullptr && *choice != "auto";
  return ToolReader(syntax, is_response, needs_call).read(ordered.field("tools")).and_then([&](Tools tools) {
    return (tools.shown.empty() ? true : parse_flag(body, "parallel_tool_calls", true))
        .and_then([&](bool parallel) {
          tools.demands.allows_several_calls = parallel;
          return choice != nullptr ? apply_choice(*choice, tools) : Parsed<>();
        })
        .map([&] { return std::move(tools); });
  });
}

}  // namespace moehub
