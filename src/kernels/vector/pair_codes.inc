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

// One block of a panel, decoded once for all rows.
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

  // Returns the parity of the nibbles.
  __attribute__((noinline)) Vec decode(const uint8_t* packed, Vec table, Fetcher fetcher) {
    fetcher = fetcher.in_steps(kFourBitBlockBytes / kCacheLine);
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
      if (v % 4 == 0) fetcher.short_step();
      factors_[v] = whole(Nibbles(packed, v).whole_factors());
    }
    Vec parity{};
#pragma GCC unroll 1
    for (size_t quad = 0; quad < kBlockQuads; quad += 2) {
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
        if (v % 2 == 0) fetcher.short_step();
        const auto [even, odd] = Nibbles(packed, v).decode(table, quad, parity);
        codes_[quad][v] = even;
        codes_[quad + 1][v] = odd;
      }
    }
    return parity;
  }

  // `fetcher` takes a step for each row.
  __attribute__((noinline)) void multiply(const RowGroup& group, size_t block, PanelSums* sums, Fetcher fetcher) const {
    const CodeInputs inputs(group, block);
    const size_t rows = group.count;
    const auto add = [&]<size_t Rows>(size_t row, size_t first) __attribute__((always_inline)) {
      fetcher.step();
      // Or GCC would load the codes before the loop, and spill them.
      const Vec* codes = codes_[0] + first;
      asm volatile("" : "+r"(codes));
      const auto decoded = [&](size_t quad, size_t v) { return codes[quad * kPanelVectors + v]; };
      inputs.add<Rows, kPanelVectors / Rows>(row, decoded, factors_ + first, sums[row] + first);
    };
    if (rows % 2 == 1) add.operator()<1>(rows - 1, 0);
    for (size_t step = 0; step < rows / 2 * 2; ++step) add.operator()<2>(step / 2 * 2, step % 2 * kPanelVectors / 2);
    if (!group.extras_by_block.in(block).empty()) add_extras(group.extras_by_block.in(block), sums);
  }

 private:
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
        const Halves products = halves(multiply_bytes(codes_[extra.input % kBlockSize / 4][v], alone)) - offset;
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
};
