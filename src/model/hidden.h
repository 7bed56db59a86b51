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

// A compact hidden state: an int16 a value, then a 16-bit exponent.
inline size_t hidden_bytes(const ModelConfig& config) { return 2 * size_t{config.hidden} + 2; }
// What an expert reads: an int8 a value, then an exponent byte a block.
inline size_t expert_input_bytes(const ModelConfig& config) {
  return config.hidden + block_count(config.hidden);
}
// The weighted sum of some of a row's chosen experts: an int16 a value, or an int32 if wide.
inline size_t partial_bytes(const ModelConfig& config) {
  return size_t{config.hidden} * config.ranges().partial_bytes;
}
// One position of one KV head of one layer.
inline size_t head_row_bytes(const ModelConfig& config) {
  return HeadCache::row_bytes(config.arithmetic, config.head_size);
}

// XXH3-64 of a compact hidden state.
uint64_t hidden_checksum(ByteView hidden);

}  // namespace moehub
