#include "kernels/layouts.h"

#include <algorithm>
#include <cstring>

namespace moehub {
namespace {

constexpr size_t kQuad = 4;
constexpr size_t kValueChunkBytes = size_t{kTile} * kTile;

// Moves four bytes between their signed and their offset form, in either direction.
void copy_flipped(const void* from, void* to) {
  uint32_t quad = 0;
  std::memcpy(&quad, from, kQuad);
  quad ^= 0x80808080;
  std::memcpy(to, &quad, kQuad);
}

// Where a position's first key bytes, first value byte and exponents are.
struct Slot {
  uint8_t* key;
  uint8_t* value;
  uint8_t* exponents;
  uint8_t* value_exponent;
};

Slot locate(const HeadCache& cache, uint32_t position) {
  const uint32_t slot = position % cache.slots;
  const size_t tile = slot / kTile * cache.tile_bytes();
  const size_t lane = slot % kTile;
  return {cache.keys() + tile + lane * kQuad, cache.values() + tile + lane / 2 * 2 * kTile + lane % 2,
          cache.exponents() + slot, cache.value_exponents() + slot};
}

}  // namespace

PackedMatrix PackedMatrix::pack(std::span<const int8_t> weights, std::span<const int16_t> scales,
                                uint8_t* storage) {
  const size_t inputs = weights.size() / scales.size();
  const PackedMatrix matrix{storage, static_cast<uint32_t>(round_up(scales.size(), kTile)),
                            static_cast<uint32_t>(inputs)};
  for (size_t first = 0; first < scales.size(); first += kPanelOutputs, storage += matrix.panel_bytes()) {
    const size_t width = std::min<size_t>(kPanelOutputs, matrix.outputs - first);
    const size_t rows = std::min(width, scales.size() - first);
    std::memcpy(storage, &scales[first], rows * sizeof(int16_t));
    for (size_t input = 0; input < inputs; input += kQuad) {
      uint8_t* quads = storage + kScaleBytes + input * width;
      for (size_t row = 0; row < rows; ++row) {
        copy_flipped(&weights[(first + row) * inputs + input], quads + row * kQuad);
      }
    }
  }
  return matrix;
}

void HeadCache::write(uint32_t position, const uint8_t* row) const {
  const Slot slot = locate(*this, position);
  const size_t size = head_size;
  for (size_t chunk = 0; chunk < size; chunk += kTile) {
    for (size_t i = chunk; i < chunk + kTile; i += kQuad) copy_flipped(row + i, slot.key + i * kTile);
    for (size_t i = 0; i < kTile; ++i) slot.value[chunk * kTile + 2 * i] = row[size + chunk + i];
  }
  *slot.exponents = row[2 * size];
  *slot.value_exponent = row[2 * size + exponent_bytes - 1];
}

void HeadCache::read(uint32_t position, uint8_t* row) const {
  const Slot slot = locate(*this, position);
  const size_t size = head_size;
  for (size_t chunk = 0; chunk < size; chunk += kTile) {
    for (size_t i = chunk; i < chunk + kTile; i += kQuad) copy_flipped(slot.key + i * kTile, row + i);
    for (size_t i = 0; i < kTile; ++i) row[size + chunk + i] = slot.value[chunk * kTile + 2 * i];
  }
  row[2 * size] = *slot.exponents;
  row[2 * size + exponent_bytes - 1] = *slot.value_exponent;
}

void HeadCache::prefetch(uint32_t position) const {
  const Slot slot = locate(*this, position);
  for (size_t offset = 0; offset < tile_bytes(); offset += kCacheLine) __builtin_prefetch(slot.key + offset);
  for (size_t offset = 0; offset < tile_bytes(); offset += kValueChunkBytes) {
    __builtin_prefetch(slot.value + offset);
  }
  __builtin_prefetch(slot.exponents);
  __builtin_prefetch(slot.value_exponent);
}

void HeadCache::prefetch_range(uint32_t first, uint32_t last) const {
  const size_t tiles = std::min<size_t>(last / kTile - first / kTile + 1, kCachePrefetchBytes / tile_bytes());
  for (uint32_t tile = 0; tile < tiles; ++tile) {
    const Slot slot = locate(*this, (first / kTile + tile) * kTile);
    __builtin_prefetch(slot.exponents);
    for (size_t offset = 0; offset < tile_bytes(); offset += kCacheLine) {
      __builtin_prefetch(slot.key + offset);
      __builtin_prefetch(slot.value + offset);
    }
  }
}

}  // namespace moehub
