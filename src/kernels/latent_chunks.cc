#include "kernels/latent_chunks.h"

#include <algorithm>
#include <cstring>

#include "base/wiping.h"
#include "kernels/cloned.h"

namespace moehub::latent {
namespace {

// dot_rows() takes so many rows of each side at once, and so their storage is padded.
constexpr size_t kLeftRows = 4;
constexpr size_t kRightRows = 2;

// A chunk's rows are checked as they are copied here, and only the copies are computed with.
struct Scratch {
  Rows<int16_t> keys;  // by position: latents, or an index's keys
  Rows<int16_t> rotated;
  Rows<int16_t> columns;  // the latents, by dimension
  Step key_steps[kChunkRows];
  Step rotated_steps[kChunkRows];
  Rows<int32_t> dots;  // by head, as the rest are
  Rows<int32_t> rotated_dots;
  Rows<int16_t> weights;
};

Scratch& thread_scratch() {
  thread_local ThreadScratch<Scratch> scratch;
  return scratch;
}

// out[i][j] is the dot product of left[i] and right[j]. Nearly all of the time goes here.
MOEHUB_CLONED void dot_rows(const Rows<int16_t>& left, size_t lefts, const Rows<int16_t>& right,
                            size_t rights, int32_t* out, size_t out_stride) {
  // Tells the compiler that no vector is partly filled.
  const size_t length = left.width() / kBlockSize * kBlockSize;
  for (size_t j = 0; j < rights; j += kRightRows) {
    for (size_t i = 0; i < lefts; i += kLeftRows) {
      const int16_t* const a = left[i];
      const int16_t* const b = right[j];
      int32_t sums[kLeftRows][kRightRows] = {};
      for (size_t k = 0; k < length; ++k) {
        for (size_t m = 0; m < kLeftRows; ++m) {
          for (size_t n = 0; n < kRightRows; ++n) sums[m][n] += a[m * length + k] * b[n * length + k];
        }
      }
      for (size_t m = 0; m < std::min(kLeftRows, lefts - i); ++m)
        std::copy_n(sums[m], kRightRows, out + (i + m) * out_stride + j);
    }
  }
}

void dot_with_positions(const HeadVectors& queries, const Rows<int16_t>& keys, size_t count,
                        Rows<int32_t>& out) {
  out.reshape(queries.heads(), kChunkRows);
  dot_rows(queries.values(), queries.heads(), keys, count, out[0], kChunkRows);
}

// Returns the XOR of the bytes that it has read.
inline uint8_t widen(const uint8_t* __restrict from, size_t count, int16_t* __restrict to) {
  uint8_t parity = 0;
  for (size_t i = 0; i < count; ++i) {
    parity ^= from[i];
    to[i] = static_cast<int8_t>(from[i]);  // NOLINT(bugprone-signed-char-misuse): a signed number
  }
  return parity;
}

inline uint8_t copy_rotated(const uint8_t* __restrict from, size_t count, int16_t* __restrict to) {
  uint16_t parity = 0;
  for (size_t i = 0; i < count; ++i) {
    int16_t value = 0;
    std::memcpy(&value, from + 2 * i, sizeof value);
    parity ^= value;
    // The clamp is for rows that came over a wire.
    to[i] = std::clamp<int16_t>(value, -kRotatedLimit, kRotatedLimit);
  }
  return byte_parity(parity);
}

MOEHUB_CLONED void gather(const LatentCache& cache, std::span<const uint32_t> positions, Scratch& scratch) {
  constexpr size_t kRowsAhead = 8;
  const LatentShape shape = cache.shape;
  scratch.keys.reshape(kChunkRows, shape.latent);
  scratch.rotated.reshape(kChunkRows, shape.rotated);
  for (size_t t = 0; t < positions.size(); ++t) {
    if (t + kRowsAhead < positions.size())
      cache.prefetch_range(positions[t + kRowsAhead], positions[t + kRowsAhead]);
    const uint8_t* const row = cache.attended(positions[t]);
    const uint8_t* const tail = row + shape.attended_bytes() - 2;
    const uint8_t steps[] = {tail[0], tail[1]};
    const uint8_t parity = widen(row, shape.latent, scratch.keys[t]) ^
                           copy_rotated(row + shape.latent, shape.rotated, scratch.rotated[t]);
    if ((parity ^ steps[0] ^ steps[1]) != tail[2])
      LatentCache::report_flip(positions[t], positions[t] + 1, "in attention");
    scratch.key_steps[t] = Step::numbered(steps[0]);
    scratch.rotated_steps[t] = Step::numbered(steps[1]);
  }
}

MOEHUB_CLONED void gather_index_keys(const LatentCache& cache, uint32_t first, size_t count,
                                     Scratch& scratch) {
  scratch.keys.reshape(kChunkRows, kIndexSize);
  for (size_t t = 0; t < count; ++t) {
    const uint8_t* const key = cache.index_key(first + t);
    const uint8_t step = key[kIndexSize];
    if ((widen(key, kIndexSize, scratch.keys[t]) ^ step) != key[kIndexSize + 1])
      LatentCache::report_flip(first + t, first + t + 1, "in selecting positions");
    scratch.key_steps[t] = Step::numbered(step);
  }
}

// Of the first to.width() rows, in squares of eight.
MOEHUB_CLONED void transpose(const Rows<int16_t>& from, Rows<int16_t>& to) {
  using Eight = int16_t __attribute__((vector_size(16)));
  const size_t rows = to.width();
  const size_t columns = from.width();
  const int16_t* const in = from[0];
  int16_t* const out = to[0];
  for (size_t column = 0; column < columns; column += 8) {
    for (size_t row = 0; row < rows; row += 8) {
      Eight square[8];
      for (size_t i = 0; i < 8; ++i)
        std::memcpy(&square[i], in + (row + i) * columns + column, sizeof(Eight));
      for (int round = 0; round < 3; ++round) {
        Eight next[8];
        for (size_t i = 0; i < 4; ++i) {
          next[2 * i] = __builtin_shufflevector(square[i], square[i + 4], 0, 8, 1, 9, 2, 10, 3, 11);
          next[2 * i + 1] = __builtin_shufflevector(square[i], square[i + 4], 4, 12, 5, 13, 6, 14, 7, 15);
        }
        for (size_t i = 0; i < 8; ++i) square[i] = next[i];
      }
      for (size_t i = 0; i < 8; ++i) std::memcpy(out + (column + i) * rows + row, &square[i], sizeof(Eight));
    }
  }
}

}  // namespace

void HeadVectors::reshape(uint32_t heads, uint32_t size) {
  values_.reshape(round_up(heads, kLeftRows), size);
  // What another shape has left there could overflow a sum.
  std::fill(values_[heads], values_[round_up(heads, kLeftRows)], 0);
  steps_.resize(heads);
}

void HeadVectors::set(uint32_t head, const Quantized& vector) {
  std::ranges::copy(vector.values, values_[head]);
  steps_[head] = vector.step;
}

void HeadVectors::set(uint32_t head, QuantizedRow vector) {
  std::copy_n(vector.values, values_.width(), values_[head]);
  steps_[head] = whole_row::TailReader(vector.values, values_.width()).step();
}

MOEHUB_CLONED void attend_to_chunk(const HeadVectors& folded, const HeadVectors& rotated,
                                   const LatentCache& cache, std::span<const uint32_t> positions,
                                   ChunkTotal* totals, int32_t* sums) {
  Scratch& scratch = thread_scratch();
  const LatentShape shape = cache.shape;
  const size_t count = positions.size();
  const uint32_t heads = folded.heads();
  gather(cache, positions, scratch);
  dot_with_positions(folded, scratch.keys, count, scratch.dots);
  dot_with_positions(rotated, scratch.rotated, count, scratch.rotated_dots);

  // Rows past the chunk's end are left from other chunks, and weigh nothing.
  scratch.weights.reshape(round_up(heads, kLeftRows), round_up(count, kBlockSize));
  std::fill(scratch.weights[0], scratch.weights[round_up(heads, kLeftRows)], 0);
  for (uint32_t head = 0; head < heads; ++head) {
    const whole_row::Scorer latent_term = term_of(folded.step(head), shape.latent, 8);
    const whole_row::Scorer rotated_term = term_of(rotated.step(head), shape.rotated, kRotatedBits);
    const int32_t* const dots = scratch.dots[head];
    const int32_t* const rotated_dots = scratch.rotated_dots[head];
    int32_t scores[kChunkRows];
    for (size_t t = 0; t < count; ++t) {
      scores[t] = whole_row::saturate(latent_term(dots[t], scratch.key_steps[t]) +
                                      rotated_term(rotated_dots[t], scratch.rotated_steps[t]));
    }
    totals[head] = whole_row::weigh_chunk({scores, count}, scratch.key_steps, scratch.weights[head]);
  }
  scratch.columns.reshape(shape.latent, scratch.weights.width());
  transpose(scratch.keys, scratch.columns);
  dot_rows(scratch.weights, heads, scratch.columns, shape.latent, sums, shape.latent);
}

MOEHUB_CLONED void rank_chunk(const HeadVectors& queries, ValueView weights, const LatentCache& cache,
                              uint32_t first, std::span<int64_t> ranks) {
  Scratch& scratch = thread_scratch();
  gather_index_keys(cache, first, ranks.size(), scratch);
  dot_with_positions(queries, scratch.keys, ranks.size(), scratch.dots);
  int32_t terms[kChunkRows] = {};
  for (uint32_t head = 0; head < queries.heads(); ++head) {
    const int32_t* const dots = scratch.dots[head];
    for (size_t t = 0; t < ranks.size(); ++t) terms[t] += rank_term(weights[head], dots[t]);
  }
  for (size_t t = 0; t < ranks.size(); ++t) ranks[t] = rank_of(terms[t], scratch.key_steps[t]);
}

}  // namespace moehub::latent
