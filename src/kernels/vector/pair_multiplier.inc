// AVX2's Multiplier, with the sums of byte_pairs.inc.
class PairMultiplier {
 public:
  static constexpr size_t kMostRows = 32;
  static constexpr uint32_t kBlocksAtOnce = 2;
  static constexpr bool kNeedsCorrections = false;

  static constexpr bool beats_quads(uint32_t inputs, size_t /*rows*/) {
    return inputs >= 2 * kBlockSize;
  }

  explicit PairMultiplier(const StagedRows& /*rows*/) {}

  template <MatrixForm Form>
  static void prepare(RowGroup& group, uint32_t inputs) {
    if constexpr (Form == MatrixForm::kFourBits) return CodeBlock::prepare(group, block_count(inputs));
    const size_t places = block_count(inputs) * group.count;
    group.prepared.reshape(places, sizeof(SplitBlock));
    const int8_t* const bytes = group.bytes[0];
    auto* const split = new (group.prepared[0]) SplitBlock[places];
    for (size_t place = 0; place < places; ++place)
      split[place].put<kBlockSize, Form == MatrixForm::kByBlocks>(0, bytes + place * kBlockSize);
  }

  // Version 4 mixes these rows, which leaves too few blocks that suit long sums.
  static void multiply(const BlockRun& run, const RowGroup& group, PanelSums* totals) {
    const size_t count = group.count;
    const size_t places = run.count * count;
    Fetcher fetcher = run.fetcher.in_steps(places);
    const SplitBlock* const split = split_blocks(group) + group.place(run.first, 0);
    const int8_t* const bytes = group.bytes[group.place(run.first, 0)];
    for (size_t row = 0; row < count; ++row) {
      PanelSums sums = {};
      if (!run.begins_sums) {
        MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) sums[v] = totals[row][v];
      }
      const uint8_t* weights = run.weights;
      for (size_t place = row; place < places; place += count, weights += kBlockBytes) {
        fetcher.step();
        add_block<false>(split[place], bytes + place * kBlockSize, weights, sums);
      }
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) totals[row][v] = sums[v];
    }
  }

  // Calls `take(place, row, sums)`.
  static MOEHUB_INLINE void multiply_each_block(const uint8_t* weights, uint32_t blocks, const RowGroup& group,
                                                const Lookahead* lookahead, PanelCheck* check, const auto& take) {
    const size_t count = group.count;
    const SplitBlock* const split = split_blocks(group);
    const int8_t* const bytes = group.bytes[0];
    for (size_t place = 0; place < blocks * count; weights += kBlockBytes) {
      Fetcher fetcher = lookahead ? lookahead->while_reading(weights, kBlockBytes).in_steps(count) : Fetcher();
      for (size_t row = 0; row < count; ++row, ++place) {
        fetcher.step();
        PanelSums sums = {};
        add_block<true>(split[place], bytes + place * kBlockSize, weights, sums);
        take(place, row, sums);
      }
      if (check) check->add(weights, kBlockBytes);
    }
  }

  static MOEHUB_INLINE void multiply_codes(const BlockRun& run, const Vec& table, const RowGroup& group,
                                           PanelSums* sums) {
    if (run.begins_sums) std::memset(sums, 0, group.count * sizeof *sums);
    Fetcher fetcher = run.fetcher.in_steps(run.count * CodeBlock::steps_for(group.count));
    for (size_t block = 0; block < run.count; ++block) {
      CodeBlock codes(run.weights + block * kFourBitBlockBytes);
      group.count <= 8 ? codes.multiply<true>(table, group, run.first + block, sums, fetcher)
                       : codes.multiply<false>(table, group, run.first + block, sums, fetcher);
    }
  }

  static MOEHUB_INLINE void add_codes(const Vec (&codes)[kBlockQuads], Halves factors, const RowGroup& group,
                                      size_t block, Vec* sum) {
    const Vec both_factors = whole(factors);
    for (size_t row = 0; row < group.count; ++row, sum += kPanelVectors)
      CodeInputs(group, block).add<1, 1>(row, [&](size_t quad, size_t) { return codes[quad]; }, &both_factors, sum);
  }

 private:
  using SplitBlock = SplitInputs<kBlockSize>;

  static MOEHUB_INLINE const SplitBlock* split_blocks(const RowGroup& group) {
    return reinterpret_cast<const SplitBlock*>(group.prepared[0]);
  }

  template <bool TriesLongSums>
  static MOEHUB_INLINE void add_block(const SplitBlock& split, const int8_t* bytes, const uint8_t* weights,
                                      PanelSums& sums) {
    const auto weights_of = [&](size_t v) { return weights + v * sizeof(Vec); };
    split.add_products<kBlockSize, TriesLongSums>(0, bytes, weights_of, kQuadBytes, sums, [](size_t) {});
  }
};
