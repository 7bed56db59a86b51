#pragma once

#include "base/request.h"
#include "text/grammar/answer_grammar.h"
#include "text/jinja/conversions.h"
#include "text/tokenizer.h"

namespace moehub {

// For the synthetic vocabulary: an answer must be a boolean or a call, and the model likes prose best, then
// a call's first token, and then the booleans'.
inline Extras value_or_call() {
  const Tokenizer& tokenizer = *Tokenizer::synthetic();
  const AnswerFormat format{.calls = CallSyntax::kTagged, .text_is_json = true};
  const Demands demands{.text = Demands::Schema{"schema", jinja::from_json(R"({"type": "boolean"})")},
                        .tools = {{"f"}}};
  Extras extras{.grammar = *answer_grammar(demands, format, tokenizer, {.eos_token = tokenizer.eos_token()})};
  for (const auto& [text, amount] : {std::pair{"<", 30}, {"I", 32}, {"f", 28}, {"t", 28}})
    extras.biases.push_back({tokenizer.encode(text).at(0), amount << 16});
  return extras;
}

}  // namespace moehub
