// AVX2's Multiplier, with the sums of byte_pairs.inc.
class PairMultiplier {
 public:
  static constexpr size_t kMostRows = 32;
  static constexpr uint32_t kBlocksAtOnce = 2;
  static constexpr bool kNeedsCorrections = false;
  static constexpr bool kOutrunsVectors = false;

  // Wide blocks fill their bytes so well that too many inputs would be extras.
  static constexpr bool beats_quads(Arithmetic arithmetic, uint32_t inputs, size_t rows) {
    return arithmetic == Arithmetic::kNarrow && inputs >= 2 * kBlockSize && rows >= 3;
  }

  explicit PairMultiplier(const StagedRows& /*rows*/) {}

  template <MatrixForm Form>
  static void prepare(RowGroup& group, uint32_t inputs) {
    const size_t count = group.count;
    const size_t blocks = block_count(inputs);
    for (size_t place = 0; place < (Form == MatrixForm::kByBlocks ? blocks : 1) * count; ++place)
      group.scales[place].correction = 0;
    for (size_t segment = 0; segment < 2 * blocks; ++segment) {
      int8_t* bytes = group.bytes[group.place(segment / 2, 0)] + segment % 2 * kFactorBlock;
      int8_t* starts = bytes + group.to_starts;
      for (size_t row = 0; row < count; ++row, bytes += kBlockSize, starts += kBlockSize) {
        if constexpr (Form == MatrixForm::kFourBits) {
          store_bytes(whole(halves(across<HalfSum>(pair_sums(load(bytes)))) * int16_t{-kCodeOffset}), starts);
        } else {
          const SmallInputs small(load(bytes));
          for (uint32_t left = small.left_out; left != 0; left &= left - 1) {
            const int input = std::countr_zero(left);
            group.add_extra(row, segment * kFactorBlock + input, bytes[input]);
          }
          store_bytes(small.kept, bytes);
          store_bytes(small.starts, starts);
        }
      }
      if (Form == MatrixForm::kFourBits) continue;
      BlockScale* scales = &group.scales[Form == MatrixForm::kByBlocks ? group.place(segment / 2, 0) : 0];
      for (const Extra extra : group.extras[segment])
        scales[extra.row].correction -= kUnsignedOffset * static_cast<int16_t>(extra.value);
    }
  }

  static void multiply(const BlockRun& run, const RowGroup& group, PanelSums* totals) {
    const size_t count = group.count;
    Fetcher fetcher = run.fetcher.in_steps(count * run.count);
    const size_t to_starts = group.to_starts;
    for (size_t row = 0; row < count; ++row) {
      PanelSums sums = {};
      if (!run.begins_sums) {
        MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) sums[v] = totals[row][v];
      }
      const uint8_t* weights = run.weights;
      const int8_t* bytes = group.bytes[group.place(run.first, row)];
      for (size_t block = 0; block < run.count; ++block, bytes += (count - 1) * kBlockSize) {
        fetcher.step();
#pragma GCC unroll 1
        for (const int8_t* end = bytes + kBlockSize; bytes < end; bytes += 8, weights += 2 * kQuadBytes) {
          dot_eight(sums, bytes, bytes + to_starts, [&](size_t v) { return weights + v * sizeof(Vec); }, kQuadBytes);
        }
      }
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) totals[row][v] = sums[v];
    }
  }

  static MOEHUB_INLINE void multiply_codes(const BlockRun& run, const CodeTables& tables, const RowGroup& group,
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
        add_codes(codes, factors[v], inputs, &sums[0][v]);
      }
      for (const Extra extra : inputs.extras) {
        MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) sums[extra.row][v] =
            add_outlier(sums[extra.row][v], extra, Nibbles(segment, v), factors[v], tables);
      }
    }
  }

  // Sixteen products of a code and a byte always fit. The codes stay in registers while the rows pass.
  static MOEHUB_INLINE void add_codes(const Vec (&codes)[kSegmentQuads], Vec factors,
                                      const SegmentInputs& segment, Vec* sum) {
    const int8_t* const bytes = segment.bytes;
    const int8_t* const starts = bytes + segment.to_starts;
    const Vec both_factors = in_both_halves(factors);
    const size_t end = segment.rows * kBlockSize;
    size_t at = 0;
    do {
      Vec pairs = splat_bytes(starts + at);
      MOEHUB_UNROLL for (size_t quad = 0; quad < kSegmentQuads; ++quad) pairs =
          dot_bytes(pairs, codes[quad], splat_bytes(bytes + at + 4 * quad));
      *sum = dot_pairs(*sum, pairs, both_factors);
      sum += kPanelVectors;
      at += kBlockSize;
    } while (at < end);
  }

  static_assert(sizeof(Vec) == kFactorBlock);
};
