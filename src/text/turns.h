#pragma once

// A conversation's turns, as both APIs give them.

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "text/request_fields.h"
#include "text/tool_form.h"

namespace moehub {

struct ToolCall {
  std::string id;
  std::string name;       // as the model is shown it
  std::string arguments;  // JSON, unless the answer that made the call was cut short or malformed
  ToolForm form;

  bool operator==(const ToolCall&) const = default;
};

struct TurnDetails {
  std::optional<std::string> name;
  std::optional<std::string> reasoning;
  std::vector<ToolCall> calls;
  std::string answered_call;  // the call's id, in a tool's turn
  bool answers_custom_call = false;

  bool operator==(const TurnDetails&) const = default;
};

struct Turn {
  std::string role;  // system, user, assistant or tool
  std::string content;
  TurnDetails details;
  // What the request calls a result's `answered_call`. Empty in a saved conversation, which cannot be mended.
  std::string id_field;
  bool was_truncated = false;       // by an earlier response, so a prompt has it only if there is room
  bool ends_leading_turns = false;  // so it is no leading system message, though truncation has put it next

  bool is_only_reasoning() const { return details.reasoning && content.empty() && details.calls.empty(); }
  size_t bytes() const;
};

// What clients call a message's reasoning.
constexpr const char* kReasoningNames[] = {"reasoning_content", "reasoning", "thinking"};

// A chat's. `between_parts` joins the parts of a message's content.
Parsed<std::vector<Turn>> parse_messages(const nlohmann::json& messages, std::string_view between_parts);
// A message, reasoning, a call or its output, in a response's `input`. `place` is its name in the
// request, such as input[2].
Parsed<Turn> parse_input_item(const nlohmann::json& item, const std::string& place,
                              std::string_view between_parts);

// A list that is not empty, each item by `parse`.
Parsed<std::vector<Turn>> parse_turns(
    const nlohmann::json& list, std::string_view field,
    const std::function<Parsed<Turn>(const nlohmann::json& item, const std::string& place)>& parse);

// Responses has an item each for an answer's reasoning, text and calls. To a template they are one turn.
std::vector<Turn> with_items_joined(std::vector<Turn> items);

// Adds the items of an answer that went on from the last of `turns`.
void continue_last_turn(std::vector<Turn>& turns, std::vector<Turn> answer, bool began_in_reasoning);

}  // namespace moehub
