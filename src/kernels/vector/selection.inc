// Choosing experts and tokens without sorting. A rank key holds a logit above the complement of its id, so
// keys are distinct, and the larger key wins even among equal logits.

constexpr int32_t kNoKey = INT32_MIN;

MOEHUB_INLINE Vec rank_keys(const int32_t* logits, int32_t first, int32_t count, int id_bits) {
  const Vec ids = lane_numbers() + first;
  return ids < count ? (load(logits + first) << id_bits) + ((1 << id_bits) - 1 - ids) : splat(kNoKey);
}

MOEHUB_INLINE uint32_t id_of(int32_t key, int id_bits) { return ~key & ((1 << id_bits) - 1); }

__attribute__((flatten)) void route(RowsView logits, uint32_t experts, uint32_t wanted, Choice* choices) {
  constexpr int kIdBits = 10;
  in_fours(logits.count, [&](size_t first, auto count) {
    Vec taken = splat(INT32_MAX);
    for (size_t rank = 0; rank < wanted; ++rank) {
      Vec best[count];
      MOEHUB_UNROLL for (size_t row = 0; row < count.value; ++row) best[row] = splat(kNoKey);
      for (uint32_t id = 0; id < experts; id += kLanes) {
        MOEHUB_UNROLL for (size_t row = 0; row < count.value; ++row) {
          const Vec keys = rank_keys(logits[first + row], id, experts, kIdBits);
          best[row] = keys < taken[row] ? max(best[row], keys) : best[row];
        }
      }
      taken = across_each<Larger>(best);
      MOEHUB_UNROLL for (size_t row = 0; row < count.value; ++row) {
        choices[(first + row) * wanted + rank].expert = id_of(taken[row], kIdBits);
      }
    }
  });
  for (size_t row = 0; row < logits.count; ++row)
    weigh_choices(logits[row], {choices + row * wanted, wanted});
}

// A vocabulary's rank keys and softmax weights.
struct Candidates {
  const int32_t* keys;
  const int32_t* weights;
  size_t count;
  int32_t lowest_key;
  int32_t best_key;

  MOEHUB_INLINE Vec kept_weights(size_t i, int32_t threshold) const {
    return load(keys + i) >= threshold ? load(weights + i) : Vec{};
  }

  int64_t mass_from(int32_t threshold) const {
    constexpr size_t kRun = 512 * kLanes;  // 512 weights fit in a lane
    int64_t mass[1] = {};
    for (size_t start = 0; start < count; start += kRun) {
      const size_t end = std::min(count, start + kRun);
      Vec sum{};
      size_t i = start;
      for (; i + 2 * kLanes <= end; i += 2 * kLanes)
        sum += kept_weights(i, threshold) + kept_weights(i + kLanes, threshold);
      if (i < end) sum += kept_weights(i, threshold);
      add_wide_sums({sum}, mass);
    }
    return mass[0];
  }

  int64_t count_from(int32_t threshold) const {
    Vec sum{};
    for (size_t i = 0; i < count; i += kLanes) sum -= load(keys + i) >= threshold;
    return sum_across(sum);
  }

  // Raises `lowest_key` as far as `measure` still reaches `wanted`, from `kept`, and returns what is left.
  // `least(key)` is the least that a token from that key up adds to the measure.
  int64_t raise_threshold(int64_t wanted, int64_t kept, const auto& measure, const auto& least) {
    int64_t high = best_key;
    // The search ends once no further token can go, which is long before the two ends meet.
    while (lowest_key < high && kept - least(lowest_key) >= wanted) {
      const int64_t middle = high - (high - lowest_key) / 2;
      if (const int64_t measured = measure(middle); measured >= wanted) {
        lowest_key = middle;
        kept = measured;
      } else {
        high = middle - 1;
      }
    }
    return kept;
  }

  // The kept token in whose weight `point` falls, counting in id order.
  Token token_at(int64_t point) const {
    size_t id = 0;
    for (;; id += kLanes) {
      const int32_t mass = sum_across(kept_weights(id, lowest_key));
      if (point < mass) break;
      point -= mass;
    }
    for (;; ++id) {
      if (keys[id] >= lowest_key) point -= weights[id];
      if (point < 0) return id;
    }
  }
};

Token sample(int32_t* logits, uint32_t vocabulary, const Sampling& sampling, uint32_t position,
             int32_t* scratch) {
  const int id_bits = ceil_log2(vocabulary);
  const size_t count = round_up(vocabulary, kLanes);
  int32_t* keys = logits;
  Vec best = splat(kNoKey);
  for (size_t i = 0; i < count; i += kLanes) {
    const Vec some = rank_keys(logits, i, vocabulary, id_bits);
    store(some, keys + i);
    best = max(best, some);
  }
  const int32_t best_key = max_across(best)[0];
  if (sampling.temperature == 0) return id_of(best_key, id_bits);

  const int32_t rate = softmax_rate(sampling.temperature);
  // Logits further down than this weigh nothing; stopping here keeps the product within 32 bits.
  const int32_t reach = std::min((kSoftmaxSteps << 16) / std::max(rate, 1) + 1, 2 * kRanges.logit_limit);
  const int32_t best_logit = best_key >> id_bits;
  for (size_t i = 0; i < count; i += kLanes) {
    const Vec steps = (best_logit - max(load(keys + i) >> id_bits, splat(best_logit - reach))) * rate >> 16;
    store(shift_out(lookup(kExp2Coarse, steps >> 4) * lookup(kExp2Fine, steps), 8 + (steps >> 8)),
          scratch + i);
  }

  Candidates candidates{keys, scratch, count,
                        std::max(best_logit - reach, -kRanges.logit_limit) * (1 << id_bits), best_key};
  if (sampling.top_k != 0 && sampling.top_k < vocabulary) {
    candidates.raise_threshold(
        sampling.top_k, vocabulary, [&](int32_t key) { return candidates.count_from(key); },
        [](int32_t) { return 1; });
  }
  int64_t mass = candidates.mass_from(candidates.lowest_key);
  mass = candidates.raise_threshold(
      nucleus_mass(mass, sampling.top_p), mass, [&](int32_t key) { return candidates.mass_from(key); },
      [&](int32_t key) { return std::max(softmax_weight(best_logit - (key >> id_bits), rate), 1); });
  return candidates.token_at(draw_below(mass, sampling.seed, position));
}
