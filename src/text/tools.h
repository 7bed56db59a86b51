#pragma once

#include <vector>

#include "text/chat_format.h"
#include "text/grammar/answer_grammar.h"
#include "text/jinja/values.h"
#include "text/request_fields.h"

namespace moehub {

struct Tools {
  // Each as a chat has it: {"type": "function", "function": {...}}. Empty if the model is told to call none.
  std::vector<jinja::Value> shown;
  Demands demands;
};

// `tools`, `tool_choice` and `parallel_tool_calls`, in either API's form. `ordered` is in_order(body).
Parsed<Tools> parse_tools(const nlohmann::json& body, const jinja::Value& ordered, CallSyntax syntax);

}  // namespace moehub
