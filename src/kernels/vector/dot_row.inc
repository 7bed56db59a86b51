// Adds the products of one row's next 32 inputs and their weights, which fill `sums` for each four inputs.
template <size_t Vectors>
MOEHUB_INLINE void dot_row(Vec (&sums)[Vectors], const uint8_t* weights, const int8_t* inputs) {
  MOEHUB_UNROLL for (size_t i = 0; i < 32; i += 4) {
    int32_t quad = 0;
    std::memcpy(&quad, inputs + i, sizeof quad);
    MOEHUB_UNROLL for (Vec& sum : sums) {
      Vec some;
      std::memcpy(&some, weights, sizeof some);
      sum = dot_quads(sum, unsigned_quads(some), signed_quads(Vec{} + quad));
      weights += sizeof some;
    }
  }
}
