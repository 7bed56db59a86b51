#pragma once

// How the cache rows of latent attention lie in memory.

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "kernels/layouts.h"

namespace moehub {

namespace latent {
struct Position;
}

// A row outside the cache has two parts. What attention reads is the int8 latent, the little-endian int16
// rotated key, and a byte for the step of each. What an index reads is its int8 key and that one's step.
struct LatentShape {
  static constexpr size_t kIndexKeyBytes = 129;

  uint16_t latent = 0;
  uint16_t rotated = 0;
  bool has_index_key = false;

  size_t attended_bytes() const { return latent + 2 * size_t{rotated} + 2; }
  size_t row_bytes() const { return attended_bytes() + (has_index_key ? kIndexKeyBytes : 0); }
  // A page has all rows' first parts, and then an IndexPage. Each part has a parity, the XOR of its bytes, so
  // a page of zeros is sound. Latents and index keys lie there plus kUnsignedOffset.
  size_t bytes_in_a_page() const { return kBlockRows * (row_bytes() + 1 + has_index_key); }
};

void write_latent_row(const latent::Position& position, uint8_t* row);

// A view of a page's index keys. They are in tiles of 16 slots, each as [4 dimensions][slot][4].
struct IndexPage {
  static constexpr size_t kKeyBytes = LatentShape::kIndexKeyBytes - 1;
  static constexpr size_t kBytes = kBlockRows * (kKeyBytes + 2);

  uint8_t* data = nullptr;

  static constexpr size_t offset_of(size_t slot) {
    return slot / kTile * kTile * kKeyBytes + slot % kTile * 4;
  }
  // Its first four bytes.
  uint8_t* key(size_t slot) const { return data + offset_of(slot); }
  uint8_t* steps() const { return data + kBlockRows * kKeyBytes; }
  uint8_t* parities() const { return steps() + kBlockRows; }
};

// A view of one layer, like HeadCache. A selection takes rows from anywhere, so what attention reads of each
// lies in one piece, which its parity follows.
struct LatentCache {
  uint8_t* const* pages = nullptr;  // block b's is element b * stride
  uint16_t stride = 1;
  LatentShape shape;

  uint8_t* page_of(uint32_t position) const { return pages[size_t{position} / kBlockRows * stride]; }
  uint8_t* attended(uint32_t position) const {
    return page_of(position) + position % kBlockRows * (shape.attended_bytes() + 1);
  }
  IndexPage index_page(uint32_t position) const {
    return {page_of(position) + kBlockRows * (shape.attended_bytes() + 1)};
  }

  // All three return the row's parity: the one that it gets, or the one that it got.
  uint8_t write(uint32_t position, const uint8_t* row) const;
  uint8_t read(uint32_t position, uint8_t* row) const;
  uint8_t parity(uint32_t position) const;
  // Starts fetching positions [first, last].
  void prefetch_range(uint32_t first, uint32_t last) const;
  // Says that positions [from, to) do not have their parities. `when` is for the operator.
  static void report_flip(uint32_t from, uint32_t to, std::string_view when);
};

}  // namespace moehub
