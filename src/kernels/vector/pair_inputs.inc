// AVX2's ShortInputs; quad_inputs.inc says what they do.
class PairInputs {
 public:
  static constexpr size_t kRowsAtOnce = 1;
  static constexpr size_t kInputsInAStep = 16;
  static constexpr bool kBeatsSharing = true;

  template <size_t Length>
  MOEHUB_INLINE void put(size_t at, const int8_t* values) {
    MOEHUB_UNROLL for (size_t i = 0; i < Length; i += sizeof(Vec)) store_bytes(load(values + i), bytes_ + at + i);
    split_.put<Length, false>(at, values);
  }

  template <size_t Length, size_t Vectors>
  MOEHUB_INLINE void multiply(size_t at, const int32_t* /*corrections*/, const auto& weights_of,
                              size_t quad_bytes, Vec (&sums)[1][Vectors], const auto& each_line,
                              const auto& read) const {
    MOEHUB_UNROLL for (Vec& sum : sums[0]) sum = Vec{};
    const auto own_weights = [&](size_t v) { return weights_of(0, v); };
    split_.add_products<Length, false>(at, bytes_ + at, own_weights, quad_bytes, sums[0], each_line, read);
  }

 private:
  SplitInputs<4 * kHeadSizeLimit> split_;
  int8_t bytes_[4 * kHeadSizeLimit];
};
