// Attention in two passes, so that no bit depends on how positions are grouped: scores and their maximum,
// then weights and weighted values. Positions lie across the lanes in the first, dimensions in the second.

// Weighted values of this many tiles fit in 32 bits.
constexpr uint32_t kTilesPerRun = 32;
constexpr int32_t kMaskedScore = -(1 << 30);

template <uint32_t Size>
MOEHUB_INLINE BlockScale rotate_and_quantize(const int32_t* head, const Rotation& rotation, void* out) {
  const auto rotated = [&](size_t i) {
    const Vec values = load(head + i);
    const Vec sum =
        values * load_int16(&rotation.cosines[i]) + exchange<1>(values) * load_int16(&rotation.sines[i]);
    return saturate(round_shift(sum, kRotationBits));
  };
  return quantize_block<Size>(rotated, out);
}

__attribute__((flatten)) void make_cache_row(const int32_t* key, const int32_t* value,
                                             const Rotation& rotation, uint32_t head_size, uint8_t* row) {
  with_length(head_size, [&](auto size) {
    const int key_exponent = rotate_and_quantize<size>(key, rotation, row).exponent;
    const int value_exponent =
        quantize_block<size>([&](size_t i) { return load(value + i); }, row + size).exponent;
    row[2 * size] = key_exponent | value_exponent << 4;
  });
}

// Walks an attention's tiles around the ring, as first slots.
class TileWalk {
 public:
  MOEHUB_INLINE TileWalk(const Attention& attention, uint32_t skipped)
      : slots_(attention.cache.slots), slot_((attention.first / kTile + skipped) * kTile % slots_) {}

  MOEHUB_INLINE size_t next() {
    const uint32_t slot = slot_;
    slot_ = slot + kTile == slots_ ? 0 : slot + kTile;
    return slot;
  }

 private:
  uint32_t slots_;
  uint32_t slot_;
};

// Runs some tiles ahead of a pass, through its keys or values and then through the upcoming attention's.
template <uint32_t Size, bool Keys>
class TileFetcher {
 public:
  MOEHUB_INLINE TileFetcher(const Attention& attention, const Attention& upcoming)
      : upcoming_(upcoming),
        left_(attention.tiles() - std::min<uint32_t>(attention.tiles(), kPrefetchBytes / (kTile * Size))),
        cache_(attention.cache),
        walk_(attention, attention.tiles() - left_) {}

  MOEHUB_INLINE void step() {
    if (left_-- == 0) {
      cache_ = upcoming_.cache;
      walk_ = TileWalk(upcoming_, 0);
    }
    const size_t slot = walk_.next();
    const uint8_t* tile = (Keys ? cache_.keys() : cache_.values()) + slot * Size;
    // As non-temporal, so that rows which are read once a token do not push out the weights.
    MOEHUB_UNROLL for (size_t line = 0; line < kTile * Size; line += kCacheLine)
        __builtin_prefetch(tile + line, 0, 0);
    if (Keys) __builtin_prefetch(cache_.exponents() + slot);
  }

 private:
  const Attention& upcoming_;
  uint32_t left_;
  HeadCache cache_;
  TileWalk walk_;
};

// Writes scores as [tile][head][slot], and each head's best to every lane of `best`.
template <uint32_t Size, uint32_t Heads>
MOEHUB_INLINE void score_keys(const Attention& attention, const Attention& upcoming, const int32_t* queries,
                              int32_t* scores, Vec (&best)[Heads]) {
  alignas(kCacheLine) int8_t quantized[Heads][Size];
  BlockScale scales[Heads];
  MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
    scales[h] = rotate_and_quantize<Size>(queries + h * Size, *attention.rotation, quantized[h]);
    best[h] = splat(kMaskedScore);
  }
  const HeadCache cache = attention.cache;
  const auto first = static_cast<int32_t>(attention.first);
  const auto last = static_cast<int32_t>(attention.last);
  TileWalk walk(attention, 0);
  TileFetcher<Size, true> fetcher(attention, upcoming);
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
      Vec bonus = exponents & 0xf0;  // sixteen times the value's exponent
      if (start < first || start + static_cast<int32_t>(kTile) > last + 1) {
        const Vec positions = lane_numbers() + static_cast<int32_t>(start + lane);
        bonus = (positions < first) | (positions > last) ? splat(kMaskedScore) : bonus;
      }
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        const Vec score = (sums[h] >> (16 - scales[h].exponent - (exponents & 15))) + bonus;
        store(score, scores + h * kTile + lane);
        best[h] = max(best[h], score);
      }
    }
  }
  MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) best[h] = max_across(best[h]);
}

// One run of tiles, ready for weighing values.
template <uint32_t Heads>
struct Run {
  alignas(kCacheLine) int16_t weights[kTilesPerRun][Heads][kTile];
  const uint8_t* values[kTilesPerRun];
  uint32_t tiles;
};

// As many as fit in registers: only the first pass over the values overlaps with fetching them.
template <uint32_t Size>
constexpr uint32_t kValueVectors = Size / kLanes % kValueVectorsAtOnce == 0 ? kValueVectorsAtOnce : 1;

// Adds the run's weighted values of kValueVectors times kLanes dimensions, from `dimension`.
template <uint32_t Size, uint32_t Heads>
MOEHUB_INLINE void weigh_values(const Run<Heads>& run, size_t dimension, int64_t (&sums)[Heads][Size],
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
          sum = dot_pairs(sum, values, splat_bytes(&run.weights[tile][h][2 * pair]));
        }
      }
    }
  }
  MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      int32_t lanes[kLanes];
      store(partial[0][v][h] + partial[1][v][h], lanes);
      for (size_t lane = 0; lane < kLanes; ++lane) sums[h][dimension + v * kLanes + lane] += lanes[lane];
    }
  }
}

template <uint32_t Size, uint32_t Heads>
__attribute__((flatten, noinline)) void attend_heads(const Attention& attention, const Attention& upcoming,
                                                     size_t first_head, int32_t* scores) {
  Vec best[Heads];
  score_keys<Size>(attention, upcoming, attention.queries + first_head * Size, scores, best);

  const HeadCache cache = attention.cache;
  TileWalk walk(attention, 0);
  TileFetcher<Size, false> fetcher(attention, upcoming);
  int64_t sums[Heads][Size] = {};
  int64_t totals[Heads] = {};
  Run<Heads> run;
  for (uint32_t left = attention.tiles(); left > 0; left -= run.tiles) {
    run.tiles = std::min(left, kTilesPerRun);
    Vec run_totals[Heads] = {};
    for (size_t tile = 0; tile < run.tiles; ++tile, scores += Heads * kTile) {
      const size_t slot = walk.next();
      run.values[tile] = cache.values() + slot * Size;
      for (size_t lane = 0; lane < kTile; lane += kLanes) {
        const Vec unfold = kCacheExponentLimit - (load_int8(cache.exponents() + slot + lane) >> 4 & 15);
        MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
          const Vec below = best[h] - load(scores + h * kTile + lane);
          const Vec weights = shift_out(lookup(kExp2Coarse, below), below >> 4);
          store_int16(weights, &run.weights[tile][h][lane]);
          run_totals[h] += weights << unfold;
        }
      }
    }
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) totals[h] += wide_sum_across(run_totals[h]);
    for (size_t dimension = 0; dimension < Size; dimension += kValueVectors<Size> * kLanes)
      weigh_values(run, dimension, sums, fetcher);
  }

  for (size_t h = 0; h < Heads; ++h) {
    const int64_t reciprocal = (int64_t{1} << 54) / totals[h];
    int32_t* out = attention.out + (first_head + h) * Size;
    for (size_t i = 0; i < Size; ++i)
      out[i] = moehub::round_shift(sums[h][i] * reciprocal, 54 - kCacheExponentLimit);
  }
}

void attend(const Attention& attention, const Attention& upcoming, int32_t* scratch) {
  constexpr uint32_t kMany = Attention::kHeadsAtOnce;
  with_length(attention.cache.head_size, [&](auto size) {
    size_t head = 0;
    for (; head + kMany <= attention.heads; head += kMany)
      attend_heads<size, kMany>(attention, upcoming, head, scratch);
    for (; head < attention.heads; ++head) attend_heads<size, 1>(attention, upcoming, head, scratch);
  });
}
