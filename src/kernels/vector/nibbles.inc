// Reading 4-bit panels.

constexpr size_t kFourBitBlockBytes = PackedMatrix::kFourBitBlockBytes;
constexpr size_t kFactorBytes = 2 * kPanelOutputs;  // at the start of each block
// Codes are looked up plus this, which makes them unsigned.
constexpr int32_t kCodeOffset = 15;

// One vector of outputs of one block of a 4-bit panel.
class Nibbles {
 public:
  MOEHUB_INLINE Nibbles(const uint8_t* block, size_t vector)
      : factors_(block + vector * 2 * kLanes), nibbles_(block + kFactorBytes + vector * sizeof(Vec)) {}

  // Each int16 is that of the two codes in its place.
  MOEHUB_INLINE Halves factors() const { return halves(load_pairs(factors_)); }
  MOEHUB_INLINE Halves whole_factors() const { return factors() & ~(factors() > kLargestWholeFactor); }

  // Looks up in `table` those of the eight staged inputs from an even quad.
  MOEHUB_INLINE std::array<Vec, 2> decode(Vec table, size_t quad, Vec& parity) const {
    const Vec both = load_checked(nibbles_ + quad / 2 * kQuadBytes, parity);
    return {shuffle_bytes(table, both & 0x0f0f0f0f), shuffle_bytes(table, both >> 4 & 0x0f0f0f0f)};
  }

 private:
  const uint8_t* factors_;
  const uint8_t* nibbles_;
};

MOEHUB_INLINE bool has_fractions(const uint8_t* block) {
  using SignedBytes = int8_t __attribute__((vector_size(sizeof(Vec))));
  SignedBytes largest{};
  MOEHUB_UNROLL for (size_t i = 0; i < kFactorBytes; i += sizeof(Vec)) {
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

// A decoder turns the low nibble of each byte into an int8 weight, plus kUnsignedOffset. For that it needs a key,
// which stands for the factors of one vector of outputs in one block. This one knows all factors.
class MultiplyingDecoder {
 public:
  using Key = CodeScaler;

  MOEHUB_INLINE explicit MultiplyingDecoder(Vec raised_codes) : table_(raised_codes) {}

  static MOEHUB_INLINE Key key_for(Nibbles nibbles) { return Key(nibbles.whole_factors()); }
  static constexpr bool knew_all_factors() { return true; }
  MOEHUB_INLINE Vec operator()(Vec nibbles, const Key& key) const { return key(shuffle_bytes(table_, nibbles & 0x0f0f0f0f)); }

 private:
  Vec table_;
};

// Gives some vectors of outputs of one block their int8 weights, plus kUnsignedOffset.
template <size_t Vectors>
class Unpacker {
 public:
  MOEHUB_INLINE Unpacker(const uint8_t* block, size_t first_vector, Vec table)
      : table_(table), block_(block), first_(first_vector) {
    MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) scalers_[v] =
        CodeScaler(Nibbles(block, first_ + v).whole_factors());
  }

  // Those of an even quad and of the next.
  MOEHUB_INLINE std::array<Vec, 2> operator()(size_t quad, size_t v, Vec& parity) const {
    const auto [first, second] = Nibbles(block_, first_ + v).decode(table_, quad, parity);
    return {scalers_[v](first), scalers_[v](second)};
  }

 private:
  CodeScaler scalers_[Vectors];
  Vec table_;
  const uint8_t* block_;
  size_t first_;
};
