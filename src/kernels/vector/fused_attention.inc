// Attention of up to four heads of one row at a time. It has the least to set up, but reads the rows again for
// each four heads, so it suits contexts that stay in the second-level cache.

template <uint32_t Size, uint32_t Heads>
class Queries {
 public:
  MOEHUB_INLINE Queries(const int32_t* values, const Rotation& rotation) {
    constexpr size_t kBytes = round_up(Heads * Size, 32);
    alignas(kCacheLine) int8_t quantized[kBytes];
    std::fill(quantized + Heads * Size, quantized + kBytes, 0);
    const BlockScales scales = quantize_together<Size, Heads>(
        [&](size_t h, size_t i) { return rotate(values + h * Size, rotation, i); }, quantized);
    inputs_.put<kBytes>(0, quantized);
    store(scales.corrections, corrections_);
    exponents = scales.exponents;
  }

  // Calls `take(head, products)`.
  MOEHUB_INLINE void multiply(const Stretch<Heads>& stretch, TileFetcher<Size, true>& fetcher, const auto& take) const {
    constexpr size_t kAtOnce = Stretch<Heads>::kHeadsAtOnce;
    const auto keys_of = [&](size_t, size_t v) { return stretch.keys(v); };
    for (size_t first = 0; first < Heads; first += kAtOnce) {
      StretchSums<Heads> sums[kAtOnce];
      inputs_.multiply<Size>(first * Size, &corrections_[first], keys_of, 4 * kTile, sums, [&] {
        MOEHUB_UNROLL for (size_t i = 0; i < Stretch<Heads>::kTiles * kAtOnce / Heads; ++i) fetcher.step();
      });
      MOEHUB_UNROLL for (size_t i = 0; i < kAtOnce; ++i) take(first + i, sums[i]);
    }
  }

  Vec exponents;  // lane h is head h's

 private:
  ShortInputs inputs_;
  int32_t corrections_[kLanes];
};

// Of the panels with tiles [first, end), which are at most 16, so that their total fits in 32 bits.
template <size_t Heads>
MOEHUB_INLINE void weigh_scores(const auto& softmax, auto* panels, size_t first, size_t end, int64_t (&totals)[Heads],
                                auto& fetcher) {
  Vec sums[Heads] = {};
  for (size_t panel = first / kTilesInAPanel; panel * kTilesInAPanel < end; ++panel) {
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      if (h == 0 || kWide) fetcher.step();
      sums[h] = softmax.weigh(panels[panel], panel, h, sums[h]);
    }
  }
  const Vec all = across_each<Sum>(sums);
  MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) totals[h] += all[h];
}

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
    const int16_t* const weights = reinterpret_cast<const int16_t*>(panels[tile / kTilesInAPanel].weights) +
                                   place_among_halves(tile % kTilesInAPanel * kTile);
    MOEHUB_UNROLL for (size_t slot = 0; slot < kTile; slot += 2) {
      if (slot * Vectors * kLanes % (kTile * kTile) == 0) fetcher.step();
      Vec some[Vectors];
      MOEHUB_UNROLL for (size_t i = 0; i < Vectors * kLanes; i += kLanes) some[i / kLanes] =
          load_pairs(values + i / kTile * kTile * kTile + i % kTile * 2 + slot * kTile);
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        const Vec two = splat_bytes(weights + h * kPanelOutputs + place_among_halves(slot));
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

// WideSums::scaled() for one run's sums. A narrow factor is split into two int32, since only the high 32 bits of
// the product are wanted.
MOEHUB_INLINE Vec scaled(Vec sums, Rescaling rescaling) {
  if constexpr (kWide) return WideSums().plus(sums).scaled(rescaling);
  const Vec low = splat(rescaling.factor);
  const auto high = static_cast<int32_t>(moehub::round_shift(rescaling.factor, 32));
  const Vec carried = shuffle<in_turn>(exchange<1>(reinterpret_cast<Vec>(multiply_even(sums, low))),
                                       reinterpret_cast<Vec>(multiply_even(exchange<1>(sums), low)), kEachLane);
  return round_shift(sums * high + carried, rescaling.shift - 32);
}

template <uint32_t Size, uint32_t Heads>
MOEHUB_INLINE void weigh_values(Reach reach, const auto& softmax, auto* panels, int32_t* out,
                                TileFetcher<Size, false>& fetcher) {
  constexpr size_t kVectors = Size / kLanes % kValueVectorsAtOnce == 0 ? kValueVectorsAtOnce : 1;
  // Short, so that neither weighing leaves memory idle nor the first of several passes overtakes the fetcher.
  constexpr size_t kRun = kVectors * kLanes == Size ? 16 : kTilesAhead<Size>;
  int64_t totals[Heads] = {};
  WideSums earlier[Heads][Size / kLanes];
  MOEHUB_IN_MEMORY(earlier);
  for (size_t done = 0; done < reach.count(); done += kRun) {
    const size_t end = std::min(done + kRun, reach.count());
    const bool is_last = end == reach.count();
    weigh_scores(softmax, panels, done, end, totals, fetcher);
    Rescaling rescalings[Heads];
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      if (is_last) rescalings[h] = attention_rescaling(kArithmetic, totals[h], softmax.gap(h));
    }
    for (size_t first = 0; first < Size / kLanes; first += kVectors) {
      Vec sums[Heads][kVectors];
      sum_values(reach.tiles, done, end, panels, first * kLanes, sums, fetcher);
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
          int32_t* const own = out + h * Size + (first + v) * kLanes;
          if (done == 0 && is_last) {
            store(scaled(sums[h][v], rescalings[h]), own);
            continue;
          }
          WideSums& all = earlier[h][first + v];
          all = (done == 0 ? WideSums() : all).plus(sums[h][v]);
          if (is_last) store(all.scaled(rescalings[h]), own);
        }
      }
    }
  }
}

template <uint32_t Size, uint32_t Heads>
__attribute__((flatten, noinline)) void attend_heads(const Attention& attention, Reach reach, size_t first_head,
                                                     int32_t* scratch, Fetchers<Size>& fetchers) {
  using Softmax = std::conditional_t<kWide, WideSoftmax<Size, Heads>, NarrowSoftmax<Size, Heads>>;
  auto* const panels = reinterpret_cast<typename Softmax::Panel*>(scratch);
  const Queries<Size, Heads> queries(attention.queries + first_head * Size, *attention.rotation);
  Softmax softmax(attention, queries.exponents);
  do {
    for (size_t tile = 0; tile < reach.panels() * kTilesInAPanel; tile += Stretch<Heads>::kTiles) {
      const Stretch<Heads> stretch(reach, tile);
      auto& panel = panels[tile / kTilesInAPanel];
      const typename Softmax::Steps steps(stretch, panel);
      queries.multiply(stretch, fetchers.keys,
                       [&](size_t head, StretchSums<Heads>& sums) { softmax.score(sums, head, stretch, steps, panel); });
    }
  } while (!softmax.is_scored());
  weigh_values<Size, Heads>(reach, softmax, panels, attention.out + first_head * Size, fetchers.values);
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
    // Dither follows the position.
    if (first != 0 && !attention.dithers && (reach.last + 1 - first) % kTile == 0) {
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
