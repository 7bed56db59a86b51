#pragma once

// The two loops over a latent cache, each for all heads of one row and at most kChunkRows positions. They
// give the bits of their twins in latent.h, and report a flipped bit in any row that they read.

#include <cstdint>
#include <span>

#include "kernels/latent.h"
#include "kernels/latent_cache.h"
#include "kernels/rows.h"

namespace moehub::latent {

// One vector for each head of a row.
class HeadVectors {
 public:
  void reshape(uint32_t heads, uint32_t size);
  void set(uint32_t head, const Quantized& vector);
  void set(uint32_t head, QuantizedRow vector);

  uint32_t heads() const { return steps_.size(); }
  const Rows<int16_t>& values() const { return values_; }
  Step step(uint32_t head) const { return steps_[head]; }

 private:
  Rows<int16_t> values_;
  std::vector<Step> steps_;
};

// Writes a total and cache.shape.latent sums for each head.
void attend_to_chunk(const HeadVectors& folded, const HeadVectors& rotated, const LatentCache& cache,
                     std::span<const uint32_t> positions, ChunkTotal* totals, int32_t* sums);

// Of the positions from `first`.
void rank_chunk(const HeadVectors& queries, ValueView weights, const LatentCache& cache, uint32_t first,
                std::span<int64_t> ranks);

}  // namespace moehub::latent
