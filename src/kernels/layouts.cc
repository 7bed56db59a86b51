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

void pack_by_blocks(const MatrixView& rows, size_t width, uint8_t* panel) {
  const size_t count = rows.scales.size();
  const size_t inputs = rows.weights.size() / count;
  std::ranges::copy(rows.scales, reinterpret_cast<int16_t*>(panel));
  for (size_t input = 0; input < inputs; input += kQuad) {
    uint8_t* quads = panel + PackedMatrix::kScaleBytes + input * width;
    for (size_t row = 0; row < count; ++row)
      copy_flipped(&rows.weights[row * inputs + input], quads + row * kQuad);
  }
}

// `places` is a view of `storage`.
void pack_whole_rows(const MatrixView& rows, const MatrixView& places, uint8_t* storage) {
  const auto put = [&](auto from, auto to) {
    if (!from.empty())
      std::memcpy(storage + (reinterpret_cast<const uint8_t*>(to.data()) - storage), from.data(),
                  from.size_bytes());
  };
  put(rows.weights, places.weights);
  put(rows.scales, places.scales);
  put(rows.biases, places.biases);
  put(rows.factors, places.factors);
  put(rows.codes, places.codes);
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
    if (form == MatrixForm::kByBlocks) {
      pack_by_blocks(rows, matrix.slice(first, kPanelOutputs).outputs, storage);
    } else {
      pack_whole_rows(rows, matrix.panel(first), storage);
    }
  }
  return matrix;
}

MatrixView PackedMatrix::panel(uint32_t first) const {
  const PackedMatrix own = slice(first, kPanelOutputs);
  const size_t rows = own.outputs;
  const auto* numbers = reinterpret_cast<const int32_t*>(own.data);
  const auto* bytes = reinterpret_cast<const int8_t*>(own.data + kCodesAt);
  MatrixView view{{bytes, rows * inputs}, {numbers, rows}, {numbers + kPanelOutputs, rows}};
  if (form == MatrixForm::kFourBits) {
    view.codes = {bytes, 16};
    view.weights = {bytes + kCacheLine, rows * inputs / 2};
    view.factors = {view.weights.data() + view.weights.size(), rows * inputs / kFactorBlock};
  }
  return view;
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
