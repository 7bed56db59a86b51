#include "kernels/layouts.h"

#include <algorithm>
#include <cstring>
#include <string>

#include <fmt/core.h>

#include "base/flipped_bit.h"
#include "kernels/cloned.h"
#include "kernels/parity.h"

namespace moehub {
namespace {

constexpr size_t kQuad = 4;
constexpr uint32_t kFlip = 0x80808080;
constexpr size_t kValueChunkBytes = size_t{kTile} * kTile;

// Moves four bytes between their signed and their offset form, in either direction.
void copy_flipped(const void* from, void* to) {
  uint32_t quad = 0;
  std::memcpy(&quad, from, kQuad);
  quad ^= kFlip;
  std::memcpy(to, &quad, kQuad);
}

// Where a position's first key bytes, first value byte, exponents and parity are.
struct Slot {
  uint8_t* key;
  uint8_t* value;
  uint8_t* exponents;
  uint8_t* value_exponent;
  uint8_t* parity;
};

inline Slot locate(const HeadCache& cache, uint32_t position) {
  const HeadPage page = cache.page_of(position);
  const uint32_t slot = position % kBlockRows;
  const size_t tile = slot / kTile * cache.tile_bytes();
  const size_t lane = slot % kTile;
  return {page.keys() + tile + lane * kQuad, page.values() + tile + lane / 2 * 2 * kTile + lane % 2,
          page.exponents() + slot, page.value_exponents() + slot, page.parities() + slot};
}

using FourQuads = uint32_t __attribute__((vector_size(16)));

FourQuads quads_at(const uint8_t* from) {
  FourQuads quads;
  std::memcpy(&quads, from, sizeof quads);
  return quads;
}

Parity xor_across(FourQuads quads) { return quads[0] ^ quads[1] ^ quads[2] ^ quads[3]; }

// A row is too short to pay for a call of parity_of(). Keys have the same parity with their offset.
uint8_t parity_of_row(const uint8_t* row, HeadShape shape) {
  const uint8_t* const exponents = row + 2 * size_t{shape.size};
  FourQuads quads{};
  for (size_t i = 0; i < shape.size; i += sizeof quads) {
    quads ^= quads_at(row + i) ^ quads_at(row + shape.size + i);
    if (shape.has_high_keys()) quads ^= quads_at(exponents + 2 + i);
  }
  return byte_parity(xor_across(quads)) ^ exponents[0] ^ (shape.exponent_bytes == 2 ? exponents[1] : 0);
}

FourQuads offset_weights(const int8_t* row, size_t first) {
  FourQuads quads;
  std::memcpy(&quads, row + first, sizeof quads);
  return quads ^ kFlip;
}

// Two bytes from each half of a block in turn.
FourQuads paired_nibbles(const int8_t* row, size_t first) {
  static_assert(kBlockSize == 2 * kFactorBlock);
  constexpr size_t kBytes = kBlockSize / 2;
  using FourPairs = uint16_t __attribute__((vector_size(8)));
  FourPairs a;
  FourPairs b;
  const int8_t* const from = row + first / kBytes * kBytes + first % kBytes / 2;
  std::memcpy(&a, from, sizeof a);
  std::memcpy(&b, from + kBytes / 2, sizeof b);
  return reinterpret_cast<FourQuads>(__builtin_shufflevector(a, b, 0, 4, 1, 5, 2, 6, 3, 7));
}

// Each row's weights as `Read` gives them, four bytes at a time, for a panel of `width` outputs. `gap` bytes
// are left before each 32 of a row's.
template <auto Read>
void interleave(const MatrixView& rows, size_t width, size_t gap, uint8_t* to) {
  static constexpr int8_t kNoWeights[kBlockSize] = {};
  const size_t count = rows.scales.size();
  const size_t bytes = rows.weights.size() / count;
  const int8_t* const from = rows.weights.data();
  for (size_t first = 0; first < bytes; first += sizeof(FourQuads), to += sizeof(FourQuads) * width) {
    if (first % (2 * sizeof(FourQuads)) == 0) to += gap;
    for (size_t row = 0; row < count; row += 4) {
      const auto quads_of = [&](size_t own) {
        return own < count ? Read(from + own * bytes, first) : Read(kNoWeights, 0);
      };
      const auto put = [&](size_t quad, FourQuads of_each_row) {
        std::memcpy(to + (quad * width + row) * kQuad, &of_each_row, sizeof of_each_row);
      };
      const auto low = [](FourQuads a, FourQuads b) { return __builtin_shufflevector(a, b, 0, 4, 1, 5); };
      const auto high = [](FourQuads a, FourQuads b) { return __builtin_shufflevector(a, b, 2, 6, 3, 7); };
      const FourQuads a = quads_of(row), b = quads_of(row + 1), c = quads_of(row + 2), d = quads_of(row + 3);
      put(0, low(low(a, c), low(b, d)));
      put(1, high(low(a, c), low(b, d)));
      put(2, low(high(a, c), high(b, d)));
      put(3, high(high(a, c), high(b, d)));
    }
  }
}

// Returns which outputs have fractions.
uint64_t pack_factors(const MatrixView& rows, uint8_t* to) {
  const size_t count = rows.scales.size();
  const size_t segments = rows.factors.size() / count;
  const int8_t* factors = rows.factors.data();
  uint64_t with_fractions = 0;
  for (size_t row = 0; row < count; ++row, factors += segments) {
    int8_t largest = 0;
    for (size_t segment = 0; segment < segments; ++segment) {
      largest = std::max(largest, factors[segment]);
      to[segment / 2 * PackedMatrix::kFourBitBlockBytes + 2 * row + segment % 2] = factors[segment];
    }
    with_fractions |= uint64_t{largest > kLargestWholeFactor} << row;
  }
  return with_fractions;
}

// `panel` is a view of `storage`. Returns the parity of what it holds besides the rows' own bytes. Offsets
// and padding come in pairs, and so add none.
Parity pack_panel(const MatrixView& rows, const PackedMatrix& panel, uint8_t* storage) {
  constexpr size_t kWidth = PackedMatrix::kPanelOutputs;
  uint8_t* const weights = storage + PackedMatrix::header_bytes(panel.form);
  if (panel.form == MatrixForm::kByBlocks) {
    std::ranges::copy(rows.scales, reinterpret_cast<int16_t*>(storage));
    interleave<offset_weights>(rows, panel.outputs, 0, weights);
    return 0;
  }
  auto* const scales = reinterpret_cast<PackedMatrix::Scales*>(storage);
  std::ranges::copy(rows.scales, scales->scales);
  std::ranges::copy(rows.biases, scales->biases);
  if (panel.form == MatrixForm::kEightBits) {
    interleave<offset_weights>(rows, kWidth, 0, weights);
    return 0;
  }
  auto* const codes = reinterpret_cast<PackedMatrix::Codes*>(scales + 1);
  std::ranges::copy(rows.codes, codes->codes);
  const uint64_t with_fractions = pack_factors(rows, weights);
  codes->outputs_with_fractions = with_fractions;
  interleave<paired_nibbles>(rows, kWidth, 2 * kWidth, weights);
  return parity_of(rows.codes) ^ with_fractions ^ with_fractions >> 32;
}

constexpr size_t seal_offset(MatrixForm form) {
  return PackedMatrix::header_bytes(form) - sizeof(PackedMatrix::Seal);
}

MOEHUB_CLONED uint64_t find_light_blocks(const uint8_t* weights, uint32_t inputs) {
  constexpr size_t kQuadBytes = kQuad * PackedMatrix::kPanelOutputs;
  uint64_t heavy = 0;
  for (size_t first = 0; first < inputs; first += 4 * kQuad, weights += 4 * kQuadBytes) {
    uint32_t longest = 0;
    for (size_t at = 0; at < kQuadBytes; at += 2) {
      uint32_t squares = 0;
      for (size_t quad = 0; quad < 4; ++quad) {
        uint16_t pair = 0;
        std::memcpy(&pair, weights + quad * kQuadBytes + at, sizeof pair);
        const auto low = static_cast<int16_t>((pair & 0xff) - kUnsignedOffset);
        const auto high = static_cast<int16_t>((pair >> 8) - kUnsignedOffset);
        squares += static_cast<uint16_t>(low * low + high * high);
      }
      longest = std::max(longest, squares);
    }
    heavy |= uint64_t{longest > PackedMatrix::kLightLength * PackedMatrix::kLightLength}
             << first / kBlockSize % 64;
  }
  return ~heavy;
}

// Returns the parity that the panel had without its seal.
Parity seal_panel(const PackedMatrix& panel, uint8_t* storage, std::string_view name) {
  const Parity unsealed = parity_of(storage, panel.bytes());
  PackedMatrix::Seal seal{};
  name.copy(seal.name, sizeof seal.name);
  if (panel.form == MatrixForm::kEightBits)
    seal.light_blocks = find_light_blocks(storage + PackedMatrix::header_bytes(panel.form), panel.inputs);
  seal.parity = unsealed ^ parity_of(seal.name) ^ seal.light_blocks ^ seal.light_blocks >> 32;
  std::memcpy(storage + seal_offset(panel.form), &seal, sizeof seal);
  return unsealed;
}

}  // namespace

MatrixView MatrixView::some_outputs(size_t first, size_t count) const {
  const auto cut = [&](auto all) {
    const size_t each = all.size() / scales.size();
    return all.subspan(first * each, count * each);
  };
  return {cut(weights), cut(scales), cut(biases), cut(factors), codes};
}

uint8_t MatrixView::present_parity() const {
  return byte_parity(parity_of(weights) ^ parity_of(scales) ^ parity_of(biases) ^ parity_of(factors));
}

void report_flipped_weights(const uint8_t* panel, MatrixForm form) {
  const auto& name = reinterpret_cast<const PackedMatrix::Seal*>(panel + seal_offset(form))->name;
  report_flipped_bit("the weights of " + std::string(name, strnlen(name, sizeof name)));
}

PackedMatrix PackedMatrix::pack(const MatrixView& stored, uint8_t* storage, std::string_view name) {
  const size_t outputs = stored.scales.size();
  const MatrixForm form = stored.biases.empty()    ? MatrixForm::kByBlocks
                          : stored.factors.empty() ? MatrixForm::kEightBits
                                                   : MatrixForm::kFourBits;
  const size_t inputs = stored.weights.size() / outputs * (form == MatrixForm::kFourBits ? 2 : 1);
  const PackedMatrix matrix{storage, static_cast<uint32_t>(round_up(outputs, kTile)),
                            static_cast<uint32_t>(inputs), form};
  Parity packed = 0;
  for (size_t first = 0; first < outputs; first += kPanelOutputs, storage += matrix.panel_bytes()) {
    const PackedMatrix panel = matrix.slice(first, kPanelOutputs);
    packed ^= pack_panel(stored.some_outputs(first, std::min<size_t>(kPanelOutputs, outputs - first)), panel,
                         storage);
    packed ^= seal_panel(panel, storage, name);
  }
  if (stored.parity && *stored.parity != byte_parity(packed)) report_flipped_weights(matrix.data, form);
  return matrix;
}

void HeadPage::fill(const uint8_t* rows) const {
  std::memcpy(data, rows, bytes());
  const auto source_of = [&](const uint8_t* own) { return rows + (own - data); };
  for (size_t first = 0; first < kBlockRows; first += kTile) {
    FourQuads keys[kTile / 4] = {};
    FourQuads values[kTile / 2] = {};
    for (size_t at = first * shape.size; at < (first + kTile) * shape.size; at += kValueChunkBytes) {
      for (size_t i = 0; i < kValueChunkBytes / sizeof(FourQuads); ++i) {
        const auto quads_of = [&](size_t index) {
          return quads_at(source_of(plane(index)) + at + i * sizeof(FourQuads));
        };
        keys[i % 4] ^= quads_of(0) ^ (shape.has_high_keys() ? quads_of(2) : FourQuads{});
        values[i / 2] ^= quads_of(1);
      }
    }
    for (size_t lane = 0, slot = first; lane < kTile; ++lane, ++slot) {
      const Parity of_value = xor_across(values[lane / 2]) & 0x00ff00ffU << lane % 2 * 8;
      parities()[slot] = byte_parity(keys[lane / 4][lane % 4] ^ of_value) ^ source_of(exponents())[slot] ^
                         (shape.exponent_bytes == 2 ? source_of(value_exponents())[slot] : 0);
    }
  }
}

uint8_t HeadCache::write(uint32_t position, const uint8_t* row) const {
  const Slot slot = locate(*this, position);
  const uint8_t parity = *slot.parity = parity_of_row(row, shape);
  const size_t size = shape.size;
  for (size_t chunk = 0; chunk < size; chunk += kTile) {
    for (size_t i = chunk; i < chunk + kTile; i += kQuad) copy_flipped(row + i, slot.key + i * kTile);
    for (size_t i = 0; i < kTile; ++i) slot.value[chunk * kTile + 2 * i] = row[size + chunk + i];
  }
  *slot.exponents = row[2 * size];
  *slot.value_exponent = row[2 * size + shape.exponent_bytes - 1];
  for (size_t i = 0; shape.has_high_keys() && i < size; i += kQuad)
    copy_flipped(row + 2 * size + 2 + i, slot.key + 2 * size * kBlockRows + i * kTile);
  return parity;
}

uint8_t HeadCache::read(uint32_t position, uint8_t* row) const {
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
  return *slot.parity;
}

void HeadCache::report_flip(uint32_t from, uint32_t to, std::string_view when) const {
  report_flipped_bit(fmt::format("the cache rows of positions {} to {} in KV head {}, found {}", from, to - 1,
                                 kv_head, when));
}

void HeadCache::prefetch(uint32_t position) const {
  const Slot slot = locate(*this, position);
  for (size_t offset = 0; offset < tile_bytes(); offset += kCacheLine) __builtin_prefetch(slot.key + offset);
  for (size_t offset = 0; offset < tile_bytes(); offset += kValueChunkBytes) {
    __builtin_prefetch(slot.value + offset);
  }
  __builtin_prefetch(slot.exponents);
  __builtin_prefetch(slot.value_exponent);
  __builtin_prefetch(slot.parity);
}

void HeadCache::prefetch_range(uint32_t first, uint32_t last) const {
  const size_t tiles = std::min<size_t>(last / kTile - first / kTile + 1, kCachePrefetchBytes / tile_bytes());
  for (uint32_t tile = 0; tile < tiles; ++tile) {
    const Slot slot = locate(*this, (first / kTile + tile) * kTile);
    __builtin_prefetch(slot.exponents);
    __builtin_prefetch(slot.parity);
    for (size_t offset = 0; offset < tile_bytes(); offset += kCacheLine) {
      __builtin_prefetch(slot.key + offset);
      __builtin_prefetch(slot.value + offset);
    }
  }
}

}  // namespace moehub
