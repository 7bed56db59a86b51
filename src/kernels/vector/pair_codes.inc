// AVX2's 4-bit products. It multiplies the codes themselves. Each half of a block adds up in one int16, and
// meets its factor as the two are widened.

// One block of a group's rows.
class CodeInputs {
 public:
  MOEHUB_INLINE CodeInputs(const RowGroup& group, size_t block)
      : bytes_(group.bytes[group.place(block, 0)]), starts_(group.prepared[group.place(block, 0)]) {}

  // `codes_at(quad, v)` gives raised codes. `sums` are the first row's, within its PanelSums.
  template <size_t Rows, size_t Vectors>
  MOEHUB_INLINE void add(size_t first_row, const auto& codes_at, const Vec* factors, Vec* sums) const {
    Vec pairs[Rows][Vectors];
    MOEHUB_UNROLL for (size_t row = 0; row < Rows; ++row) {
      MOEHUB_UNROLL for (Vec& each : pairs[row]) each = splat_bytes(starts_ + 4 * (first_row + row));
    }
    MOEHUB_UNROLL for (size_t quad = 0; quad < kBlockQuads; ++quad) {
      Vec inputs[Rows];
      MOEHUB_UNROLL for (size_t row = 0; row < Rows; ++row) inputs[row] =
          splat_bytes(bytes_ + (first_row + row) * kBlockSize + 4 * quad);
      MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
        const Vec codes = settled(codes_at(quad, v));
        MOEHUB_UNROLL for (size_t row = 0; row < Rows; ++row) pairs[row][v] =
            dot_bytes(pairs[row][v], codes, inputs[row]);
      }
    }
    MOEHUB_UNROLL for (size_t row = 0; row < Rows; ++row, sums += kPanelVectors) {
      MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) sums[v] = dot_pairs(sums[v], pairs[row][v], factors[v]);
    }
  }

 private:
  const int8_t* bytes_;
  const int8_t* starts_;
};

// One block of a panel. The first rows decode it for the others.
class CodeBlock {
 public:
  // Finds what each row's two sums start from.
  static void prepare(RowGroup& group, size_t blocks) {
    group.prepared.reshape(blocks * group.count, sizeof(int32_t));
    for (BlockScale& scale : std::span(group.scales).first(group.count)) scale.correction = 0;
    for (size_t block = 0; block < blocks; ++block) {
      for (size_t row = 0; row < group.count; ++row) {
        int8_t* const bytes = group.bytes[group.place(block, row)];
        for (size_t input = 0; can_overflow(bytes); ++input)
          group.add_extra(row, block * kBlockSize + input, std::exchange(bytes[input], 0));
        const int32_t starts = whole(sum_halves(load(bytes), load(bytes + sizeof(Vec))) * int16_t{-kCodeOffset})[0];
        std::memcpy(group.prepared[group.place(block, row)], &starts, sizeof starts);
      }
    }
  }

  static constexpr size_t steps_for(size_t rows) { return (rows + 1) / 2 * kPanelVectors / kVectors; }

  MOEHUB_INLINE explicit CodeBlock(const uint8_t* packed) : packed_(packed) {
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) factors_[v] = whole(Nibbles(packed, v).whole_factors());
  }

  template <bool HasFewRows>
  MOEHUB_INLINE void multiply(Vec table, const RowGroup& group, size_t block, PanelSums* sums, Fetcher& fetcher) {
    const CodeInputs inputs(group, block);
    const size_t rows = group.count;
    const auto decode_beside = [&](auto count) __attribute__((always_inline)) {
      // Decoding needs registers too.
      constexpr size_t kFewer = kVectors / count;
#pragma GCC unroll 1
      for (size_t first = 0; first < kPanelVectors; first += kFewer) {
        // Few rows make few passes, and long bursts of fetches stall. With many, more steps cost 4%.
        constexpr size_t kSteps = HasFewRows ? kFewer : 1;
        Fetcher part = fetcher.part(kVectors / kFewer).in_steps(kSteps);
        const auto decode = [&, packed = packed_](size_t quad, size_t v) {
          if (v == 0 && quad % (kBlockQuads / kSteps) == 0) part.step();
          return codes_[quad][first + v] = Nibbles(packed, first + v).decode(table, quad);
        };
        inputs.add<count, kFewer>(0, decode, factors_ + first, sums[0] + first);
      }
    };
    rows % 2 == 1 ? decode_beside(Constant<1>{}) : decode_beside(Constant<2>{});
    for (size_t step = steps_for(1); step < steps_for(rows); ++step) {
      fetcher.step();
      const size_t row = step / steps_for(1) * 2 - rows % 2;
      const size_t first = step % steps_for(1) * kVectors;
      const Vec* const codes = codes_[0] + first;
      const auto decoded = [&](size_t quad, size_t v) { return load(codes + quad * kPanelVectors + v); };
      inputs.add<2, kVectors>(row, decoded, factors_ + first, sums[row] + first);
    }
    MOEHUB_IN_MEMORY(factors_);
    add_extras(group.extras[block], sums);
  }

 private:
  static constexpr size_t kVectors = 4;

  // Of the bytes that meet a sum's first and second int16, in every lane.
  static MOEHUB_INLINE Halves sum_halves(Vec first, Vec second) {
    return halves(across<HalfSum>(HalfSum::of(pair_sums(first), pair_sums(second))));
  }

  // Only if the mean magnitude in a half is over 68, about twice the usual.
  static MOEHUB_INLINE bool can_overflow(const int8_t* bytes) {
    const auto negative = [&](size_t at) __attribute__((always_inline)) {
      return vec(_mm256_sub_epi8(raw(Vec{}), _mm256_abs_epi8(raw(load(bytes + at)))));
    };
    return whole(sum_halves(negative(0), negative(sizeof(Vec))) < -INT16_MAX / kCodeOffset)[0] != 0;
  }

  // Each is one byte: an outlier's high one, whose 256 goes to the factors, or one that could have overflowed.
  MOEHUB_INLINE void add_extras(std::span<const Extra> extras, PanelSums* sums) const {
    const auto add = [&](Extra extra, int32_t byte, const PanelSums& factors) __attribute__((always_inline)) {
      const Vec alone = splat(byte << extra.input % 4 * 8);
      const Halves offset = halves(multiply_bytes(splat(kCodeOffset * 0x01010101), alone));
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
        const Halves products = halves(multiply_bytes(codes_[extra.input / 4][v], alone)) - offset;
        sums[extra.row][v] = dot_pairs(sums[extra.row][v], whole(products), factors[v]);
      }
    };
    PanelSums high_factors;
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) high_factors[v] = whole(halves(factors_[v]) << 8);
    for (const Extra extra : extras) {
      if (extra.value % 256 == 0) [[likely]] {
        add(extra, extra.value >> 8, high_factors);
      } else {
        add(extra, extra.value & 255, factors_);
      }
    }
  }

  PanelSums codes_[kBlockQuads];
  PanelSums factors_;
  const uint8_t* packed_;
};
