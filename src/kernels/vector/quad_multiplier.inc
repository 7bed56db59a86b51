// Adds up products four at a time, in 32 bits.
class QuadMultiplier {
 public:
  static constexpr size_t kMostRows = 10 * kRowsAtOnce;
  static constexpr uint32_t kBlocksAtOnce = 4;
  static constexpr bool kNeedsCorrections = true;

  static constexpr bool beats_quads(uint32_t /*inputs*/, size_t /*rows*/) {
    return false;
  }

  explicit QuadMultiplier(const StagedRows& /*rows*/) {}

  template <MatrixForm Form>
  static void prepare(RowGroup& /*group*/, uint32_t /*inputs*/) {}

  static MOEHUB_INLINE void multiply(const BlockRun& run, const RowGroup& group, PanelSums* sums) {
    multiply_from(0, run.weights, run, group, sums, fetcher_for(run, passes_for(group.count)));
  }

  // The first rows unpack the weights for the others, in vector units that their products leave idle.
  static MOEHUB_INLINE void multiply_codes(BlockRun run, const Vec& table, const RowGroup& group,
                                           PanelSums* sums) {
    constexpr size_t kFirstRows = std::min(kRowsAtOnce, 4);
    alignas(kCacheLine) uint8_t unpacked[kBlocksAtOnce * kBlockBytes];
    const size_t first_rows = std::min(group.count, kFirstRows);
    const Fetcher fetcher =
        multiply_up_to<kFirstRows>(first_rows, PackedWeights{&table, run.weights, unpacked}, run, group, 0, sums,
                                   fetcher_for(run, 1 + passes_for(group.count - first_rows)));
    multiply_from(first_rows, unpacked, run, group, sums, fetcher);
    run.weights = unpacked;
    add_extras(run, group, sums);
  }

  static MOEHUB_INLINE void add_codes(const Vec (&codes)[kBlockQuads], Halves factors, const RowGroup& group,
                                      size_t block, Vec* sum) {
    const CodeScaler scale(factors);
    const int8_t* bytes = group.bytes[group.place(block, 0)];
    for (size_t row = 0; row < group.count; ++row, bytes += kBlockSize, sum += kPanelVectors) {
      Vec raised{};
      Vec excess{};
      MOEHUB_UNROLL for (size_t quad = 0; quad < kBlockQuads; ++quad) {
        const SignedQuad inputs = signed_quads(splat_bytes(bytes + 4 * quad));
        raised = dot_quads(raised, unsigned_quads(scale(codes[quad])), inputs);
        excess = dot_quads(excess, unsigned_quads(splat(0x80808080)), inputs);
      }
      *sum += raised - excess;
    }
  }

 private:
  // Both give each segment, which is half a block, as a function of a quad and a vector.
  struct ByteWeights {
    const uint8_t* bytes;

    MOEHUB_INLINE ByteWeights segment(size_t index) const { return {bytes + index * kBlockBytes / 2}; }
    MOEHUB_INLINE Vec operator()(size_t quad, size_t v) const {
      return load(bytes + quad * kQuadBytes + v * sizeof(Vec));
    }
  };
  struct PackedWeights {
    const Vec* table;
    const uint8_t* packed;
    uint8_t* unpacked;

    MOEHUB_INLINE HalfBlockUnpacker segment(size_t index) const {
      return {packed, index, *table, unpacked};
    }
  };

  static constexpr uint32_t passes_for(uint32_t rows) { return (rows + kRowsAtOnce - 1) / kRowsAtOnce; }
  static MOEHUB_INLINE Fetcher fetcher_for(const BlockRun& run, uint32_t passes) {
    return run.fetcher.in_steps(passes * run.count * 2 *
                                (kPanelVectors / kVectorsAtOnce));
  }

  static MOEHUB_INLINE void multiply_from(size_t row, const uint8_t* weights, const BlockRun& run,
                                          const RowGroup& group, PanelSums* sums, Fetcher fetcher) {
    while (row < group.count) {
      // A lone row's sums would wait for each other, so the last two passes share their rows evenly.
      const size_t left = group.count - row;
      const size_t rows = left <= kRowsAtOnce ? left : std::min<size_t>(kRowsAtOnce, (left + 1) / 2);
      fetcher = multiply_up_to<kRowsAtOnce>(rows, ByteWeights{weights}, run, group, row, sums, fetcher);
      row += rows;
    }
  }

  template <size_t Rows>
  static MOEHUB_INLINE Fetcher multiply_up_to(size_t rows, const auto& weights, const BlockRun& run,
                                              const RowGroup& group, size_t first_row, PanelSums* sums,
                                              Fetcher fetcher) {
    if constexpr (Rows > 1) {
      if (rows < Rows) return multiply_up_to<Rows - 1>(rows, weights, run, group, first_row, sums, fetcher);
    }
    return multiply_rows<Rows>(weights, run, group.bytes[group.place(run.first, first_row)],
                               group.count * kBlockSize, sums + first_row, fetcher);
  }

  template <size_t Rows>
  __attribute__((noinline)) static Fetcher multiply_rows(const auto weights, const BlockRun& run,
                                                         const int8_t* bytes, size_t block_stride,
                                                         PanelSums* totals, Fetcher fetcher) {
    const size_t segments = 2 * size_t{run.count};
    for (size_t first = 0; first < kPanelVectors; first += kVectorsAtOnce) {
      Vec sums[Rows][kVectorsAtOnce];
      const Vec kept = splat(run.begins_sums ? 0 : -1);
      MOEHUB_UNROLL for (size_t r = 0; r < Rows; ++r) {
        MOEHUB_UNROLL for (size_t v = 0; v < kVectorsAtOnce; ++v) sums[r][v] = totals[r][first + v] & kept;
      }
      size_t segment = 0;
      do {
        fetcher.step();
        const auto weights_at = weights.segment(segment);
        const int8_t* const inputs = bytes + segment / 2 * block_stride + segment % 2 * kFactorBlock;
        MOEHUB_UNROLL for (size_t quad = 0; quad < kBlockQuads / 2; ++quad) {
          UnsignedQuads some[kVectorsAtOnce];
          MOEHUB_UNROLL for (size_t v = 0; v < kVectorsAtOnce; ++v) some[v] =
              unsigned_quads(weights_at(quad, first + v));
          MOEHUB_UNROLL for (size_t r = 0; r < Rows; ++r) {
            const SignedQuad four = signed_quads(splat_bytes(inputs + r * kBlockSize + 4 * quad));
            MOEHUB_UNROLL for (size_t v = 0; v < kVectorsAtOnce; ++v) sums[r][v] =
                dot_quads(sums[r][v], some[v], four);
          }
        }
      } while (++segment < segments);
      MOEHUB_UNROLL for (size_t r = 0; r < Rows; ++r) {
        MOEHUB_UNROLL for (size_t v = 0; v < kVectorsAtOnce; ++v) totals[r][first + v] = sums[r][v];
      }
    }
    return fetcher;
  }
};
