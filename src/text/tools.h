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
  std::vector<FormedTool> formed;
};

// `tools`, `tool_choice` and `parallel_tool_calls`, in either API's form. `ordered` is in_order(body).
// Only a response may have namespaces and custom tools.
Parsed<Tools> parse_tools(const nlohmann::json& body, const jinja::Value& ordered, CallSyntax syntax,
                          bool is_response);

}  // namespace moehub
