#pragma once

// Each step of docs/arithmetic-4.md as obvious loops, but for those that it shares with the wide arithmetic.

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/wire.h"
#include "kernels/layouts.h"
#include "kernels/plain.h"

namespace moehub::whole_row {

using plain::Values;
using plain::ValueView;

// What a quantized value of 1 stands for: mantissa * 2^exponent.
struct Step {
  int32_t mantissa = 0;  // under 16
  int exponent = 0;
};

struct Quantized {
  std::vector<int16_t> values;
  Step step;
};

// Between the values that Mix adds and subtracts, stage by stage. Each stage doubles a row's sum of squares.
std::vector<uint32_t> mix_distances(uint32_t length);

template <typename Number>
inline void mix(std::span<Number> values) {
  for (size_t start = 0; start < values.size(); start += kBlockSize) {
    const uint64_t signs = random_at(0, start / kBlockSize);
    for (size_t i = 0; i < kBlockSize; ++i)
      values[start + i] = (signs >> i & 1) != 0 ? -values[start + i] : values[start + i];
  }
  for (const uint32_t distance : mix_distances(values.size())) plain::mix_stage(values, distance);
}

void compact(ValueView residual, uint8_t* hidden);
Values expand(ByteView hidden);
Values normalize(ValueView values, Norm norm);
Values rotate(ValueView head, const Rotation& rotation);
// The first half of `gate_up` gates the second.
Values swiglu(ValueView gate_up, const Gating& gating);

// Mixes the row if `outliers` is 0. Otherwise that many values may exceed a byte.
Quantized quantize(ValueView values, uint32_t outliers = 0);
// quantized_bytes() long: a byte a value, the step, and each outlier's index and high byte.
void write_quantized(const Quantized& row, uint32_t outliers, int8_t* bytes);
Quantized read_quantized(const int8_t* bytes, uint32_t width, uint32_t outliers);

// Writes out[i * out_stride + output] for inputs[i].
void multiply(const MatrixView& matrix, std::span<const Quantized> inputs, OutputKind output, int32_t* out,
              size_t out_stride);

// Quantizes a rotated key and a value into a row for HeadCache::write().
void make_cache_row(ValueView key, ValueView value, HeadShape shape, uint8_t* row);
// Gives the cache rows of positions [from, to), one after another.
using CacheRows = std::function<ByteView(uint32_t from, uint32_t to)>;
// Rotated queries that share a KV head, each with its sink, over positions [first, last].
Values attend(ValueView queries, ValueView sinks, HeadShape shape, uint32_t first, uint32_t last,
              const CacheRows& rows);

}  // namespace moehub::whole_row
