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
void stage_in_form(std::span<const QuantizedRow> rows, const PackedMatrix& matrix, StagedRows& staged) {
  const uint32_t inputs = matrix.inputs;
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
    int32_t magnitudes = inputs * -INT8_MIN;
    const whole_row::TailReader tail(row.values, inputs);
    for (uint32_t i = 0; i < row.outliers; ++i) {
      const auto [input, value] = tail.outlier(i);
      if (value != 0) group.add_extra(index, Form == MatrixForm::kFourBits ? in_order_of_codes(input) : input, value);
      sum += value;
      magnitudes += std::abs(value);
    }
    group.scales[index].correction = -kUnsignedOffset * sum;
    const auto [mantissa, exponent] = tail.step();
    const double step = mantissa * std::bit_cast<double>(std::bit_cast<int64_t>(1.0) + (int64_t{exponent} << 52));
    group.steps[index] = {step, step * magnitudes * INT8_MAX};
  };
  stage_groups<Multiplier, Form>(rows, matrix, Multiplier::kMostRows, staged, arrange, stage_tail);
}

template <typename Multiplier>
void stage_whole_rows(const PackedMatrix& matrix, std::span<const QuantizedRow> rows, StagedRows& staged) {
  if (matrix.form == MatrixForm::kFourBits)
    return stage_in_form<Multiplier, MatrixForm::kFourBits>(rows, matrix, staged);
  stage_in_form<Multiplier, MatrixForm::kEightBits>(rows, matrix, staged);
}

// Copies of the blocks of a 4-bit panel that have fractions. They are needed after the panel's check.
class FractionBlocks {
 public:
  MOEHUB_INLINE void copy_from(const BlockRun& run, uint32_t blocks) {
    for (size_t block = 0; block < run.count; ++block) {
      const uint8_t* const from = run.weights + block * kFourBitBlockBytes;
      if (!has_fractions(from)) [[likely]] continue;
      if (numbers_.empty()) copies_ = reinterpret_cast<uint8_t*>(thread_row(blocks * kFourBitBlockBytes / 4));
      std::memcpy(copies_ + numbers_.size() * kFourBitBlockBytes, from, kFourBitBlockBytes);
      numbers_.push_back(run.first + block);
    }
    finish_reads();
  }
  size_t count() const { return numbers_.size(); }
  size_t number(size_t index) const { return numbers_[index]; }
  MOEHUB_INLINE Nibbles nibbles(size_t index, size_t vector) const { return {copies_ + index * kFourBitBlockBytes, vector}; }

 private:
  static constexpr size_t kMostInputs = 32768;

  boost::container::static_vector<uint16_t, kMostInputs / kBlockSize> numbers_;
  uint8_t* copies_ = nullptr;
};

// The weights of one vector of outputs whose factors are fractions. They are taken in tiers of four octaves,
// the smallest first, with the factors 8, 4, 2 and 1. Rounding down after each tier is the same as rounding
// the exact sum down once.
template <typename Multiplier>
__attribute__((noinline)) void add_fractions(const FractionBlocks& blocks, size_t vector, const Vec& table,
                                             const RowGroup& group, PanelSums* sums) {
  const auto depths_in = [&](size_t index) __attribute__((always_inline)) {
    return blocks.nibbles(index, vector).factors() - int16_t{kLargestWholeFactor + 1};
  };
  const ExtraAdder adder;
  Vec wholes[RowGroup::kMostRows];
  for (size_t row = 0; row < group.count; ++row) {
    wholes[row] = sums[row][vector];
    sums[row][vector] = Vec{};
  }
  Halves deepest{};
  for (size_t i = 0; i < blocks.count(); ++i) deepest = depths_in(i) > deepest ? depths_in(i) : deepest;
  for (int16_t tier = max_across(larger_halves(whole(deepest)))[0] / 4; tier >= 0; --tier) {
    for (size_t i = 0; i < blocks.count(); ++i) {
      const Halves depths = depths_in(i);
      const Halves eights = (depths >> 2 == tier) & 8;
      if (lanes_at_least(whole(eights), splat(1)) == 0) continue;
      const Halves coarse = (depths & 2) != 0 ? eights >> 2 : eights;
      const Halves factors = (depths & 1) != 0 ? coarse >> 1 : coarse;
      Vec codes[kBlockQuads];
      Vec unchecked{};
      MOEHUB_UNROLL for (size_t quad = 0; quad < kBlockQuads; ++quad) codes[quad] =
          blocks.nibbles(i, vector).decode(table, quad, unchecked)[quad % 2];
      Multiplier::add_codes(codes, factors, group, blocks.number(i), &sums[0][vector]);
      for (const Extra& extra : group.extras_by_block.in(blocks.number(i))) {
        Vec& sum = sums[extra.row][vector];
        sum = adder.add(sum, extra, CodeScaler(factors)(codes[extra.input % kBlockSize / 4])) -
              kUnsignedOffset * static_cast<int16_t>(extra.value);
      }
    }
    for (size_t row = 0; row < group.count; ++row) sums[row][vector] >>= 4;
  }
  for (size_t row = 0; row < group.count; ++row) sums[row][vector] += wholes[row];
}

// The sums of one panel and one group. `check` may be null. Meanwhile it fetches so many bytes for each block.
template <typename Multiplier, MatrixForm Form>
void sum_panel(Multiplier& multiplier, const uint8_t* panel, uint32_t blocks, const RowGroup& group,
               PanelCheck* check, FetchCursor& fetches, uint32_t fetched_bytes, PanelSums* sums) {
  constexpr bool kFourBits = Form == MatrixForm::kFourBits;
  constexpr size_t kStoredBytes = kFourBits ? kFourBitBlockBytes : kBlockBytes;
  const auto& header = *reinterpret_cast<const PackedMatrix::Codes*>(panel + sizeof(PackedMatrix::Scales));
  const uint8_t* const weights = panel + PackedMatrix::header_bytes(Form);
  for (size_t row = 0; row < group.count; ++row) {
    const Vec correction = splat(group.scales[row].correction);
    MOEHUB_UNROLL for (Vec& sum : sums[row]) sum = correction;
  }
  const uint64_t outputs_with_fractions = kFourBits ? header.outputs_with_fractions : 0;
  const Vec table = kFourBits ? raised_codes(header) : Vec{};
  const uint64_t light_blocks = group.suits_light_blocks ? PackedMatrix{.data = panel, .form = Form}.seal().light_blocks : 0;
  FractionBlocks fractions;
  const uint32_t blocks_at_once = Multiplier::blocks_at_once(Form, group.count);
  for (uint32_t first = 0; first < blocks; first += blocks_at_once) {
    const uint32_t count = std::min(blocks - first, blocks_at_once);
    const BlockRun run{weights + first * kStoredBytes, first, count, first + count == blocks, check, fetches, fetched_bytes,
                       std::rotr(light_blocks, static_cast<int>(first))};
    if constexpr (kFourBits) {
      if (outputs_with_fractions != 0) fractions.copy_from(run, blocks);
      multiplier.multiply_codes(run, table, group, sums);
      for (size_t block = 0; check && block < count; ++block)
        check->add(parity_after_reads<kFactorBytes>(run.weights + block * kStoredBytes));
    } else {
      multiplier.multiply(run, group, sums);
    }
  }
  for (size_t v = 0; outputs_with_fractions != 0 && v < kPanelVectors; ++v) {
    if ((outputs_with_fractions >> v * kLanes & ((1 << kLanes) - 1)) != 0)
      add_fractions<Multiplier>(fractions, v, table, group, sums);
  }
}

// A sum times its step and its scale has at most 51 significant bits, so doubles hold it exactly. Integers
// leave as the low halves of doubles from 2^52 on, which is much quicker than converting them.
class Rescaler {
 public:
  MOEHUB_INLINE Rescaler(const PackedMatrix::Scales& header, OutputKind kind)
      : limit_(kind == OutputKind::kLogits ? kLogitLimit : kWholeRowRanges.value_limit), kind_(kind) {
    constexpr int64_t kOne = std::bit_cast<int64_t>(1.0);
    Vec largest_scale{};  // in the high halves, which order doubles
    MOEHUB_UNROLL for (size_t i = 0; i < kPanelOutputs; i += kLanes / 2) {
      const Wide scales = load_wide(header.scales + i);
      const Reals mantissas = reinterpret_cast<Reals>((scales & 0xffff) | std::bit_cast<int64_t>(0x1p52)) - 0x1p52;
      scales_[2 * i / kLanes] = mantissas * reinterpret_cast<Reals>(kOne - ((scales & ~0xffff) << 36));
      raised_biases_[2 * i / kLanes] = load_reals(header.biases + i) + kZero;
      largest_scale = max(largest_scale, reinterpret_cast<Vec>(scales_[2 * i / kLanes]));
    }
    largest_scale_ = std::bit_cast<double>(int64_t{max_across(largest_scale)[0]} << 32);
    room_ = limit_ - 1.0 - peak_of(header.biases, kPanelOutputs);
  }

  // The first `outputs` of each row. `fetcher` takes a step with each vector.
  __attribute__((noinline)) void write(const PanelSums* sums, const RowGroup& group, size_t outputs,
                                       int32_t* out, size_t out_stride, Fetcher fetcher) const {
    for (size_t row = 0; row < group.count; ++row, out += out_stride) {
      const auto [step, reach] = group.steps[row];
      Block values;
      const auto rescale = [&](const auto& raised) __attribute__((always_inline)) {
        const auto half = [&](size_t i) __attribute__((always_inline)) {
          return raised(load_reals(reinterpret_cast<const int32_t*>(sums + row) + i * kLanes / 2), i);
        };
        MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
          fetcher.short_step();
          values[v] = low_halves(half(2 * v), half(2 * v + 1));
        }
      };
      if (reach * largest_scale_ <= room_) [[likely]] {
        // No output can saturate. The nudge breaks ties upwards, and is too small to change anything else.
        const double nudge = std::bit_cast<double>(std::bit_cast<int64_t>(step) >> 52 << 52) * 0x1p-20;
        rescale([&](Reals some, size_t i) __attribute__((always_inline)) {
          return fused_multiply_add(some * step + nudge, scales_[i], raised_biases_[i]);
        });
      } else {
        rescale([&](Reals some, size_t i) __attribute__((always_inline)) {
          return within(add_floors(raised_biases_[i], some * step * scales_[i] + 0.5), kZero - limit_, kZero + limit_);
        });
      }
      if (kind_ == OutputKind::kExpert) round_to_halves(values);
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
        if (outputs >= kPanelOutputs || v * kLanes < outputs) store(values[v], out + v * kLanes);
      }
    }
  }

 private:
  static constexpr double kZero = 0x1p52 + 0x1p32;

  static MOEHUB_INLINE Vec low_halves(Reals a, Reals b) {
    return shuffle<[](size_t lane) { return 2 * lane; }>(reinterpret_cast<Vec>(a), reinterpret_cast<Vec>(b), kEachLane);
  }

  Reals scales_[2 * kPanelVectors];
  Reals raised_biases_[2 * kPanelVectors];  // by kZero
  double limit_;
  double largest_scale_;
  double room_;  // between the largest bias and the limit
  OutputKind kind_;
};

template <typename Multiplier>
void multiply_whole_rows(const Product& product, const uint8_t* upcoming) {
  const PackedMatrix& matrix = product.matrix;
  if (product.row_count == 0) return;
  const StagedRows& rows = staged_rows_of(product, stage_whole_rows<Multiplier>);
  const bool has_codes = matrix.form == MatrixForm::kFourBits;
  const auto sum = has_codes ? sum_panel<Multiplier, MatrixForm::kFourBits> : sum_panel<Multiplier, MatrixForm::kEightBits>;
  const uint32_t blocks = matrix.inputs / kBlockSize;
  const uint32_t groups = rows.groups().size();
  const uint32_t block_bytes = has_codes ? kFourBitBlockBytes : kBlockBytes;
  // Each group fetches its share of the next panel. A lone group need only stay ahead of what it reads at once.
  const RowGroup& any = rows.groups().front();
  const uint32_t in_a_run = !has_codes && Multiplier::reads_in_order(any) ? 1 : Multiplier::blocks_at_once(matrix.form, any.count);
  const size_t read_at_once = (groups > 1 ? blocks : std::min(blocks, in_a_run)) * size_t{block_bytes};
  const Lookahead lookahead(matrix, upcoming, read_at_once + kPrefetchBytes * 3 / 4);
  // Memory should not rest during the rescaling either.
  const uint32_t for_a_row = std::min<uint32_t>(4 * kCacheLine, blocks * block_bytes / 8 / product.row_count);
  const uint32_t for_a_block = (block_bytes - for_a_row * product.row_count / blocks + groups - 1) / groups;
  Multiplier multiplier(rows);
  alignas(kCacheLine) PanelSums sums[RowGroup::kMostRows];
  for (uint32_t first = 0; first < matrix.outputs; first += kPanelOutputs) {
    const uint8_t* const panel = matrix.slice(first, kPanelOutputs).data;
    FetchCursor fetches(lookahead, panel);
    fetches.take(PackedMatrix::header_bytes(matrix.form)).step();
    const Rescaler rescaler(*reinterpret_cast<const PackedMatrix::Scales*>(panel), product.output);
    int32_t* out = product.out + first;
    PanelCheck check(panel, matrix.form);
    for (const RowGroup& group : rows.groups()) {
      sum(multiplier, panel, blocks, group, &group == &rows.groups().back() ? &check : nullptr, fetches, for_a_block, sums);
      rescaler.write(sums, group, matrix.outputs - first, out, product.out_stride,
                     fetches.take(for_a_row * group.count).in_steps(kPanelVectors * group.count));
      out += group.count * product.out_stride;
    }
    check.finish();
  }
}
