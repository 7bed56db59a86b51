// Attention's products in tiles. A number of more than 8 bits is multiplied a byte at a time. Tiles 0 to 3
// hold sums, 4 and 5 queries or weights, and 6 and 7 keys or values.
template <uint32_t Size, bool HasHighKeys>
class TileDots {
 public:
  static constexpr size_t kSize = Size;
  static constexpr size_t kQueriesAtOnce = kTile;
  static constexpr uint32_t kSlotsAtOnce = 4 * kTile;
  static constexpr uint32_t kKeyOffset = kUnsignedOffset * (HasHighKeys ? 0x101 : 1);

  explicit TileDots(size_t queries) : tiles_(with_height(std::min(queries, kQueriesAtOnce))) {
    // Rows that no query fills are multiplied too.
    std::memset(queries_[queries], 0, kTile * sizeof *queries_);
    std::memset(weights_, 0, std::min(queries, kQueriesAtOnce) * sizeof *weights_);
  }

  MOEHUB_INLINE void set_query(size_t index, const Vec (&values)[Size / kLanes]) {
    MOEHUB_UNROLL for (size_t first = 0; first < Size / kLanes; first += 4) {
      Vec bytes[2][4];
      MOEHUB_UNROLL for (size_t v = 0; v < 4; ++v) {
        bytes[0][v] = values[first + v] << 24 >> 24;
        bytes[1][v] = (values[first + v] + 128) >> 8;
      }
      MOEHUB_UNROLL for (size_t plane = 0; plane < kPlanes; ++plane)
          store_bytes(pack_bytes(bytes[plane]), queries_[index][plane] + first * kLanes);
    }
  }

  // Sixteen keys are a tile as they lie.
  __attribute__((flatten)) void multiply_keys(const Chunk& chunk, size_t first, size_t count,
                                              ChunkScores* products, ChunkFetcher& fetcher) {
    const QueryBytes& queries = queries_[first];
    tiles_.load<4>(queries[0], sizeof queries);
    if constexpr (Size > kBlockSize) tiles_.load<5>(queries[0] + kBlockSize, sizeof queries);
    for (size_t slot = chunk.from; slot < chunk.to; slot += kSlotsAtOnce) {
      const uint8_t* const keys = chunk.tile(0, slot);
      alignas(kCacheLine) int32_t parts[3][kTile][kSlotsAtOnce];
      for_each_of_four([&]<int Sums>() {
        fetcher.take(count * kTile).step();
        const uint8_t* const own = keys + size_t{Sums} * kTile * Size;
        if constexpr (HasHighKeys) {
          multiply_both_bytes(queries, own);
          tiles_.store<0>(&parts[0][0][Sums * kTile], sizeof parts[0][0]);
          tiles_.store<1>(&parts[1][0][Sums * kTile], sizeof parts[0][0]);
          tiles_.store<2>(&parts[2][0][Sums * kTile], sizeof parts[0][0]);
        } else {
          multiply_low_bytes<Sums>(own);
        }
      });
      if constexpr (HasHighKeys) {
        for (size_t query = 0; query < count; ++query) {
          MOEHUB_UNROLL for (size_t i = 0; i < kSlotsAtOnce; i += kLanes) {
            const auto part = [&](size_t bytes) { return load(&parts[bytes][query][i]) << 8 * bytes; };
            store(part(0) + part(1) + part(2), products[query] + slot + i);
          }
        }
      } else {
        for_each_of_four(
            [&]<int Sums>() { tiles_.store<Sums>(products[0] + slot + Sums * kTile, sizeof *products); });
      }
    }
  }

  MOEHUB_INLINE void store_weights(size_t query, size_t slot, Vec weights) {
    using Narrowed = uint8_t __attribute__((vector_size(2 * kLanes)));
    MOEHUB_UNROLL for (int plane = 0; plane < 2; ++plane) {
      const Narrowed bytes = __builtin_convertvector(halves(weights) >> 8 * plane, Narrowed);
      std::memcpy(&weights_[query][plane][slot], &bytes, sizeof bytes);
    }
  }

  // Each pass has the weights' two bytes times two tiles of 16 dimensions.
  __attribute__((flatten)) void multiply_values(const Chunk& chunk, size_t count, Vec (*sums)[Size / kLanes],
                                                ChunkFetcher& fetcher) {
    alignas(kCacheLine) int32_t parts[kTile][2][Size];
    for (size_t first = 0; first < Size; first += 2 * kTile) {
      alignas(kCacheLine) uint8_t quads[2][kChunkRows / 4][kCacheLine];
      for (size_t slot = chunk.from; slot < chunk.to; slot += kTile) {
        fetcher.take(2 * count * kTile * 2 * kTile / Size).step();
        const uint8_t* const values = chunk.tile(1, slot) + first * kTile;
        MOEHUB_UNROLL for (size_t line = 0; line < 8; ++line)
            pairs_to_quads(values + line * kCacheLine, quads[line / 4][slot / 4 + line % 4],
                           std::make_index_sequence<2 * kTile>());
      }
      for_each_of_four([&]<int Sums>() { tiles_.zero<Sums>(); });
      for (size_t slot = chunk.from; slot < chunk.to; slot += kSlotsAtOnce) {
        for_each_of_four([&]<int Sums>() {
          if (Sums % 2 == 0) tiles_.load<4 + Sums / 2>(&weights_[0][Sums / 2][slot], sizeof *weights_);
          if (Sums < 2) tiles_.load<6 + Sums % 2>(quads[Sums % 2][slot / 4], kCacheLine);
          tiles_.multiply<Sums, 4 + Sums / 2, 6 + Sums % 2, uint8_t, int8_t>();
        });
      }
      for_each_of_four([&]<int Sums>() {
        tiles_.store<Sums>(&parts[0][Sums / 2][first + Sums % 2 * kTile], sizeof *parts);
      });
    }
    for (size_t query = 0; query < count; ++query) {
      MOEHUB_UNROLL for (size_t i = 0; i < Size; i += kLanes) sums[query][i / kLanes] =
          load(&parts[query][0][i]) + (load(&parts[query][1][i]) << 8);
    }
  }

 private:
  static constexpr size_t kPlanes = HasHighKeys ? 2 : 1;
  using QueryBytes = int8_t[kPlanes][Size];

  static std::array<uint8_t, 8> with_height(uint8_t rows) { return {rows, rows, rows, rows, rows, rows, kTile, kTile}; }

  template <int Sums>
  MOEHUB_INLINE void multiply_low_bytes(const uint8_t* keys) {
    constexpr int kKeys = Size > kBlockSize ? 6 : 6 + Sums % 2;
    tiles_.zero<Sums>();
    tiles_.load<kKeys>(keys, kCacheLine);
    tiles_.multiply<Sums, 4, kKeys, int8_t, uint8_t>();
    if constexpr (Size > kBlockSize) {
      tiles_.load<7>(keys + size_t{kTile} * kBlockSize, kCacheLine);
      tiles_.multiply<Sums, 5, 7, int8_t, uint8_t>();
    }
  }

  // Leaves in tile n the products that have n high bytes.
  MOEHUB_INLINE void multiply_both_bytes(const QueryBytes& queries, const uint8_t* keys) {
    tiles_.zero<0>();
    tiles_.zero<1>();
    tiles_.zero<2>();
    for (size_t first = 0; first < Size; first += kBlockSize) {
      for_each_of_four([&]<int Pair>() {
        if (Pair % 2 == 0) tiles_.load<4 + Pair / 2>(queries[Pair / 2] + first, sizeof queries);
        if (Pair < 2)
          tiles_.load<6 + Pair % 2>(keys + size_t{Pair} * 2 * kBlockRows * Size + first * kTile, kCacheLine);
        tiles_.multiply<Pair / 2 + Pair % 2, 4 + Pair / 2, 6 + Pair % 2, int8_t, uint8_t>();
      });
    }
  }

  // A line has 16 dimensions of two slots and then of two more, and a tile wants each dimension's four together.
  template <size_t... Pair>
  static MOEHUB_INLINE void pairs_to_quads(const uint8_t* from, uint8_t* to, std::index_sequence<Pair...> /*all*/) {
    using Line = int16_t __attribute__((vector_size(kCacheLine)));
    Line line;
    std::memcpy(&line, from, sizeof line);
    line = __builtin_shufflevector(line, line, (Pair % 2 * kTile + Pair / 2)...);
    std::memcpy(to, &line, sizeof line);
  }

  alignas(kCacheLine) QueryBytes queries_[kMostQueriesInASheet + kTile];
  // The extra line keeps the rows out of each other's sets of the cache.
  alignas(kCacheLine) uint8_t weights_[kQueriesAtOnce][2][kChunkRows + kCacheLine];
  Tiles tiles_;
};
