// Narrow attention of up to four heads of one row at a time, with scores in 16 bits. It has the least to set up,
// but reads the rows again for each four heads, so it suits contexts that stay in the second-level cache.

// Keys meet a query as a panel's weights meet a row.
constexpr size_t kTilesInAPanel = kPanelOutputs / kTile;
constexpr size_t kHalfVectors = kPanelVectors / 2;
// Weighted values of this many tiles, and the unsigned total of their weights, fit in 32 bits.
constexpr size_t kTilesPerRun = 32;
constexpr size_t kTilesAhead = 16;

// An int16 for each slot of a panel, in the order that pack_halves() leaves.
template <uint32_t Heads>
struct PanelScores {
  UnalignedVec scores[Heads][kHalfVectors];  // with the values' exponents folded in; later the weights
  UnalignedVec factors[kHalfVectors];        // what the weights count for in their total

  static constexpr size_t place_of(size_t slot) {
    return slot / (2 * kLanes) * 2 * kLanes + slot % kLanes / 4 * 8 + slot / kLanes % 2 * 4 + slot % 4;
  }
};

// Goes through a TileList ahead of the keys or the values that are read, kTile dimensions of a tile in a step.
template <uint32_t Size, bool Keys>
class TileFetcher {
 public:
  MOEHUB_INLINE explicit TileFetcher(std::span<const CacheTile> all)
      : next_(all.data()), end_of_all_(next_ + all.size()) {
    aim_beyond(next_);
    catch_up();
  }

  MOEHUB_INLINE void aim_beyond(const CacheTile* end) {
    end_ = end + std::min<size_t>(end_of_all_ - end, kTilesAhead);
  }
  MOEHUB_INLINE void step() {
    if (next_ >= end_) return;
    const size_t offset = Size == kTile ? 0 : offset_;
    const uint8_t* const lines = next_->keys + (Keys ? 0 : kBlockRows * Size) + offset;
    if (spares_caches_) {
      MOEHUB_UNROLL for (size_t i = 0; i < kStep; i += kCacheLine) __builtin_prefetch(lines + i, 0, 0);
    } else {
      MOEHUB_UNROLL for (size_t i = 0; i < kStep; i += kCacheLine) __builtin_prefetch(lines + i);
    }
    if (Keys) __builtin_prefetch(next_->exponents);
    const bool ends_tile = offset + kStep == kTile * Size;
    next_ += ends_tile;
    if (Size != kTile) offset_ = ends_tile ? 0 : offset + kStep;
  }
  MOEHUB_INLINE void catch_up() {
    while (next_ < end_) step();
  }

 private:
  static constexpr size_t kStep = size_t{kTile} * kTile;

  const CacheTile* next_;
  const CacheTile* end_;
  const CacheTile* end_of_all_;
  size_t offset_ = 0;
  // Rows that are read once a token should not push out the weights. But on Intel's processors such a
  // non-temporal fetch halves attention's speed.
  bool spares_caches_ = is_amd_processor();
};

template <uint32_t Size>
struct Fetchers {
  TileFetcher<Size, true> keys;
  TileFetcher<Size, false> values;
};

// The slots [first, last] of some tiles.
struct Reach {
  const CacheTile* tiles;
  int16_t first;
  uint32_t last;

  MOEHUB_INLINE size_t count() const { return last / kTile + 1; }
  MOEHUB_INLINE size_t panels() const { return last / kPanelOutputs + 1; }
};

// A window's first and last tiles each lack just the slots that the other has. Order does not matter to the
// result, so they are joined, which saves a ninth of a window of 128.
template <uint32_t Size>
class JoinedTile {
 public:
  // The slots before `border` are those of `last`.
  MOEHUB_INLINE CacheTile join(CacheTile first, CacheTile last, int8_t border) {
    const auto blend = [&]<size_t Bytes>(const int8_t* slots, const uint8_t* from_first, const uint8_t* from_last,
                                         uint8_t* to) __attribute__((always_inline)) {
      using Some __attribute__((vector_size(Bytes), aligned(1), may_alias)) = int8_t;
      const Some is_last = *reinterpret_cast<const Some*>(slots) < border;
      *reinterpret_cast<Some*>(to) =
          is_last ? *reinterpret_cast<const Some*>(from_last) : *reinterpret_cast<const Some*>(from_first);
    };
    MOEHUB_UNROLL for (size_t plane = 0; plane < 2; ++plane) {
      MOEHUB_UNROLL for (size_t i = 0; i < kTile * Size; i += sizeof(Vec)) {
        const size_t at = plane * kBlockRows * Size + i;
        blend.template operator()<sizeof(Vec)>(&kSlots[plane][i % kSlots[0].size()], first.keys + at,
                                               last.keys + at, planes_ + at);
      }
    }
    blend.template operator()<kTile>(kSlots[2].data(), first.exponents, last.exponents, exponents_);
    return {planes_, exponents_};
  }

 private:
  // Of each byte of a tile's keys, values and exponents.
  static constexpr auto kSlots = [] {
    std::array<std::array<int8_t, size_t{kTile} * kTile>, 3> slots{};
    for (size_t i = 0; i < slots[0].size(); ++i) {
      slots[0][i] = i / 4 % kTile;
      slots[1][i] = i / kTile / 2 * 2 + i % 2;
      slots[2][i] = i % kTile;
    }
    return slots;
  }();

  alignas(kCacheLine) uint8_t planes_[(kBlockRows + kTile) * Size];
  uint8_t exponents_[kTile];
};

template <uint32_t Size, uint32_t Heads>
class HeadScorer {
 public:
  MOEHUB_INLINE HeadScorer(const int32_t* queries, const Rotation& rotation) {
    constexpr size_t kBytes = round_up(Heads * Size, 32);
    alignas(kCacheLine) int8_t quantized[kBytes];
    std::fill(quantized + Heads * Size, quantized + kBytes, 0);
    const BlockScales scales = quantize_together<Size, Heads>(
        [&](size_t h, size_t i) { return rotate(queries + h * Size, rotation, i); }, quantized);
    queries_.put<kBytes>(0, quantized);
    store(scales.corrections, corrections_);
    store(scales.exponents, exponents_);
  }

  // Lane h of the result is head h's best score. Only differences matter, so if a best one is near the end of
  // int16 it is made the new zero, and all are scored again.
  MOEHUB_INLINE Vec score(Reach reach, PanelScores<Heads>* panels, TileFetcher<Size, true>& fetcher) {
    constexpr int32_t kFarthest = 32000;
    for (Vec zeros{};;) {
      store(zeros, zeros_);
      Vec best[Heads];
      MOEHUB_UNROLL for (Vec& each : best) each = splat(kMaskedHalves);
      for (size_t tile = 0; tile < reach.panels() * kTilesInAPanel; tile += kTiles)
        score_tiles(reach, tile, panels[tile / kTilesInAPanel], best, fetcher);
      MOEHUB_UNROLL for (Vec& each : best) each = larger_halves(each);
      const Vec all = across_each<Larger>(best);
      if (lanes_at_least(abs(all), splat(kFarthest)) == 0) [[likely]]
        return all;
      zeros += all;
    }
  }

 private:
  static constexpr int32_t kMaskedHalves = 0x80008000;
  // So many heads at once meet so many tiles.
  static constexpr size_t kHeads = ShortInputs::kBeatsSharing ? 1 : Heads;
  static constexpr size_t kTiles = ShortInputs::kBeatsSharing ? kTilesInAPanel : std::max(2 * kLanes / kTile, 1U);
  static constexpr size_t kVectors = kTiles * kTile / kLanes;

  // What all heads' scores of those tiles share.
  struct Steps {
    Vec shifts[kVectors];
    Vec bonuses[kVectors / 2];
    int16_t first;  // of the slots that are reached
    int16_t last;
  };

  MOEHUB_INLINE void score_tiles(Reach reach, size_t first_tile, PanelScores<Heads>& out, Vec (&best)[Heads],
                                 TileFetcher<Size, true>& fetcher) const {
    const uint8_t* keys[kTiles];
    Vec exponents[kVectors];
    MOEHUB_UNROLL for (size_t i = 0; i < kTiles; ++i) {
      const CacheTile tile = reach.tiles[std::min(first_tile + i, reach.count() - 1)];
      keys[i] = tile.keys;
      MOEHUB_UNROLL for (size_t slot = 0; slot < kTile; slot += kLanes) exponents[(i * kTile + slot) / kLanes] =
          load_int8(tile.exponents + slot);
    }
    const size_t place = first_tile / kTiles % (kTilesInAPanel / kTiles) * kVectors / 2;
    Steps steps;
    MOEHUB_UNROLL for (size_t v = 0; v < kVectors / 2; ++v) {
      const Vec both[] = {value_exponents(exponents[2 * v]), value_exponents(exponents[2 * v + 1])};
      steps.bonuses[v] = pack_halves(both[0], both[1]);
      out.factors[place + v] = pack_halves(narrow_factors(both[0]), narrow_factors(both[1]));
    }
    MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) steps.shifts[v] =
        narrow_score_shifts(key_exponents(exponents[v]));
    steps.first = first_tile == 0 ? reach.first : 0;
    steps.last = std::min<ptrdiff_t>(reach.last - first_tile * kTile, kTiles * kTile - 1);
    const auto keys_of = [&](size_t, size_t v) { return keys[v * kLanes / kTile] + v * kLanes % kTile * 4; };
    for (size_t first = 0; first < Heads; first += kHeads) {
      constexpr size_t kFetches = kTiles * kHeads / Heads;
      Vec sums[kHeads][kVectors];
      queries_.multiply<Size>(first * Size, &corrections_[first], keys_of, 4 * kTile, sums, [&] {
        MOEHUB_UNROLL for (size_t i = 0; i < kFetches; ++i) fetcher.step();
      });
      MOEHUB_UNROLL for (size_t i = 0; i < kHeads; ++i)
          write_scores(sums[i], first + i, steps, out.scores[first + i] + place, best[first + i]);
    }
  }

  MOEHUB_INLINE void write_scores(Vec (&sums)[kVectors], size_t head, const Steps& steps, UnalignedVec* out,
                                  Vec& best) const {
    MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) sums[v] >>= steps.shifts[v] - exponents_[head];
    if (zeros_[head] != 0) [[unlikely]] {
      MOEHUB_UNROLL for (Vec& sum : sums) sum -= zeros_[head];
    }
    Halves scores[kVectors / 2];
    MOEHUB_UNROLL for (size_t v = 0; v < kVectors / 2; ++v) scores[v] =
        halves(add_halves(pack_halves(sums[2 * v], sums[2 * v + 1]), steps.bonuses[v]));
    if (steps.last - steps.first != kTiles * kTile - 1) [[unlikely]] {
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors / 2; ++v) {
        const Halves slots =
            halves(pack_halves(lane_numbers(), lane_numbers() + int{kLanes})) + static_cast<int16_t>(2 * v * kLanes);
        scores[v] = ((slots < steps.first) | (slots > steps.last)) ? halves(splat(kMaskedHalves)) : scores[v];
      }
    }
    Halves highest = halves(best);
    MOEHUB_UNROLL for (size_t v = 0; v < kVectors / 2; ++v) {
      out[v] = whole(scores[v]);
      highest = highest > scores[v] ? highest : scores[v];
    }
    best = whole(highest);
  }

  ShortInputs queries_;
  int32_t corrections_[kLanes];
  int32_t exponents_[kLanes];
  int32_t zeros_[kLanes];
};

struct UnsignedSum {
  using Unsigned = uint32_t __attribute__((vector_size(sizeof(Vec))));
  static MOEHUB_INLINE Vec of(Vec a, Vec b) {
    return reinterpret_cast<Vec>(reinterpret_cast<Unsigned>(a) + reinterpret_cast<Unsigned>(b));
  }
};

// Replaces the scores with their weights.
template <uint32_t Heads>
MOEHUB_INLINE void weigh_scores(std::span<PanelScores<Heads>> panels, Vec best, Rescaling (&rescalings)[Heads],
                                auto& fetcher) {
  constexpr size_t kPanelsPerRun = kTilesPerRun / kTilesInAPanel;
  const HalfWeights half_weights;
  int64_t totals[Heads] = {};
  for (size_t done = 0; done < panels.size(); done += kPanelsPerRun) {
    Vec sums[Heads] = {};
    for (PanelScores<Heads>& panel : panels.subspan(done, std::min(panels.size() - done, kPanelsPerRun))) {
      fetcher.step();
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        const Vec top = lane_of_each_four(in_both_halves(best), h);
        MOEHUB_UNROLL for (size_t v = 0; v < kHalfVectors; v += 2) {
          Vec weights[] = {subtract_halves(top, panel.scores[h][v]), subtract_halves(top, panel.scores[h][v + 1])};
          half_weights.replace(weights);
          MOEHUB_UNROLL for (size_t i = 0; i < 2; ++i) {
            sums[h] = settled(dot_pairs(sums[h], weights[i], panel.factors[v + i]));
            panel.scores[h][v + i] = weights[i];
          }
        }
      }
    }
    const Vec all = across_each<UnsignedSum>(sums);
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) totals[h] += static_cast<uint32_t>(all[h]);
  }
  MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) rescalings[h] = attention_rescaling(kArithmetic, totals[h], 0);
}

// Sums times a narrow Rescaling's factor, which is split into two int32. Only the high 32 bits are wanted.
struct ScaledSums {
  Wide even;
  Wide odd;
  Vec high;

  ScaledSums() = default;
  MOEHUB_INLINE ScaledSums(Vec sums, int64_t factor)
      : even(multiply_even(sums, splat(factor))),
        odd(multiply_even(exchange<1>(sums), splat(factor))),
        high(sums * static_cast<int32_t>(moehub::round_shift(factor, 32))) {}

  MOEHUB_INLINE void add(const ScaledSums& other) {
    even += other.even;
    odd += other.odd;
    high += other.high;
  }
  MOEHUB_INLINE Vec shifted(int shift) const {
    const Vec carried =
        shuffle<in_turn>(exchange<1>(reinterpret_cast<Vec>(even)), reinterpret_cast<Vec>(odd), kEachLane);
    return round_shift(high + carried, shift - 32);
  }
};

// The weighted sums of tiles [tile, end), for Vectors times kLanes dimensions from `dimension`.
template <uint32_t Size, size_t Heads, size_t Vectors>
__attribute__((noinline)) void sum_values(const CacheTile* tiles, size_t tile, size_t end, const auto* panels,
                                          size_t dimension, Vec (&out)[Heads][Vectors],
                                          TileFetcher<Size, false>& fetcher) {
  // Two sets of sums hide the latency of the multiply-add.
  constexpr uint32_t kSets = Vectors == 1 ? 2 : 1;
  const size_t to_values = kBlockRows * Size + dimension / kTile * kTile * kTile + dimension % kTile * 2;
  Vec sums[kSets][Heads][Vectors] = {};
  do {
    const uint8_t* const values = tiles[tile].keys + to_values;
    const int16_t* const weights = reinterpret_cast<const int16_t*>(panels[tile / kTilesInAPanel].scores) +
                                   panels->place_of(tile % kTilesInAPanel * kTile);
    MOEHUB_UNROLL for (size_t slot = 0; slot < kTile; slot += 2) {
      if (slot * Vectors * kLanes % (kTile * kTile) == 0) fetcher.step();
      Vec some[Vectors];
      MOEHUB_UNROLL for (size_t i = 0; i < Vectors * kLanes; i += kLanes) some[i / kLanes] =
          load_pairs(values + i / kTile * kTile * kTile + i % kTile * 2 + slot * kTile);
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        const Vec two = splat_bytes(weights + h * kPanelOutputs + panels->place_of(slot));
        MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
          Vec& sum = sums[slot / 2 % kSets][h][v];
          sum = settled(dot_pairs(sum, some[v], two));
        }
      }
    }
  } while (++tile < end);
  MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
    MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) out[h][v] =
        sums[0][h][v] + (kSets == 2 ? sums[kSets - 1][h][v] : Vec{});
  }
}

template <uint32_t Size, uint32_t Heads>
MOEHUB_INLINE void weigh_values(Reach reach, const PanelScores<Heads>* panels, const Rescaling (&rescalings)[Heads],
                                int32_t* out, TileFetcher<Size, false>& fetcher) {
  constexpr size_t kVectors = Size / kLanes % kValueVectorsAtOnce == 0 ? kValueVectorsAtOnce : 1;
  // The first of several passes must not overtake the fetcher.
  constexpr size_t kRun = kVectors * kLanes == Size ? kTilesPerRun : kTilesAhead;
  ScaledSums totals[Heads][Size / kLanes];
  MOEHUB_IN_MEMORY(totals);
  for (size_t done = 0; done < reach.count(); done += kRun) {
    const size_t end = std::min(done + kRun, reach.count());
    for (size_t first = 0; first < Size / kLanes; first += kVectors) {
      Vec sums[Heads][kVectors];
      sum_values(reach.tiles, done, end, panels, first * kLanes, sums, fetcher);
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
          ScaledSums total(sums[h][v], rescalings[h].factor);
          if (done > 0) total.add(totals[h][first + v]);
          if (end < reach.count()) {
            totals[h][first + v] = total;
          } else {
            store(total.shifted(rescalings[h].shift), out + h * Size + (first + v) * kLanes);
          }
        }
      }
    }
  }
}

template <uint32_t Size, uint32_t Heads>
__attribute__((flatten, noinline)) void attend_heads(const Attention& attention, Reach reach, size_t first_head,
                                                     int32_t* scratch, Fetchers<Size>& fetchers) {
  auto* const panels = reinterpret_cast<PanelScores<Heads>*>(scratch);
  const Vec best = HeadScorer<Size, Heads>(attention.queries + first_head * Size, *attention.rotation)
                       .score(reach, panels, fetchers.keys);
  Rescaling rescalings[Heads];
  weigh_scores(std::span(panels, reach.panels()), best, rescalings, fetchers.values);
  weigh_values(reach, panels, rescalings, attention.out + first_head * Size, fetchers.values);
}

template <uint32_t Size>
void attend_fused(std::span<const Attention> attentions, int32_t* scratch) {
  TileList& list = thread_tile_list();
  list.assign(attentions);
  Fetchers<Size> fetchers{TileFetcher<Size, true>(list.all()), TileFetcher<Size, false>(list.all())};
  JoinedTile<Size> ends;
  for (size_t index = 0; index < attentions.size(); ++index) {
    const Attention& attention = attentions[index];
    const std::span tiles(list.tiles_of(index), attention.tiles());
    fetchers.keys.aim_beyond(tiles.data() + tiles.size());
    fetchers.values.aim_beyond(tiles.data() + tiles.size());
    const CacheTile first_tile = tiles.front();
    const int8_t first = attention.first % kTile;
    Reach reach{tiles.data(), first, first + attention.last - attention.first};
    if (first != 0 && (reach.last + 1 - first) % kTile == 0) {
      tiles.front() = ends.join(first_tile, tiles.back(), first);
      reach = {tiles.data(), 0, reach.last - first};
    }
    size_t head = 0;
    for (; head + 4 <= attention.heads; head += 4) attend_heads<Size, 4>(attention, reach, head, scratch, fetchers);
    for (; head + 2 <= attention.heads; head += 2) attend_heads<Size, 2>(attention, reach, head, scratch, fetchers);
    if (head < attention.heads) attend_heads<Size, 1>(attention, reach, head, scratch, fetchers);
    tiles.front() = first_tile;
    fetchers.keys.catch_up();
    fetchers.values.catch_up();
  }
}
