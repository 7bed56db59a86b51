// Experts whose two matrices are one panel each. Most are visited by one or two rows, and a loop over an
// expert's rows would mispredict for about as long as it computes. So four visits go through all the steps
// together, whichever experts they are to.

constexpr uint32_t kVisitsAtOnce = 4;

// Fetches up to kVisitsAtOnce experts side by side, a little at a time.
struct ExpertFetcher {
  const uint8_t* const* experts;
  size_t count;
  size_t offset = 0;

  template <size_t Bytes>
  MOEHUB_INLINE void step() {
    MOEHUB_UNROLL for (size_t i = 0; i < kVisitsAtOnce; ++i) {
      if (i >= count) break;
      MOEHUB_UNROLL for (size_t line = 0; line < Bytes; line += kCacheLine)
          __builtin_prefetch(experts[i] + offset + line);
    }
    offset += Bytes;
  }
};

// A row times a panel, while the fetcher advances by a kVisitsAtOnce-th of the panel's weights.
template <uint32_t Outputs, uint32_t Inputs>
MOEHUB_INLINE void multiply_row(const uint8_t* panel, const int8_t* inputs, BlockScale scale,
                                ExpertFetcher& fetcher, const auto& deliver) {
  constexpr uint32_t kInputsAtOnce = 32;
  Vec sums[Outputs / kLanes];
  MOEHUB_UNROLL for (Vec& sum : sums) sum = splat(scale.correction);
  MOEHUB_UNROLL for (size_t first = 0; first < Inputs; first += kInputsAtOnce) {
    fetcher.step<kInputsAtOnce * Outputs / kVisitsAtOnce>();
    dot_row(sums, panel + PackedMatrix::kScaleBytes + first * Outputs, inputs + first);
  }
  const Strip strip{.scales = panel, .inputs = Inputs};
  MOEHUB_UNROLL for (size_t v = 0; v < Outputs / kLanes; ++v)
      deliver(v * kLanes, rescale(sums[v], strip, v, scale.exponent, 0));
}

struct Activations {
  alignas(kCacheLine) int8_t values[kVisitsAtOnce][SmallExperts::kWidth];
  alignas(kCacheLine) int32_t exponents[kLanes];
  alignas(kCacheLine) int32_t corrections[kLanes];
};

template <uint32_t Hidden>
MOEHUB_INLINE void activate(const SmallExperts& job, std::span<const Visit> visits, ExpertFetcher fetcher,
                            Activations& out) {
  constexpr uint32_t kWidth = SmallExperts::kWidth;
  alignas(kCacheLine) int32_t gate_up[kVisitsAtOnce][2 * kWidth];
  fetcher.step<PackedMatrix::kScaleBytes>();
  MOEHUB_ONE_BY_ONE for (size_t i = 0; i < kVisitsAtOnce; ++i) {
    const Visit& visit = visits[std::min(i, visits.size() - 1)];
    const QuantizedRow input = job.inputs[visit.row];
    multiply_row<2 * kWidth, Hidden>(job.experts[visit.expert], input.values, *input.blocks, fetcher,
                                     [&](size_t output, Vec v) { store(v, gate_up[i] + output); });
  }
  const BlockScales scales = quantize_together<kWidth, kVisitsAtOnce>(
      [&](size_t i, size_t output) { return gated(gate_up[i] + output, kWidth); }, out.values[0]);
  store(scales.exponents, out.exponents);
  store(scales.corrections, out.corrections);
}

template <uint32_t Hidden>
MOEHUB_INLINE void add_outputs(const SmallExperts& job, std::span<const Visit> visits, ExpertFetcher fetcher,
                               const Activations& activations) {
  constexpr size_t kDown = PackedMatrix::bytes_for(2 * SmallExperts::kWidth, Hidden);
  fetcher.offset = kDown;
  fetcher.step<PackedMatrix::kScaleBytes>();
  MOEHUB_ONE_BY_ONE for (size_t i = 0; i < visits.size(); ++i) {
    const Vec weight = splat(visits[i].weight);
    int32_t* total = job.totals + size_t{visits[i].row} * Hidden;
    multiply_row<Hidden, SmallExperts::kWidth>(
        job.experts[visits[i].expert] + kDown, activations.values[i],
        {activations.exponents[i], activations.corrections[i]}, fetcher,
        [&](size_t output, Vec v) { store(load(total + output) + times(v, weight, kWeightBits), total + output); });
  }
}

// Quantizing is one long chain, so the last four visits' second products run beside it.
template <uint32_t Hidden>
__attribute__((flatten)) void visit_experts(const SmallExperts job) {
  const size_t count = job.visits.size();
  // With 16 fraction bits.
  const size_t experts_per_visit = (job.experts.size() << 16) / count;
  Activations activations[2];
  std::span<const Visit> last;
  ExpertFetcher fetcher{job.experts.data(), 1};
  for (size_t first = 0, turn = 0; first < count + kVisitsAtOnce; first += kVisitsAtOnce, turn ^= 1) {
    const ExpertFetcher last_fetcher = fetcher;
    std::span<const Visit> visits;
    if (first < count) {
      // What the next visits need, and no less than an even share, so that memory is read all the time.
      const size_t next_end = std::min(first + 2 * kVisitsAtOnce, count);
      const size_t due =
          std::max<size_t>(job.visits[next_end - 1].expert + 1, next_end * experts_per_visit >> 16);
      fetcher.experts += fetcher.count;
      fetcher.count = std::min<size_t>(job.experts.data() + due - fetcher.experts, kVisitsAtOnce);
      visits = job.visits.subspan(first, std::min<size_t>(count - first, kVisitsAtOnce));
      activate<Hidden>(job, visits, fetcher, activations[turn]);
    }
    add_outputs<Hidden>(job, last, last_fetcher, activations[turn ^ 1]);
    last = visits;
  }
}

void run_small_experts(const SmallExperts& job) {
  if constexpr (!kWide) job.hidden == 64 ? visit_experts<64>(job) : visit_experts<32>(job);
}
