#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace moehub {

// What handling text needs of a ModelConfig, which converts to this.
struct TokenLimits {
  uint32_t vocabulary = 0;
  uint32_t context_limit = 0;
  Token eos_token = 0;
  std::vector<Token> other_end_tokens;
  // These two keep new requests from what a folder of an earlier import gets wrong.
  bool context_is_lowered = false;
  bool refuses_outdated_ids = false;

  bool ends_answer(Token token) const {
    return token == eos_token || std::ranges::count(other_end_tokens, token) > 0;
  }
};

}  // namespace moehub
