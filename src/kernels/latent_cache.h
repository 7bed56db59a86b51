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
  // A page has all rows' first parts and then all their second ones. After each comes the XOR of its bytes,
  // so a page of zeros is sound.
  size_t bytes_in_a_page() const { return kBlockRows * (row_bytes() + 1 + has_index_key); }
};

void write_latent_row(const latent::Position& position, uint8_t* row);

// A view of one layer, like HeadCache. A selection takes rows from anywhere, so each lies in one piece.
struct LatentCache {
  uint8_t* const* pages = nullptr;  // block b's is element b * stride
  uint16_t stride = 1;
  LatentShape shape;

  uint8_t* page_of(uint32_t position) const { return pages[size_t{position} / kBlockRows * stride]; }
  uint8_t* attended(uint32_t position) const {
    return page_of(position) + position % kBlockRows * (shape.attended_bytes() + 1);
  }
  uint8_t* index_key(uint32_t position) const {
    return page_of(position) + kBlockRows * (shape.attended_bytes() + 1) +
           position % kBlockRows * (LatentShape::kIndexKeyBytes + 1);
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
