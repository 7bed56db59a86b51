#include "kernels/latent_cache.h"

#include <algorithm>
#include <cstring>

#include <fmt/core.h>

#include "base/flipped_bit.h"
#include "kernels/latent.h"

namespace moehub {
namespace {

static_assert(LatentShape::kIndexKeyBytes == latent::kIndexSize + 1);

uint8_t store(const uint8_t* part, size_t bytes, uint8_t* slot) {
  std::memcpy(slot, part, bytes);
  return slot[bytes] = byte_parity(parity_of(part, bytes));
}

}  // namespace

void write_latent_row(const latent::Position& position, uint8_t* row) {
  row = std::ranges::copy(position.latent.values, row).out;
  for (const int16_t value : position.rotated.values) {
    *row++ = value & 0xff;
    *row++ = value >> 8;
  }
  *row++ = position.latent.step.number();
  *row++ = position.rotated.step.number();
  if (position.index_key.values.empty()) return;
  *std::ranges::copy(position.index_key.values, row).out = position.index_key.step.number();
}

uint8_t LatentCache::write(uint32_t position, const uint8_t* row) const {
  const uint8_t first = store(row, shape.attended_bytes(), attended(position));
  if (!shape.has_index_key) return first;
  return first ^ store(row + shape.attended_bytes(), LatentShape::kIndexKeyBytes, index_key(position));
}

uint8_t LatentCache::read(uint32_t position, uint8_t* row) const {
  row = std::copy_n(attended(position), shape.attended_bytes(), row);
  if (shape.has_index_key) std::copy_n(index_key(position), LatentShape::kIndexKeyBytes, row);
  return parity(position);
}

uint8_t LatentCache::parity(uint32_t position) const {
  return attended(position)[shape.attended_bytes()] ^
         (shape.has_index_key ? index_key(position)[LatentShape::kIndexKeyBytes] : 0);
}

void LatentCache::prefetch_range(uint32_t first, uint32_t last) const {
  for (uint32_t position = first; position <= last; ++position) {
    const uint8_t* const row = attended(position);
    for (size_t at = 0; at <= shape.attended_bytes(); at += kCacheLine) __builtin_prefetch(row + at);
  }
}

void LatentCache::report_flip(uint32_t from, uint32_t to, std::string_view when) {
  report_flipped_bit(fmt::format("the cache rows of positions {} to {}, found {}", from, to - 1, when));
}

}  // namespace moehub
