// Attention's products in vectors. Positions lie across the lanes for keys, and dimensions for values.
template <uint32_t Size, bool HasHighKeys>
class VectorDots {
 public:
  static constexpr size_t kSize = Size;
  static constexpr size_t kQueriesAtOnce = 8;
  static constexpr uint32_t kSlotsAtOnce = std::max(2 * kLanes, kTile);
  static constexpr uint32_t kKeyOffset = kUnsignedOffset;

  explicit VectorDots(size_t /*queries*/) {}

  MOEHUB_INLINE void set_query(size_t index, const Vec (&values)[Size / kLanes]) {
    MOEHUB_UNROLL for (size_t v = 0; v < Size / kLanes; ++v) {
      if constexpr (!kInQuads) {
        constexpr auto kEvensFirst = [](size_t lane) { return lane / 4 * 4 + lane % 2 * 2 + lane / 2 % 2; };
        store_int16(shuffle<kEvensFirst>(values[v], values[v], kEachLane), queries_[index] + 2 * v * kLanes);
      } else if (v % 4 == 0) {
        store_bytes(pack_bytes({values[v], values[v + 1], values[v + 2], values[v + 3]}),
                    queries_[index] + v * kLanes);
      }
    }
  }

  MOEHUB_INLINE void multiply_keys(const Chunk& chunk, size_t first, size_t count, ChunkScores* products,
                                   ChunkFetcher& fetcher) const {
    in_groups(count, [&](size_t query, auto queries) {
      multiply_keys<queries>(chunk, queries_ + first + query, products + query, fetcher);
    });
  }

  MOEHUB_INLINE void store_weights(size_t query, size_t slot, Vec weights) {
    *reinterpret_cast<Halves*>(&weights_[query][slot]) = halves(weights);
  }

  MOEHUB_INLINE void multiply_values(const Chunk& chunk, size_t count, Vec (*sums)[Size / kLanes],
                                     ChunkFetcher& fetcher) const {
    in_groups(count, [&](size_t query, auto queries) {
      multiply_values<queries>(chunk, weights_ + query, sums + query, fetcher);
    });
  }

 private:
  // Otherwise a query is int16s, with each four's even ones before its odd ones.
  static constexpr bool kInQuads = !HasHighKeys && sizeof(SignedQuad) == sizeof(Vec);
  using QueryBytes = int8_t[kInQuads ? Size : 2 * Size];
  using Weights = int16_t[kChunkRows];

  static MOEHUB_INLINE void in_groups(size_t count, const auto& body) {
    size_t query = 0;
    for (; query + 4 <= count; query += 4) body(query, Constant<4>{});
    if (count % 4 >= 2) body(std::exchange(query, query + 2), Constant<2>{});
    if (query < count) body(query, Constant<1>{});
  }

  // Of each four dimensions the even or the odd two, as int16 plus kUnsignedOffset.
  static MOEHUB_INLINE Vec key_pairs(const uint8_t* keys, size_t odd) {
    using Unsigned = uint16_t __attribute__((vector_size(sizeof(Vec))));
    const auto low = reinterpret_cast<Unsigned>(load(keys));
    Unsigned pairs = odd ? low >> 8 : low & 0xff;
    if constexpr (HasHighKeys) {
      const auto high = reinterpret_cast<Unsigned>(load(keys + size_t{2} * kBlockRows * Size)) ^ 0x8080;
      pairs |= odd ? high & 0xff00 : high << 8;
    }
    return reinterpret_cast<Vec>(pairs);
  }

  template <size_t Queries>
  __attribute__((noinline)) static void multiply_keys(const Chunk& chunk, const QueryBytes* queries,
                                                      ChunkScores* products, ChunkFetcher& fetcher) {
    for (size_t slot = chunk.from; slot < chunk.to; slot += 2 * kLanes) {
      Fetcher own_fetcher = fetcher.take(Queries * 2 * kLanes).in_steps(Size / 16);
      const uint8_t* const keys = chunk.tile(0, slot / kTile * kTile) + slot % kTile * 4;
      constexpr size_t kToSecond = kLanes == kTile ? kTile * Size : sizeof(Vec);
      Vec sums[Queries][2] = {};
#pragma GCC unroll 4
      for (size_t i = 0; i < Size; i += 4) {
        if (i % 16 == 0) own_fetcher.step();
        const uint8_t* const own = keys + i * kTile;
        if constexpr (kInQuads) {
          MOEHUB_UNROLL for (size_t n = 0; n < 2 * Queries; ++n) {
            Vec& sum = sums[n / 2][n % 2];
            sum = dot_quads(sum, unsigned_quads(load(own + n % 2 * kToSecond)),
                            signed_quads(splat_bytes(queries[n / 2] + i)));
          }
        } else {
          MOEHUB_UNROLL for (size_t odd = 0; odd < 2; ++odd) {
            const Vec pairs[] = {key_pairs(own, odd), key_pairs(own + kToSecond, odd)};
            MOEHUB_UNROLL for (size_t n = 0; n < 2 * Queries; ++n) {
              Vec& sum = sums[n / 2][n % 2];
              sum = add_pairs_in_place(sum, pairs[n % 2], splat_bytes(queries[n / 2] + 2 * i + 4 * odd));
            }
          }
        }
      }
      MOEHUB_UNROLL for (size_t n = 0; n < 2 * Queries; ++n)
          store(sums[n / 2][n % 2], products[n / 2] + slot + n % 2 * kLanes);
    }
  }

  template <size_t Queries>
  __attribute__((noinline)) static void multiply_values(const Chunk& chunk, const Weights* weights,
                                                        Vec (*totals)[Size / kLanes], ChunkFetcher& fetcher) {
    constexpr size_t kVectors = Queries > 2 ? kValueVectorsAtOnce : 4;
    for (size_t first = 0; first < Size; first += kVectors * kLanes) {
      Vec sums[Queries][kVectors] = {};
      size_t slot = chunk.from;
      do {
        // Long bursts of fetches would stall.
        constexpr size_t kSteps = std::max<size_t>(kVectors * kLanes / kTile * (Queries > 2 ? 1 : 2), 1);
        Fetcher own_fetcher = fetcher.take(2 * Queries * kTile * kVectors * kLanes / Size).in_steps(kSteps);
        const uint8_t* const values = chunk.tile(1, slot) + first / kTile * kTile * kTile + first % kTile * 2;
        MOEHUB_UNROLL for (size_t pair = 0; pair < kTile; pair += 2) {
          if (pair % (kTile / kSteps) == 0) own_fetcher.step();
          Vec some[kVectors];
          MOEHUB_UNROLL for (size_t i = 0; i < kVectors * kLanes; i += kLanes) some[i / kLanes] =
              load_pairs(values + pair * kTile + i / kTile * kTile * kTile + i % kTile * 2);
          MOEHUB_UNROLL for (size_t n = 0; n < Queries * kVectors; ++n) {
            Vec& sum = sums[n / kVectors][n % kVectors];
            sum = add_pairs_in_place(sum, some[n % kVectors], splat_bytes(weights[n / kVectors] + slot + pair));
          }
        }
        slot += kTile;
      } while (slot < chunk.to);
      MOEHUB_UNROLL for (size_t n = 0; n < Queries * kVectors; ++n)
          totals[n / kVectors][first / kLanes + n % kVectors] = sums[n / kVectors][n % kVectors];
    }
  }

  alignas(kCacheLine) QueryBytes queries_[kMostQueriesInASheet];
  alignas(kCacheLine) Weights weights_[kQueriesAtOnce];
};
