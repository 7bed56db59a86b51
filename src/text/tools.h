#pragma once

#include <vector>

#include "text/chat_format.h"
#include "text/jinja/values.h"
#include "text/request_fields.h"

namespace moehub {

// The `tools` of either API, each as a chat has it: {"type": "function", "function": {...}}. Empty if the
// model is told to call none. `ordered` is `body` with its keys' order. Refuses whatever would have to
// constrain sampling.
Parsed<std::vector<jinja::Value>> parse_tools(const nlohmann::json& body, const jinja::Value& ordered,
                                              CallSyntax syntax);

std::vector<AnswerFormat::TextParameter> text_parameters_of(const std::vector<jinja::Value>& tools);

}  // namespace moehub
