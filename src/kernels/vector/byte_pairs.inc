// AVX2 adds up products of bytes two at a time in 16 bits, at twice the speed of wider ones. Such a sum starts
// from a number that cancels the offset of its weights, and is widened before it can overflow.

struct HalfSum {
  static MOEHUB_INLINE Vec of(Vec a, Vec b) { return vec(_mm256_add_epi16(raw(a), raw(b))); }
};

// Each int16 is the dot product of its two bytes in `a`, which are unsigned, and in `b`. It saturates.
MOEHUB_INLINE Vec multiply_bytes(Vec a, Vec b) { return vec(_mm256_maddubs_epi16(raw(a), raw(b))); }
MOEHUB_INLINE Vec dot_bytes(Vec sum, Vec a, Vec b) { return settled(HalfSum::of(sum, multiply_bytes(a, b))); }
// As assembly, or GCC would move each sum from register to register.
MOEHUB_INLINE Vec add_widened(Vec sum, Vec pairs) {
  asm("vpmaddwd %2, %1, %1; vpaddd %1, %0, %0" : "+x"(sum), "+x"(pairs) : "xm"(splat(0x10001)));
  return sum;
}
MOEHUB_INLINE Vec pair_sums(Vec bytes) { return multiply_bytes(splat(0x01010101), bytes); }

// Inputs, split into the many that int8 weights cannot make overflow and the few that are multiplied alone.
// Two neighbours' products with weights up to 255 saturate if the two add up to more than 128. Products with
// weights within 128 wrap if the inputs' magnitudes add up to more than 255.
//
// One mixed input in 100 or 200 is too large for sums over two quads. Where a few inputs set the scale, as
// after SwiGLU, the others are mostly so small that sums over four quads fit, which saves a sixth of the work.
template <size_t Bytes>
class SplitInputs {
 public:
  // `at` and Length are multiples of 32.
  template <size_t Length, bool TriesLongSums>
  MOEHUB_INLINE void put(size_t at, const int8_t* values) {
    constexpr size_t kCount = Length / sizeof(Vec);
    Vec kept[kCount];
    Vec beyond_long_sums{};
    MOEHUB_UNROLL for (size_t i = 0; i < kCount; ++i) {
      const Vec bytes = load(values + i * sizeof(Vec));
      const Vec sizes = vec(_mm256_abs_epi8(raw(bytes)));
      const Vec in_pairs = whole(halves(vec(_mm256_abs_epi16(raw(pair_sums(bytes))))) > 128) & 0x00ff00ff;
      const Vec magnitudes = over_quads<1>(multiply_bytes(sizes & ~in_pairs, splat(0x01010101)));
      const Vec large = in_pairs | (whole(halves(magnitudes) > 255) & ((lane_numbers() & 1) - 1));
      kept[i] = bytes & ~large;
      store_bytes(kept[i], kept_ + at + i * sizeof(Vec));
      left_out_[at / sizeof(Vec) + i] = _mm256_movemask_epi8(raw(large));
      beyond_long_sums |= over_quads<2>(magnitudes);
    }
    const bool is_long = TriesLongSums && _mm256_testz_si256(raw(beyond_long_sums), _mm256_set1_epi16(~255));
    has_long_sums_[at / sizeof(Vec)] = is_long;
    MOEHUB_UNROLL for (size_t i = 0; i < kCount; ++i) {
      const Vec sums = over_quads<1>(pair_sums(kept[i]));
      const Vec all = HalfSum::of(sums, exchange<2>(sums) & -(lane_numbers() & 1));
      store_bytes(vec(_mm256_mullo_epi16(raw(all), _mm256_set1_epi16(-kUnsignedOffset))), starts_ + at + i * sizeof(Vec));
    }
    MOEHUB_IN_MEMORY(kept_);
    MOEHUB_IN_MEMORY(starts_);
  }

  // Of the Length inputs from `at`, which were `values`. `weights_of(v)` points to a vector of the weights, plus
  // kUnsignedOffset, for the first four. `each_line(number)` is called for each cache line of them, and
  // `read(0, pointer)` loads each vector.
  template <size_t Length, bool TriesLongSums, size_t Vectors>
  MOEHUB_INLINE void add_products(size_t at, const int8_t* values, const auto& weights_of, size_t quad_bytes,
                                  Vec (&sums)[Vectors], const auto& each_line, const auto& read) const {
    const auto add_left_out = [&]() __attribute__((always_inline)) {
      for_each_left_out<Length>(at, [&](size_t input) __attribute__((always_inline)) {
        add_alone(input, values, weights_of, quad_bytes, sums);
      });
    };
    // They are 3% quicker at the end, but a reader that checks the weights must be their last.
    constexpr bool kChecks = !std::is_same_v<decltype(read), const RowReader&>;
    if (kChecks) add_left_out();
    if (TriesLongSums && has_long_sums_[at / sizeof(Vec)]) {
      add_kept<Length, 4>(at, weights_of, quad_bytes, sums, each_line, read);
    } else {
      add_kept<Length, 2>(at, weights_of, quad_bytes, sums, each_line, read);
    }
    if (!kChecks) add_left_out();
  }

  // Calls `take(its place among the Length inputs from at)`.
  template <size_t Length>
  MOEHUB_INLINE void for_each_left_out(size_t at, const auto& take) const {
    constexpr size_t kAtOnce = std::min<size_t>(Length, 64);
    for (size_t first = 0; first < Length; first += kAtOnce) {
      for (uint64_t left = left_out<kAtOnce>(at + first); left != 0; left &= left - 1)
        take(first + std::countr_zero(left));
    }
  }

  // The products of the other inputs, in sums over so many quads.
  template <size_t Length, size_t Quads, size_t Vectors>
  MOEHUB_INLINE void add_kept(size_t at, const auto& weights_of, size_t quad_bytes, Vec (&sums)[Vectors],
                              const auto& each_line, const auto& read) const {
    // Or GCC would load the weights that both lengths of sums need before it chooses one, and spill them.
    asm volatile("" ::"i"(Quads) : "memory");
    MOEHUB_UNROLL for (size_t step = 0; step < Length; step += 16) {
      MOEHUB_UNROLL for (size_t part = 0; part < 16; part += 4 * Quads) {
        const size_t input = step + part;
        const Vec start = splat_bytes(starts_ + at + input + (Quads == 4 ? 4 : 0));
        Vec quads[Quads];
        MOEHUB_UNROLL for (size_t i = 0; i < Quads; ++i) quads[i] = splat_bytes(kept_ + at + input + 4 * i);
        MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
          const uint8_t* const weights = weights_of(v) + input / 4 * quad_bytes;
          Vec pairs = start;
          MOEHUB_UNROLL for (size_t i = 0; i < Quads; ++i) {
            const size_t offset = (input / 4 * Vectors + v * Quads + i) * sizeof(Vec);
            if (offset % kCacheLine == 0) each_line(offset / kCacheLine);
            pairs = dot_bytes(pairs, read(0, weights + i * quad_bytes), quads[i]);
          }
          sums[v] = add_widened(sums[v], pairs);
        }
      }
    }
  }

 private:
  template <size_t Vectors>
  static MOEHUB_INLINE void add_alone(size_t input, const int8_t* values, const auto& weights_of, size_t quad_bytes,
                                      Vec (&sums)[Vectors]) {
    static constexpr uint32_t kOneByte[] = {0xff, 0xff00, 0xff0000, 0xff000000};
    const Vec alone = splat_bytes(values + input / 4 * 4) & settled(splat_bytes(&kOneByte[input % 4]));
    const Vec offset = multiply_bytes(splat(0x80808080), alone);
    MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
      const Vec products = multiply_bytes(load(weights_of(v) + input / 4 * quad_bytes), alone);
      sums[v] = add_widened(sums[v], whole(halves(products) - halves(offset)));
    }
  }

  template <int Distance>
  static MOEHUB_INLINE Vec over_quads(Vec pairs) {
    return HalfSum::of(pairs, exchange<Distance>(pairs));
  }

  template <size_t Length>
  MOEHUB_INLINE uint64_t left_out(size_t at) const {
    // One load of two words could not take them from their stores.
    const volatile uint32_t* const words = left_out_ + at / 32;
    const uint64_t bits = words[0] | (Length > 32 ? uint64_t{words[1]} << 32 : 0);
    return bits >> at % 32 & UINT64_MAX >> (64 - Length);
  }

  alignas(Vec) int8_t kept_[Bytes];
  int8_t starts_[Bytes];           // of a short sum at its first quad, and of a long one at its second
  uint32_t left_out_[Bytes / 32];  // a bit each
  bool has_long_sums_[Bytes / 32];
};
