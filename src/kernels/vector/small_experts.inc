// Experts whose two matrices are one panel each. Most are visited by one or two rows, and a loop over an
// expert's rows would mispredict for about as long as it computes. So four visits go through all the steps
// together, whichever experts they are to.

constexpr uint32_t kVisitsAtOnce = 4;

// Fetches kVisitsAtOnce experts side by side, a line of each at a time, since fetches in a burst are dropped.
class ExpertFetcher {
 public:
  // If too few are `wanted`, the rest is the one `at_hand`, so that no step has a branch.
  MOEHUB_INLINE ExpertFetcher(std::span<const uint8_t* const> wanted, const uint8_t* at_hand) {
    MOEHUB_UNROLL for (size_t i = 0; i < kVisitsAtOnce; ++i) experts_[i] = i < wanted.size() ? wanted[i] : at_hand;
  }

  MOEHUB_INLINE void step() {
    MOEHUB_UNROLL for (const uint8_t* const expert : experts_) __builtin_prefetch(expert + offset_);
    offset_ += kCacheLine;
    // Or GCC would gather a loop's fetches at its start.
    asm volatile("" : "+r"(offset_));
  }

 private:
  const uint8_t* experts_[kVisitsAtOnce];
  size_t offset_ = 0;
};

struct RowAndPanel {
  const int8_t* inputs;
  BlockScale scale;
  const uint8_t* panel;
  bool is_last_use;
};

// The first `count` of `factors_of(i)`, while the fetcher advances by a panel. `deliver(i, values)` takes the
// results. It adds to `parity` the panels that it is the last to use.
template <uint32_t Outputs, uint32_t Inputs>
MOEHUB_INLINE void multiply_each(size_t count, const auto& factors_of, ExpertFetcher& fetcher,
                                 Vec& parity, const auto& deliver) {
  constexpr size_t kRows = ShortInputs::kRowsAtOnce;
  MOEHUB_UNROLL for (size_t i = 0; i < kBlockHeaderBytes; i += kCacheLine) fetcher.step();
  ShortInputs inputs;
  MOEHUB_UNROLL for (size_t i = 0; i < kVisitsAtOnce; ++i)
      inputs.put<Inputs>(i * Inputs, factors_of(std::min(i, count - 1)).inputs);
  for (size_t first = 0; first < count; first += kRows) {
    RowAndPanel factors[kRows];
    int32_t corrections[kRows];
    MOEHUB_UNROLL for (size_t i = 0; i < kRows; ++i) {
      factors[i] = factors_of(std::min(first + i, count - 1));
      corrections[i] = factors[i].scale.correction;
    }
    Vec sums[kRows][Outputs / kLanes];
    Vec parities[kRows] = {};
    const auto multiply = [&](bool are_the_same, bool checks) __attribute__((always_inline)) {
      Vec latest[kRows] = {};
      bool is_second[kRows] = {};
      const auto read = [&](size_t i, const uint8_t* from) __attribute__((always_inline)) {
        if (!checks) return load(from);
        if (are_the_same && i > 0) return latest[0];
        const Vec weights = load_once(from);
        if (is_second[i]) parities[i] = add_to_parity(parities[i], latest[i], weights);
        is_second[i] = !is_second[i];
        return latest[i] = weights;
      };
      const auto weights_of = [&](size_t i, size_t v) {
        return factors[are_the_same ? 0 : i].panel + kBlockHeaderBytes + v * sizeof(Vec);
      };
      inputs.multiply<Inputs>(first * Inputs, corrections, weights_of, 4 * Outputs, sums, [&](size_t line) __attribute__((always_inline)) {
        if (line % (kVisitsAtOnce / kRows) == 0) fetcher.step();
        // They are so anyway, but GCC would not see that in a loop.
        MOEHUB_UNROLL for (bool& each : is_second) each &= line != 0;
      }, read);
      for (size_t i = 1; are_the_same && i < kRows; ++i) parities[i] = parities[0];
    };
    // Loads are the limit, and the same weights need half as many.
    if (factors[0].panel != factors[kRows - 1].panel) {
      multiply(false, true);
    } else if (kRows > 1 || factors[0].is_last_use) {
      multiply(true, true);
    } else {
      multiply(true, false);
    }
    MOEHUB_UNROLL for (size_t i = 0; i < kRows; ++i) {
      const Strip strip{.scales = factors[i].panel, .inputs = Inputs};
      MOEHUB_UNROLL for (size_t v = 0; v < Outputs / kLanes; ++v) sums[i][v] =
          rescale(sums[i][v], strip, v, factors[i].scale.exponent, 0);
      if (first + i < count) deliver(first + i, sums[i]);
    }
    MOEHUB_UNROLL for (size_t i = 0; i < kRows; ++i) {
      parities[i] ^= parity_after_reads<kBlockHeaderBytes>(factors[i].panel);
      // Rows past the end repeat the last, and read after it.
      const bool is_repeated = i + 1 < kRows && first + i + 1 >= count;
      parity ^= parities[i] & -int32_t{factors[i].is_last_use && !is_repeated};
    }
  }
}

using GatesAndUps = int32_t[kVisitsAtOnce][2 * SmallExperts::kWidth];

template <uint32_t Hidden>
MOEHUB_INLINE void visit_some(const SmallExperts& job, std::span<const Visit> visits, ExpertFetcher fetcher,
                              GatesAndUps& gate_up, Vec& parity) {
  constexpr uint32_t kWidth = SmallExperts::kWidth;
  const auto is_last_use = [&](size_t i) {
    const Visit* const next = &visits[i] + 1;
    return next == std::to_address(job.visits.end()) || next->expert != visits[i].expert;
  };
  multiply_each<2 * kWidth, Hidden>(
      visits.size(),
      [&](size_t i) {
        const QuantizedRow& input = job.inputs[visits[i].row];
        return RowAndPanel{input.values, *input.blocks, job.experts[visits[i].expert], is_last_use(i)};
      },
      fetcher, parity,
      [&](size_t i, const auto& values) {
        MOEHUB_UNROLL for (size_t v = 0; v < 2 * kWidth / kLanes; ++v)
            store(values[v], gate_up[i] + v * kLanes);
      });
  alignas(kCacheLine) int8_t activations[kVisitsAtOnce][kWidth];
  const BlockScales scales = quantize_together<kWidth, kVisitsAtOnce>(
      [&](size_t i, size_t output) { return gated(gate_up[i] + output, kWidth); }, activations[0]);
  MOEHUB_IN_MEMORY(activations);
  multiply_each<Hidden, kWidth>(
      visits.size(),
      [&](size_t i) {
        return RowAndPanel{activations[i],
                           {scales.exponents[i], scales.corrections[i]},
                           job.experts[visits[i].expert] + PackedMatrix::bytes_for(2 * kWidth, Hidden), is_last_use(i)};
      },
      fetcher, parity,
      [&](size_t i, const auto& values) {
        int32_t* total = job.totals + size_t{visits[i].row} * Hidden;
        const Vec weight = splat(visits[i].weight);
        MOEHUB_UNROLL for (const Vec v : values) {
          store(load(total) + times(v, weight, kWeightBits), total);
          total += kLanes;
        }
      });
}

// Names the first panel without its parity. A bit that was only read wrongly leaves none, and so the last.
[[gnu::cold]] __attribute__((noinline)) inline void report_flipped_expert(const SmallExperts& job) {
  const size_t gate_up_bytes = PackedMatrix::bytes_for(2 * SmallExperts::kWidth, job.hidden);
  const uint8_t* panel = nullptr;
  for (const uint8_t* const expert : job.experts) {
    panel = expert;
    if (parity_of(panel, gate_up_bytes) != 0) break;
    panel += gate_up_bytes;
    if (parity_of(panel, PackedMatrix::bytes_for(job.hidden, SmallExperts::kWidth)) != 0) break;
  }
  report_flipped_weights(panel, MatrixForm::kByBlocks);
}

template <uint32_t Hidden>
__attribute__((flatten)) void visit_experts(const SmallExperts job) {
  const size_t count = job.visits.size();
  // With 16 fraction bits.
  const size_t experts_per_visit = (job.experts.size() << 16) / count;
  alignas(kCacheLine) GatesAndUps gate_up = {};
  size_t fetched = 1;
  Vec parity{};
  for (size_t first = 0; first < count; first += kVisitsAtOnce) {
    // What the next visits need, and no less than an even share, so that memory is read all the time.
    const size_t next_end = std::min(first + 2 * kVisitsAtOnce, count);
    const size_t due =
        std::max<size_t>(job.visits[next_end - 1].expert + 1, next_end * experts_per_visit >> 16);
    const std::span wanted = job.experts.subspan(fetched, std::min<size_t>(due - fetched, kVisitsAtOnce));
    fetched += wanted.size();
    visit_some<Hidden>(job, job.visits.subspan(first, std::min<size_t>(count - first, kVisitsAtOnce)),
                       {wanted, job.experts[job.visits[first].expert]}, gate_up, parity);
  }
  if (across<Xor>(parity)[0] != 0) [[unlikely]] report_flipped_expert(job);
}

void run_small_experts(const SmallExperts& job) {
  if constexpr (!kWide) job.hidden == 64 ? visit_experts<64>(job) : visit_experts<32>(job);
}
