// Adds up products four at a time, in 32 bits.
class QuadMultiplier {
 public:
  static constexpr size_t kMostRows = 10 * kRowsAtOnce;
  static constexpr uint32_t kBlocksAtOnce = 2;
  static constexpr bool kUnpacksCodes = true;
  static constexpr bool kNeedsCorrections = true;
  static constexpr bool kOutrunsVectors = false;

  static constexpr bool beats_quads(Arithmetic /*arithmetic*/, uint32_t /*inputs*/, size_t /*rows*/) {
    return false;
  }

  explicit QuadMultiplier(const StagedRows& /*rows*/) {}

  template <MatrixForm Form>
  static void prepare(RowGroup& /*group*/, uint32_t /*inputs*/) {}

  static MOEHUB_INLINE void multiply(const BlockRun& run, const RowGroup& group, PanelSums* sums) {
    const uint32_t passes = (group.count + kRowsAtOnce - 1) / kRowsAtOnce;
    Fetcher fetcher =
        run.fetcher.in_steps(passes * run.count * kStepsInABlock * (kPanelVectors / kVectorsAtOnce));
    for (size_t row = 0; row < group.count;) {
      // A lone row's sums would wait for each other, so the last two passes share their rows evenly.
      const size_t left = group.count - row;
      const size_t rows = left <= kRowsAtOnce ? left : std::min<size_t>(kRowsAtOnce, (left + 1) / 2);
      multiply_up_to(rows, run, group, row, sums + row, fetcher);
      row += rows;
    }
  }

  static MOEHUB_INLINE void add_codes(const Vec (&codes)[kSegmentQuads], Vec factors,
                                      const SegmentInputs& segment, Vec* sum) {
    const int8_t* bytes = segment.bytes;
    for (size_t row = 0; row < segment.rows; ++row, bytes += kBlockSize, sum += kPanelVectors) {
      Vec raised{};
      Vec excess{};
      MOEHUB_UNROLL for (size_t quad = 0; quad < kSegmentQuads; ++quad) {
        const SignedQuad inputs = signed_quads(splat_bytes(bytes + 4 * quad));
        raised = dot_quads(raised, unsigned_quads(codes[quad]), inputs);
        excess = dot_quads(excess, unsigned_quads(splat(kCodeOffset * 0x01010101)), inputs);
      }
      *sum += (raised - excess) * factors;
    }
  }

 private:
  static constexpr size_t kStepsInABlock = 4;  // of the fetcher

  template <size_t Rows = kRowsAtOnce>
  static MOEHUB_INLINE void multiply_up_to(size_t rows, const BlockRun& run, const RowGroup& group,
                                           size_t first_row, PanelSums* sums, Fetcher& fetcher) {
    if constexpr (Rows > 1) {
      if (rows < Rows) return multiply_up_to<Rows - 1>(rows, run, group, first_row, sums, fetcher);
    }
    for (size_t vector = 0; vector < kPanelVectors; vector += kVectorsAtOnce) {
      fetcher = multiply_rows<Rows>(run, group.bytes[group.place(run.first, first_row)],
                                    group.count * kBlockSize, vector, sums, fetcher);
    }
  }

  template <size_t Rows>
  __attribute__((noinline)) static Fetcher multiply_rows(const BlockRun& run, const int8_t* bytes,
                                                         size_t block_stride, size_t first_vector,
                                                         PanelSums* totals, Fetcher fetcher) {
    constexpr size_t kInputsInAStep = kBlockSize / kStepsInABlock;
    Vec sums[Rows][kVectorsAtOnce];
    const Vec kept = splat(run.begins_sums ? 0 : -1);
    MOEHUB_UNROLL for (size_t r = 0; r < Rows; ++r) {
      MOEHUB_UNROLL for (size_t v = 0; v < kVectorsAtOnce; ++v) sums[r][v] =
          totals[r][first_vector + v] & kept;
    }
    const uint8_t* weights = run.weights + first_vector * sizeof(Vec);
    size_t step = 0;
    do {
      fetcher.step();
      const int8_t* inputs =
          bytes + step / kStepsInABlock * block_stride + step % kStepsInABlock * kInputsInAStep;
      MOEHUB_UNROLL for (size_t input = 0; input < kInputsInAStep; input += 4, weights += kQuadBytes) {
        UnsignedQuads some[kVectorsAtOnce];
        MOEHUB_UNROLL for (size_t v = 0; v < kVectorsAtOnce; ++v) some[v] =
            unsigned_quads(load(weights + v * sizeof(Vec)));
        MOEHUB_UNROLL for (size_t r = 0; r < Rows; ++r) {
          const SignedQuad quad = signed_quads(splat_bytes(inputs + r * kBlockSize + input));
          MOEHUB_UNROLL for (size_t v = 0; v < kVectorsAtOnce; ++v) sums[r][v] =
              dot_quads(sums[r][v], some[v], quad);
        }
      }
    } while (++step < run.count * kStepsInABlock);
    MOEHUB_UNROLL for (size_t r = 0; r < Rows; ++r) {
      MOEHUB_UNROLL for (size_t v = 0; v < kVectorsAtOnce; ++v) totals[r][first_vector + v] = sums[r][v];
    }
    return fetcher;
  }
};
