// Choosing experts without sorting. A rank key holds a logit above the complement of its id, so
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
