// The passes of kernels/sampling.h.

constexpr int32_t kNoLogit = INT32_MIN;

// Calls visit(vector, its place) until that returns false. Lanes past the end hold `padding`.
MOEHUB_INLINE void for_logits(Logits logits, int32_t padding, const auto& visit) {
  const size_t whole = logits.size() - logits.size() % kLanes;
  for (size_t i = 0; i < whole; i += kLanes) {
    if (!visit(load(logits.data() + i), i)) return;
  }
  if (const auto rest = static_cast<int32_t>(logits.size() - whole); rest > 0)
    visit(lane_numbers() < rest ? load(logits.data() + whole) : splat(padding), whole);
}

// 0 for the logits under `low`.
MOEHUB_INLINE Vec weights_from(Vec some, Softmax softmax, int32_t low) {
  const Vec steps = (softmax.best - max(some, splat(low))) * softmax.rate >> 16;
  return some < low ? Vec{} : weights_below(steps);
}

__attribute__((flatten)) LogitRange logit_extent(Logits logits) {
  Vec low = splat(logits[0]);
  Vec high = low;
  for_logits(logits, logits[0], [&](Vec some, size_t /*place*/) {
    low = min(low, some);
    high = max(high, some);
    return true;
  });
  return {-max_across(-low)[0], max_across(high)[0]};
}

__attribute__((flatten)) Tally tally_from(Logits logits, Softmax softmax, int32_t low) {
  constexpr size_t kRun = 512 * kLanes;  // 512 weights fit in a lane
  Vec counts{};
  Wide masses{};
  for (size_t start = 0; start < logits.size(); start += kRun) {
    Vec sum{};
    for_logits(logits.subspan(start, std::min(kRun, logits.size() - start)), kNoLogit,
               [&](Vec some, size_t /*place*/) {
                 counts -= some >= low;
                 sum += weights_from(some, softmax, low);
                 return true;
               });
    masses += sum_neighbours(sum);
  }
  return {sum_across(counts), sum_across_wide(masses)[0]};
}

__attribute__((flatten)) size_t gather_logits(Logits logits, LogitRange range, int32_t* out) {
  size_t kept = 0;
  for_logits(logits, kNoLogit, [&](Vec some, size_t /*place*/) {
    const uint32_t lanes = lanes_at_least(some, splat(range.low)) & lanes_at_least(splat(range.high), some);
    store(pack_lanes(some, lanes), out + kept);
    kept += __builtin_popcount(lanes);
    return true;
  });
  return kept;
}

__attribute__((flatten)) void add_to_buckets(Logits logits, Softmax softmax, Buckets buckets, Tally* out) {
  // One addition serves the count and the mass, which is under 2^22 times the largest vocabulary.
  constexpr int kMassBits = 42;
  uint64_t sums[Buckets::kMost] = {};
  const int32_t lowest = softmax.lowest();
  for_logits(logits, buckets.high, [&](Vec some, size_t place) {
    int32_t lanes[2][kLanes];
    store((buckets.high >> buckets.shift) - (some >> buckets.shift), lanes[0]);
    store(weights_from(some, softmax, lowest), lanes[1]);
    MOEHUB_IN_MEMORY(lanes);
    for (size_t lane = 0; lane < std::min<size_t>(kLanes, logits.size() - place); ++lane)
      sums[lanes[0][lane]] += (uint64_t{1} << kMassBits) + lanes[1][lane];
    return true;
  });
  for (int32_t index = 0; index < Buckets::kMost; ++index) {
    out[index].count += static_cast<int64_t>(sums[index] >> kMassBits);
    out[index].mass += static_cast<int64_t>(sums[index] % (uint64_t{1} << kMassBits));
  }
}

__attribute__((flatten)) uint32_t place_at(Logits logits, Softmax softmax, Cutoff cutoff, int64_t point) {
  uint32_t found = logits.size() - 1;
  for_logits(logits, kNoLogit, [&](Vec some, size_t place) {
    int32_t weights[kLanes];
    Vec kept = weights_from(some, softmax, cutoff.logit);
    uint32_t ties = lanes_at_least(some, splat(cutoff.logit)) & lanes_at_least(splat(cutoff.logit), some);
    for (; ties != 0 && cutoff.ties > 0; ties &= ties - 1) --cutoff.ties;
    if (ties != 0) kept &= (splat(static_cast<int32_t>(ties)) >> lane_numbers() & 1) - 1;
    if (const int32_t mass = sum_across(kept); point >= mass) {
      point -= mass;
      return true;
    }
    store(kept, weights);
    for (found = place; point >= weights[found - place]; ++found) point -= weights[found - place];
    return false;
  });
  return found;
}

constexpr SamplingKernels kSamplingKernels{logit_extent, tally_from, gather_logits, add_to_buckets, place_at};
