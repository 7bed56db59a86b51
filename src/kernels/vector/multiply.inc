// Matrix products. Outputs lie across the lanes, so no sum ever has to cross them.

template <bool FetchesFar = false, int Rows, int Vectors>
MOEHUB_INLINE void dot_block(const Strip& strip, const QuantizedRow* rows, uint32_t block,
                             Vec (&sums)[Rows][Vectors]) {
  const size_t start = size_t{block} * kBlockSize;
  const size_t end = std::min<size_t>(start + kBlockSize, strip.inputs);
  const int8_t* values[Rows];
  MOEHUB_UNROLL for (int r = 0; r < Rows; ++r) {
    values[r] = rows[r].values;
    MOEHUB_UNROLL for (int v = 0; v < Vectors; ++v) sums[r][v] = splat(rows[r].blocks[block].correction);
  }
  const size_t quad_bytes = strip.quad_bytes;
  const uint8_t* weights = strip.weights + start / 4 * quad_bytes;
  uintptr_t fetch =
      reinterpret_cast<uintptr_t>(weights) + (weights < strip.turn ? strip.ahead : strip.ahead_after_turn);
  const size_t fetch_step = FetchesFar ? strip.far_step : quad_bytes;
  if constexpr (FetchesFar) fetch = reinterpret_cast<uintptr_t>(strip.far) + start / 4 * fetch_step;
  size_t input = start;
  do {
    // NOLINTBEGIN(performance-no-int-to-ptr): the address may lie outside any object
    if constexpr (FetchesFar) {
      __builtin_prefetch(reinterpret_cast<const void*>(fetch), 0, /*second level*/ 2);
      __builtin_prefetch(reinterpret_cast<const void*>(fetch + fetch_step / 2), 0, 2);
    } else {
      // The whole panel's width, so that memory is read in order even when the strip is narrower.
      MOEHUB_UNROLL for (size_t offset = 0; offset < 4 * PackedMatrix::kPanelOutputs; offset += kCacheLine) {
        __builtin_prefetch(reinterpret_cast<const void*>(fetch + offset));
      }
    }
    // NOLINTEND(performance-no-int-to-ptr)
    SignedQuad quads[Rows];
    MOEHUB_UNROLL for (int r = 0; r < Rows; ++r) quads[r] = signed_quads(splat_bytes(values[r] + input));
    MOEHUB_UNROLL for (int v = 0; v < Vectors; ++v) {
      const UnsignedQuads some = unsigned_quads(load(weights + v * sizeof(Vec)));
      MOEHUB_UNROLL for (int r = 0; r < Rows; ++r) sums[r][v] = dot_quads(sums[r][v], some, quads[r]);
    }
    weights += quad_bytes;
    fetch += fetch_step;
    input += 4;
  } while (input < end);
}

// Of the whole panel's width.
MOEHUB_INLINE void check_block(const Strip& strip, size_t block) {
  if (strip.check == nullptr) return;
  const size_t quads = std::min(strip.inputs / 4 - block * kBlockQuads, kBlockQuads);
  strip.check->add(strip.all_weights + block * kBlockQuads * strip.quad_bytes, quads * strip.quad_bytes);
}

template <int Rows, int Vectors>
void multiply_one_block(const Strip& strip, const QuantizedRow* rows, int32_t* out, size_t out_stride) {
  Vec sums[Rows][Vectors];
  dot_block(strip, rows, 0, sums);
  const Strip same = strip;
  MOEHUB_UNROLL for (int r = 0; r < Rows; ++r) {
    const int exponent = rows[r].blocks[0].exponent;
    const int top = exponent >> kRanges.step_bits;
    MOEHUB_UNROLL for (int v = 0; v < Vectors; ++v) {
      store(rescale(align(sums[r][v], exponent, top, 0), same, v, top, 0), out + r * out_stride + v * kLanes);
    }
  }
  check_block(same, 0);
}

template <int Rows, int Vectors, bool FetchesFar = false, bool MayCheck = true>
void multiply_many_blocks(const Strip& strip, const QuantizedRow* rows, int32_t* out, size_t out_stride) {
  const uint32_t blocks = block_count(strip.inputs);
  int tops[Rows] = {};
  for (uint32_t block = 0; block < blocks; ++block) {
    MOEHUB_UNROLL for (int r = 0; r < Rows; ++r) tops[r] =
        std::max(tops[r], rows[r].blocks[block].exponent >> kRanges.step_bits);
  }
  // Left unset if narrow, since clearing so many costs a tenth of a small product.
  Vec totals[Rows][Vectors];
  if (kWide) std::memset(totals, 0, sizeof totals);
  const int headroom = ceil_log2(blocks);
  for (uint32_t block = 0; block < blocks; ++block) {
    Vec sums[Rows][Vectors];
    dot_block<FetchesFar>(strip, rows, block, sums);
    MOEHUB_UNROLL for (int r = 0; r < Rows; ++r) {
      const int exponent = rows[r].blocks[block].exponent;
      MOEHUB_UNROLL for (int v = 0; v < Vectors; ++v) sums[r][v] =
          align(sums[r][v], exponent, tops[r], headroom);
    }
    if (kWide || block > 0) {
      MOEHUB_UNROLL for (int r = 0; r < Rows; ++r) {
        MOEHUB_UNROLL for (int v = 0; v < Vectors; ++v) sums[r][v] += totals[r][v];
      }
    }
    if (block + 1 < blocks) {
      MOEHUB_UNROLL for (int r = 0; r < Rows; ++r) {
        MOEHUB_UNROLL for (int v = 0; v < Vectors; ++v) totals[r][v] = sums[r][v];
      }
      if (MayCheck) check_block(strip, block);
      continue;
    }
    const Strip same = strip;
    MOEHUB_UNROLL for (int r = 0; r < Rows; ++r) {
      MOEHUB_UNROLL for (int v = 0; v < Vectors; ++v) {
        store(rescale(sums[r][v], same, v, tops[r], headroom), out + r * out_stride + v * kLanes);
      }
    }
    if (MayCheck) check_block(same, block);
  }
}

// For 1 to Rows rows.
template <int Vectors, int Rows = kRowsAtOnce>
MOEHUB_INLINE void multiply_rows(const Strip& strip, const QuantizedRow* rows, size_t count, int32_t* out,
                                 size_t out_stride) {
  if constexpr (Rows > 1) {
    if (count < Rows) return multiply_rows<Vectors, Rows - 1>(strip, rows, count, out, out_stride);
  }
  if (strip.inputs <= kBlockSize) return multiply_one_block<Rows, Vectors>(strip, rows, out, out_stride);
  multiply_many_blocks<Rows, Vectors>(strip, rows, out, out_stride);
}

// Returns how many of the `available` outputs it did.
template <int Vectors = kVectorsAtOnce>
MOEHUB_INLINE uint32_t multiply_strip(Strip& strip, uint32_t available, const Product& product, int32_t* out,
                                      PanelCheck& check) {
  if constexpr (Vectors * kLanes > kTile) {
    if (available < Vectors * kLanes) return multiply_strip<Vectors / 2>(strip, available, product, out, check);
  }
  for (size_t row = 0; row < product.row_count; row += kRowsAtOnce) {
    if (available == Vectors * kLanes && row + kRowsAtOnce >= product.row_count) strip.check = &check;
    multiply_rows<Vectors>(strip, product.rows + row, product.row_count - row, out + row * product.out_stride,
                           product.out_stride);
  }
  return Vectors * kLanes;
}

// For 1 to Rows rows.
template <int Rows = kRowsAtOnce>
MOEHUB_INLINE void multiply_fetching_far(const Strip& strip, const QuantizedRow* rows, size_t count,
                                         int32_t* out, size_t out_stride) {
  if constexpr (Rows > 1) {
    if (count < Rows) return multiply_fetching_far<Rows - 1>(strip, rows, count, out, out_stride);
  }
  // Most passes check nothing, and the mere chance of it costs them up to a tenth in registers.
  if (strip.check == nullptr) return multiply_many_blocks<Rows, kVectorsAtOnce, true, false>(strip, rows, out, out_stride);
  multiply_many_blocks<Rows, kVectorsAtOnce, true>(strip, rows, out, out_stride);
}

// Many rows pass over a large panel several times, and only the first pass would wait for memory. So each
// pass fetches an even share of the next panel instead, and memory is read all the time. `panel` is the first
// strip.
void multiply_and_fetch_next(const Strip& panel, bool is_fetched, const uint8_t* next, const Product& product,
                             int32_t* out, PanelCheck& check) {
  constexpr uint32_t kStripOutputs = kVectorsAtOnce * kLanes;
  const size_t groups = (product.row_count + kRowsAtOnce - 1) / kRowsAtOnce;
  const size_t passes = groups * (PackedMatrix::kPanelOutputs / kStripOutputs);
  const size_t fetching = passes - !is_fetched;
  Strip strip = panel;
  strip.far = next;
  strip.far_step = std::min((panel.quad_bytes + fetching - 1) / fetching, 2 * kCacheLine);
  for (size_t pass = 0; pass < passes; ++pass) {
    const size_t output = pass / groups * kStripOutputs;
    const size_t row = product.row_count * (pass % groups) / groups;
    const size_t count = product.row_count * (pass % groups + 1) / groups - row;
    strip.weights = panel.weights + 4 * output;
    strip.scales = panel.scales + sizeof(int16_t) * output;
    if (pass + 1 == passes) strip.check = &check;
    int32_t* const first = out + row * product.out_stride + output;
    if (pass == 0 && !is_fetched) {
      multiply_rows<kVectorsAtOnce>(strip, product.rows, count, first, product.out_stride);
    } else {
      multiply_fetching_far(strip, product.rows + row, count, first, product.out_stride);
      strip.far += strip.far_step * (strip.inputs / 4);
    }
  }
}

// One panel of Outputs times the rows of `inputs`, which have one block.
template <size_t Outputs>
MOEHUB_INLINE void multiply_short_panel(const ShortInputs& inputs, const Product& product, Fetcher fetcher) {
  const Strip strip{.weights = product.matrix.data + kBlockHeaderBytes,
                    .scales = product.matrix.data,
                    .inputs = kBlockSize};
  fetcher = fetcher.in_steps(product.row_count);
  for (size_t row = 0; row < product.row_count; ++row) {
    fetcher.step();
    const BlockScale scale = *product.rows[row].blocks;
    const auto weights_of = [&](size_t, size_t v) { return strip.weights + v * sizeof(Vec); };
    Vec sums[1][Outputs / kLanes];
    inputs.multiply<kBlockSize>(row * kBlockSize, &scale.correction, weights_of, 4 * Outputs, sums, [](size_t) {},
                                RowReader());
    int32_t* const out = product.out + row * product.out_stride;
    MOEHUB_UNROLL for (size_t v = 0; v < Outputs / kLanes; ++v)
        store(rescale(sums[0][v], strip, v, scale.exponent, 0), out + v * kLanes);
  }
}

// Narrow rows of one block, and a multiple of half a panel of outputs.
__attribute__((flatten)) inline void multiply_short(const Product& product, const uint8_t* upcoming) {
  constexpr size_t kRows = 4;
  const Lookahead lookahead(product.matrix, upcoming, kPrefetchBytes);
  // A test for each of such small panels would take as long as reading it again.
  PanelCheck check(product.matrix.data, MatrixForm::kByBlocks);
  for (size_t row = 0; row < product.row_count; row += kRows) {
    const size_t count = std::min(product.row_count - row, kRows);
    ShortInputs inputs;
    for (size_t i = 0; i < count; ++i) inputs.put<kBlockSize>(i * kBlockSize, product.rows[row + i].values);
    for (uint32_t first = 0; first < product.matrix.outputs; first += kPanelOutputs) {
      const PackedMatrix panel = PackedMatrix{product.matrix.data, product.matrix.outputs, kBlockSize}.slice(first, kPanelOutputs);
      const Product part{panel, product.rows + row, count, product.out + row * product.out_stride + first,
                         product.out_stride};
      const Fetcher fetcher = row == 0 ? lookahead.while_reading(panel.data, panel.bytes()) : Fetcher();
      panel.outputs == kPanelOutputs ? multiply_short_panel<kPanelOutputs>(inputs, part, fetcher)
                                     : multiply_short_panel<kPanelOutputs / 2>(inputs, part, fetcher);
      if (row + count == product.row_count) check.add(panel.data, panel.bytes());
    }
  }
  check.test();
}

void multiply_in_place(const Product& product, const uint8_t* upcoming) {
  const PackedMatrix& matrix = product.matrix;
  if (product.row_count == 0) return;
  if constexpr (!kWide && ShortInputs::kBeatsSharing) {
    if (matrix.inputs == kBlockSize && matrix.outputs % (kPanelOutputs / 2) == 0)
      return multiply_short(product, upcoming);
  }
  const size_t ahead = std::min(kPrefetchBytes, matrix.bytes());
  const uint8_t* turn = matrix.data + (matrix.bytes() - ahead);
  const size_t ahead_after_turn = reinterpret_cast<uintptr_t>(upcoming) - reinterpret_cast<uintptr_t>(turn);
  const uint8_t* panel = matrix.data;
  const bool fetches_far = product.row_count > kRowsAtOnce && matrix.panel_bytes() > 4 * kPrefetchBytes;
  for (uint32_t first = 0; first < matrix.outputs; first += PackedMatrix::kPanelOutputs) {
    const uint32_t width = std::min(PackedMatrix::kPanelOutputs, matrix.outputs - first);
    PanelCheck check(panel, MatrixForm::kByBlocks);
    // The products fetch nothing while they pass a header.
    const uintptr_t skipped = reinterpret_cast<uintptr_t>(panel) + (panel < turn ? ahead : ahead_after_turn);
    Fetcher(skipped, kBlockHeaderBytes).step();
    for (size_t done = 0; done < width;) {
      Strip strip{.weights = panel + kBlockHeaderBytes + 4 * done,
                  .scales = panel + sizeof(int16_t) * done,
                  .quad_bytes = size_t{4} * width,
                  .inputs = matrix.inputs,
                  .gives_logits = product.output == OutputKind::kLogits,
                  .ahead = ahead,
                  .turn = turn,
                  .ahead_after_turn = ahead_after_turn,
                  .all_weights = panel + kBlockHeaderBytes};
      if (fetches_far && width == PackedMatrix::kPanelOutputs) {
        const uint8_t* next = first + width < matrix.outputs ? panel + matrix.panel_bytes() : upcoming;
        multiply_and_fetch_next(strip, first > 0, next, product, product.out + first, check);
        break;
      }
      done += multiply_strip(strip, width - done, product, product.out + first + done, check);
    }
    check.finish();
    panel += matrix.panel_bytes();
  }
}
