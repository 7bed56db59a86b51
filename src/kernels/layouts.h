#pragma once

// How matrices, activations and cache rows lie in memory for the vector kernels, on every instruction set.

#include <cstddef>
#include <cstdint>
#include <span>

#include "kernels/arithmetic.h"

namespace moehub {

constexpr size_t kCacheLine = 64;
// How far reads run ahead: enough lines in flight to cover the latency of memory.
constexpr size_t kPrefetchBytes = 8192;
// Keys and values are fetched side by side.
constexpr size_t kCachePrefetchBytes = kPrefetchBytes / 2;
// Lengths given to kernels are multiples of this: the int32 lanes of the widest vector.
constexpr uint32_t kTile = 16;
// Weights and keys are stored plus this, because the dot-product instruction wants one side unsigned.
constexpr int32_t kUnsignedOffset = 128;

constexpr size_t round_up(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

struct BlockScale {
  int32_t exponent = 0;
  int32_t correction = 0;  // -kUnsignedOffset times the sum of the block's values
};

// A view of rows of values.
struct RowsView {
  const int32_t* data = nullptr;
  size_t count = 1;
  size_t stride = 0;

  const int32_t* operator[](size_t row) const { return data + row * stride; }
};

// A view of int8 activations.
struct QuantizedRow {
  int8_t* values = nullptr;
  BlockScale* blocks = nullptr;
};

// A view of weights cut into panels of 64 outputs (the last may be narrower). A panel holds its int16
// scales and then, for each four inputs, four bytes an output: one sequential read serves a whole product.
struct PackedMatrix {
  static constexpr uint32_t kPanelOutputs = 64;
  static constexpr size_t kScaleBytes = kPanelOutputs * sizeof(int16_t);

  const uint8_t* data = nullptr;
  uint32_t outputs = 0;  // padded with zero rows to a multiple of kTile
  uint32_t inputs = 0;

  static constexpr size_t bytes_for(uint32_t outputs, uint32_t inputs) {
    return round_up(outputs, kTile) * inputs + round_up(outputs, kPanelOutputs) * sizeof(int16_t);
  }
  // Packs row-major weights, one scale a row, into bytes_for() zeroed bytes.
  static PackedMatrix pack(std::span<const int8_t> weights, std::span<const int16_t> scales,
                           uint8_t* storage);

  size_t bytes() const { return bytes_for(outputs, inputs); }
  size_t panel_bytes() const { return kScaleBytes + size_t{kPanelOutputs} * inputs; }
  // Up to `count` outputs from `first`; both are multiples of kPanelOutputs.
  PackedMatrix slice(uint32_t first, uint32_t count) const {
    return {data + first / kPanelOutputs * panel_bytes(), count < outputs - first ? count : outputs - first,
            inputs};
  }
};

// A view of one KV head of one layer; position p is in slot p % slots. Keys and values are in tiles of 16
// slots: keys as [4 dimensions][slot][4], values as [16 dimensions][2 slots][16][2]. A row outside the cache
// is its int8 key, its int8 value and their exponents: the low and high half of a byte if narrow, else a byte
// each.
struct HeadCache {
  uint8_t* data = nullptr;
  uint32_t slots = 0;  // a multiple of kSlotMultiple
  uint16_t head_size = 0;
  uint16_t exponent_bytes = 0;

  static constexpr uint32_t kSlotMultiple = kCacheLine;
  static constexpr size_t row_bytes(Arithmetic arithmetic, uint32_t head_size) {
    return 2 * size_t{head_size} + ranges_of(arithmetic).cache_exponent_bytes;
  }
  static HeadCache in(uint8_t* data, Arithmetic arithmetic, uint32_t head_size, uint32_t slots) {
    return {data, slots, static_cast<uint16_t>(head_size),
            static_cast<uint16_t>(ranges_of(arithmetic).cache_exponent_bytes)};
  }

  size_t tile_bytes() const { return size_t{kTile} * head_size; }
  uint8_t* exponents() const { return data; }
  // The same as exponents() if they share a byte.
  uint8_t* value_exponents() const { return keys() - slots; }
  uint8_t* keys() const { return data + size_t{slots} * exponent_bytes; }
  uint8_t* values() const { return keys() + size_t{slots} * head_size; }

  void write(uint32_t position, const uint8_t* row) const;
  void read(uint32_t position, uint8_t* row) const;
  // Starts fetching the lines that write() or read() will touch.
  void prefetch(uint32_t position) const;
  // Starts fetching positions [first, last], or the first kCachePrefetchBytes of their keys and of their
  // values.
  void prefetch_range(uint32_t first, uint32_t last) const;
};

}  // namespace moehub
