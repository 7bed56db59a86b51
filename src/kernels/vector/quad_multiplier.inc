// Adds up products four at a time, in 32 bits.
class QuadMultiplier {
 public:
  static constexpr size_t kMostRows = RowGroup::kMostRows;
  static constexpr uint32_t kBlocksAtOnce = 4;
  static constexpr bool kNeedsCorrections = true;

  static constexpr bool beats_quads(uint32_t /*inputs*/, size_t /*rows*/) {
    return false;
  }

  explicit QuadMultiplier(const StagedRows& /*rows*/) {}

  template <MatrixForm Form>
  static void prepare(RowGroup& /*group*/, uint32_t /*inputs*/) {}

  static MOEHUB_INLINE void multiply(const BlockRun& run, const RowGroup& group, PanelSums* sums) {
    add_extras(run.weights, run, group, sums);
    // A lone row's sums would wait for each other, so the passes share the rows evenly.
    const uint32_t count = group.count;
    const uint32_t passes = (count + kRowsAtOnce - 1) / kRowsAtOnce;
    const uint32_t fetched_bytes = (run.fetched_bytes + passes - 1) / passes;
    for (uint32_t left = passes, row = 0; left > 0; --left) {
      const uint32_t rows = (count - row) / left;
      const Pass pass{run, group, row, sums + row, fetched_bytes};
      with_constant<kRowsAtOnce>(rows, [&](auto size) {
        if (passes == 1) return multiply_bytes<size, 4, true>(pass, run.weights);
        if (left == 1 && run.check) return multiply_bytes<size, 2, true>(pass, run.weights);
        multiply_bytes<size, 2, false>(pass, run.weights);
      });
      row += rows;
    }
  }

  // The first rows unpack the weights for the others, which then fill whole passes.
  static MOEHUB_INLINE void multiply_codes(const BlockRun& run, const Vec& table, const RowGroup& group,
                                           PanelSums* sums) {
    constexpr uint32_t kMostFirstRows = 2 * kRowsAtOnce - 2;
    constexpr uint32_t kUnpackingInRows = 4;
    alignas(kCacheLine) uint8_t unpacked[kBlocksAtOnce * kBlockBytes];
    const uint32_t count = group.count;
    const uint32_t later_rows = round_up(count - std::min(count, kMostFirstRows), kRowsAtOnce);
    const uint32_t for_a_row = run.fetched_bytes / (count + kUnpackingInRows);
    with_constant<kMostFirstRows>(count - later_rows, [&](auto size) {
      unpack_and_multiply<size>({run, group, 0, sums, run.fetched_bytes - later_rows * for_a_row}, table, unpacked);
    });
    for (uint32_t row = count - later_rows; row < count; row += kRowsAtOnce)
      multiply_bytes<kRowsAtOnce, 1, false>({run, group, row, sums + row, kRowsAtOnce * for_a_row}, unpacked);
    add_extras(unpacked, run, group, sums);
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
  // Some rows over a run.
  struct Pass {
    const BlockRun& run;
    const RowGroup& group;
    size_t first_row;
    PanelSums* totals;
    uint32_t fetched_bytes;  // for each block
  };

  // The sums of so many rows and vectors, in registers.
  template <size_t Rows, size_t Vectors>
  class Sums {
   public:
    MOEHUB_INLINE Sums(PanelSums* totals, size_t first) : totals_(totals[0] + first) {
      MOEHUB_UNROLL for (size_t r = 0; r < Rows; ++r) {
        MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) sums_[r][v] = totals_[r * kPanelVectors + v];
      }
    }
    MOEHUB_INLINE void add(const Vec (&weights)[Vectors], const int8_t* quads) {
      MOEHUB_UNROLL for (size_t r = 0; r < Rows; ++r) {
        const SignedQuad four = signed_quads(splat_bytes(quads + r * kBlockSize));
        MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) sums_[r][v] =
            add_quads_in_place(sums_[r][v], unsigned_quads(weights[v]), four);
      }
    }
    MOEHUB_INLINE void put_back() const {
      MOEHUB_UNROLL for (size_t r = 0; r < Rows; ++r) {
        MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) totals_[r * kPanelVectors + v] = sums_[r][v];
      }
    }

   private:
    Vec sums_[Rows][Vectors];
    Vec* totals_;
  };

  // It asks for memory `Fetches` times with each quad.
  template <size_t Rows, size_t Fetches, bool Checks>
  __attribute__((noinline)) static void multiply_bytes(const Pass& pass, const uint8_t* all_weights) {
    constexpr size_t kStrips = kPanelVectors / kVectorsAtOnce;
    const size_t block_stride = pass.group.count * kBlockSize;
    const uint32_t fetched_bytes = pass.fetched_bytes / kStrips;
    Vec parity{};
    for (size_t first = 0; first < kPanelVectors; first += kVectorsAtOnce) {
      Sums<Rows, kVectorsAtOnce> sums(pass.totals, first);
      const uint8_t* weights = all_weights + first * sizeof(Vec);
      const int8_t* block = pass.group.bytes[pass.group.place(pass.run.first, pass.first_row)];
      uint32_t left = pass.run.count;
      do {
        Fetcher fetcher = pass.run.fetches.take(fetched_bytes).in_steps(kBlockQuads * Fetches);
        const int8_t* inputs = block;
#pragma GCC unroll 1
        do {
          MOEHUB_UNROLL for (size_t quad = 0; quad < 4; ++quad, weights += kQuadBytes, inputs += 4) {
            Vec some[kVectorsAtOnce];
            MOEHUB_UNROLL for (size_t i = 0; i < Fetches; ++i) fetcher.short_step();
            MOEHUB_UNROLL for (size_t v = 0; v < kVectorsAtOnce; ++v) some[v] =
                load_weights<Checks>(weights + v * sizeof(Vec), parity);
            sums.add(some, inputs);
          }
        } while (inputs != block + kBlockSize);
        block += block_stride;
      } while (--left > 0);
      sums.put_back();
    }
    if (Checks && pass.run.check) pass.run.check->add(parity);
  }

  // It leaves the weights in `all_unpacked`, as an int8 panel would hold them.
  template <size_t Rows>
  __attribute__((noinline)) static void unpack_and_multiply(const Pass& pass, const Vec& table, uint8_t* all_unpacked) {
    constexpr size_t kVectors = 2;
    constexpr size_t kStrips = kPanelVectors / kVectors;
    const size_t block_stride = pass.group.count * kBlockSize;
    const uint32_t fetched_bytes = (pass.fetched_bytes + kStrips - 1) / kStrips;
    Vec parity{};
    for (size_t first = 0; first < kPanelVectors; first += kVectors) {
      Sums<Rows, kVectors> sums(pass.totals, first);
      const uint8_t* packed = pass.run.weights;
      uint8_t* unpacked = all_unpacked + first * sizeof(Vec);
      const int8_t* inputs = pass.group.bytes[pass.group.place(pass.run.first, 0)];
      uint32_t left = pass.run.count;
      do {
        Fetcher fetcher = pass.run.fetches.take(fetched_bytes).in_steps(kBlockQuads + 1);
        fetcher.short_step();
        const Unpacker<kVectors> unpack(packed, first, table);
        MOEHUB_UNROLL for (size_t quad = 0; quad < kBlockQuads; quad += 2) {
          const std::array<Vec, 2> both[kVectors] = {unpack(quad, 0, parity), unpack(quad, 1, parity)};
          MOEHUB_UNROLL for (size_t i = 0; i < 2; ++i, unpacked += kQuadBytes) {
            fetcher.short_step();
            MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) store_bytes(both[v][i], unpacked + v * sizeof(Vec));
            sums.add({both[0][i], both[1][i]}, inputs + 4 * (quad + i));
          }
        }
        packed += kFourBitBlockBytes;
        inputs += block_stride;
      } while (--left > 0);
      sums.put_back();
    }
    if (pass.run.check) pass.run.check->add(parity);
  }
};
