#pragma once

// Each step of docs/reference/arithmetic-4.md as obvious loops, but for those that it shares with the wide
// arithmetic.

#include <cmath>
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

inline int32_t saturate(int64_t value) {
  return std::clamp<int64_t>(value, -kWholeRowRanges.value_limit, kWholeRowRanges.value_limit);
}
// For any shift from 0 up, of a value under 2^61.
inline int64_t rounded(int64_t value, int shift) { return round_shift(value, std::min(shift, 62)); }

// What a quantized value of 1 stands for: mantissa * 2^exponent.
struct Step {
  int32_t mantissa = 0;  // under 16
  int exponent = 0;

  // Steps are numbered in the order of their sizes.
  static constexpr Step numbered(uint8_t number) {
    return number < 16 ? Step{number, 0} : Step{8 + number % 8, number / 8 - 1};
  }
  // The least one of which `limit` reach `magnitude`.
  static constexpr Step to_reach(uint32_t magnitude, uint32_t limit) {
    const uint32_t least = std::max((magnitude + limit - 1) / limit, 1U);
    const int coarse = excess_bits(least, 4);
    return numbered(8 * coarse + ((least - 1) >> coarse) + 1);
  }
  constexpr uint8_t number() const { return 8 * exponent + mantissa; }
};
constexpr int32_t kByteLimit = 127;
constexpr int32_t kOutlierLimit = 32'000;
constexpr uint32_t kMostOutliers = 256;

struct Quantized {
  std::vector<int16_t> values;
  Step step;
};

// The stages of Mix, each of which doubles a row's sum of squares.
class MixStages {
 public:
  explicit constexpr MixStages(uint32_t length) : length_(length), near_(std::countr_zero(length)) {}
  constexpr int count() const { return near_ + std::min(ceil_log2(length_ >> near_), near_); }
  // Between the values that it adds and subtracts.
  constexpr uint32_t distance(int stage) const {
    return stage < near_ ? 1U << stage : length_ >> (stage - near_ + 1);
  }

 private:
  uint32_t length_;
  int near_;
};

// A bit for each value of the block that Mix negates first.
constexpr uint64_t mix_signs(size_t block) { return random_at(0, block); }

template <typename Number>
inline void mix(std::span<Number> values) {
  for (size_t start = 0; start < values.size(); start += kBlockSize) {
    const uint64_t signs = mix_signs(start / kBlockSize);
    for (size_t i = 0; i < kBlockSize; ++i)
      values[start + i] = (signs >> i & 1) != 0 ? -values[start + i] : values[start + i];
  }
  const MixStages stages(values.size());
  for (int stage = 0; stage < stages.count(); ++stage) plain::mix_stage(values, stages.distance(stage));
}

// Norm first cuts its values to this many bits.
constexpr int kNormBits = 23;

// Of values that have lost `cut` bits.
inline InverseRms inverse_rms(uint64_t mean_square, uint32_t epsilon, int cut) {
  const uint64_t square = (mean_square + (epsilon >> 2 * cut)) << 16;
  // Far quicker than integer_sqrt(). A double's root is off by at most 1.
  auto root = static_cast<uint64_t>(std::sqrt(static_cast<double>(square))) + 1;
  root -= root * root > square;
  root -= root * root > square;
  const int bits = std::bit_width(root);
  return {cut, static_cast<int32_t>((uint64_t{1} << (bits + 29)) / root), bits - 1};
}

// About 3 * 2^16 * 2^(the score's fraction).
constexpr int32_t power(int32_t score) { return (256 + (score & 255)) * (256 + (score & 255)) + (1 << 17); }

inline Rescaling attention_rescaling(int64_t total, int32_t top, int32_t high) {
  const int bits = std::bit_width(static_cast<uint64_t>(total));
  return {(int64_t{1} << (bits + 20)) / total, std::min(bits + 12 + top - high, 62)};
}

// With the low byte, which is signed too, it makes the value.
constexpr int8_t high_byte(int16_t value) { return (value + 128) >> 8; }

// A quantized row's low bytes are followed by its tail: the step, and each outlier's index and high byte.
class TailWriter {
 public:
  TailWriter(int8_t* tail, Step step, uint32_t outliers) : next_(tail + 2) {
    tail[0] = step.mantissa;
    tail[1] = step.exponent;
    std::fill_n(next_, kOutlierBytes * outliers, 0);
  }
  // Passes over a value that fits a byte.
  void add(size_t index, int16_t value) {
    if (high_byte(value) == 0) return;
    *next_++ = index & 0xff;
    *next_++ = index >> 8;
    *next_++ = high_byte(value);
  }

 private:
  int8_t* next_;
};

// Takes any bytes.
class TailReader {
 public:
  TailReader(const int8_t* row, uint32_t width)
      : tail_(reinterpret_cast<const uint8_t*>(row) + width), width_(width) {}
  Step step() const { return {tail_[0] & 15, tail_[1]}; }
  // Its index, and what is to be added to the low byte there.
  std::pair<uint32_t, int16_t> outlier(size_t number) const {
    const uint8_t* const own = tail_ + 2 + kOutlierBytes * number;
    return {std::min<uint32_t>(own[0] | own[1] << 8, width_ - 1), own[2] << 8};
  }

 private:
  const uint8_t* tail_;
  uint32_t width_;
};

void compact(ValueView residual, uint8_t* hidden);
Values expand(ByteView hidden);
Values normalize(ValueView values, Norm norm);
Values rotate(ValueView head, const Rotation& rotation);
// The first half of `gate_up` gates the second.
Values swiglu(ValueView gate_up, const Gating& gating);

Quantized quantize_mixed(ValueView values, int32_t limit);
// Mixes the row if `outliers` is 0. Otherwise that many values may exceed a byte.
Quantized quantize(ValueView values, uint32_t outliers = 0);
// quantized_bytes() long.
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
