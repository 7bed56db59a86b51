// A few short rows that each meet weights of their own, and so cannot share the cost of preparing them. A row
// is named by its first byte among all of theirs.
//
// Each instruction set has such a class as `ShortInputs`. This one multiplies four bytes at a time.
class QuadInputs {
 public:
  static constexpr size_t kRowsAtOnce = 2;
  static constexpr size_t kInputsInAStep = 16;
  // Whether rows that do share weights are faster this way too.
  static constexpr bool kBeatsSharing = false;

  // `at` and Length are multiples of 32.
  template <size_t Length>
  MOEHUB_INLINE void put(size_t at, const int8_t* values) {
    std::memcpy(bytes_ + at, values, Length);
    MOEHUB_IN_MEMORY(bytes_);
  }

  // Of consecutive rows from `at`. `weights_of(row, v)` points to a vector of the weights, plus
  // kUnsignedOffset, for the first four inputs; those for the next four are `quad_bytes` further on.
  // `each_line(number)` is called for each cache line of a row's weights. The numbers may begin anew after kInputsInAStep
  // inputs. `read(row, pointer)` loads each vector once, for each row in turn.
  template <size_t Length, size_t Rows, size_t Vectors>
  MOEHUB_INLINE void multiply(size_t at, const int32_t* corrections, const auto& weights_of, size_t quad_bytes,
                              Vec (&sums)[Rows][Vectors], const auto& each_line, const auto& read) const {
    MOEHUB_UNROLL for (size_t row = 0; row < Rows; ++row) {
      MOEHUB_UNROLL for (Vec& sum : sums[row]) sum = splat(corrections[row]);
    }
    // Or GCC would spread all the inputs over vectors before a caller's loop, and spill them.
    const int8_t* bytes = bytes_ + at;
    asm volatile("" : "+r"(bytes));
    size_t step = 0;
    do {
      MOEHUB_UNROLL for (size_t quad = 0; quad < kInputsInAStep / 4; ++quad) {
        MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
          if (v * sizeof(Vec) % kCacheLine == 0) each_line((quad * Vectors + v) * sizeof(Vec) / kCacheLine);
          MOEHUB_UNROLL for (size_t row = 0; row < Rows; ++row) {
            sums[row][v] = add_quads_in_place(sums[row][v], unsigned_quads(read(row, weights_of(row, v) + (step + quad) * quad_bytes)),
                                              signed_quads(splat_bytes(bytes + row * Length + 4 * (step + quad))));
          }
        }
      }
      step += kInputsInAStep / 4;
    } while (Length > kInputsInAStep && step < unknown(Length / 4));
  }

 private:
  alignas(kCacheLine) int8_t bytes_[4 * kHeadSizeLimit];
};
