// Reading 4-bit panels.

constexpr size_t kSegmentBytes = PackedMatrix::kSegmentBytes;
// Codes are looked up plus this, which makes them unsigned.
constexpr int32_t kCodeOffset = 15;

// One vector of outputs of one segment of a 4-bit panel.
class Nibbles {
 public:
  MOEHUB_INLINE Nibbles(const uint8_t* segment, size_t vector)
      : factors_(segment + vector * kLanes), nibbles_(segment + kPanelOutputs + vector * sizeof(Vec)) {}

  MOEHUB_INLINE Vec factors() const { return load_int8(factors_); }
  MOEHUB_INLINE Vec whole_factors() const { return factors() & ~(factors() > kLargestWholeFactor); }

  // Looks up in `table` those of four staged inputs.
  MOEHUB_INLINE Vec decode(Vec table, size_t quad) const {
    return shuffle_bytes(table, load(nibbles_ + quad / 2 * kQuadBytes) >> quad % 2 * 4 & 0x0f0f0f0f);
  }
  MOEHUB_INLINE void decode(Vec table, Vec (&codes)[kSegmentQuads]) const {
    MOEHUB_UNROLL for (size_t quad = 0; quad < kSegmentQuads; ++quad) codes[quad] = decode(table, quad);
  }
  // That of a staged input, into the first byte of each lane.
  MOEHUB_INLINE Vec decode_one(Vec table, size_t input) const {
    return shuffle_bytes(table, load(nibbles_ + input / 8 * kQuadBytes) >> splat(input % 4 * 8 + (input & 4)) & 15);
  }

 private:
  const uint8_t* factors_;
  const uint8_t* nibbles_;
};

// A panel's 16 codes, in each 16 bytes.
struct CodeTables {
  Vec plain;
  Vec raised;  // by kCodeOffset

  MOEHUB_INLINE explicit CodeTables(const PackedMatrix::Codes& header) {
    using SignedBytes = int8_t __attribute__((vector_size(sizeof(Vec))));
    plain = shuffle<[](size_t lane) { return lane % 4; }>(load(&header), Vec{}, kEachLane);
    raised = reinterpret_cast<Vec>(reinterpret_cast<SignedBytes>(plain) + int8_t{kCodeOffset});
  }
};

// Makes a segment's weights int8 plus kUnsignedOffset. Each fits its byte, so two are worked out in one int16.
class SegmentUnpacker {
 public:
  MOEHUB_INLINE SegmentUnpacker(const uint8_t* segment, Vec raised_codes, uint8_t* unpacked)
      : table_(raised_codes), segment_(segment), unpacked_(unpacked) {
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
      factors_[v] = halves(in_both_halves(Nibbles(segment, v).whole_factors()));
      offsets_[v] = halves(splat(0x80808080)) - factors_[v] * (kCodeOffset * 0x101);
    }
  }

  // Also stores them, as an int8 panel would hold them.
  MOEHUB_INLINE Vec operator()(size_t quad, size_t v) const {
    const Vec weights = whole(halves(Nibbles(segment_, v).decode(table_, quad)) * factors_[v] + offsets_[v]);
    store_bytes(weights, unpacked_ + quad * kQuadBytes + v * sizeof(Vec));
    return weights;
  }

 private:
  Halves factors_[kPanelVectors];
  Halves offsets_[kPanelVectors];
  Vec table_;
  const uint8_t* segment_;
  uint8_t* unpacked_;
};

// These extras are outliers' high bytes. Their factor of 256 goes to the code, so that both sides fit an int16.
MOEHUB_INLINE Vec add_outlier(Vec sum, Extra extra, const Nibbles& nibbles, Vec factors,
                              const CodeTables& tables) {
  const Halves high_byte = halves(splat(extra.value)) >> 8;
  return dot_pairs(sum, whole(halves(nibbles.decode_one(tables.plain, extra.input)) << 8),
                   whole(halves(factors) * high_byte));
}
