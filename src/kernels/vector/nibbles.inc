// Reading 4-bit panels.

constexpr size_t kFourBitBlockBytes = PackedMatrix::kFourBitBlockBytes;
// Codes are looked up plus this, which makes them unsigned.
constexpr int32_t kCodeOffset = 15;

// One vector of outputs of one block of a 4-bit panel.
class Nibbles {
 public:
  MOEHUB_INLINE Nibbles(const uint8_t* block, size_t vector)
      : factors_(block + vector * 2 * kLanes), nibbles_(block + 2 * kPanelOutputs + vector * sizeof(Vec)) {}

  // Each int16 is that of the two codes in its place.
  MOEHUB_INLINE Halves factors() const { return halves(load_pairs(factors_)); }
  MOEHUB_INLINE Halves whole_factors() const { return factors() & ~(factors() > kLargestWholeFactor); }

  // Looks up in `table` those of four staged inputs.
  MOEHUB_INLINE Vec decode(Vec table, size_t quad) const {
    return shuffle_bytes(table, load(nibbles_ + quad / 2 * kQuadBytes) >> quad % 2 * 4 & 0x0f0f0f0f);
  }

 private:
  const uint8_t* factors_;
  const uint8_t* nibbles_;
};

MOEHUB_INLINE bool has_fractions(const uint8_t* block) {
  using SignedBytes = int8_t __attribute__((vector_size(sizeof(Vec))));
  SignedBytes largest{};
  MOEHUB_UNROLL for (size_t i = 0; i < 2 * kPanelOutputs; i += sizeof(Vec)) {
    const auto factors = reinterpret_cast<SignedBytes>(load(block + i));
    largest = factors > largest ? factors : largest;
  }
  static_assert(std::has_single_bit(kLargestWholeFactor + 1U));
  return lanes_at_least(reinterpret_cast<Vec>(largest) & ~(kLargestWholeFactor * 0x01010101), splat(1)) != 0;
}

// A panel's 16 codes plus kCodeOffset, in each 16 bytes.
MOEHUB_INLINE Vec raised_codes(const PackedMatrix::Codes& header) {
  using SignedBytes = int8_t __attribute__((vector_size(sizeof(Vec))));
  const Vec codes = shuffle<[](size_t lane) { return lane % 4; }>(load(&header), Vec{}, kEachLane);
  return reinterpret_cast<Vec>(reinterpret_cast<SignedBytes>(codes) + int8_t{kCodeOffset});
}

// Makes raised codes int8 weights plus kUnsignedOffset. Each fits its byte, so two are worked out in one int16.
class CodeScaler {
 public:
  CodeScaler() = default;
  MOEHUB_INLINE explicit CodeScaler(Halves factors)
      : factors_(factors), offsets_(halves(splat(0x80808080)) - factors * (kCodeOffset * 0x101)) {}

  MOEHUB_INLINE Vec operator()(Vec codes) const { return whole(halves(codes) * factors_ + offsets_); }

 private:
  Halves factors_;
  Halves offsets_;
};

// Gives one half of a block's staged inputs their int8 weights, and stores them as an int8 panel would hold them.
class HalfBlockUnpacker {
 public:
  // `packed` and `unpacked` are where the halves are counted from.
  MOEHUB_INLINE HalfBlockUnpacker(const uint8_t* packed, size_t half, Vec table, uint8_t* unpacked)
      : table_(table),
        nibbles_(packed + half / 2 * kFourBitBlockBytes + half % 2 * kBlockBytes / 4),
        unpacked_(unpacked + half * kBlockBytes / 2) {
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) scalers_[v] =
        CodeScaler(Nibbles(packed + half / 2 * kFourBitBlockBytes, v).whole_factors());
  }

  MOEHUB_INLINE Vec operator()(size_t quad, size_t v) const {
    const Vec weights = scalers_[v](Nibbles(nibbles_, v).decode(table_, quad));
    store_bytes(weights, unpacked_ + quad * kQuadBytes + v * sizeof(Vec));
    return weights;
  }

 private:
  CodeScaler scalers_[kPanelVectors];
  Vec table_;
  const uint8_t* nibbles_;
  uint8_t* unpacked_;
};
