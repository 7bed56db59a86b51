#pragma once

// The steps of docs/reference/latent-attention.md as obvious loops.

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/weighing.h"

namespace moehub::latent {

using whole_row::Quantized;
using whole_row::Step;
using whole_row::Values;
using whole_row::ValueView;

constexpr uint32_t kIndexSize = 128;  // of an index's queries and keys
constexpr int kRotatedBits = 12;
constexpr int32_t kRotatedLimit = (1 << (kRotatedBits - 1)) - 1;

// What a layer remembers of a position.
struct Position {
  Quantized latent;
  Quantized rotated;
  Quantized index_key;  // empty in a layer without an index
};

// Positions, in ascending order.
using Selection = std::vector<uint32_t>;

// Term, for vectors with `size` elements of `bits` bits.
constexpr int dropped_bits(uint32_t size, int bits) {
  return std::max(2 * bits + whole_row::MixStages(size).count() - 23, 0);
}
inline whole_row::Scorer term_of(Step query, uint32_t size, int bits) {
  return {query, size, dropped_bits(size, bits)};
}

// One head's weighted mean of the latents, which is still mixed.
Values attend(const Quantized& folded, const Quantized& rotated, std::span<const Position> history,
              const Selection& selection);

// How much each of an index's heads counts.
Values index_weights(std::span<const Quantized> queries, ValueView votes);
inline int32_t rank_term(int32_t weight, int32_t dot) { return weight * (std::max(dot, 0) >> 6); }
inline int64_t rank_of(int32_t terms, Step key) { return int64_t{terms} * key.mantissa << key.exponent; }
std::vector<int64_t> rank(std::span<const Quantized> queries, ValueView weights,
                          std::span<const Position> history);
// The positions with the `count` largest ranks. Ties go to the earlier one.
void select(std::span<const int64_t> ranks, size_t count, Selection& selection);

}  // namespace moehub::latent
