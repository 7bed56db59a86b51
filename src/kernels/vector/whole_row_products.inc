// Version 4's matrix products, with any Multiplier.

// Four stored bytes hold the codes of four inputs from each half of a block: the even ones in their low nibbles
// and the odd ones in their high nibbles. Inputs are staged in that order, so that codes need no sorting.
MOEHUB_INLINE Vec in_order_of_codes(const int8_t* block, size_t offset) {
  using HalfVec = int32_t __attribute__((vector_size(sizeof(Vec) / 2), aligned(1), may_alias));
  const auto both = [&]<size_t... Lane>(std::index_sequence<Lane...>) __attribute__((always_inline)) {
    return __builtin_shufflevector(*reinterpret_cast<const HalfVec*>(block + offset / 2),
                                   *reinterpret_cast<const HalfVec*>(block + kFactorBlock + offset / 2),
                                   (Lane % 2 * kLanes / 2 + Lane / 2)...);
  };
  const Vec lanes = lane_numbers();
  return shuffle_bytes(both(kEachLane), (lanes & 2) * 0x04040404 + (lanes & 1) * 0x01010101 + 0x06040200);
}

constexpr size_t in_order_of_codes(size_t input) {
  const size_t half = input / kFactorBlock % 2;
  return input / kBlockSize * kBlockSize + input % kFactorBlock / 4 * 8 + input % 2 * 4 + half * 2 + input / 2 % 2;
}

template <typename Multiplier, MatrixForm Form>
void stage_in_form(std::span<const QuantizedRow> rows, uint32_t inputs, StagedRows& staged) {
  Vec bytes_sum{};
  const auto arrange = [&](const int8_t* block, size_t i) __attribute__((always_inline)) {
    const Vec bytes = Form == MatrixForm::kFourBits ? in_order_of_codes(block, i) : load(block + i);
    if constexpr (Multiplier::kNeedsCorrections)
      bytes_sum += dot_quads(Vec{}, unsigned_quads(splat(0x01010101)), signed_quads(bytes));
    return bytes;
  };
  const auto stage_tail = [&](const QuantizedRow& row, RowGroup& group, size_t index) {
    uint32_t sum = sum_across(bytes_sum);
    bytes_sum = Vec{};
    const whole_row::TailReader tail(row.values, inputs);
    for (uint32_t i = 0; i < row.outliers; ++i) {
      const auto [input, value] = tail.outlier(i);
      if (value != 0) group.add_extra(index, Form == MatrixForm::kFourBits ? in_order_of_codes(input) : input, value);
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

// The weights of one vector of outputs whose factors are fractions. They are taken in tiers of four octaves,
// the smallest first, with the factors 8, 4, 2 and 1. Rounding down after each tier is the same as rounding
// the exact sum down once.
template <typename Multiplier>
__attribute__((noinline)) void add_fractions(const uint8_t* weights, std::span<const uint16_t> blocks, size_t vector,
                                             const Vec& table, const RowGroup& group, PanelSums* sums) {
  const auto depths_in = [&](size_t block) __attribute__((always_inline)) {
    return Nibbles(weights + block * kFourBitBlockBytes, vector).factors() - int16_t{kLargestWholeFactor + 1};
  };
  Vec wholes[RowGroup::kMostRows];
  for (size_t row = 0; row < group.count; ++row) {
    wholes[row] = sums[row][vector];
    sums[row][vector] = Vec{};
  }
  Halves deepest{};
  for (const size_t block : blocks) deepest = depths_in(block) > deepest ? depths_in(block) : deepest;
  for (int16_t tier = max_across(larger_halves(whole(deepest)))[0] / 4; tier >= 0; --tier) {
    for (const size_t block : blocks) {
      const Halves depths = depths_in(block);
      const Halves eights = (depths >> 2 == tier) & 8;
      if (lanes_at_least(whole(eights), splat(1)) == 0) continue;
      const Halves coarse = (depths & 2) != 0 ? eights >> 2 : eights;
      const Halves factors = (depths & 1) != 0 ? coarse >> 1 : coarse;
      Vec codes[kBlockQuads];
      MOEHUB_UNROLL for (size_t quad = 0; quad < kBlockQuads; ++quad) codes[quad] =
          Nibbles(weights + block * kFourBitBlockBytes, vector).decode(table, quad);
      Multiplier::add_codes(codes, factors, group, block, &sums[0][vector]);
      for (const Extra extra : group.extras[block]) {
        Vec& sum = sums[extra.row][vector];
        sum = add_extra(sum, extra, CodeScaler(factors)(codes[extra.input / 4])) -
              kUnsignedOffset * static_cast<int16_t>(extra.value);
      }
    }
    for (size_t row = 0; row < group.count; ++row) sums[row][vector] >>= 4;
  }
  for (size_t row = 0; row < group.count; ++row) sums[row][vector] += wholes[row];
}

// The sums of one panel and one group, but for the rows' corrections. `lookahead` and `check` may be null.
template <typename Multiplier, MatrixForm Form>
void sum_panel(Multiplier& multiplier, const uint8_t* panel, uint32_t blocks, const RowGroup& group,
               const Lookahead* lookahead, PanelCheck* check, PanelSums* sums) {
  constexpr size_t kMostInputs = 32768;
  constexpr bool kFourBits = Form == MatrixForm::kFourBits;
  constexpr size_t kStoredBytes = kFourBits ? kFourBitBlockBytes : kBlockBytes;
  const auto& header = *reinterpret_cast<const PackedMatrix::Codes*>(panel + sizeof(PackedMatrix::Scales));
  const uint8_t* const weights = panel + PackedMatrix::header_bytes(Form);
  // These are read again at the end, and so are checked only then.
  boost::container::static_vector<uint16_t, kMostInputs / kBlockSize> with_fractions;
  for (uint32_t first = 0; first < blocks; first += Multiplier::kBlocksAtOnce) {
    BlockRun run{weights + first * kStoredBytes, first, std::min(blocks - first, Multiplier::kBlocksAtOnce),
                 first == 0};
    if (lookahead) run.fetcher = lookahead->while_reading(run.weights, run.count * kStoredBytes);
    // Few rows wait for memory, which should not rest during the check.
    Fetcher beside_check = group.count <= kRowsAtOnce ? run.fetcher.last_of(4).in_steps(run.count) : Fetcher();
    if constexpr (kFourBits) {
      multiplier.multiply_codes(run, raised_codes(header), group, sums);
    } else {
      multiplier.multiply(run, group, sums);
      add_extras(run, group, sums);
    }
    for (uint32_t block = first; block < first + run.count; ++block) {
      beside_check.step();
      if (kFourBits && has_fractions(weights + block * kStoredBytes)) {
        with_fractions.push_back(block);
      } else if (check) {
        check->add(weights + block * kStoredBytes, kStoredBytes);
      }
    }
  }
  if constexpr (kFourBits) {
    for (size_t v = 0; v < kPanelVectors; ++v) {
      if ((header.outputs_with_fractions >> v * kLanes & ((1 << kLanes) - 1)) != 0)
        add_fractions<Multiplier>(weights, {with_fractions.data(), with_fractions.size()}, v, raised_codes(header), group, sums);
    }
    for (size_t i = 0; check && i < with_fractions.size(); ++i)
      check->add(weights + with_fractions[i] * kStoredBytes, kStoredBytes);
  }
}

// A sum times its step and its scale has at most 51 significant bits, so doubles hold it exactly. Integers
// enter and leave as the low halves of doubles from 2^52 on, which is much quicker than converting them.
class Rescaler {
 public:
  MOEHUB_INLINE Rescaler(const PackedMatrix::Scales& header, OutputKind kind) : kind_(kind) {
    for (size_t v = 0; v < kPanelVectors; ++v) {
      const Vec scales = load(header.scales + v * kLanes);
      const Vec powers = (1023 - (scales >> 16)) << 20;
      const Vec biases = load(header.biases + v * kLanes);
      MOEHUB_UNROLL for (int half = 0; half < 2; ++half) {
        scales_[v][half] = (raised(scales & 0xffff, half) - kRaise) * from_halves(Vec{}, powers, half);
        raised_biases_[v][half] = raised(biases, half) + 0x1p31;
      }
    }
  }

  // The first `outputs` of each row.
  __attribute__((noinline)) void write(const PanelSums* sums, const RowGroup& group, size_t outputs,
                                       int32_t* out, size_t out_stride) const {
    const double limit = kind_ == OutputKind::kLogits ? kLogitLimit : kWholeRowRanges.value_limit;
    for (size_t row = 0; row < group.count; ++row, out += out_stride) {
      const double step = group.steps[row];
      const int32_t correction = group.scales[row].correction;
      Block values;
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
        const auto rescaled = [&](int half) __attribute__((always_inline)) {
          const Reals exact = (raised(sums[row][v] + correction, half) - kRaise) * step * scales_[v][half];
          return reinterpret_cast<Vec>(
              within(floors(exact + 0.5) + raised_biases_[v][half], kZero - limit, kZero + limit));
        };
        values[v] = shuffle<each_other<0>>(rescaled(0), rescaled(1), kEachLane);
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
  static constexpr double kRaise = 0x1p52 + 0x1p31;
  static constexpr double kZero = 0x1p52 + 0x1p32;

  // Of the first or the last two of each four lanes.
  static MOEHUB_INLINE Reals from_halves(Vec low, Vec high, int half) {
    return reinterpret_cast<Reals>(half == 0 ? shuffle<interleaved<1, 0>>(low, high, kEachLane)
                                             : shuffle<interleaved<1, 2>>(low, high, kEachLane));
  }
  // By kRaise.
  static MOEHUB_INLINE Reals raised(Vec v, int half) {
    return from_halves(v ^ INT32_MIN, splat(std::bit_cast<int64_t>(kRaise) >> 32), half);
  }

  Reals scales_[kPanelVectors][2];
  Reals raised_biases_[kPanelVectors][2];  // by kZero
  OutputKind kind_;
};

template <typename Multiplier>
void multiply_whole_rows(const Product& product, const uint8_t* upcoming) {
  const PackedMatrix& matrix = product.matrix;
  if (product.row_count == 0) return;
  const StagedRows& rows = staged_rows_of(product, stage_whole_rows<Multiplier>);
  const auto sum = matrix.form == MatrixForm::kFourBits ? sum_panel<Multiplier, MatrixForm::kFourBits>
                                                        : sum_panel<Multiplier, MatrixForm::kEightBits>;
  const Lookahead lookahead(matrix, upcoming, fetch_distance<Multiplier>(product.row_count));
  Multiplier multiplier(rows);
  alignas(kCacheLine) PanelSums sums[RowGroup::kMostRows];
  for (uint32_t first = 0; first < matrix.outputs; first += kPanelOutputs) {
    const uint8_t* const panel = matrix.slice(first, kPanelOutputs).data;
    lookahead.while_reading(panel, PackedMatrix::header_bytes(matrix.form)).step();
    const Rescaler rescaler(*reinterpret_cast<const PackedMatrix::Scales*>(panel), product.output);
    int32_t* out = product.out + first;
    // Later groups find the panel in the second-level cache.
    const Lookahead* fetching = &lookahead;
    PanelCheck check(panel, matrix.form);
    for (const RowGroup& group : rows.groups()) {
      sum(multiplier, panel, matrix.inputs / kBlockSize, group, std::exchange(fetching, nullptr),
          &group == &rows.groups().back() ? &check : nullptr, sums);
      rescaler.write(sums, group, matrix.outputs - first, out, product.out_stride);
      out += group.count * product.out_stride;
    }
    check.finish();
  }
}
