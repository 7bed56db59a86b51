// An instruction names its tiles, so the number is a constant.
MOEHUB_INLINE void for_each_of_four(const auto& body) {
  body.template operator()<0>();
  body.template operator()<1>();
  body.template operator()<2>();
  body.template operator()<3>();
}

// Adds up products in tiles. Tiles 0 to 3 hold up to 16 rows' sums for a panel, 4 a block of their inputs,
// and 5 to 7 take turns with the weights, a block of which is four tiles as it lies.
class TileMultiplier : public QuadMultiplier {
 public:
  static constexpr size_t kMostRows = RowGroup::kMostRows;
  static constexpr uint32_t kBlocksAtOnce = 5;

  // With fewer rows, vectors keep up with memory too.
  static constexpr bool beats_quads(uint32_t inputs, size_t rows) {
    return inputs >= 2 * kBlockSize && rows >= 5;
  }

  explicit TileMultiplier(const StagedRows& rows)
      : QuadMultiplier(rows),
        height_(even_height(rows.groups().front().count)),
        tiles_({height_, height_, height_, height_, height_, kTile, kTile, kTile}) {}

  // The last pass may read and write past the group's rows, though not past its room.
  __attribute__((flatten)) void multiply(const BlockRun& run, const RowGroup& group, PanelSums* sums) {
    const size_t rows = group.count;
    Fetcher fetcher = run.fetcher.in_steps((rows + height_ - 1) / height_ * run.count * kStrips);
    for (size_t row = 0; row < rows; row += height_) {
      auto* const own_sums = reinterpret_cast<int32_t*>(sums + row);
      for_each_of_four([&]<int Strip>() {
        run.begins_sums ? tiles_.zero<Strip>() : tiles_.load<Strip>(own_sums + Strip * kTile, sizeof *sums);
      });
      const int8_t* inputs = group.bytes[group.place(run.first, row)];
      const uint8_t* const end = run.weights + run.count * kBlockBytes;
      for (const uint8_t* weights = run.weights; weights < end; weights += kBlockBytes) {
        tiles_.load<kInputs>(std::exchange(inputs, inputs + rows * kBlockSize), kBlockSize);
        for_each_of_four([&]<int Strip>() {
          constexpr int kWeights = kInputs + 1 + (Strip == 3 ? 1 : Strip);
          tiles_.load<kWeights>(weights + Strip * kCacheLine, kQuadBytes);
          tiles_.multiply<Strip, kInputs, kWeights, int8_t, uint8_t>();
          fetcher.step();
        });
      }
      for_each_of_four([&]<int Strip>() { tiles_.store<Strip>(own_sums + Strip * kTile, sizeof *sums); });
    }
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
        BlockRun run{weights + next * kBlockBytes, next, 1, true};
        if (lookahead) run.fetcher = lookahead->while_reading(run.weights, kBlockBytes);
        if (next > 0) fetcher = run.fetcher.split().in_steps(rows);
        multiply(run, group, sums[next % 2]);
        if (check) check->add(run.weights, kBlockBytes);
      }
      for (size_t row = 0; next > 0 && row < rows; ++row) {
        fetcher.step();
        take((next - 1) * rows + row, row, sums[(next - 1) % 2][row]);
      }
    }
  }

  MOEHUB_INLINE void multiply_codes(BlockRun run, const Vec& table, const RowGroup& group,
                                    PanelSums* sums) {
    alignas(kCacheLine) uint8_t unpacked[kBlocksAtOnce * kBlockBytes];
    Fetcher fetcher = run.fetcher.split().in_steps(2 * run.count);
    for (size_t i = 0; i < 2 * size_t{run.count}; ++i) {
      fetcher.step();
      const HalfBlockUnpacker unpack(run.weights, i, table, unpacked);
      MOEHUB_UNROLL for (size_t quad = 0; quad < kBlockQuads / 2; ++quad) {
        MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) unpack(quad, v);
      }
    }
    run.weights = unpacked;
    multiply(run, group, sums);
    add_extras(run, group, sums);
  }

 private:
  static constexpr int kStrips = kPanelOutputs / kTile;
  static constexpr int kInputs = 4;

  // A multiplication's time follows its rows, so 19 are two passes of 10.
  static uint8_t even_height(size_t rows) {
    const size_t passes = (rows + kTile - 1) / kTile;
    return (rows + passes - 1) / passes;
  }

  uint8_t height_;
  Tiles tiles_;
};
