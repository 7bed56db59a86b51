constexpr size_t kOwnRowsAtOnce = 2;
constexpr size_t kOwnInputsAtOnce = 16;

// Adds the products of each row's next few inputs and its own weights, which fill `sums` for each four
// inputs.
template <size_t Vectors>
MOEHUB_INLINE void dot_rows(Vec (&sums)[2][Vectors], const uint8_t* const (&weights)[2],
                            const int8_t* const (&inputs)[2]) {
  const auto dot = [&](const uint8_t* first, const uint8_t* second) __attribute__((always_inline)) {
    MOEHUB_UNROLL for (size_t i = 0; i < kOwnInputsAtOnce / 4; ++i) {
      MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
        MOEHUB_UNROLL for (size_t row = 0; row < 2; ++row) {
          int32_t quad = 0;
          Vec some;
          std::memcpy(&quad, inputs[row] + 4 * i, sizeof quad);
          std::memcpy(&some, (row == 0 ? first : second) + (i * Vectors + v) * sizeof some, sizeof some);
          sums[row][v] = dot_quads(sums[row][v], unsigned_quads(some), signed_quads(Vec{} + quad));
        }
      }
    }
  };
  // Loads are the limit, and the same weights need half as many.
  weights[0] == weights[1] ? dot(weights[0], weights[0]) : dot(weights[0], weights[1]);
}
