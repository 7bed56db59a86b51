// Attention in two passes, so that no bit depends on how positions are grouped: scores and their maximum,
// then weights and weighted values. Positions lie across the lanes in the first, dimensions in the second.

// Weighted values of this many tiles fit in 32 bits.
constexpr uint32_t kTilesPerRun = 32;
constexpr int32_t kMaskedScore = -(1 << 30);

MOEHUB_INLINE Vec rotate(const int32_t* head, const Rotation& rotation, size_t i) {
  const auto turn = [&](Vec v) __attribute__((always_inline)) {
    return v * load_int16(&rotation.cosines[i]) + exchange<1>(v) * load_int16(&rotation.sines[i]);
  };
  const Vec values = load(head + i);
  if constexpr (!kWide) return saturate(round_shift(turn(values), kRotationBits));
  return saturate(turn(values >> kRotationBits) +
                  round_shift(turn(values & ((1 << kRotationBits) - 1)), kRotationBits));
}

__attribute__((flatten)) void make_cache_row(const int32_t* key, const int32_t* value,
                                             const Rotation& rotation, uint32_t head_size, uint8_t* row) {
  with_head_size(head_size, [&](auto size) {
    const auto [key_scale, value_scale] = quantize_blocks<size, 2>(
        [&](size_t half, size_t i) { return half == 0 ? rotate(key, rotation, i) : load(value + i); },
        [&](size_t half) { return reinterpret_cast<int8_t*>(row) + half * size; });
    row[2 * size] = key_scale.exponent | (kWide ? 0 : value_scale.exponent << 4);
    if (kWide) row[2 * size + 1] = value_scale.exponent;
  });
}

// Walks an attention's tiles around the ring, as first slots.
class TileWalk {
 public:
  TileWalk() = default;
  MOEHUB_INLINE explicit TileWalk(const Attention& attention)
      : slots_(attention.cache.slots), slot_(attention.first / kTile * kTile % slots_) {}

  MOEHUB_INLINE size_t slots() const { return slots_; }
  MOEHUB_INLINE size_t next() {
    const uint32_t slot = slot_;
    slot_ = slot + kTile == slots_ ? 0 : slot + kTile;
    return slot;
  }

 private:
  uint32_t slots_ = 0;
  uint32_t slot_ = 0;
};

// A prompt's rows after the first find their tiles at hand.
MOEHUB_INLINE bool needs_fetching(std::span<const Attention> attentions, size_t index) {
  return index == 0 || attentions[index].cache.data != attentions[index - 1].cache.data;
}

// Stays the same number of tiles ahead of the keys or values that a list of attentions reads.
template <uint32_t Size, bool Keys>
class TileFetcher {
 public:
  // Fetches nothing.
  TileFetcher() = default;
  MOEHUB_INLINE explicit TileFetcher(std::span<const Attention> attentions) : attentions_(attentions) {
    for (size_t tile = 0; tile < kCachePrefetchBytes / (kTile * Size); ++tile) step();
  }

  MOEHUB_INLINE void step() {
    if (left_ == 0 && !turn_to_next()) return;
    --left_;
    const size_t slot = walk_.next();
    // As non-temporal, so that rows which are read once a token do not push out the weights.
    MOEHUB_UNROLL for (size_t line = 0; line < kTile * Size; line += kCacheLine)
        __builtin_prefetch(tiles_ + slot * Size + line, 0, 0);
    if (Keys) __builtin_prefetch(exponents_ + slot);
    if (Keys && kWide) __builtin_prefetch(exponents_ + walk_.slots() + slot);
  }

 private:
  MOEHUB_INLINE bool turn_to_next() {
    while (next_ < attentions_.size() && !needs_fetching(attentions_, next_)) ++next_;
    if (next_ == attentions_.size()) return false;
    const Attention& attention = attentions_[next_++];
    left_ = attention.tiles();
    walk_ = TileWalk(attention);
    tiles_ = Keys ? attention.cache.keys() : attention.cache.values();
    exponents_ = attention.cache.exponents();
    return true;
  }

  std::span<const Attention> attentions_;
  size_t next_ = 0;
  uint32_t left_ = 0;
  TileWalk walk_;
  const uint8_t* tiles_ = nullptr;
  const uint8_t* exponents_ = nullptr;
};

template <uint32_t Size>
struct Fetchers {
  TileFetcher<Size, true> keys;
  TileFetcher<Size, false> values;
};

// The exponents of some slots' values, in the units of a score.
MOEHUB_INLINE Vec value_exponents(const HeadCache& cache, size_t slot) {
  if constexpr (!kWide) return load_int8(cache.exponents() + slot) & 0xf0;
  return (load_int8(cache.value_exponents() + slot) & 255) << 5;
}

template <uint32_t Size>
MOEHUB_INLINE Vec score_of(Vec products, int query_exponent, Vec exponent_bytes) {
  if constexpr (!kWide) return products >> (16 - query_exponent - (exponent_bytes & 15));
  const Vec exponents = (exponent_bytes & 255) + query_exponent;
  return products * lookup(kExp2Eighths, exponents) >>
         clamp(wide_score_shift(Size) - (exponents >> 3), kLeastScoreShift, 31);
}

// Lane h of each is head h's.
struct BestScores {
  Vec folded;  // with the value's exponent
  Vec plain;   // without, if wide
};

// Writes scores as [tile][head][slot], each with its value's exponent folded in.
template <uint32_t Size, uint32_t Heads>
MOEHUB_INLINE BestScores score_keys(const Attention& attention, const int32_t* queries, int32_t* scores,
                                    TileFetcher<Size, true>& fetcher) {
  alignas(kCacheLine) int8_t quantized[Heads][Size];
  const auto scales = quantize_blocks<Size, Heads>(
      [&](size_t h, size_t i) { return rotate(queries + h * Size, *attention.rotation, i); },
      [&](size_t h) { return quantized[h]; });
  Vec best[Heads];
  Vec best_plain[Heads];
  MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) best[h] = best_plain[h] = splat(kMaskedScore);
  const HeadCache cache = attention.cache;
  const auto first = static_cast<int32_t>(attention.first);
  const auto last = static_cast<int32_t>(attention.last);
  TileWalk walk(attention);
  for (int32_t start = first / kTile * kTile; start <= last; start += kTile, scores += Heads * kTile) {
    const size_t slot = walk.next();
    fetcher.step();
    for (uint32_t lane = 0; lane < kTile; lane += kLanes) {
      Vec sums[Heads];
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) sums[h] = splat(scales[h].correction);
      MOEHUB_UNROLL for (size_t i = 0; i < Size; i += 4) {
        const UnsignedQuads keys = unsigned_quads(load(cache.keys() + slot * Size + i * kTile + 4 * lane));
        MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
          sums[h] = dot_quads(sums[h], keys, signed_quads(splat_bytes(&quantized[h][i])));
        }
      }
      const Vec exponents = load_int8(cache.exponents() + slot + lane);
      const Vec folded = value_exponents(cache, slot + lane);
      Vec bonus = folded;
      if (start < first || start + static_cast<int32_t>(kTile) > last + 1) {
        const Vec positions = lane_numbers() + static_cast<int32_t>(start + lane);
        bonus = (positions < first) | (positions > last) ? splat(kMaskedScore) : bonus;
      }
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        const Vec score = score_of<Size>(sums[h], scales[h].exponent, exponents) + bonus;
        store(score, scores + h * kTile + lane);
        best[h] = max(best[h], score);
        if (kWide) best_plain[h] = max(best_plain[h], score - folded);
      }
    }
  }
  return {across_each<Larger>(best), across_each<Larger>(best_plain)};
}

// One run of tiles, ready for weighing values.
template <uint32_t Heads>
struct Run {
  static constexpr uint32_t kHeadPairs = (Heads + 1) / 2;

  // As pack_halves() leaves them: [four slots][head of the pair][two slots], in 16 bits each.
  alignas(kCacheLine) int32_t weights[kTilesPerRun][kHeadPairs][kTile];
  const uint8_t* values[kTilesPerRun];
  uint32_t tiles;

  MOEHUB_INLINE Vec two_weights(size_t tile, size_t head, size_t slot) const {
    return splat(weights[tile][head / 2][slot / 4 * 4 + head % 2 * 2 + slot / 2 % 2]);
  }
};

// 64 bits for each lane. Given an array of numbers, GCC adds them one at a time.
struct WideSums {
  Wide even;
  Wide odd;

  MOEHUB_INLINE WideSums plus(Vec v) const {
    const auto pairs = reinterpret_cast<Wide>(v);
    return {even + (pairs << 32 >> 32), odd + (pairs >> 32)};
  }
  MOEHUB_INLINE Vec scaled(Rescaling rescaling) const {
    const auto [factor, shift] = rescaling;
    if constexpr (kWide) return join_saturated(even * factor, odd * factor, shift);
    // The shift is more than 32, and nothing saturates.
    const int64_t half = int64_t{1} << (shift - 1);
    const auto evens = reinterpret_cast<Vec>(even * factor + half);
    const auto odds = reinterpret_cast<Vec>(odd * factor + half);
    return ((lane_numbers() & 1) != 0 ? odds : exchange<1>(evens)) >> (shift - 32);
  }
};

// As many as fit in registers: only the first pass over the values overlaps with fetching them.
template <uint32_t Size>
constexpr uint32_t kValueVectors = Size / kLanes % kValueVectorsAtOnce == 0 ? kValueVectorsAtOnce : 1;

// Adds the run's weighted values of kValueVectors times kLanes dimensions, from `dimension`.
template <uint32_t Size, uint32_t Heads>
MOEHUB_INLINE void weigh_values(const Run<Heads>& run, size_t dimension,
                                WideSums (&sums)[Heads][Size / kLanes], bool first_run,
                                TileFetcher<Size, false>& fetcher) {
  constexpr uint32_t kVectors = kValueVectors<Size>;
  // Two sets of sums hide the latency of the multiply-add.
  constexpr uint32_t kSets = kVectors == 1 ? 2 : 1;
  Vec partial[2][kVectors][Heads] = {};
  for (size_t tile = 0; tile < run.tiles; ++tile) {
    if (dimension == 0) fetcher.step();
    MOEHUB_UNROLL for (size_t pair = 0; pair < kTile / 2; ++pair) {
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
        const size_t first = dimension + v * kLanes;
        const size_t offset = first / kTile * kTile * kTile + first % kTile * 2;
        const Vec values = load_pairs(run.values[tile] + offset + pair * 2 * kTile);
        MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
          Vec& sum = partial[pair % kSets][v][h];
          sum = dot_pairs(sum, values, run.two_weights(tile, h, 2 * pair));
        }
      }
    }
  }
  MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      WideSums& sum = sums[h][dimension / kLanes + v];
      sum = (first_run ? WideSums{} : sum).plus(partial[0][v][h] + partial[1][v][h]);
    }
  }
}

// Fills the run with the weights of its tiles' scores, and adds those to `totals`.
template <uint32_t Size, uint32_t Heads>
MOEHUB_INLINE void weigh_scores(const HeadCache& cache, TileWalk& walk, const int32_t* scores,
                                const BestScores& best, Run<Heads>& run, int64_t (&totals)[Heads]) {
  const HalfWeights half_weights;
  Vec sums[Heads] = {};
  for (size_t tile = 0; tile < run.tiles; ++tile, scores += Heads * kTile) {
    const size_t slot = walk.next();
    run.values[tile] = cache.values() + slot * Size;
    for (size_t lane = 0; lane < kTile; lane += kLanes) {
      const Vec folded = value_exponents(cache, slot + lane);
      const Vec factors = (1 << kCacheExponentLimit) >> (folded >> 4);
      Vec own[Heads];  // weights if wide, else what to look them up by
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        const Vec score = load(scores + h * kTile + lane);
        own[h] = lane_of_each_four(best.folded, h) - score;
        if constexpr (kWide) {
          own[h] = round_shift(weights_below(own[h]), 7);
          sums[h] += weights_below(lane_of_each_four(best.plain, h) - score + folded);
        }
      }
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; h += 2) {
        Vec weights = pack_halves(own[h], own[(h + 1) % Heads]);
        if constexpr (!kWide) {
          weights = half_weights.below(weights);
          sums[h] = dot_pairs(sums[h], weights, pack_halves(factors, factors));
        }
        store(weights, &run.weights[tile][h / 2][lane]);
      }
    }
  }
  MOEHUB_UNROLL for (size_t h = 0; !kWide && h < Heads; h += 2) {
    const Vec is_second = (lane_numbers() & 2) != 0;
    if (h + 1 < Heads) sums[h + 1] = sums[h] & is_second;
    sums[h] &= ~is_second;
  }
  add_wide_sums(sums, totals);
}

template <uint32_t Size, uint32_t Heads>
__attribute__((flatten, noinline)) void attend_heads(const Attention& attention, size_t first_head,
                                                     int32_t* scores, Fetchers<Size>& fetchers) {
  const BestScores best =
      score_keys<Size, Heads>(attention, attention.queries + first_head * Size, scores, fetchers.keys);

  const HeadCache cache = attention.cache;
  TileWalk walk(attention);
  WideSums sums[Heads][Size / kLanes];
  int64_t totals[Heads] = {};
  Run<Heads> run;
  for (uint32_t left = attention.tiles(); left > 0; left -= run.tiles, scores += run.tiles * Heads * kTile) {
    run.tiles = std::min(left, kTilesPerRun);
    weigh_scores<Size>(cache, walk, scores, best, run, totals);
    for (size_t dimension = 0; dimension < Size; dimension += kValueVectors<Size> * kLanes)
      weigh_values(run, dimension, sums, left == attention.tiles(), fetchers.values);
  }

  for (size_t h = 0; h < Heads; ++h) {
    const Rescaling rescaling = attention_rescaling(kArithmetic, totals[h], best.folded[h] - best.plain[h]);
    int32_t* out = attention.out + (first_head + h) * Size;
    for (size_t v = 0; v < Size / kLanes; ++v) store(sums[h][v].scaled(rescaling), out + v * kLanes);
  }
}

void attend(std::span<const Attention> attentions, int32_t* scratch) {
  constexpr uint32_t kMany = Attention::kHeadsAtOnce;
  with_head_size(attentions.front().cache.head_size, [&](auto size) {
    Fetchers<size> ahead{TileFetcher<size, true>(attentions), TileFetcher<size, false>(attentions)};
    Fetchers<size> idle;
    for (size_t index = 0; index < attentions.size(); ++index) {
      const Attention& attention = attentions[index];
      Fetchers<size>* fetchers = needs_fetching(attentions, index) ? &ahead : &idle;
      size_t head = 0;
      for (; head + kMany <= attention.heads; head += kMany, fetchers = &idle)
        attend_heads<size, kMany>(attention, head, scratch, *fetchers);
      for (; head + 2 <= attention.heads; head += 2, fetchers = &idle)
        attend_heads<size, 2>(attention, head, scratch, *fetchers);
      if (head < attention.heads) attend_heads<size, 1>(attention, head, scratch, *fetchers);
    }
  });
}
