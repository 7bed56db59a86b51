#pragma once

// A hub permits the runner of a stream's last span to draw its tokens and go straight on. Every token has one
// possible value, so what a runner does under an outdated permit is never wrong, only wasted. A runner that
// has no permit, or ignores it, leaves the draw to the hub.

#include <cstdint>
#include <optional>
#include <vector>

#include "base/request.h"
#include "protocol/caches.h"
#include "protocol/guesses.h"

namespace moehub {

// A runner goes on for at most so many steps past the last token that its hub has heard of.
constexpr uint32_t kMostPermittedSteps = 32;

inline bool runners_draw(const Layout& layout) {
  return layout.kind != LayoutKind::kPerLayer && layout.spans.size() == 1;
}

// Follows the step whose row gives the token after `text`.
struct Permit {
  static constexpr MessageKind kKind = 0x0110;
  CacheName name;
  Stamp stamp;         // of that step
  uint32_t until = 0;  // the runner goes on while the stream has fewer tokens, with its prompt
  uint32_t prompt_length = 0;
  uint32_t final_length = 0;
  bool ignores_eos = false;
  Sampling sampling;
  std::optional<Extras> extras;  // without the grammar
  bool needs_masks = false;
  // The stream's tokens from `text_from` on: all of them if it has penalties, else at least those of its open
  // block. Guesses come from these.
  uint32_t text_from = 0;
  std::vector<Token> text;
  BlockName last_block{};  // as in BlockNames
  Micros created_wall = 0;
  bool flex = false;
  GuessPrices prices;
  uint64_t era = 0;  // as in BlockNames

  uint32_t length() const { return text_from + text.size(); }
};

struct PermitChange {
  CacheName name;
  Stamp stamp;
  uint32_t until = 0;
  uint32_t masked_position = 0;
  std::vector<uint64_t> mask;  // a TokenMask for the token at that position, or none
  GuessPrices prices;
};

struct PermitChanges {
  static constexpr MessageKind kKind = 0x0111;
  std::vector<PermitChange> changes;
};

}  // namespace moehub
