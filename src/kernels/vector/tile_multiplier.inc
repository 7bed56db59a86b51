// An instruction names its tiles, so the number is a constant.
MOEHUB_INLINE void for_each_of_four(const auto& body) {
  body.template operator()<0>();
  body.template operator()<1>();
  body.template operator()<2>();
  body.template operator()<3>();
}

// Adds up products in tiles. Tiles 0 to 3 hold sums: of a whole panel for up to 16 rows, or else of half a
// panel for up to 32. Tiles 4 and 5 take inputs, and 6 and 7 take weights, a block of which is four tiles as it lies.
class TileMultiplier : public QuadMultiplier {
 public:
  static constexpr size_t kMostRows = 2 * kTile;

  static constexpr uint32_t blocks_at_once(MatrixForm /*form*/, size_t /*rows*/) { return 10; }
  // With fewer rows, vectors keep up with memory too.
  static constexpr bool beats_quads(uint32_t inputs, size_t rows) {
    return inputs >= 2 * kBlockSize && rows >= 8;
  }

  explicit TileMultiplier(const StagedRows& rows)
      : QuadMultiplier(rows),
        is_tall_(rows.groups().front().count > kTile),
        height_(is_tall_ ? (rows.groups().front().count + 1) / 2 : rows.groups().front().count),
        tiles_({height_, height_, height_, height_, height_, height_, kTile, kTile}) {}

  void multiply(const BlockRun& run, const RowGroup& group, PanelSums* sums) {
    add_extras(run, group, sums);
    is_tall_ ? multiply_bytes<2>(run, group) : multiply_bytes<4>(run, group);
    if (run.is_last) add_own_sums(group, sums);
  }

  void multiply_codes(const BlockRun& run, const Vec& table, const RowGroup& group, PanelSums* sums) {
    is_tall_ ? unpack_and_multiply<2>(run, table, group, sums) : unpack_and_multiply<4>(run, table, group, sums);
    if (run.is_last) add_own_sums(group, sums);
  }

  // Calls `take(place, row, sums)`. A block is handed over only when the next has been begun, since tiles' sums
  // are long in coming. Taking them lasts as long as making them, so half of the fetching goes with it.
  MOEHUB_INLINE void multiply_each_block(const uint8_t* weights, uint32_t blocks, const RowGroup& group,
                                         const Lookahead* lookahead, PanelCheck* check, const auto& take) {
    const size_t rows = group.count;
    alignas(kCacheLine) PanelSums sums[2][kMostRowsByBlocks];
    for (uint32_t next = 0; next <= blocks; ++next) {
      Fetcher fetcher;
      if (next < blocks) {
        const uint8_t* const own = weights + next * kBlockBytes;
        Fetcher beside_tiles = lookahead ? lookahead->while_reading(own, kBlockBytes) : Fetcher();
        if (next > 0) fetcher = beside_tiles.split().in_steps(rows);
        const int8_t* const inputs = group.bytes[group.place(next, 0)];
        is_tall_ ? multiply_one_block<2>(own, inputs, beside_tiles, sums[next % 2])
                 : multiply_one_block<4>(own, inputs, beside_tiles, sums[next % 2]);
        if (check) check->add(own, kBlockBytes);
      }
      for (size_t row = 0; next > 0 && row < rows; ++row) {
        fetcher.step();
        take((next - 1) * rows + row, row, sums[(next - 1) % 2][row]);
      }
    }
  }

 private:
  // A strip is the outputs of one tile. The passes over a panel take two or four at a time.
  static constexpr size_t kStrips = kPanelOutputs / kTile;
  static constexpr size_t kStripVectors = kTile / kLanes;

  // The last tiles may read and write a row or two past the group's, though not past its room.
  template <int Strips, int Tile>
  MOEHUB_INLINE Vec* sums_of(PanelSums* sums, size_t first_strip) const {
    return sums[Tile / Strips * height_] + (first_strip + Tile % Strips) * kStripVectors;
  }
  template <int Strips>
  MOEHUB_INLINE void begin_sums(const BlockRun& run, size_t first_strip) {
    for_each_of_four([&]<int Tile>() {
      run.first == 0 ? tiles_.zero<Tile>() : tiles_.load<Tile>(sums_of<Strips, Tile>(sums_, first_strip), sizeof *sums_);
    });
  }
  template <int Strips>
  MOEHUB_INLINE void store_sums(PanelSums* sums, size_t first_strip) {
    for_each_of_four([&]<int Tile>() { tiles_.store<Tile>(sums_of<Strips, Tile>(sums, first_strip), sizeof *sums); });
  }
  MOEHUB_INLINE void add_own_sums(const RowGroup& group, PanelSums* sums) const {
    for (size_t row = 0; row < group.count; ++row) {
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) sums[row][v] += sums_[row][v];
    }
  }

  // One of the four multiplications of a block, with the loads that it needs. Other work goes between them.
  template <int Strips, int Step>
  MOEHUB_INLINE void multiply_tile(const uint8_t* weights, size_t quad_bytes, const int8_t* inputs) {
    constexpr int kInputs = 4 + Step / Strips;
    constexpr int kWeights = 6 + Step % 2;
    if constexpr (Step % Strips == 0) tiles_.load<kInputs>(inputs + Step / Strips * height_ * kBlockSize, kBlockSize);
    if constexpr (Step < Strips) tiles_.load<kWeights>(weights + Step * kCacheLine, quad_bytes);
    tiles_.multiply<Step, kInputs, kWeights, int8_t, uint8_t>();
  }

  template <int Strips>
  __attribute__((flatten)) void multiply_one_block(const uint8_t* weights, const int8_t* inputs, Fetcher fetcher,
                                                   PanelSums* sums) {
    fetcher = fetcher.in_steps(4 * kStrips / Strips);
    for (size_t first = 0; first < kStrips; first += Strips) {
      for_each_of_four([&]<int Step>() {
        tiles_.zero<Step>();
        multiply_tile<Strips, Step>(weights + first * kCacheLine, kQuadBytes, inputs);
        fetcher.step();
      });
      store_sums<Strips>(sums, first);
    }
  }

  // Tiles' loads pass through no vector, so the check reads each block again while the next is multiplied.
  template <int Strips>
  __attribute__((flatten, noinline)) void multiply_bytes(const BlockRun& run, const RowGroup& group) {
    const uint32_t fetched_bytes = (run.fetched_bytes * Strips + kStrips - 1) / kStrips;
    const bool checks = run.check != nullptr;
    Vec parity{};
    const auto check_quad = [&](const uint8_t* weights) __attribute__((always_inline)) {
      MOEHUB_UNROLL for (size_t v = 0; v < Strips * kStripVectors; ++v) parity ^= load(weights + v * sizeof(Vec));
    };
    for (size_t first = 0; first < kStrips; first += Strips) {
      begin_sums<Strips>(run, first);
      const uint8_t* weights = run.weights + first * kCacheLine;
      for (size_t block = 0; block < run.count; ++block, weights += kBlockBytes) {
        const int8_t* const inputs = group.bytes[group.place(run.first + block, 0)];
        const Fetcher all = run.fetches.take(fetched_bytes);
        Fetcher fetcher = all.in_steps(kBlockQuads);
        for_each_of_four([&]<int Step>() {
          multiply_tile<Strips, Step>(weights, kQuadBytes, inputs);
          MOEHUB_UNROLL for (size_t quad = 4 * Step; quad < 4 * Step + 4; ++quad) {
            fetcher.step();
            if (checks && block > 0) check_quad(weights - kBlockBytes + quad * kQuadBytes);
          }
        });
      }
      store_sums<Strips>(sums_, first);
      for (size_t quad = 0; checks && quad < kBlockQuads; ++quad) check_quad(weights - kBlockBytes + quad * kQuadBytes);
    }
    if (checks) run.check->add(parity);
  }

  // A tile's load waits long for recent stores, so blocks are unpacked kLead ahead of their products.
  template <int Strips>
  __attribute__((flatten, noinline)) void unpack_and_multiply(const BlockRun& run, const Vec& table,
                                                              const RowGroup& group, PanelSums* sums) {
    constexpr size_t kLead = 1;
    constexpr size_t kVectors = Strips * kStripVectors;
    constexpr size_t kUnpackedQuadBytes = kVectors * sizeof(Vec);
    alignas(kCacheLine) Vec unpacked[kLead + 1][kBlockQuads][kVectors];
    const uint32_t fetched_bytes = (run.fetched_bytes * Strips + kStrips - 1) / kStrips;
    const ExtraAdder adder;
    Vec parity{};
    for (size_t first = 0; first < kStrips; first += Strips) {
      begin_sums<Strips>(run, first);
      for (size_t next = 0; next < run.count + kLead; ++next) {
        const size_t block = next - kLead;
        const auto* const weights = reinterpret_cast<const uint8_t*>(unpacked[(next + 1) % (kLead + 1)]);
        const int8_t* const inputs = next < kLead ? nullptr : group.bytes[group.place(run.first + block, 0)];
        if (next < run.count) {
          Fetcher fetcher = run.fetches.take(fetched_bytes).in_steps(kFourBitBlockBytes * Strips / kStrips / kCacheLine);
          MOEHUB_UNROLL for (size_t i = 0; i < Strips / 2; ++i) fetcher.short_step();
          const Unpacker<kVectors> unpack(run.weights + next * kFourBitBlockBytes, first * kStripVectors, table);
          auto& own = unpacked[next % (kLead + 1)];
          for_each_of_four([&]<int Step>() {
            if (inputs) multiply_tile<Strips, Step>(weights, kUnpackedQuadBytes, inputs);
            MOEHUB_UNROLL for (size_t quad = 4 * Step; quad < 4 * Step + 4; quad += 2) {
              MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
                if (v % kStripVectors == 0) fetcher.short_step();
                const auto [even, odd] = unpack(quad, v, parity);
                own[quad][v] = even;
                own[quad + 1][v] = odd;
              }
            }
          });
        } else if (inputs) {
          for_each_of_four([&]<int Step>() { multiply_tile<Strips, Step>(weights, kUnpackedQuadBytes, inputs); });
        }
        if (!inputs) continue;
        for (const Extra& extra : group.extras_by_block.in(run.first + block)) {
          const Vec* const quad = unpacked[(next + 1) % (kLead + 1)][extra.input % kBlockSize / 4];
          adder.add<kVectors>(extra, sums[0] + first * kStripVectors,
                              [&](size_t v) __attribute__((always_inline)) { return quad[v]; });
        }
      }
      store_sums<Strips>(sums_, first);
    }
    if (run.check) run.check->add(parity);
  }

  alignas(kCacheLine) PanelSums sums_[kMostRows];  // the tiles', between runs
  bool is_tall_;
  uint8_t height_;
  Tiles tiles_;
};
