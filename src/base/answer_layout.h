#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/request.h"

namespace moehub {

// `max_tokens` was 0, so the one token that is made is neither shown nor counted.
inline bool shows_only_prompt(const Generation& generation) {
  return generation.extras && generation.extras->prompt_only;
}

// Where things are in the 32-bit words that a stream's record calls its tokens. Usually each word is a token
// of the answer. With logprobs each position has an entry of several: the token's logprob, each alternative's
// id and logprob, and last the token. With `echo` too, entries begin at the prompt's second token. So scores
// are saved, compared and replayed by the code that does so for tokens.
class AnswerLayout {
 public:
  // A record is then no larger than the longest plain answer.
  static constexpr uint32_t kMaxWords = 1 << 18;

  AnswerLayout() = default;
  explicit AnswerLayout(const Generation& generation)
      : prompt_length_(generation.prompt.size()),
        first_position_(prompt_length_),
        prompt_only_(shows_only_prompt(generation)) {
    if (!generation.extras || !generation.extras->top_logprobs) return;
    // Bounded, because even a saved request that cannot be computed is measured.
    entry_words_ = 2 + 2 * std::min(*generation.extras->top_logprobs, kMaxWords);
    if (generation.extras->echo) first_position_ = 1;
  }

  bool has_scores() const { return entry_words_ > 1; }
  uint32_t entry_words() const { return entry_words_; }
  uint32_t prompt_length() const { return prompt_length_; }
  // Positions count the prompt. The first that has an entry is words_before(position) = 0.
  uint32_t first_position() const { return first_position_; }
  uint64_t words_before(uint32_t position) const {
    return uint64_t{position - first_position_} * entry_words_;
  }
  // The first position whose entry is not whole in so many words.
  uint32_t position_after(uint32_t words) const { return first_position_ + words / entry_words_; }
  uint32_t answer_tokens_in(uint32_t words) const {
    return std::max(position_after(words), prompt_length_) - prompt_length_;
  }
  uint32_t shown_tokens_in(uint32_t words) const { return prompt_only_ ? 0 : answer_tokens_in(words); }
  // The answer's tokens, from index `first`.
  std::vector<Token> answer_in(std::span<const uint32_t> words, uint32_t first = 0) const {
    std::vector<Token> tokens;
    for (uint32_t index = first; index < answer_tokens_in(words.size()); ++index) {
      tokens.push_back(words[words_before(prompt_length_ + index + 1) - 1]);
    }
    return tokens;
  }

 private:
  uint32_t prompt_length_ = 0;
  uint32_t first_position_ = 0;
  uint32_t entry_words_ = 1;
  bool prompt_only_ = false;
};

// The most that its record can hold, or 0 without logprobs.
inline uint64_t score_words_of(const Generation& generation) {
  const AnswerLayout layout(generation);
  return layout.has_scores() ? layout.words_before(layout.prompt_length() + generation.max_tokens) : 0;
}

}  // namespace moehub
