#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "text/tokenizer.h"

namespace moehub {

// The most bytes that tokens take in an answer. One of a real vocabulary can have hundreds, so no guess will
// do.
class TokenSizes {
 public:
  // In `token_ids`.
  static constexpr size_t kIdBytes = 8;

  explicit TokenSizes(const Tokenizer& tokenizer);

  // As text and ids. All must be known.
  size_t of_text(std::span<const Token> tokens) const;
  static size_t of_string(std::string_view text);
  // As one of the logprobs, whose ids may be anything.
  size_t of_score(Token token) const;

 private:
  const Tokenizer& tokenizer_;
  std::vector<uint32_t> escaped_;
};

}  // namespace moehub
