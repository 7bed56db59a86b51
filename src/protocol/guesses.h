#pragma once

// Speculative decoding: see docs/using/speculation.md.

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/wire.h"

namespace moehub {

// In one step. With its own row that is half of what a permit allows, and of what a step may repeat.
constexpr uint32_t kMostGuessedTokens = 15;

// Travels beside a decoding step, which is whole without it. Any runner may drop tokens from its end, and one
// of 0.13.1 drops all of it unread.
struct Guess {
  // The tokens just before the step that were guessed, and then drawn. Their rows now join the cache.
  std::vector<Token> borne_out;
  std::vector<Token> tokens;  // that may follow the step's
  Bytes hidden;               // a row for each of those

  bool empty() const { return borne_out.empty() && tokens.empty(); }
  ByteView row(size_t index) const {
    const size_t row_bytes = hidden.size() / tokens.size();
    return ByteView(hidden).subspan(index * row_bytes, row_bytes);
  }
  void shorten(size_t count) {
    if (count >= tokens.size()) return;
    hidden.resize(hidden.size() / tokens.size() * count);
    tokens.resize(count);
  }
};

// For a guess of 1, 2... tokens: how many tokens its step must be expected to give, for that to be as good as
// one token without it. Empty if nothing may be guessed.
using GuessPrices = std::vector<float>;

}  // namespace moehub
