// Adds up products four at a time, in 32 bits. Each pass keeps the sums of some rows in registers for a whole
// run. 4-bit weights are unpacked in registers too, anew by each pass: that needs no multiplier, and no room
// in the first-level cache.
class QuadMultiplier {
 public:
  static constexpr size_t kMostRows = RowGroup::kMostRows;
  static constexpr bool kNeedsCorrections = true;

  // Short runs need less fetching ahead, which matters while memory is the limit.
  static constexpr uint32_t blocks_at_once(MatrixForm form, size_t rows) {
    if (form == MatrixForm::kFourBits) return rows <= kRowsAtOnce ? kFewestBlocks : kMostBlocks;
    return rows <= 2 * kMostRowsInAPass ? kMostBlocks / 2 : kMostBlocks;
  }
  static bool reads_in_order(const RowGroup& group) { return group.count <= kRowsAtOnce && group.extras.empty(); }
  static constexpr bool beats_quads(uint32_t /*inputs*/, size_t /*rows*/) {
    return false;
  }

  explicit QuadMultiplier(const StagedRows& /*rows*/) {}

  template <MatrixForm Form>
  static void prepare(RowGroup& group, const PackedMatrix& matrix) {
    if constexpr (Form != MatrixForm::kFourBits) return;
    const auto sort = [&]<uint32_t RunInputs>() __attribute__((always_inline)) {
      const auto bucket_of = [&](const Extra& extra) { return extra.input / RunInputs * group.count + extra.row; };
      const auto placed = [&](const Extra& extra) {
        const uint32_t block = extra.input % RunInputs / kBlockSize;
        const uint32_t nibbles = block * kFourBitBlockBytes + kFactorBytes + extra.input % kBlockSize / 8 * kQuadBytes;
        return PlacedOutlier{nibbles, block * uint32_t{kPanelVectors}, extra.input & 4, extra.value >> 8 << extra.input % 4 * 8};
      };
      group.outliers.sort(group.extras, (matrix.inputs + RunInputs - 1) / RunInputs * group.count, bucket_of, placed);
    };
    blocks_at_once(Form, group.count) == kMostBlocks ? sort.template operator()<kMostBlocks * kBlockSize>()
                                               : sort.template operator()<kFewestBlocks * kBlockSize>();
  }

  static MOEHUB_INLINE void multiply(const BlockRun& run, const RowGroup& group, PanelSums* sums) {
    multiply_in_passes(ByteReader(), run, group, sums, [&] { add_extras(run, group, sums); });
  }

  static MOEHUB_INLINE void multiply_codes(const BlockRun& run, const Vec& table, const RowGroup& group,
                                           PanelSums* sums) {
    multiply_if_decodable(MultiplyingDecoder(table), run, group, sums);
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

 protected:
  // It does nothing if the run has a factor that the decoder does not know.
  template <typename Decoder>
  static MOEHUB_INLINE bool multiply_if_decodable(Decoder decoder, const BlockRun& run, const RowGroup& group,
                                                  PanelSums* sums) {
    typename Decoder::Key keys[kMostBlocks * kPanelVectors];
    for (size_t block = 0; block < run.count; ++block) {
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) keys[block * kPanelVectors + v] =
          decoder.key_for(Nibbles(run.weights + block * kFourBitBlockBytes, v));
    }
    if (!decoder.knew_all_factors()) return false;
    multiply_in_passes(CodeReader<Decoder>{decoder, keys}, run, group, sums,
                       [&] { add_outliers(decoder, keys, run, group, sums); });
    return true;
  }

 private:
  static constexpr uint32_t kFewestBlocks = 4;
  static constexpr uint32_t kMostBlocks = 10;
  // With half as many vectors.
  static constexpr uint32_t kMostRowsInAPass = 2 * kRowsAtOnce;

  // Row by row, since storing a sum takes longer than an outlier's arithmetic.
  template <typename Decoder>
  __attribute__((noinline)) static void add_outliers(Decoder decoder, const typename Decoder::Key* keys,
                                         const BlockRun& run, const RowGroup& group, PanelSums* sums) {
    const size_t count = group.count;
    const size_t first_bucket = run.first / blocks_at_once(MatrixForm::kFourBits, count) * count;
    const uint8_t* const weights = run.weights;
    for (size_t row = 0; row < count; ++row) {
      PanelSums highs = {};
      for (const PlacedOutlier& outlier : group.outliers.in(first_bucket + row)) {
        const uint8_t* const nibbles = weights + outlier.nibbles;
        const auto* const own_keys = keys + outlier.keys;
        const SignedQuad quad = signed_quads(splat(outlier.quad));
        const Vec shift = splat(outlier.shift);
        MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) highs[v] = add_quads_in_place(
            highs[v], unsigned_quads(decoder(shift_out(load(nibbles + v * sizeof(Vec)), shift), own_keys[v])), quad);
      }
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) sums[row][v] += highs[v] << 8;
    }
    finish_reads();
  }

  // Some rows over a run.
  struct Pass {
    const BlockRun& run;
    const RowGroup& group;
    size_t first_row;
    PanelSums* totals;
    uint32_t fetched_bytes;  // for each block
    PanelCheck* check;       // null unless it is the last
  };

  // A reader calls `take(0, weights)` and `take(1, weights)` for two quads of so many vectors, from `first`.
  struct ByteReader {
    static constexpr size_t kStartBytes = 0;
    static constexpr size_t kBytesOfTwoQuads = 2 * kQuadBytes;

    template <size_t Vectors>
    MOEHUB_INLINE void read(const uint8_t* from, size_t /*first*/, Vec& parity, const auto& take) const {
      MOEHUB_UNROLL for (size_t quad = 0; quad < 2; ++quad) {
        Vec weights[Vectors];
        load_checked(from + quad * kQuadBytes, weights, parity);
        take(quad, weights);
      }
    }
  };

  template <typename Decoder>
  struct CodeReader {
    static constexpr size_t kStartBytes = kFactorBytes;
    static constexpr size_t kBytesOfTwoQuads = kQuadBytes;

    Decoder decoder;
    const typename Decoder::Key* keys;  // of each block's vectors

    template <size_t Vectors>
    MOEHUB_INLINE void read(const uint8_t* from, size_t first, Vec& parity, const auto& take) const {
      MOEHUB_UNROLL for (size_t quad = 0; quad < 2; ++quad) {
        // There are no registers for the keys, nor to keep the nibbles from one quad to the next.
        const auto* own_keys = keys + first;
        asm volatile("" : "+r"(own_keys));
        Vec weights[Vectors];
        if (quad == 0) {
          MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) weights[v] = load_once(from + v * sizeof(Vec));
        } else {
          load_checked(from, weights, parity);
        }
        MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) weights[v] = decoder(weights[v] >> 4 * quad, own_keys[v]);
        take(quad, weights);
      }
    }
  };

  // Passes share the rows evenly, since the sums of a few would wait for each other. Extras come as late as the
  // check allows, when most of their weights are in the first-level cache.
  template <typename Reader>
  static MOEHUB_INLINE void multiply_in_passes(const Reader& reader, const BlockRun& run, const RowGroup& group,
                                               PanelSums* sums, const auto& add_extras) {
    const uint32_t count = group.count;
    const uint32_t passes = (count + kMostRowsInAPass - 1) / kMostRowsInAPass;
    const uint32_t fetched_bytes = (run.fetched_bytes + passes - 1) / passes;
    const bool to_first_level = run.fetches.to_first_level();
    for (uint32_t left = passes, row = 0; left > 0; --left) {
      const uint32_t rows = (count - row) / left;
      if (left == 1 && !group.extras.empty()) add_extras();
      const Pass pass{run, group, row, sums + row, fetched_bytes, left == 1 ? run.check : nullptr};
      with_constant<kMostRowsInAPass>(rows, [&](auto size) {
        to_first_level ? multiply_rows<size, true>(reader, pass) : multiply_rows<size, false>(reader, pass);
      });
      row += rows;
    }
  }

  template <size_t Rows, bool ToFirstLevel, typename Reader>
  __attribute__((noinline)) static void multiply_rows(const Reader& shared_reader, const Pass& pass) {
    constexpr size_t kVectors = Rows <= kRowsAtOnce ? kVectorsAtOnce : kVectorsAtOnce / 2;
    constexpr size_t kStrips = kPanelVectors / kVectors;
    constexpr size_t kFetchesForAQuad = std::max<size_t>(Reader::kBytesOfTwoQuads / kStrips / kCacheLine / 2, 1);
    constexpr size_t kFetchesAtStart = (Reader::kStartBytes / kCacheLine + kStrips - 1) / kStrips;
    const Reader reader = shared_reader;
    const size_t block_stride = pass.group.count * kBlockSize;
    const uint32_t fetched_bytes = (pass.fetched_bytes + kStrips - 1) / kStrips;
    Vec parity{};
#pragma GCC unroll 1
    for (size_t first = 0; first < kPanelVectors; first += kVectors) {
      Vec* const totals = pass.totals[0] + first;
      Vec sums[Rows][kVectors];
      MOEHUB_UNROLL for (size_t row = 0; row < Rows; ++row) {
        MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) sums[row][v] = totals[row * kPanelVectors + v];
      }
      const uint8_t* from = pass.run.weights + first * sizeof(Vec);
      const int8_t* block = pass.group.bytes[pass.group.place(pass.run.first, pass.first_row)];
      size_t vector = first;
      uint32_t left = pass.run.count;
      do {
        Fetcher fetcher = pass.run.fetches.take(fetched_bytes).template known<ToFirstLevel>().in_steps(kFetchesAtStart + kBlockQuads * kFetchesForAQuad);
        MOEHUB_UNROLL for (size_t i = 0; i < kFetchesAtStart; ++i) fetcher.short_step();
        from += Reader::kStartBytes;
        const int8_t* inputs = block;
#pragma GCC unroll 1
        do {
          const auto add = [&](size_t quad, const Vec(&weights)[kVectors]) __attribute__((always_inline)) {
            MOEHUB_UNROLL for (size_t i = 0; i < kFetchesForAQuad; ++i) fetcher.short_step();
            MOEHUB_UNROLL for (size_t row = 0; row < Rows; ++row) {
              const SignedQuad four = signed_quads(splat_bytes(inputs + row * kBlockSize + 4 * quad));
              MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) sums[row][v] =
                  add_quads_in_place(sums[row][v], unsigned_quads(weights[v]), four);
            }
          };
          reader.template read<kVectors>(from, vector, parity, add);
          from += Reader::kBytesOfTwoQuads;
          inputs += 8;
        } while (inputs != block + kBlockSize);
        block += block_stride;
        vector += kPanelVectors;
      } while (--left > 0);
      MOEHUB_UNROLL for (size_t row = 0; row < Rows; ++row) {
        MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) totals[row * kPanelVectors + v] = sums[row][v];
      }
    }
    if (pass.check) pass.check->add(parity);
  }
};
