#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace moehub {

// Counts durations in buckets, 2^precision_bits of them to each doubling, so that runs can be merged.
struct Histogram {
  uint32_t precision_bits = 7;
  std::vector<uint64_t> buckets;
  uint64_t count = 0;
  Micros sum = 0;
  Micros max = 0;

  void add(Micros value) {
    const auto magnitude = static_cast<uint32_t>(std::bit_width(static_cast<uint64_t>(value)));
    const uint32_t shift = std::max(magnitude, precision_bits + 1) - precision_bits - 1;
    const size_t bucket = (size_t{shift} << precision_bits) + (value >> shift);
    if (bucket >= buckets.size()) buckets.resize(bucket + 1);
    ++buckets[bucket];
    ++count;
    sum += value;
    max = std::max(max, value);
  }

  // Both must have the same precision.
  void merge(const Histogram& other);
  Micros largest_in(size_t bucket) const;
  // Rounded up to the bucket's edge, so never flattering. 0 if empty.
  Micros quantile(double fraction) const;
};

}  // namespace moehub
