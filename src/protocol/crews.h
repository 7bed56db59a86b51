#pragma once

// In step every layer waits for the runner with the most rows, so a *crew* of runners shares each slice of a
// prompt. Its *lead* is the stream's primary, and the others are *aides*. Each takes a run of the positions
// through all layers, and sends the others their keys and values. Whatever goes wrong, the lead computes that
// slice again. See docs/internals/round.md.

#include <cstdint>
#include <vector>

#include "protocol/steps.h"

namespace moehub {

// Before each slice. A runner is in one crew at a time.
struct AskForAid {
  static constexpr MessageKind kKind = 0x01a0;
  Step step;  // from the slice's first position, with the whole outline
  Hop hop;
  uint32_t most_rows_to_send = 0;  // one that lacks more of the earlier rows refuses, unless it is a mirror
  uint32_t seat = 0;               // a crew fills its lowest seats first
  bool insists = false;            // the receiver is to leave a higher seat in another crew
};

enum class Aid : uint8_t { kRefused, kNotYet, kReady };

// The answer, and each change of it.
struct AidOffer {
  static constexpr MessageKind kKind = 0x01a1;
  CacheName name;
  uint32_t position = 0;
  Aid aid = Aid::kRefused;
};

struct Dismissal {
  static constexpr MessageKind kKind = 0x01a2;
  CacheName name;
};

struct SlicePart {
  Address runner;
  uint32_t rows = 0;
};

// To the aides that are ready.
struct SlicePlan {
  static constexpr MessageKind kKind = 0x01a3;
  uint64_t slice = 0;
  CacheName name;
  uint32_t position = 0;
  std::vector<SlicePart> parts;  // by position; the lead's is last
  Bytes hidden;                  // of the receiver's part
};

// The sender's keys and values in one layer: each KV head's in turn.
struct SliceRows {
  static constexpr MessageKind kKind = 0x01a4;
  uint64_t slice = 0;
  uint32_t layer = 0;
  Bytes rows;
  std::optional<uint8_t> parity;  // their XOR, as they were made
};

struct SliceGivenUp {
  static constexpr MessageKind kKind = 0x01a5;
  uint64_t slice = 0;
};

}  // namespace moehub
