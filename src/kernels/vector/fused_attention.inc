// Narrow attention in which each tile goes through all the steps of a pass at once: scores and their maximum,
// then weights and weighted values. Its softmax is light enough to hide among the products. It reads the rows
// again for each four heads, so it suits contexts that stay in the second-level cache.

// Weighted values of this many tiles fit in 32 bits.
constexpr uint32_t kTilesPerRun = 32;

struct CacheTile {
  const uint8_t* keys;
  const uint8_t* values;
  const uint8_t* exponents;
};

// Walks an attention's tiles from page to page.
template <uint32_t Size>
class TileWalk {
 public:
  TileWalk() = default;
  MOEHUB_INLINE explicit TileWalk(const Attention& attention)
      : page_(attention.cache.pages + size_t{attention.first} / kBlockRows * attention.cache.stride),
        stride_(attention.cache.stride),
        offset_(attention.cache.offset_in_page()),
        slot_(attention.first % kBlockRows / kTile * kTile) {}

  MOEHUB_INLINE CacheTile tile() const {
    const HeadPage page{*page_ + offset_, HeadShape::of(kArithmetic, Size)};
    return {page.keys() + slot_ * Size, page.values() + slot_ * Size, page.exponents() + slot_};
  }
  MOEHUB_INLINE CacheTile next() {
    const CacheTile current = tile();
    slot_ = (slot_ + kTile) % kBlockRows;
    page_ += slot_ == 0 ? stride_ : 0;
    return current;
  }

 private:
  uint8_t* const* page_ = nullptr;
  size_t stride_ = 0;
  size_t offset_ = 0;
  size_t slot_ = 0;
};

// A prompt's rows after the first find their tiles at hand.
MOEHUB_INLINE bool needs_fetching(std::span<const Attention> attentions, size_t index) {
  return index == 0 || attentions[index].cache.pages != attentions[index - 1].cache.pages ||
         attentions[index].cache.kv_head != attentions[index - 1].cache.kv_head;
}

// Stays the same number of tiles ahead of the keys or values that a list of attentions reads.
template <uint32_t Size, bool Keys>
class TileFetcher {
 public:
  MOEHUB_INLINE explicit TileFetcher(std::span<const Attention> attentions) : attentions_(attentions) {
    for (size_t tile = 0; tile < kCachePrefetchBytes / (kTile * Size); ++tile) step();
  }

  MOEHUB_INLINE void step() {
    if (left_ == 0) [[unlikely]] {
      if (!turn_to_next()) return;
    }
    --left_;
    const CacheTile tile = walk_.next();
    const uint8_t* const lines = Keys ? tile.keys : tile.values;
    if (spares_caches_) {
      MOEHUB_UNROLL for (size_t i = 0; i < kTile * Size; i += kCacheLine) __builtin_prefetch(lines + i, 0, 0);
    } else {
      MOEHUB_UNROLL for (size_t i = 0; i < kTile * Size; i += kCacheLine) __builtin_prefetch(lines + i);
    }
    if (Keys) __builtin_prefetch(tile.exponents);
  }

 private:
  MOEHUB_INLINE bool turn_to_next() {
    while (next_ < attentions_.size() && !needs_fetching(attentions_, next_)) ++next_;
    if (next_ == attentions_.size()) return false;
    const Attention& attention = attentions_[next_++];
    left_ = attention.tiles();
    walk_ = TileWalk<Size>(attention);
    return true;
  }

  std::span<const Attention> attentions_;
  size_t next_ = 0;
  uint32_t left_ = 0;
  // Rows that are read once a token should not push out the weights. But on Intel's processors such a
  // non-temporal fetch halves attention's speed.
  bool spares_caches_ = is_amd_processor();
  TileWalk<Size> walk_;
};

template <uint32_t Size>
struct Fetchers {
  TileFetcher<Size, true> keys;
  TileFetcher<Size, false> values;
  bool are_due = false;  // only while the first heads read tiles that are not at hand
};

// Writes scores as [tile][head][slot], each with its value's exponent folded in. Lane h of the
// result is head h's best.
template <uint32_t Size, uint32_t Heads>
MOEHUB_INLINE Vec score_keys(const Attention& attention, const int32_t* queries, int32_t* scores,
                                    Fetchers<Size>& fetchers) {
  alignas(kCacheLine) int8_t quantized[Heads][Size];
  const BlockScales scales = quantize_together<Size, Heads>(
      [&](size_t h, size_t i) { return rotate(queries + h * Size, *attention.rotation, i); }, quantized[0]);
  MOEHUB_IN_MEMORY(quantized);
  SignedQuad quads[Heads][Size / 4];
  MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
    MOEHUB_UNROLL for (size_t i = 0; i < Size; i += 4) quads[h][i / 4] =
        signed_quads(splat_bytes(&quantized[h][i]));
  }
  Vec best[Heads];
  MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) best[h] = splat(kMaskedScore);
  const auto first = static_cast<int32_t>(attention.first % kTile);
  const auto last = static_cast<int32_t>(first + attention.last - attention.first);
  const uint32_t tiles = attention.tiles();
  const uint32_t inner_tiles = std::max(tiles, 2U) - 2;
  const bool fetches = fetchers.are_due;
  TileFetcher fetcher = fetchers.keys;
  TileWalk<Size> walk(attention);
  for (uint32_t tile = 0; tile < tiles; ++tile, scores += Heads * kTile) {
    const CacheTile rows = walk.next();
    if (fetches) fetcher.step();
    MOEHUB_UNROLL for (uint32_t lane = 0; lane < kTile; lane += kLanes) {
      Vec sums[Heads];
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) sums[h] = lane_of_each_four(scales.corrections, h);
      MOEHUB_UNROLL for (size_t i = 0; i < Size; i += 4) {
        const UnsignedQuads keys = unsigned_quads(load(rows.keys + i * kTile + 4 * lane));
        MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
          sums[h] = settled(dot_quads(sums[h], keys, quads[h][i / 4]));
        }
      }
      const Vec exponents = load_int8(rows.exponents + lane);
      Vec bonus = value_exponents(exponents);
      if (tile - 1 >= inner_tiles) {
        const Vec positions = lane_numbers() + static_cast<int32_t>(tile * kTile + lane);
        bonus = ((positions < first) | (positions > last)) ? splat(kMaskedScore) : bonus;
      }
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        const Vec score =
            score_of<Size>(sums[h], lane_of_each_four(scales.exponents, h), key_exponents(exponents)) + bonus;
        store(score, scores + h * kTile + lane);
        best[h] = max(best[h], score);
      }
    }
  }
  fetchers.keys = fetcher;
  return across_each<Larger>(best);
}

// A tile's weights, two heads together as pack_halves() leaves them.
template <uint32_t Heads>
struct TileWeights {
  alignas(kCacheLine) int32_t halves[(Heads + 1) / 2][kTile];

  MOEHUB_INLINE int32_t of_two_slots(size_t head, size_t slot) const {
    return halves[head / 2][slot / 4 * 4 + head % 2 * 2 + slot / 2 % 2];
  }
};

// Turns the scores of each tile in turn into weights, and adds those up.
template <uint32_t Heads>
class Weigher {
 public:
  MOEHUB_INLINE explicit Weigher(Vec best) : best_(best) {}

  MOEHUB_INLINE void weigh(const int32_t* scores, const CacheTile& tile, TileWeights<Heads>& out) {
    MOEHUB_UNROLL for (size_t lane = 0; lane < kTile; lane += kLanes) {
      const Vec factors = narrow_factors(value_exponents(load_int8(tile.exponents + lane)));
      Vec below[Heads];
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) below[h] =
          lane_of_each_four(best_, h) - load(scores + h * kTile + lane);
      Vec weights[2] = {pack_halves(below[0], below[1 % Heads]), pack_halves(below[2 % Heads], below[3 % Heads])};
      half_weights_.replace(weights);
      MOEHUB_UNROLL for (size_t i = 0; 2 * i < Heads; ++i) {
        sums_[i] = dot_pairs(sums_[i], weights[i], pack_halves(factors, factors));
        store(weights[i], &out.halves[i][lane]);
      }
    }
  }

  MOEHUB_INLINE void end_run() {
    MOEHUB_UNROLL for (size_t i = 0; i < kSums; ++i) {
      totals_[i] += sum_neighbours(sums_[i]);
      sums_[i] = Vec{};
    }
  }
  MOEHUB_INLINE int64_t total(size_t head) const {
    return sum_across_wide<2>(totals_[head / 2])[head % 2];
  }

 private:
  static constexpr size_t kSums = (Heads + 1) / 2;

  Vec best_;
  HalfWeights half_weights_;
  Vec sums_[kSums] = {};
  Wide totals_[kSums] = {};
};

// As many as fit in registers: only the first pass over the values overlaps with fetching them.
template <uint32_t Size>
constexpr uint32_t kValueVectors = Size / kLanes % kValueVectorsAtOnce == 0 ? kValueVectorsAtOnce : 1;

// Adds a run's weighted values of kValueVectors times kLanes dimensions, from `dimension`.
// `next_values(tile)` gives the tiles in turn.
template <uint32_t Size, uint32_t Heads>
MOEHUB_INLINE void weigh_values(std::span<const TileWeights<Heads>> run, size_t dimension,
                                WideSums (&sums)[Heads][Size / kLanes], const auto& next_values) {
  constexpr uint32_t kVectors = kValueVectors<Size>;
  // Two sets of sums hide the latency of the multiply-add.
  constexpr uint32_t kSets = kVectors == 1 ? 2 : 1;
  Vec partial[2][kVectors][Heads] = {};
  for (size_t tile = 0; tile < run.size(); ++tile) {
    const uint8_t* tile_values = next_values(tile);
    MOEHUB_UNROLL for (size_t pair = 0; pair < kTile / 2; ++pair) {
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
        const size_t first = dimension + v * kLanes;
        const size_t offset = first / kTile * kTile * kTile + first % kTile * 2;
        const Vec values = load_pairs(tile_values + offset + pair * 2 * kTile);
        MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
          Vec& sum = partial[pair % kSets][v][h];
          sum = settled(dot_pairs(sum, values, splat(run[tile].of_two_slots(h, 2 * pair))));
        }
      }
    }
  }
  MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      WideSums& sum = sums[h][dimension / kLanes + v];
      sum = sum.plus(partial[0][v][h] + partial[1][v][h]);
    }
  }
}

template <uint32_t Size, uint32_t Heads>
__attribute__((flatten, noinline)) void attend_heads(const Attention& attention, size_t first_head,
                                                     int32_t* scores, Fetchers<Size>& fetchers) {
  const Vec best = score_keys<Size, Heads>(attention, attention.queries + first_head * Size, scores, fetchers);

  constexpr size_t kAtOnce = kValueVectors<Size> * kLanes;
  const uint32_t tiles = attention.tiles();
  const bool fetches = fetchers.are_due;
  TileFetcher fetcher = fetchers.values;
  TileWalk<Size> walk(attention);
  Weigher<Heads> weigher(best);
  WideSums sums[Heads][Size / kLanes] = {};
  TileWeights<Heads> weights[kTilesPerRun];
  for (uint32_t done = 0; done < tiles; done += kTilesPerRun, scores += kTilesPerRun * Heads * kTile) {
    const std::span<const TileWeights<Heads>> run(weights, std::min(tiles - done, kTilesPerRun));
    const TileWalk start = walk;
    // Weights are made a tile ahead of the first pass, whose multiplications leave other units free.
    weigher.weigh(scores, walk.tile(), weights[0]);
    weigh_values<Size>(run, 0, sums, [&](size_t tile) {
      if (fetches) fetcher.step();
      const uint8_t* values = walk.next().values;
      if (++tile < run.size())
        weigher.weigh(scores + tile * Heads * kTile, walk.tile(), weights[tile]);
      return values;
    });
    weigher.end_run();
    for (size_t dimension = kAtOnce; dimension < Size; dimension += kAtOnce) {
      TileWalk again = start;
      weigh_values<Size>(run, dimension, sums, [&](size_t) { return again.next().values; });
    }
  }
  fetchers.values = fetcher;

  MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
    const Rescaling rescaling = attention_rescaling(kArithmetic, weigher.total(h), 0);
    int32_t* out = attention.out + (first_head + h) * Size;
    for (size_t v = 0; v < Size / kLanes; ++v) store(sums[h][v].scaled(rescaling), out + v * kLanes);
  }
}

template <uint32_t Size>
void attend_fused(std::span<const Attention> attentions, int32_t* scratch) {
  constexpr uint32_t kMany = 4;
  Fetchers<Size> fetchers{TileFetcher<Size, true>(attentions), TileFetcher<Size, false>(attentions)};
  for (size_t index = 0; index < attentions.size(); ++index) {
    const Attention& attention = attentions[index];
    fetchers.are_due = needs_fetching(attentions, index);
    size_t head = 0;
    for (; head + kMany <= attention.heads; head += kMany, fetchers.are_due = false)
      attend_heads<Size, kMany>(attention, head, scratch, fetchers);
    for (; head + 2 <= attention.heads; head += 2, fetchers.are_due = false)
      attend_heads<Size, 2>(attention, head, scratch, fetchers);
    if (head < attention.heads) attend_heads<Size, 1>(attention, head, scratch, fetchers);
  }
}
