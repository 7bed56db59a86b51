#include "kernels/latent_cache.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/flipped_bit.h"
#include "kernels/latent.h"

namespace moehub {
namespace {

static_assert(LatentShape::kIndexKeyBytes == latent::kIndexSize + 1);

// Moves a multiple of four bytes between their signed and their offset form, which have the same parity.
void copy_flipped(const uint8_t* __restrict from, size_t bytes, uint8_t* __restrict to) {
  for (size_t i = 0; i < bytes; ++i) to[i] = from[i] ^ kUnsignedOffset;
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
  const size_t bytes = shape.attended_bytes();
  uint8_t* const own = attended(position);
  const uint8_t first = own[bytes] = byte_parity(parity_of(row, bytes));
  copy_flipped(row, shape.latent, own);
  std::copy(row + shape.latent, row + bytes, own + shape.latent);
  if (!shape.has_index_key) return first;
  const IndexPage page = index_page(position);
  const size_t slot = position % kBlockRows;
  row += bytes;
  const uint8_t second = page.parities()[slot] = byte_parity(parity_of(row, LatentShape::kIndexKeyBytes));
  for (size_t i = 0; i < IndexPage::kKeyBytes; i += 4) copy_flipped(row + i, 4, page.key(slot) + i * kTile);
  page.steps()[slot] = row[IndexPage::kKeyBytes];
  return first ^ second;
}

uint8_t LatentCache::read(uint32_t position, uint8_t* row) const {
  const uint8_t* const own = attended(position);
  copy_flipped(own, shape.latent, row);
  row = std::copy(own + shape.latent, own + shape.attended_bytes(), row + shape.latent);
  if (shape.has_index_key) {
    const IndexPage page = index_page(position);
    const size_t slot = position % kBlockRows;
    for (size_t i = 0; i < IndexPage::kKeyBytes; i += 4) copy_flipped(page.key(slot) + i * kTile, 4, row + i);
    row[IndexPage::kKeyBytes] = page.steps()[slot];
  }
  return parity(position);
}

uint8_t LatentCache::parity(uint32_t position) const {
  return attended(position)[shape.attended_bytes()] ^
         (shape.has_index_key ? index_page(position).parities()[position % kBlockRows] : 0);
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
