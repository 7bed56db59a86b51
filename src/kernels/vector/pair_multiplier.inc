// AVX2's Multiplier, with the sums of byte_pairs.inc.
class PairMultiplier {
 public:
  static constexpr size_t kMostRows = RowGroup::kMostRows;
  static constexpr bool kNeedsCorrections = false;

  static constexpr uint32_t blocks_at_once(MatrixForm /*form*/, size_t /*rows*/) { return 2; }
  static bool reads_in_order(const RowGroup& /*group*/) { return false; }
  static constexpr bool beats_quads(uint32_t inputs, size_t /*rows*/) {
    return inputs >= 2 * kBlockSize;
  }

  explicit PairMultiplier(const StagedRows& /*rows*/) {}

  template <MatrixForm Form>
  static void prepare(RowGroup& group, const PackedMatrix& matrix) {
    const uint32_t inputs = matrix.inputs;
    if constexpr (Form == MatrixForm::kFourBits) return CodeBlock::prepare(group, block_count(inputs));
    const size_t places = block_count(inputs) * group.count;
    group.prepared.reshape(places, sizeof(SplitBlock));
    int8_t* const bytes = group.bytes[0];
    // Other panels are mostly like the first. A lone row waits for memory anyway.
    group.suits_light_blocks = Form == MatrixForm::kEightBits && group.count > 1 &&
                               2 * std::popcount(~matrix.seal().light_blocks) < std::min<int>(block_count(inputs), 64);
    auto* const split = new (group.prepared[0]) SplitBlock[places];
    for (size_t block = 0, place = 0; place < places; ++block) {
      for (size_t row = 0; row < group.count; ++row, ++place) {
        int8_t* const own = bytes + place * kBlockSize;
        const auto make_extra = [&](size_t input) {
          group.add_extra(row, block * kBlockSize + input, own[input]);
          group.scales[row].correction -= kUnsignedOffset * std::exchange(own[input], 0);
        };
        if (group.suits_light_blocks) shorten_sets(own, make_extra);
        // Version 4 mixes these rows, which leaves too few blocks that suit long sums with any weights.
        split[place].put<kBlockSize, Form == MatrixForm::kByBlocks>(0, own);
        if constexpr (Form == MatrixForm::kByBlocks) continue;
        // As extras they leave the products without a branch.
        split[place].for_each_left_out<kBlockSize>(0, make_extra);
      }
    }
  }

  static void multiply(const BlockRun& run, const RowGroup& group, PanelSums* sums) {
    add_extras(run, group, sums);
    const size_t count = group.count;
    if (count == 1) return multiply_rows<1, true>(run, group, 0, 1, sums);
    const auto multiply_all = [&]<size_t Lines>() __attribute__((always_inline)) {
      multiply_rows<Lines, false>(run, group, 0, count - (run.check != nullptr), sums);
      if (run.check) multiply_rows<Lines, true>(run, group, count - 1, count, sums);
    };
    count < 8 ? multiply_all.operator()<2>() : multiply_all.operator()<8>();
  }

  // Calls `take(place, row, sums)`.
  static MOEHUB_INLINE void multiply_each_block(const uint8_t* weights, uint32_t blocks, const RowGroup& group,
                                                const Lookahead* lookahead, PanelCheck* check, const auto& take) {
    const size_t count = group.count;
    const SplitBlock* const split = split_blocks(group);
    const int8_t* const bytes = group.bytes[0];
    // A lone row waits for memory, which should not rest during a check.
    if (count == 1 && lookahead && check) {
      Vec parity{};
      const auto read = [&](size_t, const uint8_t* from) __attribute__((always_inline)) { return load_checked(from, parity); };
      for (size_t block = 0; block < blocks; ++block, weights += kBlockBytes) {
        Fetcher fetcher = lookahead->while_reading(weights, kBlockBytes).in_steps(kBlockBytes / kCacheLine);
        PanelSums sums = {};
        add_block(split[block], bytes + block * kBlockSize, weights, sums,
                  [&](size_t) __attribute__((always_inline)) { fetcher.short_step(); }, read);
        take(block, 0, sums);
      }
      return check->add(parity);
    }
    for (size_t place = 0; place < blocks * count; weights += kBlockBytes) {
      Fetcher fetcher = lookahead ? lookahead->while_reading(weights, kBlockBytes).in_steps(count) : Fetcher();
      for (size_t row = 0; row < count; ++row, ++place) {
        fetcher.step();
        PanelSums sums = {};
        add_block(split[place], bytes + place * kBlockSize, weights, sums, [](size_t) {}, RowReader());
        take(place, row, sums);
      }
      if (check) check->add(weights, kBlockBytes);
    }
  }

  static MOEHUB_INLINE void multiply_codes(const BlockRun& run, const Vec& table, const RowGroup& group,
                                           PanelSums* sums) {
    // Decoding takes as long as about this many rows. A lone row would fetch in too long a burst.
    constexpr uint32_t kDecodingInRows = 2;
    const uint32_t count = group.count;
    const uint32_t for_a_row = count == 1 ? 0 : run.fetched_bytes / (count + kDecodingInRows);
    CodeBlock codes;
    for (size_t block = 0; block < run.count; ++block) {
      const Vec parity = codes.decode(run.weights + block * kFourBitBlockBytes, table,
                                      run.fetches.take(run.fetched_bytes - count * for_a_row));
      if (run.check) run.check->add(parity);
      codes.multiply(group, run.first + block, sums, run.fetches.take(count * for_a_row).in_steps_of(for_a_row));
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

  // A dot product is at most the product of two lengths. So with light weights, a short set's products add up in
  // an int16. `remove(input)` makes a byte of the block 0.
  static MOEHUB_INLINE void shorten_sets(const int8_t* block, const auto& remove) {
    constexpr int32_t kMostSquares = INT16_MAX * INT16_MAX / (PackedMatrix::kLightLength * PackedMatrix::kLightLength);
    for (size_t first = 0; first < kBlockSize;) {
      const Vec pairs = load_pairs(block + first);
      const uint32_t long_sets = lanes_at_least(across<Sum, 2>(dot_pairs(Vec{}, pairs, pairs)), splat(kMostSquares + 1));
      if (long_sets == 0) [[likely]] {
        first += 2 * kLanes;
        continue;
      }
      const size_t start = first + 2 * std::countr_zero(long_sets);
      size_t largest = start;
      MOEHUB_UNROLL for (size_t i = 1; i < 8; ++i) {
        const size_t input = start + i / 2 * 4 + i % 2;
        largest = std::abs(block[input]) > std::abs(block[largest]) ? input : largest;
      }
      remove(largest);
    }
  }

  // Rows [first, end) in turn. Each asks for memory once in so many `Lines` that it reads.
  template <size_t Lines, bool Checks>
  __attribute__((noinline)) static void multiply_rows(const BlockRun& run, const RowGroup& group, size_t first,
                                                      size_t end, PanelSums* totals) {
    constexpr size_t kInputsInAStep = 16;
    const uint32_t count = group.count;
    const uint32_t blocks = (end - first) * run.count;
    Fetcher fetcher = run.fetches.take((run.fetched_bytes + count - 1) / count * blocks)
                          .in_steps(blocks * kBlockBytes / kCacheLine / Lines);
    const auto each_line = [&](size_t line) __attribute__((always_inline)) {
      if (line % Lines == 0) fetcher.short_step();
    };
    Vec parity{};
    const auto read = [&](size_t, const uint8_t* from) __attribute__((always_inline)) { return load_weights<Checks>(from, parity); };
    for (size_t row = first; row < end; ++row) {
      PanelSums sums;
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) sums[v] = totals[row][v];
      const SplitBlock* split = split_blocks(group) + group.place(run.first, row);
      const uint8_t* weights = run.weights;
      for (uint64_t left = run.count, light = run.light_blocks; left > 0; --left, split += count, light >>= 1) {
        const auto weights_of = [&](size_t v) { return weights + v * sizeof(Vec); };
        const auto add_block = [&]<size_t Quads>() __attribute__((always_inline)) {
#pragma GCC unroll 1
          for (size_t at = 0; at < kBlockSize; at += kInputsInAStep, weights += kInputsInAStep * kPanelOutputs)
            split->add_kept<kInputsInAStep, Quads>(at, weights_of, kQuadBytes, sums, each_line, read);
        };
        // Long sums leave no register for the parity.
        !Checks && (light & 1) != 0 ? add_block.template operator()<4>() : add_block.template operator()<2>();
      }
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) totals[row][v] = sums[v];
    }
    if (Checks && run.check) run.check->add(parity);
  }

  static MOEHUB_INLINE void add_block(const SplitBlock& split, const int8_t* bytes, const uint8_t* weights,
                                      PanelSums& sums, const auto& each_line, const auto& read) {
    const auto weights_of = [&](size_t v) { return weights + v * sizeof(Vec); };
    split.add_products<kBlockSize, true>(0, bytes, weights_of, kQuadBytes, sums, each_line, read);
  }
};
