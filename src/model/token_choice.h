#pragma once

// Biases, penalties, masks and logprobs, as docs/using/sampling.md defines them. They depend on nothing but
// the logits and the stream, so a new driver needs no more than the saved tokens. Each works on any range of
// ids.

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/request.h"
#include "model/head_share.h"

namespace moehub {

// So far below any steered logit that it has no weight at any temperature.
constexpr int32_t kForbiddenLogit = -(1 << 28);

// These need the stream's text.
inline bool has_penalties(const Extras& extras) {
  return extras.presence_penalty != 0 || extras.frequency_penalty != 0 ||
         extras.repetition_penalty != Sampling::kOne;
}

// A stream with Extras.
struct SteeredStream {
  const Extras* extras = nullptr;
  std::span<const Token> text;  // the whole prompt and the answer so far, if it scores or has_penalties()
  uint32_t prompt_length = 0;
  std::span<const uint64_t> allowed;  // a TokenMask, if the stream has a grammar
  std::span<const Token> guessed;     // taken to follow `text`
};

// What is done to a range of one position's logits before its token is drawn.
struct Steering {
  struct Penalized {
    Token token = 0;
    uint32_t uses = 0;  // in the answer
  };

  int32_t presence_penalty = 0;
  int32_t frequency_penalty = 0;
  uint32_t repetition_penalty = Sampling::kOne;
  bool is_scored = false;  // so the raw logits are still needed
  std::vector<LogitBias> biases;
  std::vector<Penalized> penalized;
  std::vector<uint64_t> allowed;  // the range's words of a TokenMask, or none

  bool suits(IdRange ids) const;
  // One for each of `ranges`, which cover the vocabulary in order, as this does.
  std::vector<Steering> split(std::span<const IdRange> ranges) const;
  void apply(std::span<int32_t> logits, Token first) const;
};

struct RawLogit {
  Token token = 0;
  int32_t logit = 0;
};

// Keeps in `likeliest` the `count` largest so far, in falling order. Tokens that tie must come by rising id.
void note_if_likeliest(RawLogit next, uint32_t count, std::vector<RawLogit>& likeliest);
void find_likeliest(std::span<const int32_t> logits, Token first, uint32_t count,
                    std::vector<RawLogit>& likeliest);
// Their part of the sum that logprobs are relative to. `best` is the largest of the whole vocabulary.
uint64_t fine_mass(std::span<const int32_t> logits, int32_t best);

struct Scores {
  uint32_t alternatives = 0;
  std::vector<RawLogit> likeliest;  // wanted() of them, if there are so many
  uint64_t fine_mass = 0;

  uint32_t wanted() const { return std::max(alternatives, 1U); }
  // An entry, as AnswerLayout describes it, but for its last word.
  void append(int32_t chosen_logit, std::vector<uint32_t>& words) const;
};

// Holds only scratch memory.
class TokenChoice {
 public:
  using Sample = std::function<Token(std::span<int32_t> logits)>;

  // Of the whole vocabulary. Empty if the logits stay as they are.
  std::optional<Steering> steering_at(const SteeredStream& stream, uint32_t position, uint32_t vocabulary);
  // The reference's way to a position's entry, whose last word is the token. Within the prompt that is the
  // prompt's own. `logits` is overwritten.
  void append_entry(std::span<int32_t> logits, const SteeredStream& stream, uint32_t position,
                    const Sample& sample, std::vector<uint32_t>& words);

 private:
  std::vector<uint32_t> places_;  // by token, one more than its place among the penalized; 0 between calls
};

}  // namespace moehub
