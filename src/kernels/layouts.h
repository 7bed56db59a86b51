#pragma once

// How matrices, activations and cache rows lie in memory for the vector kernels, on every instruction set.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "kernels/fixed_point.h"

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
  uint32_t outliers = 0;  // in version 4, how many values may exceed a byte
};

constexpr size_t kOutlierBytes = 3;
// Of a quantized row's values and what follows them: an exponent a block, or version 4's step and outliers.
constexpr size_t quantized_bytes(Arithmetic arithmetic, uint32_t width, uint32_t outliers) {
  return width + (arithmetic == Arithmetic::kWholeRow ? 2 + kOutlierBytes * outliers : block_count(width));
}

// Of an int16 a value, and then a 16-bit exponent, or in version 4 an exponent byte a block.
constexpr size_t compact_bytes(Arithmetic arithmetic, uint32_t width) {
  return 2 * size_t{width} + (arithmetic == Arithmetic::kWholeRow ? block_count(width) : 2);
}

// A view of a matrix as a folder stores it, row-major.
struct MatrixView {
  std::span<const int8_t> weights;  // two a byte if there are factors
  std::span<const int32_t> scales;
  std::span<const int32_t> biases;  // only in version 4
  std::span<const int8_t> factors;
  std::span<const int8_t> codes;  // what each nibble stands for
  std::optional<uint8_t> parity;  // the byte_parity() that all but the codes had when they were verified

  MatrixView some_outputs(size_t first, size_t count) const;
  // What that parity is now.
  uint8_t present_parity() const;
};

// The last two are version 4's.
enum class MatrixForm : uint8_t { kByBlocks, kEightBits, kFourBits };

constexpr MatrixForm matrix_form(Arithmetic arithmetic, uint32_t bits = 8) {
  if (arithmetic != Arithmetic::kWholeRow) return MatrixForm::kByBlocks;
  return bits == 4 ? MatrixForm::kFourBits : MatrixForm::kEightBits;
}

// A view of weights cut into panels of 64 outputs, so that one sequential read serves a whole product. After
// its header, a panel holds four bytes of each output's weights in turn, then the next four, and so on.
// - By blocks: the header is int16 scales. Weights are plus kUnsignedOffset. The last panel may be narrower.
// - Eight bits: the header is a Scales. Weights are plus kUnsignedOffset.
// - Four bits: the header is a Scales and a Codes. A block begins with each output's two factors. Of each
//   four bytes, two are from the block's first half and two from its second, so an int16 has one factor.
// Every header ends with a Seal.
struct PackedMatrix {
  static constexpr uint32_t kPanelOutputs = 64;
  static constexpr size_t kScaleBytes = kPanelOutputs * sizeof(int16_t);
  static constexpr size_t kFourBitBlockBytes = size_t{kPanelOutputs} * (2 + kBlockSize / 2);

  struct Scales {
    int32_t scales[kPanelOutputs];
    int32_t biases[kPanelOutputs];
  };
  struct alignas(kCacheLine) Codes {
    int8_t codes[16];
    uint64_t outputs_with_fractions;  // a bit each
  };
  struct alignas(kCacheLine) Seal {
    uint64_t light_blocks;  // with eight bits: bit i is set if all blocks i modulo 64 are light
    Parity parity;          // makes that of the whole panel 0
    char name[kCacheLine - sizeof light_blocks - sizeof parity];
  };
  // A *set* is eight of 16 inputs: the first two of each four, or the last two. A block is *light* if no
  // output's weights for a set are longer than this, as a vector. Nine of a trained model's ten are.
  static constexpr int32_t kLightLength = 216;

  const uint8_t* data = nullptr;
  uint32_t outputs = 0;  // padded with zero rows to a multiple of kTile
  uint32_t inputs = 0;
  MatrixForm form = MatrixForm::kByBlocks;

  static constexpr size_t header_bytes(MatrixForm form) {
    if (form == MatrixForm::kByBlocks) return kScaleBytes + sizeof(Seal);
    return sizeof(Scales) + (form == MatrixForm::kFourBits ? sizeof(Codes) : 0) + sizeof(Seal);
  }
  static constexpr size_t bytes_for(uint32_t outputs, uint32_t inputs,
                                    MatrixForm form = MatrixForm::kByBlocks) {
    const size_t panels = round_up(outputs, kPanelOutputs) / kPanelOutputs;
    const size_t headers = panels * header_bytes(form);
    if (form == MatrixForm::kByBlocks) return headers + round_up(outputs, kTile) * inputs;
    if (form == MatrixForm::kEightBits) return headers + panels * kPanelOutputs * inputs;
    return headers + panels * (inputs / kBlockSize) * kFourBitBlockBytes;
  }
  // Into bytes_for() zeroed bytes. Reports a flipped bit unless what it has packed has the stored parity.
  static PackedMatrix pack(const MatrixView& stored, uint8_t* storage, std::string_view name = "a matrix");

  size_t bytes() const { return bytes_for(outputs, inputs, form); }
  size_t panel_bytes() const { return bytes_for(kPanelOutputs, inputs, form); }
  // The first panel's.
  const Seal& seal() const { return reinterpret_cast<const Seal*>(data + header_bytes(form))[-1]; }
  // Another of the same shape.
  PackedMatrix at(const uint8_t* other) const { return {other, outputs, inputs, form}; }
  // Up to `count` outputs from `first`; both are multiples of kPanelOutputs.
  PackedMatrix slice(uint32_t first, uint32_t count) const {
    return {data + first / kPanelOutputs * panel_bytes(), std::min(count, outputs - first), inputs, form};
  }
};

// Names the matrix from the panel's seal.
[[gnu::cold]] void report_flipped_weights(const uint8_t* panel, MatrixForm form);

// Caches are kept, shared and freed in blocks of this many positions. A *page* is one layer of a block.
constexpr uint32_t kBlockRows = 128;

// Of one position of one KV head. Such a row outside the cache is its int8 key, its int8 value, their
// exponents (the low and high half of a byte if narrow, else a byte each) and any high bytes of the key.
struct HeadShape {
  uint16_t size = 0;
  uint8_t exponent_bytes = 0;
  uint8_t key_bits = 8;  // only version 4 may have more

  static constexpr HeadShape of(Arithmetic arithmetic, uint32_t size, uint32_t key_bits = 8) {
    return {static_cast<uint16_t>(size), static_cast<uint8_t>(ranges_of(arithmetic).cache_exponent_bytes),
            static_cast<uint8_t>(key_bits)};
  }
  int32_t key_limit() const { return (1 << (key_bits - 1)) - 1; }
  constexpr bool has_high_keys() const { return key_bits > 8; }
  // Keys, values and any high bytes of the keys.
  constexpr size_t planes() const { return has_high_keys() ? 3 : 2; }
  size_t row_bytes() const { return planes() * size + exponent_bytes; }
  // In a page each row also has a parity: the XOR of its bytes.
  size_t bytes_in_a_page() const { return kBlockRows * (row_bytes() + 1); }
};

// A view of one KV head of a page; position p is in slot p % kBlockRows. Keys and values are in tiles of 16
// slots: keys and their high bytes as [4 dimensions][slot][4], values as [16 dimensions][2 slots][16][2].
// In memory the rows' parities lie just before `data`. A page of zeros is sound.
struct HeadPage {
  uint8_t* data = nullptr;
  HeadShape shape;

  uint8_t* parities() const { return data - kBlockRows; }
  uint8_t* exponents() const { return data; }
  // The same as exponents() if they share a byte.
  uint8_t* value_exponents() const { return keys() - kBlockRows; }
  uint8_t* keys() const { return data + size_t{kBlockRows} * shape.exponent_bytes; }
  uint8_t* values() const { return plane(1); }
  uint8_t* plane(size_t index) const { return keys() + index * kBlockRows * shape.size; }
  // Of the rows, without their parities.
  size_t bytes() const { return kBlockRows * shape.row_bytes(); }

  // Copies bytes() that lie like a page's, and gives each row the parity that it has there.
  void fill(const uint8_t* rows) const;
};

// A view of one KV head of one layer. Only the pages of the positions that are used need exist.
struct HeadCache {
  uint8_t* const* pages = nullptr;  // block b's is element b * stride
  uint16_t stride = 1;
  uint16_t kv_head = 0;
  HeadShape shape;

  size_t tile_bytes() const { return size_t{kTile} * shape.size; }
  size_t offset_in_page() const { return kv_head * shape.bytes_in_a_page() + kBlockRows; }
  HeadPage page_of(uint32_t position) const {
    return {pages[size_t{position} / kBlockRows * stride] + offset_in_page(), shape};
  }

  // Both return the row's parity: the one that it gets, and the one that it got.
  uint8_t write(uint32_t position, const uint8_t* row) const;
  uint8_t read(uint32_t position, uint8_t* row) const;
  // Says that positions [from, to) do not have their parities. `when` is for the operator.
  void report_flip(uint32_t from, uint32_t to, std::string_view when) const;
  // Starts fetching the lines that write() or read() will touch.
  void prefetch(uint32_t position) const;
  // Starts fetching positions [first, last], or the first kCachePrefetchBytes of their keys and of their
  // values.
  void prefetch_range(uint32_t first, uint32_t last) const;
};

}  // namespace moehub
