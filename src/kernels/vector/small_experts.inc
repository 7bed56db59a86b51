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

// Row i times panel i, while the fetcher advances by a panel. `deliver(i, output, values)` takes the results.
template <uint32_t Outputs, uint32_t Inputs>
MOEHUB_INLINE void multiply_each(const auto& panel_of, const auto& row_of, ExpertFetcher& fetcher,
                                 const auto& deliver) {
  constexpr uint32_t kVectors = Outputs / kLanes;
  constexpr uint32_t kRows = std::clamp(8 / kVectors, 1U, kVisitsAtOnce);
  fetcher.step<PackedMatrix::kScaleBytes>();
  MOEHUB_UNROLL for (size_t first = 0; first < kVisitsAtOnce; first += kRows) {
    const uint8_t* panels[kRows];
    QuantizedRow rows[kRows];
    Vec sums[kRows][kVectors];
    MOEHUB_UNROLL for (size_t r = 0; r < kRows; ++r) {
      panels[r] = panel_of(first + r);
      rows[r] = row_of(first + r);
      MOEHUB_UNROLL for (Vec& sum : sums[r]) sum = splat(rows[r].blocks->correction);
    }
    _Pragma("GCC unroll 1") for (size_t start = 0; start < Inputs; start += 16) {
      fetcher.step<16 * Outputs * kRows / kVisitsAtOnce>();
      MOEHUB_UNROLL for (size_t i = 0; i < 16; i += 4) {
        MOEHUB_UNROLL for (size_t r = 0; r < kRows; ++r) {
          const SignedQuad quad = signed_quads(splat_bytes(rows[r].values + start + i));
          const uint8_t* weights = panels[r] + PackedMatrix::kScaleBytes + (start + i) * Outputs;
          MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) sums[r][v] =
              dot_quads(sums[r][v], unsigned_quads(load(weights + v * sizeof(Vec))), quad);
        }
      }
    }
    MOEHUB_UNROLL for (size_t r = 0; r < kRows; ++r) {
      const Strip strip{.scales = panels[r], .inputs = Inputs};
      const int top = rows[r].blocks->exponent;
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v)
          deliver(first + r, v * kLanes, rescale(sums[r][v], strip, v, top, 0));
    }
  }
}

template <uint32_t Hidden>
MOEHUB_INLINE void visit_experts(const SmallExperts& job, const Visit* __restrict visits,
                                 ExpertFetcher fetcher) {
  constexpr uint32_t kWidth = SmallExperts::kWidth;
  alignas(kCacheLine) int32_t gate_up[kVisitsAtOnce][2 * kWidth];
  multiply_each<2 * kWidth, Hidden>([&](size_t i) { return job.experts[visits[i].expert]; },
                                    [&](size_t i) { return job.inputs[visits[i].row]; }, fetcher,
                                    [&](size_t i, size_t output, Vec v) { store(v, gate_up[i] + output); });
  alignas(kCacheLine) int8_t activations[kVisitsAtOnce][kWidth];
  const BlockScales all = quantize_together<kWidth, kVisitsAtOnce>(
      [&](size_t i, size_t output) { return gated(gate_up[i] + output, kWidth); }, activations[0]);
  BlockScale scales[kVisitsAtOnce];
  MOEHUB_UNROLL for (size_t i = 0; i < kVisitsAtOnce; ++i) scales[i] = {all.exponents[i], all.corrections[i]};
  multiply_each<Hidden, kWidth>(
      [&](size_t i) { return job.experts[visits[i].expert] + PackedMatrix::bytes_for(2 * kWidth, Hidden); },
      [&](size_t i) { return QuantizedRow{activations[i], &scales[i]}; }, fetcher,
      [&](size_t i, size_t output, Vec v) {
        int32_t* total = job.totals + size_t{visits[i].row} * Hidden + output;
        store(load(total) + times(v, splat(visits[i].weight), kWeightBits), total);
      });
}

template <uint32_t Hidden>
__attribute__((flatten)) void visit_all_experts(const SmallExperts job) {
  const size_t count = job.visits.size();
  // With 16 fraction bits.
  const size_t experts_per_visit = (job.experts.size() << 16) / count;
  size_t fetched = 1;
  for (size_t first = 0; first < count; first += kVisitsAtOnce) {
    // What the next visits need, and no less than an even share, so that memory is read all the time.
    const size_t next_end = std::min(first + 2 * kVisitsAtOnce, count);
    const size_t due =
        std::max<size_t>(job.visits[next_end - 1].expert + 1, next_end * experts_per_visit >> 16);
    const ExpertFetcher fetcher{job.experts.data() + fetched, std::min<size_t>(due - fetched, kVisitsAtOnce)};
    fetched += fetcher.count;
    const Visit* visits = &job.visits[first];
    Visit padded[kVisitsAtOnce];
    if (count - first < kVisitsAtOnce) {
      std::ranges::fill(padded, Visit{.row = visits->row, .expert = visits->expert, .weight = 0});
      std::ranges::copy(job.visits.subspan(first), padded);
      visits = padded;
    }
    visit_experts<Hidden>(job, visits, fetcher);
  }
}

void run_small_experts(const SmallExperts& job) {
  if constexpr (!kWide) job.hidden == 64 ? visit_all_experts<64>(job) : visit_all_experts<32>(job);
}
