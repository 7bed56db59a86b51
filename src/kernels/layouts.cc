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
  const HeadPage page = cache.page_of(position);
  const uint32_t slot = position % kBlockRows;
  const size_t tile = slot / kTile * cache.tile_bytes();
  const size_t lane = slot % kTile;
  return {page.keys() + tile + lane * kQuad, page.values() + tile + lane / 2 * 2 * kTile + lane % 2,
          page.exponents() + slot, page.value_exponents() + slot};
}

// Bytes [first, first + bytes) of each row's weights, four at a time, for a panel of `width` outputs.
template <bool Flipped>
void interleave(const MatrixView& rows, size_t first, size_t bytes, size_t width, uint8_t* to) {
  const size_t count = rows.scales.size();
  const size_t stride = rows.weights.size() / count;
  const int8_t* from = &rows.weights[first];
  // Rows may lie in the same few sets of the cache, so each line is finished before the next row's.
  for (size_t line = 0; line < bytes; line += kCacheLine) {
    for (size_t row = 0; row < count; ++row) {
      for (size_t i = line; i < std::min(line + kCacheLine, bytes); i += kQuad) {
        uint8_t* quad = to + i * width + row * kQuad;
        if constexpr (Flipped) {
          copy_flipped(from + row * stride + i, quad);
        } else {
          std::memcpy(quad, from + row * stride + i, kQuad);
        }
      }
    }
  }
}

// Returns which outputs have fractions.
uint64_t pack_segments(const MatrixView& rows, uint8_t* to) {
  constexpr size_t kNibbleBytes = kFactorBlock / 2;
  const size_t count = rows.scales.size();
  const size_t segments = rows.factors.size() / count;
  const int8_t* const factors = rows.factors.data();
  uint64_t with_fractions = 0;
  for (size_t segment = 0; segment < segments; ++segment, to += PackedMatrix::kSegmentBytes) {
    for (size_t row = 0; row < count; ++row) {
      const int8_t factor = factors[row * segments + segment];
      to[row] = factor;
      with_fractions |= uint64_t{factor > kLargestWholeFactor} << row;
    }
    interleave<false>(rows, segment * kNibbleBytes, kNibbleBytes, PackedMatrix::kPanelOutputs,
                      to + PackedMatrix::kPanelOutputs);
  }
  return with_fractions;
}

// `panel` is a view of `storage`.
void pack_panel(const MatrixView& rows, const PackedMatrix& panel, uint8_t* storage) {
  uint8_t* const weights = storage + PackedMatrix::header_bytes(panel.form);
  if (panel.form == MatrixForm::kByBlocks) {
    std::ranges::copy(rows.scales, reinterpret_cast<int16_t*>(storage));
    return interleave<true>(rows, 0, panel.inputs, panel.outputs, weights);
  }
  auto* const scales = reinterpret_cast<PackedMatrix::Scales*>(storage);
  std::ranges::copy(rows.scales, scales->scales);
  std::ranges::copy(rows.biases, scales->biases);
  if (panel.form == MatrixForm::kEightBits)
    return interleave<true>(rows, 0, panel.inputs, PackedMatrix::kPanelOutputs, weights);
  auto* const codes = reinterpret_cast<PackedMatrix::Codes*>(scales + 1);
  std::ranges::copy(rows.codes, codes->codes);
  codes->outputs_with_fractions = pack_segments(rows, weights);
}

}  // namespace

PackedMatrix PackedMatrix::pack(const MatrixView& stored, uint8_t* storage) {
  const size_t outputs = stored.scales.size();
  const MatrixForm form = stored.biases.empty()    ? MatrixForm::kByBlocks
                          : stored.factors.empty() ? MatrixForm::kEightBits
                                                   : MatrixForm::kFourBits;
  const size_t inputs = stored.weights.size() / outputs * (form == MatrixForm::kFourBits ? 2 : 1);
  const PackedMatrix matrix{storage, static_cast<uint32_t>(round_up(outputs, kTile)),
                            static_cast<uint32_t>(inputs), form};
  for (size_t first = 0; first < outputs; first += kPanelOutputs, storage += matrix.panel_bytes()) {
    const auto cut = [&](auto all) {
      const size_t each = all.size() / outputs;
      return all.subspan(first * each, std::min<size_t>(kPanelOutputs, outputs - first) * each);
    };
    const MatrixView rows{cut(stored.weights), cut(stored.scales), cut(stored.biases), cut(stored.factors),
                          stored.codes};
    pack_panel(rows, matrix.slice(first, kPanelOutputs), storage);
  }
  return matrix;
}

void HeadCache::write(uint32_t position, const uint8_t* row) const {
  const Slot slot = locate(*this, position);
  const size_t size = shape.size;
  for (size_t chunk = 0; chunk < size; chunk += kTile) {
    for (size_t i = chunk; i < chunk + kTile; i += kQuad) copy_flipped(row + i, slot.key + i * kTile);
    for (size_t i = 0; i < kTile; ++i) slot.value[chunk * kTile + 2 * i] = row[size + chunk + i];
  }
  *slot.exponents = row[2 * size];
  *slot.value_exponent = row[2 * size + shape.exponent_bytes - 1];
  for (size_t i = 0; shape.has_high_keys() && i < size; i += kQuad)
    copy_flipped(row + 2 * size + 2 + i, slot.key + 2 * size * kBlockRows + i * kTile);
}

void HeadCache::read(uint32_t position, uint8_t* row) const {
  const Slot slot = locate(*this, position);
  const size_t size = shape.size;
  for (size_t chunk = 0; chunk < size; chunk += kTile) {
    for (size_t i = chunk; i < chunk + kTile; i += kQuad) copy_flipped(slot.key + i * kTile, row + i);
    for (size_t i = 0; i < kTile; ++i) row[size + chunk + i] = slot.value[chunk * kTile + 2 * i];
  }
  row[2 * size] = *slot.exponents;
  row[2 * size + shape.exponent_bytes - 1] = *slot.value_exponent;
  for (size_t i = 0; shape.has_high_keys() && i < size; i += kQuad)
    copy_flipped(slot.key + 2 * size * kBlockRows + i * kTile, row + 2 * size + 2 + i);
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
