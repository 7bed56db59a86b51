#pragma once

// Selection and attention for whole rows, in chunks that a chain's threads share. Neighbouring rows of one
// stream take each chunk in turn, so it comes from memory once.

#include <cstdint>
#include <span>

#include "kernels/chain.h"
#include "kernels/latent_chunks.h"

namespace moehub::latent {

struct Row {
  LatentCache cache;
  uint32_t position = 0;
  const RowQueries* queries = nullptr;
  Selection* selection = nullptr;  // null if it attends to all positions
  int32_t* out = nullptr;          // for its first head
};

// Both finish the chain.

// Fills the selection of each row that has one with `count` positions.
void select(Chain& chain, std::span<const Row> rows, uint32_t count);
// Each head's result is `out_stride` after the last one's.
void attend(Chain& chain, std::span<const Row> rows, size_t out_stride);

// The same as latent.h's select(), of at least `count` ranks. It first narrows them down by a sample.
void select_among_many(std::span<const int64_t> ranks, size_t count, Selection& selection);

}  // namespace moehub::latent
