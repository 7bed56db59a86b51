#include "text/turns.h"

#include <algorithm>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "text/custom_input.h"
#include "text/jinja/strings.h"

namespace moehub {
namespace {

using nlohmann::json;

// The model chose the tool, and an agent sends its result again with every later request.
constexpr std::string_view kForPictureInResult = "[A picture was left out, since you can read only text.]";

// Reads one object's fields, and keeps the first complaint.
class FieldReader {
 public:
  FieldReader(const json& object, std::string place) : object_(object), place_(std::move(place)) {
    if (!object.is_object()) outcome_ = refuse_field(place_, "invalid_type", "must be an object");
  }

  void refuse(std::string_view field, std::string_view code, std::string_view complaint) {
    if (outcome_) outcome_ = refuse_field(fmt::format("{}.{}", place_, field), code, complaint);
  }

  std::optional<std::string> text(std::string_view field) {
    const json* value = find_field(object_, field);
    if (value != nullptr && value->is_string()) return value->get<std::string>();
    if (value != nullptr) refuse(field, "invalid_type", "must be a string");
    return {};
  }

  std::string required_text(std::string_view field) {
    if (find_field(object_, field) == nullptr) refuse(field, "missing_required_parameter", "is required");
    return text(field).value_or("");
  }

  // A string, or a list of parts. A picture is refused unless there is a text to stand `for_picture`.
  std::string content(std::string_view field, std::string_view between_parts,
                      std::string_view for_picture = {}) {
    const json* parts = find_field(object_, field);
    if (parts == nullptr || parts->is_string()) return required_text(field);
    if (!parts->is_array()) refuse(field, "invalid_type", "must be a string or a list of parts");
    std::string whole;
    for (const json& part : *parts) {
      static const json kTypes{"text", "input_text", "output_text", "reasoning_text", "summary_text"};
      const json* type = find_field(part, "type");
      const json* words = find_field(part, "text");
      const std::string_view separator = &part != &parts->front() ? between_parts : "";
      if (type != nullptr && *type == "input_image" && !for_picture.empty()) {
        whole.append(separator).append(for_picture);
      } else if (type == nullptr || std::find(kTypes.begin(), kTypes.end(), *type) == kTypes.end()) {
        refuse(field, "unsupported_parameter", "may have only text parts");
      } else if (words == nullptr || !words->is_string()) {
        refuse(field, "invalid_type", "has a part whose `text` is not a string");
      } else {
        whole.append(separator).append(words->get_ref<const std::string&>());
      }
    }
    return whole;
  }

  bool has_any(std::string_view field) const {
    const json* value = find_field(object_, field);
    return value != nullptr && !value->empty() && *value != false && *value != json("");
  }

  template <typename T>
  Parsed<T> finish(T value) const {
    return outcome_.map([&] { return std::move(value); });
  }

 private:
  const json& object_;
  std::string place_;
  Parsed<> outcome_;
};

Parsed<ToolCall> parse_call(const json& call, const std::string& place) {
  const json* function = find_field(call, "function");
  if (function == nullptr)
    return refuse_field(place + ".function", "missing_required_parameter", "is required");
  FieldReader outer(call, place);
  FieldReader inner(*function, place + ".function");
  return inner
      .finish(ToolCall{outer.text("id").value_or(""), inner.required_text("name"),
                       inner.required_text("arguments")})
      .and_then([&](ToolCall parsed) { return outer.finish(std::move(parsed)); });
}

Parsed<Turn> parse_message(const json& message, const std::string& place, std::string_view between_parts) {
  FieldReader fields(message, place);
  for (const char* lacking : {"function_call", "audio", "refusal", "prefix", "partial"}) {
    if (fields.has_any(lacking)) fields.refuse(lacking, "unsupported_parameter", "is not supported");
  }
  const json* role = find_field(message, "role");
  Turn turn{role != nullptr && role->is_string() ? role->get<std::string>() : ""};
  if (turn.role == "developer") turn.role = "system";
  if (turn.role != "system" && turn.role != "user" && turn.role != "assistant" && turn.role != "tool")
    fields.refuse("role", "invalid_value", "must be system, developer, user, assistant or tool");
  TurnDetails& details = turn.details;
  details.name = fields.text("name");
  if (turn.role == "tool") {
    details.answered_call = fields.text("tool_call_id").value_or("");
    turn.id_field = place + ".tool_call_id";
  }
  for (const char* name : kReasoningNames) {
    const std::optional<std::string> given = fields.text(name);
    if (given && details.reasoning.value_or("").empty()) details.reasoning = given;
    if (given && !given->empty() && given != details.reasoning)
      fields.refuse(name, "invalid_value", "differs from the reasoning that the message has by another name");
  }
  if (fields.has_any("tool_calls")) {
    const json& calls = message.at("tool_calls");
    if (!calls.is_array() || turn.role != "assistant")
      return refuse_field(place + ".tool_calls", "invalid_type", "must be a list, in an assistant's message");
    for (const json& call : calls) {
      Parsed<ToolCall> parsed =
          parse_call(call, fmt::format("{}.tool_calls[{}]", place, details.calls.size()));
      if (!parsed) return tl::unexpected(parsed.error());
      details.calls.push_back(std::move(*parsed));
    }
  }
  // An answer with no text has null for it.
  if (turn.role != "assistant" || find_field(message, "content") != nullptr)
    turn.content = fields.content("content", between_parts);
  return fields.finish(std::move(turn));
}

}  // namespace

size_t Turn::bytes() const {
  size_t total = content.size() + details.answered_call.size() + (details.name ? details.name->size() : 0) +
                 (details.reasoning ? details.reasoning->size() : 0);
  for (const ToolCall& call : details.calls)
    total += call.id.size() + call.name.size() + call.arguments.size();
  return total;
}

Parsed<std::vector<Turn>> parse_messages(const json& messages, std::string_view between_parts) {
  return parse_turns(messages, "messages", [&](const json& message, const std::string& place) {
    return parse_message(message, place, between_parts);
  });
}

Parsed<Turn> parse_input_item(const json& item, const std::string& place, std::string_view between_parts) {
  FieldReader fields(item, place);
  const std::string type = fields.text("type").value_or("message");
  Turn turn{"assistant"};
  if (type == "reasoning") {
    const char* field = fields.has_any("content") ? "content" : "summary";
    turn.details.reasoning = fields.has_any(field) ? fields.content(field, "\n") : "";
    if (turn.details.reasoning->empty() && fields.has_any("encrypted_content"))
      fields.refuse("encrypted_content", "unsupported_parameter", "is not supported");
  } else if (type == "function_call" || type == "custom_tool_call") {
    const ToolForm form{fields.text("namespace").value_or(""), type == "custom_tool_call"};
    turn.details.calls = {{fields.required_text("call_id"), form.shown_name(fields.required_text("name")),
                           form.is_custom ? arguments_for_input(fields.required_text("input"))
                                          : fields.required_text("arguments"),
                           form}};
  } else if (type == "function_call_output" || type == "custom_tool_call_output") {
    turn = {"tool",
            fields.content("output", between_parts, kForPictureInResult),
            {.answered_call = fields.required_text("call_id"),
             .answers_custom_call = type == "custom_tool_call_output"},
            place + ".call_id"};
  } else if (type != "message") {
    fields.refuse(
        "type", "unsupported_parameter",
        "must be message, reasoning, item_reference, or a function_call or custom_tool_call or its output");
  }
  return fields.finish(std::move(turn)).and_then([&](Turn other) {
    return type == "message" ? parse_message(item, place, between_parts) : std::move(other);
  });
}

Parsed<std::vector<Turn>> parse_turns(
    const json& list, std::string_view field,
    const std::function<Parsed<Turn>(const json&, const std::string&)>& parse) {
  if (!list.is_array()) return refuse_field(field, "invalid_type", "must be a list of messages");
  if (list.empty()) return refuse_field(field, "invalid_value", "must not be empty");
  std::vector<Turn> turns;
  for (const json& item : list) {
    Parsed<Turn> turn = parse(item, fmt::format("{}[{}]", field, turns.size()));
    if (!turn) return tl::unexpected(turn.error());
    turns.push_back(std::move(*turn));
  }
  return turns;
}

std::vector<Turn> with_items_joined(std::vector<Turn> items) {
  std::vector<Turn> turns;
  for (Turn& item : items) {
    Turn* last = !turns.empty() && turns.back().role == "assistant" ? &turns.back() : nullptr;
    const bool is_message = item.details.calls.empty() || !item.content.empty();
    // A message after a plain one is another turn.
    if (last == nullptr || item.role != "assistant" || item.details.reasoning ||
        (is_message && last->details.calls.empty() && !last->is_only_reasoning())) {
      turns.push_back(std::move(item));
      continue;
    }
    last->content += item.content;
    std::ranges::move(item.details.calls, std::back_inserter(last->details.calls));
  }
  return turns;
}

void continue_last_turn(std::vector<Turn>& turns, std::vector<Turn> answer, bool began_in_reasoning) {
  constexpr std::string_view kOpening = "<think>";
  auto next = answer.begin();
  const std::string_view said = jinja::without_spaces(turns.back().content, true, false);
  if (began_in_reasoning && said.starts_with(kOpening)) {
    std::string reasoning(said.substr(kOpening.size()));
    reasoning.erase(0, reasoning.find_first_not_of('\n'));
    if (next != answer.end() && next->is_only_reasoning())
      reasoning += (next++)->details.reasoning.value_or("");
    turns.back().content.clear();
    turns.back().details.reasoning.reset();
    turns.insert(turns.end() - 1, {"assistant", "", {.reasoning = std::move(reasoning)}});
  }
  if (next != answer.end() && !next->content.empty()) turns.back().content += (next++)->content;
  std::move(next, answer.end(), std::back_inserter(turns));
}

}  // namespace moehub
