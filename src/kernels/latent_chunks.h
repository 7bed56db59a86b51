#pragma once

// The vector kernels over a latent cache, each for all heads of one row and at most kChunkRows positions.
// They give the bits of their twins in latent.h, and report a flipped bit in any row that they read.

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/latent.h"
#include "kernels/latent_cache.h"
#include "kernels/rows.h"

namespace moehub::latent {

// One vector for each head of a row. Heads lie across the lanes, in tiles that are padded with zeros: a tile
// has the first four bytes of each of its heads, then the next four, and so on.
class HeadVectors {
 public:
  // Each vector has so many `bytes`.
  void reshape(uint32_t heads, uint32_t bytes);
  // Keeps int8s or int16s, whichever fill the bytes.
  void set(uint32_t head, const Quantized& vector);
  void set(uint32_t head, QuantizedRow vector);

  uint32_t heads() const { return heads_; }
  // A head's first four bytes. The next four are kTile further on.
  const int32_t* words(size_t head) const { return tiles_[head / kTile] + head % kTile; }
  const int32_t* mantissas() const { return numbers_[0]; }
  const int32_t* exponents() const { return numbers_[1]; }
  // What takes kUnsignedOffset out of a product with int8s again.
  const int32_t* corrections() const { return numbers_[2]; }

 private:
  template <typename Value>
  void set(uint32_t head, const Value* values, Step step);

  uint32_t heads_ = 0;
  uint32_t bytes_ = 0;
  Rows<int32_t> tiles_;
  Rows<int32_t> numbers_;
};

struct RowQueries {
  HeadVectors folded;
  HeadVectors rotated;
  // Only if it selects in this layer.
  HeadVectors index;
  Values index_weights;
};

// The positions from `first`, which is a multiple of kChunkRows, or the elements of a selection from there.
struct Chunk {
  const LatentCache* cache = nullptr;
  const uint32_t* selection = nullptr;
  uint32_t first = 0;
  uint32_t count = 0;

  uint32_t position(size_t index) const { return selection ? selection[first + index] : first + index; }
};

// Of one instruction set. Both fetch `next` meanwhile, which may be `own`.
struct ChunkKernels {
  // Writes a total and cache->shape.latent sums for each head.
  void (*attend)(const RowQueries& queries, const Chunk& own, const Chunk& next, ChunkTotal* totals,
                 int32_t* sums);
  // Neither chunk has a selection. `ranks` has room for kChunkRows.
  void (*rank)(const RowQueries& queries, const Chunk& own, const Chunk& next, int64_t* ranks);
};

// Those of active_isa().
const ChunkKernels& chunk_kernels();

}  // namespace moehub::latent
