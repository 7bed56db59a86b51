#pragma once

#include <vector>

#include "text/chat_format.h"
#include "text/grammar/answer_grammar.h"
#include "text/jinja/values.h"

namespace moehub {

// GLM and Qwen3-Coder write a string with no quotes. Notes in `format` what the tools' schemas say about
// telling it from other values. `tools` are as a template is shown them.
void add_parameter_types(const std::vector<jinja::Value>& tools, const Demands& demands,
                         AnswerFormat& format);

}  // namespace moehub
