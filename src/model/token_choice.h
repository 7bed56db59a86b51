#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/request.h"

namespace moehub {

// A stream with Extras.
struct SteeredStream {
  const Extras* extras = nullptr;
  std::span<const Token> text;  // the whole prompt, and the answer so far
  uint32_t prompt_length = 0;
  std::span<const uint64_t> allowed;  // a TokenMask, if the stream has a grammar
};

// Biases, penalties, masks and logprobs, as docs/sampling.md defines them. They depend on nothing but the
// logits and the stream, so a new driver needs no more than the saved tokens. Holds only scratch memory.
class TokenChoice {
 public:
  using Sample = std::function<Token(std::span<int32_t> logits)>;

  // Appends the position's entry, as AnswerLayout describes it; its last word is the token. Within the prompt
  // that is the prompt's own. `logits` is overwritten.
  void append_entry(std::span<int32_t> logits, const SteeredStream& stream, uint32_t position,
                    const Sample& sample, std::vector<uint32_t>& words);

 private:
  void steer(std::span<int32_t> logits, const SteeredStream& stream);

  std::vector<int32_t> raw_logits_;
  std::vector<uint32_t> uses_;  // all 0 between calls
};

}  // namespace moehub
