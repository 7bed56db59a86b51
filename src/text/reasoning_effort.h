#pragma once

#include "text/chat_format.h"
#include "text/jinja/values.h"
#include "text/request_fields.h"
#include "text/tokenizer.h"

namespace moehub {

// Sets the template's variables that give `reasoning_effort` or `reasoning.effort`, in either API. Refuses an
// effort that the model cannot be told, or that `variables` contradicts.
Parsed<> apply_reasoning_effort(const nlohmann::json& body, const Tokenizer& tokenizer,
                                const ChatFormat& format, jinja::Fields& variables);

}  // namespace moehub
