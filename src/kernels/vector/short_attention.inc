// Attention over a window or a short context, for up to four heads of one row at a time. It has the least to set up,
// and fetches across rows.

template <uint32_t Size, size_t Heads, size_t Vectors>
__attribute__((noinline)) void sum_values(const CacheTile* tiles, size_t count, const PanelHalves (*weights)[Heads],
                                          size_t dimension, Vec (&out)[Heads][Vectors],
                                          TileFetcher<Size, false>& fetcher) {
  const auto values_of = [&](size_t tile) { return tiles[tile].keys + kPlaneBytes<Size>; };
  const ValueSums<Size, Heads> sums(values_of, count, dimension, weights, fetcher);
  MOEHUB_UNROLL for (size_t n = 0; n < Heads * Vectors; ++n) out[n / Vectors][n % Vectors] = sums.of(n / Vectors, n % Vectors);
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
MOEHUB_INLINE void weigh_values(Reach reach, uint32_t start, const auto& softmax, const auto* panels, int32_t* out,
                                TileFetcher<Size, false>& fetcher) {
  constexpr size_t kVectors = ValueSums<Size, Heads>::kVectors;
  // Short, so that neither weighing leaves memory idle nor the first of several passes overtakes the fetcher.
  constexpr size_t kRun = kVectors * kLanes == Size ? 16 : kTilesAhead<Size>;
  int64_t totals[Heads] = {};
  WideSums earlier[Heads][Size / kLanes];
  MOEHUB_IN_MEMORY(earlier);
  for (size_t done = 0; done < reach.count(); done += kRun) {
    const size_t end = std::min(done + kRun, reach.count());
    const bool is_last = end == reach.count();
    alignas(kCacheLine) PanelHalves weights[kRun / kTilesInAPanel][Heads];
    Vec of_run[Heads] = {};
    for (size_t tile = done; tile < end; tile += kTilesInAPanel) {
      MOEHUB_UNROLL for (size_t i = 0; i < (kWide ? Heads : 1); ++i) fetcher.step();
      softmax.weigh(panels[tile / kTilesInAPanel], start + tile * kTile, of_run, weights[(tile - done) / kTilesInAPanel]);
    }
    const Vec of_each = across_each<Sum>(of_run);
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) totals[h] += of_each[h];
    Rescaling rescalings[Heads];
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      if (is_last) rescalings[h] = attention_rescaling(kArithmetic, totals[h], softmax.gap(h));
    }
    for (size_t first = 0; first < Size / kLanes; first += kVectors) {
      Vec sums[Heads][kVectors];
      sum_values(reach.tiles + done, end - done, weights, first * kLanes, sums, fetcher);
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
  using Softmax = SoftmaxOf<Size, Heads>;
  auto* const panels = reinterpret_cast<typename Softmax::Panel*>(scratch);
  const Queries<Size, Heads> queries(attention.queries + first_head * Size, *attention.rotation);
  Softmax softmax(attention, queries.exponents);
  do {
    for (size_t panel = 0; panel < reach.panels(); ++panel)
      queries.score(reach.panel(panel), softmax, panels[panel], fetchers.keys);
  } while (!softmax.is_scored());
  weigh_values<Size, Heads>(reach, attention.first / kTile * kTile, softmax, panels, attention.out + first_head * Size, fetchers.values);
}

template <uint32_t Size>
void attend_short(std::span<const Attention> attentions, int32_t* scratch) {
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
    RowCheckOf<Size> check({&attention, 1}, attentions.subspan(index + 1));
    check.add_tiles(tiles.data());
    check.finish();
    fetchers.keys.catch_up();
    fetchers.values.catch_up();
  }
}
