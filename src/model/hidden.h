#pragma once

// The forms in which rows pass between layers and nodes. None needs alignment, and no bytes of the right
// length can make a kernel read or write out of bounds.

#include <cstddef>
#include <cstdint>

#include "base/wire.h"
#include "kernels/fixed_point.h"
#include "kernels/layouts.h"
#include "model/config.h"

namespace moehub {

// A compact hidden state.
inline size_t hidden_bytes(const ModelConfig& config) {
  return compact_bytes(config.arithmetic, config.hidden);
}
// What a routed expert reads.
inline size_t expert_input_bytes(const ModelConfig& config) {
  return quantized_bytes(config.arithmetic, config.hidden, config.expert_outliers);
}
// The weighted sum of some of a row's chosen experts: an int16 a value, or an int32 unless narrow.
inline size_t partial_bytes(const ModelConfig& config) {
  return size_t{config.hidden} * config.ranges().partial_bytes;
}
inline HeadShape head_shape(const ModelConfig& config) {
  return HeadShape::of(config.arithmetic, config.head_size, config.key_bits);
}
// One position of one KV head of one layer.
inline size_t head_row_bytes(const ModelConfig& config) { return head_shape(config).row_bytes(); }

// XXH3-64 of a compact hidden state.
uint64_t hidden_checksum(ByteView hidden);

}  // namespace moehub
