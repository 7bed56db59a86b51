#pragma once

// Each step of docs/model.md as obvious loops. The reference is made of these, and every vector kernel is
// tested against its twin here.

#include <cstdint>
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

Bytes compact(ValueView residual);
Values expand(ByteView hidden);
// The compact hidden state of an embedding row.
Bytes embed(std::span<const int8_t> row, int32_t scale);
Values normalize(ValueView residual, std::span<const int16_t> gains);
Quantized quantize(ValueView values);
Values multiply(std::span<const int8_t> weights, std::span<const int16_t> scales, const Quantized& input);
Values rotate(ValueView head, const Rotation& rotation);
// Over the positions from `first` to the history's end.
Values attend(const Quantized& query, const History& history, uint32_t first);
// The first half of `gate_up` gates the second.
Values swiglu(ValueView gate_up);
std::vector<Choice> route(ValueView logits, uint32_t count);
void add_weighted(ValueView values, int32_t weight, Values& total);
Token sample(ValueView logits, const Sampling& sampling, uint32_t position);

}  // namespace moehub::plain
