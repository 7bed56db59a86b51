// AVX2 adds up products of bytes two at a time in 16 bits, at twice the speed of wider ones. Such a sum starts
// from a number that cancels the offset of its weights, and is widened before it can overflow.

struct HalfSum {
  static MOEHUB_INLINE Vec of(Vec a, Vec b) { return vec(_mm256_add_epi16(raw(a), raw(b))); }
};

// Each int16 is the dot product of its two bytes in `a`, which are unsigned, and in `b`. It saturates.
MOEHUB_INLINE Vec multiply_bytes(Vec a, Vec b) { return vec(_mm256_maddubs_epi16(raw(a), raw(b))); }
MOEHUB_INLINE Vec dot_bytes(Vec sum, Vec a, Vec b) {
  Vec products;
  asm("vpmaddubsw %3, %2, %1; vpaddw %1, %0, %0" : "+x"(sum), "=&x"(products) : "x"(a), "x"(b));
  return sum;
}
MOEHUB_INLINE Vec add_widened(Vec sum, Vec pairs) { return settled(dot_pairs(sum, pairs, splat(0x10001))); }
MOEHUB_INLINE Vec pair_sums(Vec bytes) { return multiply_bytes(splat(0x01010101), bytes); }

// 32 inputs, less those with which int8 weights could overflow. Two neighbours' products with weights up to 255
// saturate if the two add up to more than 128. Four products with weights within 128 wrap if the four magnitudes
// add up to more than 255. One mixed input in 200 is that large.
struct SmallInputs {
  MOEHUB_INLINE explicit SmallInputs(Vec bytes) {
    const auto with_next_quad = [&](Vec pairs) __attribute__((always_inline)) {
      return HalfSum::of(pairs, exchange<1>(pairs));
    };
    const Vec in_pairs = whole(halves(vec(_mm256_abs_epi16(raw(pair_sums(bytes))))) > 128) & 0x00ff00ff;
    const Vec magnitudes = multiply_bytes(vec(_mm256_abs_epi8(raw(bytes & ~in_pairs))), splat(0x01010101));
    const Vec large = in_pairs | (whole(halves(with_next_quad(magnitudes)) > 255) & ((lane_numbers() & 1) - 1));
    kept = bytes & ~large;
    starts = vec(_mm256_mullo_epi16(raw(with_next_quad(pair_sums(kept))), _mm256_set1_epi16(-kUnsignedOffset)));
    left_out = _mm256_movemask_epi8(raw(large));
  }

  Vec kept;
  Vec starts;         // of each eight inputs' sums, where their first four bytes are
  uint32_t left_out;  // a bit each
};

// Adds the products of eight SmallInputs. `weights_of(v)` points to a vector of weights for the first four.
template <size_t Vectors>
MOEHUB_INLINE void dot_eight(Vec (&sums)[Vectors], const int8_t* kept, const int8_t* starts,
                             const auto& weights_of, size_t quad_bytes) {
  const Vec start = splat_bytes(starts);
  const Vec quads[] = {splat_bytes(kept), splat_bytes(kept + 4)};
  MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
    const Vec first = HalfSum::of(start, multiply_bytes(load(weights_of(v)), quads[0]));
    sums[v] = add_widened(sums[v], dot_bytes(first, load(weights_of(v) + quad_bytes), quads[1]));
  }
}
