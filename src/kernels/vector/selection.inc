// Choosing experts without sorting. A rank key holds a logit above the complement of its id, so
// keys are distinct, and the larger key wins even among equal logits.

constexpr int32_t kNoKey = INT32_MIN;

constexpr int kIdBits = 10;

MOEHUB_INLINE Vec rank_keys(const int32_t* logits, int32_t first, int32_t count) {
  const Vec ids = lane_numbers() + first;
  const Vec keys = (load(logits + first) << kIdBits) + ((1 << kIdBits) - 1 - ids);
  return ids < count ? keys : splat(kNoKey);
}

// The largest keys that each lane has seen, in order.
struct Leaders {
  static constexpr size_t kPlaces = 4;
  Vec keys[kPlaces];

  MOEHUB_INLINE void clear() { MOEHUB_UNROLL for (Vec& place : keys) place = splat(kNoKey); }
  MOEHUB_INLINE void add(Vec some) {
    MOEHUB_UNROLL for (Vec& place : keys) {
      const Vec lesser = min(place, some);
      place = max(place, some);
      some = lesser;
    }
  }
  // Drops the first of the lane that has this key.
  MOEHUB_INLINE void drop(Vec key) {
    const Vec has_it = keys[0] == key;
    MOEHUB_UNROLL for (size_t i = 0; i + 1 < kPlaces; ++i) keys[i] = has_it ? keys[i + 1] : keys[i];
  }
};

// Fills the next Leaders::kPlaces of `taken`, from `rank`. Lane i of each is row i's.
template <uint32_t Count>
MOEHUB_INLINE void take_best(RowsView logits, uint32_t experts, size_t rank, Vec* taken) {
  Leaders leaders[Count];
  MOEHUB_UNROLL for (Leaders& row : leaders) row.clear();
  for (uint32_t id = 0; id < experts; id += kLanes) {
    MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
      Vec keys = rank_keys(logits[row], id, experts);
      if (rank > 0) keys = keys < lane_of_each_four(taken[rank - 1], row) ? keys : splat(kNoKey);
      leaders[row].add(keys);
    }
  }
  MOEHUB_UNROLL for (size_t place = 0; place < Leaders::kPlaces; ++place) {
    Vec best[Count];
    MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) best[row] = leaders[row].keys[0];
    taken[rank + place] = across_each<Larger>(best);
    MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) leaders[row].drop(
        lane_of_each_four(taken[rank + place], row));
  }
}

__attribute__((flatten)) void route(RowsView logits, const Router& router, Choice* choices) {
  const uint32_t experts = router.experts;
  const uint32_t wanted = router.wanted;
  constexpr size_t kMostWanted = 16;
  constexpr int32_t kRate = softmax_rate(1U << 16);
  // Keeps the product with kRate within 32 bits.
  constexpr int32_t kWeightless = (kSoftmaxSteps << 16) / kRate + 1;
  in_fours(logits.count, [&](size_t first, auto count) {
    const RowsView some{logits[first], count, logits.stride};
    Vec taken[kMostWanted];
    take_best<count>(some, experts, 0, taken);
    for (size_t rank = Leaders::kPlaces; rank < wanted; rank += Leaders::kPlaces)
      take_best<count>(some, experts, rank, taken);
    Vec weights[kMostWanted];
    Vec totals{};
    for (size_t rank = 0; rank < wanted; ++rank) {
      const Vec below = min((taken[0] >> kIdBits) - (taken[rank] >> kIdBits), splat(kWeightless));
      weights[rank] = weights_below(below * kRate >> 16);
      totals += weights[rank];
    }
    for (size_t rank = 0; rank < wanted; ++rank) {
      MOEHUB_UNROLL for (size_t row = 0; row < count.value; ++row) {
        Choice& choice = choices[(first + row) * wanted + rank];
        choice.expert = ~taken[rank][row] & ((1 << kIdBits) - 1);
        choice.weight = (int64_t{weights[rank][row]} << kWeightBits) / totals[row];
      }
    }
  });
}
