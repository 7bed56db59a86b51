#pragma once

// Version 4's attention from its dot products on, which ordinary and latent attention have in common.

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/kernels.h"
#include "kernels/whole_row.h"

namespace moehub::whole_row {

// How far a product goes down to a score, where queries and keys have `size` elements and no exponents.
constexpr int score_shift(uint32_t size, int drop) { return 20 + MixStages(size).count() - drop; }

// Makes scores of one query's dot products with keys.
class Scorer {
 public:
  // Queries and keys have `size` elements. A dot product first loses `drop` bits.
  Scorer(Step query, uint32_t size, int drop)
      : mantissa_(query.mantissa), drop_(drop), shift_(score_shift(size, drop) - query.exponent) {}

  int32_t operator()(int32_t dot, Step key) const {
    return (dot >> drop_) * mantissa_ * key.mantissa >> std::clamp(shift_ - key.exponent, 0, 31);
  }

 private:
  int32_t mantissa_;
  int drop_;
  int shift_;
};

// Writes what each position's value is to be multiplied by.
ChunkTotal weigh_chunk(ValueView scores, const Step* value_steps, int16_t* weights);

// One query's attention, part of the way through its chunks.
class ChunkFolder {
 public:
  explicit ChunkFolder(size_t value_size, int32_t sink = -kWholeRowRanges.value_limit);

  // In the order of their positions.
  void add(const ChunkTotal& chunk, const int32_t* sums);
  void write(int32_t* out) const;

 private:
  int64_t total_;
  int top_;
  std::vector<int64_t> sums_;
  int high_ = -(1 << 30);
};

}  // namespace moehub::whole_row
