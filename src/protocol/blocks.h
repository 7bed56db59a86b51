#pragma once

// The names of blocks of cache rows, who computes a block that several streams want, and how long one stays.

#include <array>
#include <compare>
#include <cstdint>
#include <vector>

#include "kernels/layouts.h"
#include "protocol/actor.h"

namespace moehub {

// A cryptographic hash of the model, of who may share the block, and of every token up to its end.
using BlockName = std::array<uint64_t, 2>;

// A stream that contains some blocks. Its id alone would not do, since an Idempotency-Key may be used again.
struct Claimant {
  Micros created_wall = 0;
  StreamId id;
  auto operator<=>(const Claimant&) const = default;
};

// Tells a runner the names of a stream's whole blocks, no later than the rows that complete them.
struct Outline {
  Micros created_wall = 0;
  bool flex = false;
  uint32_t prompt_blocks = 0;  // that the same prompt could start from
  uint32_t first_block = 0;
  std::vector<BlockName> names;
};

// Whether a runner that has nothing of the stream could take its rows up to `end`.
inline bool names_all_blocks(const std::optional<Outline>& outline, uint32_t end) {
  return end / kBlockRows <= (outline && outline->first_block == 0 ? outline->names.size() : 0);
}

// How long a hub and an usher count on each other without a word.
constexpr Micros kUsherPatience = 2 * kSecond;
constexpr Micros kUsherWordPeriod = kUsherPatience / 10;

// From a hub to the prompt's *usher*, a runner that every hub chooses alike from the first block's name.
struct PromptBegun {
  static constexpr MessageKind kKind = 0x0140;
  StreamId id;
  bool may_be_put_off = false;  // so only its like wait for it
  std::vector<BlockName> names;
  int32_t priority = 0;  // among that owner's prompts
  OwnerId owner = 0;
};

// Whenever it gets further, and in any case several times a second.
struct PromptProgress {
  static constexpr MessageKind kKind = 0x0141;
  StreamId id;
  uint32_t done_blocks = 0;  // that every span has
  bool line_moves = false;   // whatever it waits for is getting done
};

struct PromptOver {
  static constexpr MessageKind kKind = 0x0142;
  StreamId id;
};

// The usher's answer to the first two. It is also sent when the prompt need wait no longer.
struct BlocksComing {
  static constexpr MessageKind kKind = 0x0143;
  StreamId id;
  uint32_t blocks = 0;  // that it shares with an earlier prompt which has yet to compute them
  bool line_moves = false;
  bool is_known = true;
};

// From a runner, by way of one of its coordinators, to one of the streams' group. That answers only if it
// would have heard of an erasure.
struct AskWhichKept {
  static constexpr MessageKind kKind = 0x0144;
  uint64_t serial = 0;
  GroupId group = 0;
  Address runner;
  uint32_t turn = 0;  // chooses among another group's coordinators
  std::vector<Claimant> streams;
};

struct FoundKept {
  static constexpr MessageKind kKind = 0x0145;
  uint64_t serial = 0;
  GroupId group = 0;
  Address runner;
  std::vector<uint8_t> is_kept;      // for each of those
  std::vector<Micros> expires_wall;  // for each of those
};

}  // namespace moehub
