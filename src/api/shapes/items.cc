#include "api/shapes/items.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "text/custom_input.h"

namespace moehub {

using nlohmann::json;
using enum AnswerPart::Kind;

// OpenAI takes ids of up to 40 characters, so a conversation can move there.
std::string call_id(const StreamId& id, size_t index) {
  return fmt::format("call_{}_{}", id.to_string().substr(8), index);
}

ToolForm form_of(const AnswerPart& call, const AnswerFormat& format) {
  ToolForm form = format.form_of(call.tool);
  form.is_custom &= call.is_whole_call || !format.seals_calls();
  return form;
}

Turn turn_of(const AnswerPart& part, std::string call_id, const std::optional<AnswerFormat>& format) {
  Turn turn{"assistant"};
  if (part.kind == kText) turn.content = part.text;
  if (part.kind == kReasoning) turn.details.reasoning = part.text;
  if (part.kind == kCall && format)
    turn.details.calls = {{std::move(call_id), part.tool, part.text, form_of(part, *format)}};
  return turn;
}

std::vector<Turn> items_of(const Turn& turn) {
  if (turn.role != "assistant") return {turn};
  std::vector<Turn> items;
  if (turn.details.reasoning && !turn.details.reasoning->empty())
    items.push_back({turn.role, "", {.reasoning = turn.details.reasoning}});
  if (!turn.content.empty()) items.push_back({turn.role, turn.content});
  for (const ToolCall& call : turn.details.calls) items.push_back({turn.role, "", {.calls = {call}}});
  if (items.size() < 2) return {turn};
  items.front().details.name = turn.details.name;
  return items;
}

json item_of(const Turn& turn, std::string_view name, std::string_view status) {
  const auto item = [&](std::string_view prefix, const char* type, json fields) {
    fields.update({{"id", fmt::format("{}_{}", prefix, name)}, {"type", type}, {"status", status}});
    return fields;
  };
  const TurnDetails& details = turn.details;
  if (turn.role == "tool")
    return item("fco", details.answers_custom_call ? "custom_tool_call_output" : "function_call_output",
                {{"call_id", details.answered_call}, {"output", turn.content}});
  if (details.calls.size() == 1 && turn.content.empty()) {
    const ToolCall& call = details.calls[0];
    json fields{{"call_id", call.id}, {"name", call.form.own_name(call.name)}};
    if (!call.form.space.empty()) fields["namespace"] = call.form.space;
    if (call.form.is_custom) {
      fields["input"] = CustomInput().read(call.arguments);
    } else {
      fields["arguments"] = call.arguments;
    }
    return item(item_prefix(kCall), call.form.is_custom ? "custom_tool_call" : "function_call",
                std::move(fields));
  }
  if (turn.is_only_reasoning()) {
    const json part{{"type", "reasoning_text"}, {"text", *details.reasoning}};
    return item(item_prefix(kReasoning), "reasoning",
                {{"summary", json::array()}, {"content", json::array({part})}});
  }
  json part{{"type", "input_text"}, {"text", turn.content}};
  if (turn.role == "assistant")
    part.update({{"type", "output_text"}, {"annotations", json::array()}, {"logprobs", json::array()}});
  return item(item_prefix(kText), "message",
              {{"role", turn.role}, {"content", json::array({std::move(part)})}});
}

}  // namespace moehub
