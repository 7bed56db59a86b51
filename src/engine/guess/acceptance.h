#pragma once

// The rules by which hubs and runners alike add guesses to steps, and check them.

#include <algorithm>
#include <span>

#include "engine/hub/room_growth.h"
#include "model/token_search.h"
#include "protocol/steps.h"

namespace moehub {

// For a stream of `length` tokens that may grow to `until`. A step gives one token more than it guesses.
inline uint32_t room_to_guess(uint32_t length, uint32_t until, const RoomGrowth& room) {
  const uint32_t last_of_block = length / kBlockRows * kBlockRows + kBlockRows - 1;
  const uint32_t end = std::min({std::clamp(until, 1U, room.final_capacity()) - 1, room.capacity_at(length),
                                 last_of_block, length + kMostGuessedTokens});
  return std::max(end, length) - length;
}

inline void add_to_last_step(StepBatch& batch, Guess guess) {
  if (guess.empty() && batch.guesses.empty()) return;
  batch.guesses.resize(batch.steps.size());
  batch.guesses.back() = std::move(guess);
}

inline const Guess& guess_of(const StepBatch& batch, size_t step) {
  static const Guess kNone;
  return batch.guesses.empty() ? kNone : batch.guesses[step];
}

inline bool are_well_formed(std::span<const Guess> guesses, size_t steps, size_t row_bytes) {
  return (guesses.empty() || guesses.size() == steps) && std::ranges::all_of(guesses, [&](const Guess& it) {
           return it.tokens.size() <= kMostGuessedTokens && it.hidden.size() == it.tokens.size() * row_bytes;
         });
}

// The draw that follows the first `count` guessed tokens, given that of the step's own row. The stream's text
// may already have some of them.
inline Draw draw_after(const Guess& guess, uint32_t count, Draw draw) {
  const size_t known = std::max<size_t>(draw.steered.text.size(), draw.position) - draw.position;
  draw.steered.guessed = std::span(guess.tokens).first(count).subspan(known);
  draw.hidden = guess.row(count - 1);
  draw.position += count;
  return draw;
}

// `text` has grown by `count` tokens since the step. If they are the guessed ones, then that draw is the very
// one that a further step would have led to.
inline bool is_borne_out(const Guess& guess, uint32_t count, std::span<const Token> text) {
  return count <= guess.tokens.size() &&
         std::ranges::equal(std::span(guess.tokens).first(count), text.last(count));
}

}  // namespace moehub
