#pragma once

// A conversation's turns, as both APIs give them.

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "text/request_fields.h"

namespace moehub {

struct ToolCall {
  std::string id;
  std::string name;
  std::string arguments;  // JSON, unless the answer that made the call was cut short or malformed

  bool operator==(const ToolCall&) const = default;
};

struct TurnDetails {
  std::optional<std::string> name;
  std::optional<std::string> reasoning;
  std::vector<ToolCall> calls;
  std::string answered_call;  // the call's id, in a tool's turn

  bool operator==(const TurnDetails&) const = default;
};

struct Turn {
  std::string role;  // system, user, assistant or tool
  std::string content;
  TurnDetails details;

  bool is_only_reasoning() const { return details.reasoning && content.empty() && details.calls.empty(); }
  size_t bytes() const;
};

// What clients call a message's reasoning.
constexpr const char* kReasoningNames[] = {"reasoning_content", "reasoning", "thinking"};

// `place` is its name in the request, such as messages[2].
Parsed<Turn> parse_message(const nlohmann::json& message, const std::string& place);
// A message, reasoning, a function call or its output, in a response's `input`.
Parsed<Turn> parse_input_item(const nlohmann::json& item, const std::string& place);

// A list that is not empty, each item by `parse`.
Parsed<std::vector<Turn>> parse_turns(
    const nlohmann::json& list, std::string_view field,
    const std::function<Parsed<Turn>(const nlohmann::json& item, const std::string& place)>& parse);

// Responses has an item each for an answer's reasoning, text and calls. To a template they are one turn.
std::vector<Turn> with_items_joined(std::vector<Turn> items);

}  // namespace moehub
