#pragma once

// Each step of docs/reference/model.md as obvious loops. The reference is made of these, and every vector
// kernel is tested against its twin here.

#include <cstdint>
#include <cstdlib>
#include <span>
#include <vector>

#include "base/request.h"
#include "base/wire.h"
#include "kernels/fixed_point.h"

namespace moehub::plain {

using Values = std::vector<int32_t>;
using ValueView = std::span<const int32_t>;

struct Quantized {
  std::vector<int8_t> values;
  std::vector<int> exponents;  // one a block
};

// One KV head's keys and values, by dimension and then position, so that loops over positions are contiguous.
struct History {
  std::vector<std::vector<int8_t>> keys;
  std::vector<std::vector<int8_t>> values;
  std::vector<uint8_t> key_exponents;
  std::vector<uint8_t> value_exponents;

  void append(const Quantized& key, const Quantized& value);
};

// How a vector is cut before it is quantized.
struct Blocks {
  size_t length = kBlockSize;
  bool already_mixed = false;
};

// The steps of the narrow or the wide arithmetic.
class Steps {
 public:
  explicit constexpr Steps(Arithmetic arithmetic)
      : arithmetic_(arithmetic), wide_(arithmetic == Arithmetic::kWide), ranges_(ranges_of(arithmetic)) {}

  Bytes compact(ValueView residual) const;
  Values expand(ByteView hidden) const;
  // The compact hidden state of an embedding row.
  Bytes embed(std::span<const int8_t> row, int32_t scale) const;
  Values normalize(ValueView values, Norm norm) const;
  Quantized quantize(ValueView values, Blocks blocks = {}) const;
  Quantized quantize_head(ValueView head) const { return quantize(head, {head.size()}); }
  Values multiply(std::span<const int8_t> weights, ValueView scales, const Quantized& input,
                  bool gives_logits = false) const;
  Values rotate(ValueView head, const Rotation& rotation) const;
  // Over the positions from `first` to `end`, or to the history's end.
  Values attend(const Quantized& query, const History& history, uint32_t first, bool dithers = false,
                size_t end = SIZE_MAX) const;
  // The first half of `gate_up` gates the second.
  Values swiglu(ValueView gate_up) const;

 private:
  int32_t saturate(int64_t value) const {
    return std::clamp<int64_t>(value, -ranges_.value_limit, ranges_.value_limit);
  }

  Arithmetic arithmetic_;
  bool wide_;
  Ranges ranges_;
};

inline uint32_t largest_magnitude(ValueView values) {
  int32_t largest = 0;
  for (const int32_t value : values) largest = std::max(largest, std::abs(value));
  return largest;
}

// Replaces values that are `distance` apart by their sum and their difference.
template <typename Number>
void mix_stage(std::span<Number> values, size_t distance) {
  for (size_t start = 0; start < values.size(); start += 2 * distance) {
    for (size_t i = start; i < start + distance; ++i) {
      const Number difference = values[i] - values[i + distance];
      values[i] += values[i + distance];
      values[i + distance] = difference;
    }
  }
}

// The Hadamard transform of a block whose length is a power of two. Twice over, it multiplies by that length.
template <typename Number>
void mix(std::span<Number> block) {
  for (size_t distance = 1; distance < block.size(); distance *= 2) mix_stage(block, distance);
}

// By sigmoids if there are `preferences`, and otherwise by a softmax.
std::vector<Choice> route(ValueView logits, uint32_t count, ValueView preferences = {},
                          ExpertGroups groups = {});
void add_weighted(ValueView values, int32_t weight, Values& total);
Token sample(ValueView logits, const Sampling& sampling, uint32_t position, uint32_t min_p = 0);

}  // namespace moehub::plain
