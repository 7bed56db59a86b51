// AVX2's ShortInputs; quad_inputs.inc says what they do. The few large inputs are multiplied one by one.
class PairInputs {
 public:
  static constexpr size_t kRowsAtOnce = 1;
  static constexpr size_t kInputsInAStep = 16;
  static constexpr bool kBeatsSharing = true;

  template <size_t Length>
  MOEHUB_INLINE void put(size_t at, const int8_t* values) {
    MOEHUB_UNROLL for (size_t i = 0; i < Length; i += sizeof(Vec)) {
      const Vec bytes = load(values + i);
      const SmallInputs small(bytes);
      store_bytes(bytes, bytes_ + at + i);
      store_bytes(small.kept, kept_ + at + i);
      store_bytes(small.starts, starts_ + at + i);
      left_out_[(at + i) / sizeof(Vec)] = small.left_out;
    }
    MOEHUB_IN_MEMORY(kept_);
    MOEHUB_IN_MEMORY(starts_);
  }

  template <size_t Length, size_t Vectors>
  MOEHUB_INLINE void multiply(size_t at, const int32_t* /*corrections*/, const auto& weights_of,
                              size_t quad_bytes, Vec (&sums)[1][Vectors], const auto& each_step) const {
    MOEHUB_UNROLL for (Vec& sum : sums[0]) sum = Vec{};
    MOEHUB_UNROLL for (size_t input = 0; input < Length; input += 8) {
      if (input % kInputsInAStep == 0) each_step();
      const auto weights = [&](size_t v) { return weights_of(0, v) + input / 4 * quad_bytes; };
      dot_eight(sums[0], kept_ + at + input, starts_ + at + input, weights, quad_bytes);
    }
    for (uint64_t left = left_out<Length>(at); left != 0; left &= left - 1) {
      const size_t input = std::countr_zero(left);
      static constexpr uint32_t kOneByte[] = {0xff, 0xff00, 0xff0000, 0xff000000};
      const Vec alone = splat_bytes(bytes_ + at + input / 4 * 4) & settled(splat_bytes(&kOneByte[input % 4]));
      const Vec offset = multiply_bytes(splat(0x80808080), alone);
      MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
        const Vec products = multiply_bytes(load(weights_of(0, v) + input / 4 * quad_bytes), alone);
        sums[0][v] = add_widened(sums[0][v], whole(halves(products) - halves(offset)));
      }
    }
  }

 private:
  static constexpr size_t kBytes = 4 * kBlockSize;

  template <size_t Length>
  MOEHUB_INLINE uint64_t left_out(size_t at) const {
    // One load of two words could not take them from their stores.
    const volatile uint32_t* const words = left_out_ + at / 32;
    const uint64_t bits = words[0] | (Length > 32 ? uint64_t{words[1]} << 32 : 0);
    return bits >> at % 32 & UINT64_MAX >> (64 - Length);
  }

  alignas(kCacheLine) int8_t bytes_[kBytes];
  int8_t kept_[kBytes];
  int8_t starts_[kBytes];
  uint32_t left_out_[kBytes / 32];
};
