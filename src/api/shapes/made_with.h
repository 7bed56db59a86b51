#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/config.h"
#include "text/tokenizer.h"

namespace moehub {

// What the wording of an answer takes from the model that made it. It is saved with the stream, which then
// reads the same under any later model with that vocabulary, unless it has a token that only one of them
// takes for a control token.
struct MadeWith {
  std::string name;
  uint64_t vocabulary = 0;           // a hash of every token's bytes or name
  std::vector<Token> control_edges;  // where each run of control tokens begins and ends
  Token eos_token = 0;
  std::vector<Token> other_end_tokens;

  static MadeWith of(const ModelConfig& model, const Tokenizer& tokenizer);

  bool is_control(Token token) const;
  TokenLimits end_tokens() const { return {.eos_token = eos_token, .other_end_tokens = other_end_tokens}; }
};

}  // namespace moehub
