#pragma once

// The passes over a row's logits from which a token is drawn. They are the same in every arithmetic.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "kernels/fixed_point.h"

namespace moehub {

// Any number of them. The memory after them must be readable up to a multiple of kTile.
using Logits = std::span<const int32_t>;

// Inclusive.
struct LogitRange {
  int32_t low = 0;
  int32_t high = -1;

  bool empty() const { return low > high; }
};

struct Softmax {
  int32_t best = 0;
  int32_t rate = 0;  // from softmax_rate()

  // Logits further down weigh nothing. Up to here a distance times the rate fits in 32 bits.
  int32_t lowest() const { return best - (kSoftmaxSteps << 16) / std::max(rate, 1) - 1; }
  int32_t weight(int32_t logit) const { return softmax_weight(best - logit, rate); }
};

// Of some tokens.
struct Tally {
  int64_t count = 0;
  int64_t mass = 0;

  Tally operator+(Tally other) const { return {count + other.count, mass + other.mass}; }
};

// Runs of 2^shift logits, numbered down from the one that holds `high`. They begin at multiples of their
// length, so that those of different ranges can be added up.
struct Buckets {
  static constexpr int32_t kMost = 64;

  int32_t high = 0;
  int shift = 0;

  // The finest.
  static Buckets covering(LogitRange range) {
    Buckets buckets{range.high};
    while (buckets.index_of(range.low) >= kMost) ++buckets.shift;
    return buckets;
  }
  int32_t index_of(int32_t logit) const { return (high >> shift) - (logit >> shift); }
  LogitRange range_of(int32_t index) const {
    const int32_t low = ((high >> shift) - index) << shift;
    return {low, std::min(low + (1 << shift) - 1, high)};
  }
};

// Keeps the tokens above `logit`, and the first `ties` of those at it.
struct Cutoff {
  int32_t logit = 0;
  uint32_t ties = UINT32_MAX;
};

// No logit may exceed a Softmax's best, and no lower limit may be under its lowest().
struct SamplingKernels {
  // Of one or more.
  LogitRange (*extent)(Logits logits);
  Tally (*tally_from)(Logits logits, Softmax softmax, int32_t low);
  // Copies those in `range`, in order, and counts them. `out` is as long as the padded `logits`, or the same.
  size_t (*gather)(Logits logits, LogitRange range, int32_t* out);
  // Adds each to its bucket, which must be among the Buckets::kMost of `out`.
  void (*add_to_buckets)(Logits logits, Softmax softmax, Buckets buckets, Tally* out);
  // The place of the kept token in whose weight `point` falls, or of the last token if there is none.
  uint32_t (*place_at)(Logits logits, Softmax softmax, Cutoff cutoff, int64_t point);
};

}  // namespace moehub
