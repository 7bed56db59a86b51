// Version 4's matrix products, with any Multiplier.

constexpr size_t kSegmentBytes = PackedMatrix::kSegmentBytes;

// Four stored bytes hold the codes of eight inputs: the even ones in their low halves and the odd ones in
// their high halves. Inputs are staged in that order, so that neither half needs sorting.
MOEHUB_INLINE Vec evens_before_odds(Vec bytes) {
  const Vec lanes = lane_numbers();
  return shuffle_bytes(bytes, (lanes & 2) * 0x04040404 + (lanes & 1) * 0x01010101 + 0x06040200);
}

constexpr size_t evens_before_odds(size_t input) { return input / 8 * 8 + input % 2 * 4 + input % 8 / 2; }

template <typename Multiplier, MatrixForm Form>
void stage_in_form(std::span<const QuantizedRow> rows, uint32_t inputs, StagedRows& staged) {
  Vec bytes_sum{};
  const auto arrange = [&](Vec bytes) __attribute__((always_inline)) {
    if constexpr (Multiplier::kNeedsCorrections)
      bytes_sum += dot_quads(Vec{}, unsigned_quads(splat(0x01010101)), signed_quads(bytes));
    return Form == MatrixForm::kFourBits ? evens_before_odds(bytes) : bytes;
  };
  const auto stage_tail = [&](const QuantizedRow& row, RowGroup& group, size_t index) {
    uint32_t sum = sum_across(bytes_sum);
    bytes_sum = Vec{};
    const whole_row::TailReader tail(row.values, inputs);
    for (uint32_t i = 0; i < row.outliers; ++i) {
      const auto [input, value] = tail.outlier(i);
      if (value != 0) group.add_extra(index, Form == MatrixForm::kFourBits ? evens_before_odds(input) : input, value);
      sum += value;
    }
    group.scales[index].correction = -kUnsignedOffset * sum;
    group.steps[index] = std::ldexp(tail.step().mantissa, tail.step().exponent);
  };
  stage_groups<Multiplier, Form>(rows, inputs, Multiplier::kMostRows, staged, arrange, stage_tail);
}

template <typename Multiplier>
void stage_whole_rows(const PackedMatrix& matrix, std::span<const QuantizedRow> rows, StagedRows& staged) {
  if (matrix.form == MatrixForm::kFourBits)
    return stage_in_form<Multiplier, MatrixForm::kFourBits>(rows, matrix.inputs, staged);
  stage_in_form<Multiplier, MatrixForm::kEightBits>(rows, matrix.inputs, staged);
}

// One vector of outputs of one segment of a 4-bit panel.
class Nibbles {
 public:
  MOEHUB_INLINE Nibbles(const uint8_t* segment, size_t vector)
      : factors_(segment + vector * kLanes), nibbles_(segment + kPanelOutputs + vector * sizeof(Vec)) {}

  MOEHUB_INLINE Vec factors() const { return load_int8(factors_); }
  MOEHUB_INLINE Vec whole_factors() const { return factors() & ~(factors() > kLargestWholeFactor); }

  // Looks each up in `table`, in the order of the staged inputs.
  MOEHUB_INLINE void decode(Vec table, Vec (&codes)[kSegmentQuads]) const {
    MOEHUB_UNROLL for (size_t quad = 0; quad < kSegmentQuads; ++quad) codes[quad] =
        shuffle_bytes(table, load(nibbles_ + quad / 2 * kQuadBytes) >> quad % 2 * 4 & 0x0f0f0f0f);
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

// Into int8 weights plus kUnsignedOffset. Each of those fits its byte, so two are worked out in one int16.
MOEHUB_INLINE void unpack_segment(const uint8_t* segment, const CodeTables& tables, uint8_t* weights,
                                  Fetcher& fetcher) {
  for (size_t v = 0; v < kPanelVectors; ++v) {
    fetcher.step();
    const Nibbles nibbles(segment, v);
    const Halves factors = halves(in_both_halves(nibbles.whole_factors()));
    const Halves offsets = halves(splat(0x80808080)) - factors * (kCodeOffset * 0x101);
    Vec codes[kSegmentQuads];
    nibbles.decode(tables.raised, codes);
    MOEHUB_UNROLL for (size_t quad = 0; quad < kSegmentQuads; ++quad)
        store_bytes(whole(halves(codes[quad]) * factors + offsets), weights + quad * kQuadBytes + v * sizeof(Vec));
  }
}

// These extras are outliers' high bytes. Their factor of 256 goes to the code, so that both sides fit an int16.
MOEHUB_INLINE Vec add_outlier(Vec sum, Extra extra, const Nibbles& nibbles, Vec factors,
                              const CodeTables& tables) {
  const Halves high_byte = halves(splat(extra.value)) >> 8;
  return dot_pairs(sum, whole(halves(nibbles.decode_one(tables.plain, extra.input)) << 8),
                   whole(halves(factors) * high_byte));
}

// Without unpacking it.
template <typename Multiplier>
MOEHUB_INLINE void multiply_codes(const BlockRun& run, const CodeTables& tables, const RowGroup& group,
                                  PanelSums* sums) {
  if (run.begins_sums) std::memset(sums, 0, group.count * sizeof *sums);
  Fetcher fetcher = run.fetcher.in_steps(run.count * kPanelVectors);
  for (size_t i = 0; i < 2 * size_t{run.count}; ++i) {
    const uint8_t* const segment = run.weights + i * kSegmentBytes;
    const SegmentInputs inputs(group, 2 * size_t{run.first} + i);
    PanelSums factors;
    for (size_t v = 0; v < kPanelVectors; ++v) {
      if (v % 2 == 0) fetcher.step();
      Vec codes[kSegmentQuads];
      Nibbles(segment, v).decode(tables.raised, codes);
      factors[v] = Nibbles(segment, v).whole_factors();
      Multiplier::add_codes(codes, factors[v], inputs, &sums[0][v]);
    }
    for (const Extra extra : inputs.extras) {
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) sums[extra.row][v] =
          add_outlier(sums[extra.row][v], extra, Nibbles(segment, v), factors[v], tables);
    }
  }
}

// The segments of one vector of outputs whose factors are fractions. They are taken in tiers of four octaves,
// the smallest first, with the factors 8, 4, 2 and 1. Rounding down after each tier is the same as rounding
// the exact sum down once.
template <typename Multiplier>
__attribute__((noinline)) void add_fractions(const uint8_t* weights, size_t segments, size_t vector,
                                             const CodeTables& tables, const RowGroup& group,
                                             PanelSums* sums) {
  const auto depths_in = [&](size_t segment) __attribute__((always_inline)) {
    return Nibbles(weights + segment * kSegmentBytes, vector).factors() - (kLargestWholeFactor + 1);
  };
  Vec wholes[RowGroup::kMostRows];
  for (size_t row = 0; row < group.count; ++row) {
    wholes[row] = sums[row][vector];
    sums[row][vector] = Vec{};
  }
  Vec deepest{};
  for (size_t segment = 0; segment < segments; ++segment) deepest = max(deepest, depths_in(segment));
  for (int32_t tier = max_across(deepest)[0] / 4; tier >= 0; --tier) {
    for (size_t segment = 0; segment < segments; ++segment) {
      const Vec depths = depths_in(segment);
      const Vec factors = (depths >> 2 == tier) & 8 >> (depths & 3);
      if (lanes_at_least(factors, splat(1)) == 0) continue;
      const Nibbles nibbles(weights + segment * kSegmentBytes, vector);
      const SegmentInputs inputs(group, segment);
      Vec codes[kSegmentQuads];
      nibbles.decode(tables.raised, codes);
      Multiplier::add_codes(codes, factors, inputs, &sums[0][vector]);
      for (const Extra extra : inputs.extras)
        sums[extra.row][vector] = add_outlier(sums[extra.row][vector], extra, nibbles, factors, tables);
    }
    for (size_t row = 0; row < group.count; ++row) sums[row][vector] >>= 4;
  }
  for (size_t row = 0; row < group.count; ++row) sums[row][vector] += wholes[row];
}

// The sums of one panel and one group, but for the rows' corrections. `lookahead` may be null.
template <typename Multiplier, MatrixForm Form>
void sum_panel(Multiplier& multiplier, const uint8_t* panel, uint32_t blocks, const RowGroup& group,
               const Lookahead* lookahead, PanelSums* sums) {
  constexpr bool kFourBits = Form == MatrixForm::kFourBits;
  constexpr size_t kStoredBytes = kFourBits ? 2 * kSegmentBytes : kBlockBytes;
  const auto& header = *reinterpret_cast<const PackedMatrix::Codes*>(panel + sizeof(PackedMatrix::Scales));
  const uint8_t* const weights = panel + PackedMatrix::header_bytes(Form);
  for (uint32_t first = 0; first < blocks; first += Multiplier::kBlocksAtOnce) {
    BlockRun run{weights + first * kStoredBytes, first, std::min(blocks - first, Multiplier::kBlocksAtOnce),
                 first == 0};
    if (lookahead) run.fetcher = lookahead->while_reading(run.weights, run.count * kStoredBytes);
    if constexpr (kFourBits && !Multiplier::kUnpacksCodes) {
      multiply_codes<Multiplier>(run, CodeTables(header), group, sums);
    } else {
      alignas(kCacheLine) uint8_t unpacked[Multiplier::kBlocksAtOnce * kBlockBytes];
      if constexpr (kFourBits) {
        const CodeTables tables(header);
        Fetcher fetcher = run.fetcher.split().in_steps(2 * run.count * kPanelVectors);
        for (size_t i = 0; i < 2 * size_t{run.count}; ++i)
          unpack_segment(run.weights + i * kSegmentBytes, tables, unpacked + i * kBlockBytes / 2, fetcher);
        run.weights = unpacked;
      }
      multiplier.multiply(run, group, sums);
      add_extras(run, group, sums);
    }
  }
  if constexpr (kFourBits) {
    for (size_t v = 0; v < kPanelVectors; ++v) {
      if ((header.outputs_with_fractions >> v * kLanes & ((1 << kLanes) - 1)) != 0)
        add_fractions<Multiplier>(weights, 2 * size_t{blocks}, v, CodeTables(header), group, sums);
    }
  }
}

// A sum times its step and its scale has at most 51 significant bits, so doubles hold it exactly.
class Rescaler {
 public:
  MOEHUB_INLINE Rescaler(const PackedMatrix::Scales& header, OutputKind kind)
      : biases_(header.biases), kind_(kind) {
    for (size_t output = 0; output < kPanelOutputs; ++output) {
      const int32_t scale = header.scales[output];
      scales_[output] = (scale & 0xffff) * std::bit_cast<double>(int64_t{1023 - (scale >> 16)} << 52);
    }
  }

  // The first `outputs` of each row.
  __attribute__((noinline)) void write(const PanelSums* sums, const RowGroup& group, size_t outputs,
                                       int32_t* out, size_t out_stride) const {
    const int32_t limit = kind_ == OutputKind::kLogits ? kLogitLimit : kWholeRowRanges.value_limit;
    for (size_t row = 0; row < group.count; ++row, out += out_stride) {
      const double step = group.steps[row];
      const int32_t correction = group.scales[row].correction;
      Block values;
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
        const Vec sum = sums[row][v] + correction;
        const Vec rounded = floors(scaled(reals<0>(sum) * step, 2 * v), scaled(reals<1>(sum) * step, 2 * v + 1));
        values[v] = clamp(rounded + load(biases_ + v * kLanes), -limit, limit);
      }
      if (kind_ == OutputKind::kExpert) {
        const Vec exponent = shrink_to_halves(values);
        MOEHUB_UNROLL for (Vec& v : values) v <<= exponent;
      }
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
        if (v * kLanes < outputs) store(values[v], out + v * kLanes);
      }
    }
  }

 private:
  MOEHUB_INLINE Reals scaled(Reals sums, size_t half_vector) const {
    // From here on it saturates, whatever the bias.
    constexpr double kBound = 1 << 30;
    Reals scales;
    std::memcpy(&scales, scales_ + half_vector * kLanes / 2, sizeof scales);
    return within(sums * scales + 0.5, kBound);
  }

  alignas(kCacheLine) double scales_[kPanelOutputs];
  const int32_t* biases_;
  OutputKind kind_;
};

template <typename Multiplier>
void multiply_whole_rows(const Product& product, const uint8_t* upcoming) {
  const PackedMatrix& matrix = product.matrix;
  const StagedRows& rows = staged_rows_of(product, stage_whole_rows<Multiplier>);
  const auto sum = matrix.form == MatrixForm::kFourBits ? sum_panel<Multiplier, MatrixForm::kFourBits>
                                                        : sum_panel<Multiplier, MatrixForm::kEightBits>;
  const Lookahead lookahead(matrix, upcoming, kFetchDistance<Multiplier>);
  Multiplier multiplier(rows);
  alignas(kCacheLine) PanelSums sums[RowGroup::kMostRows];
  for (uint32_t first = 0; first < matrix.outputs; first += kPanelOutputs) {
    const uint8_t* const panel = matrix.slice(first, kPanelOutputs).data;
    lookahead.while_reading(panel, PackedMatrix::header_bytes(matrix.form)).step();
    const Rescaler rescaler(*reinterpret_cast<const PackedMatrix::Scales*>(panel), product.output);
    int32_t* out = product.out + first;
    // Later groups find the panel in the second-level cache.
    const Lookahead* fetching = &lookahead;
    for (const RowGroup& group : rows.groups()) {
      sum(multiplier, panel, matrix.inputs / kBlockSize, group, std::exchange(fetching, nullptr), sums);
      rescaler.write(sums, group, matrix.outputs - first, out, product.out_stride);
      out += group.count * product.out_stride;
    }
  }
}
