// Products with a scale a block, over staged rows, with any Multiplier that is faster than dot_quads().

template <typename Multiplier>
void stage_blocks(const PackedMatrix& matrix, std::span<const QuantizedRow> rows, StagedRows& staged) {
  const auto same = [&](const int8_t* block, size_t i) __attribute__((always_inline)) { return load(block + i); };
  const auto stage_scales = [&](const QuantizedRow& row, RowGroup& group, size_t index) {
    int32_t largest = 0;
    for (size_t block = 0; block < matrix.inputs / kBlockSize; ++block) {
      group.scales[group.place(block, index)] = row.blocks[block];
      largest = std::max(largest, row.blocks[block].exponent);
    }
    group.tops[index] = largest >> kRanges.step_bits;
  };
  stage_groups<Multiplier, MatrixForm::kByBlocks>(rows, matrix, kMostRowsByBlocks, staged, same,
                                                  stage_scales);
}

// `lookahead` and the panel's check may be null.
template <typename Multiplier>
void multiply_group(Multiplier& multiplier, const Strip panel, const RowGroup& group,
                    const Lookahead* lookahead, int32_t* out, size_t out_stride) {
  const size_t rows = group.count;
  const uint32_t blocks = panel.inputs / kBlockSize;
  const int headroom = ceil_log2(blocks);
  const int32_t* const tops = group.tops.data();
  const BlockScale* const scales = group.scales.data();
  alignas(kCacheLine) PanelSums totals[kMostRowsByBlocks];
  std::memset(totals, 0, rows * sizeof *totals);
  const auto add = [&](size_t place, size_t row, const PanelSums& sums) __attribute__((always_inline)) {
    const auto [exponent, correction] = scales[place];
    const int top = tops[row];
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) totals[row][v] +=
        align(sums[v] + (Multiplier::kNeedsCorrections ? correction : 0), exponent, top, headroom);
  };
  multiplier.multiply_each_block(panel.weights, blocks, group, lookahead, panel.check, add);
  for (size_t row = 0; row < rows; ++row, out += out_stride) {
    const int top = tops[row];
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v)
        store(rescale(totals[row][v], panel, v, top, headroom), out + v * kLanes);
  }
}

// The matrix has whole panels and whole blocks.
template <typename Multiplier>
void multiply_staged(const Product& product, const uint8_t* upcoming) {
  const PackedMatrix& matrix = product.matrix;
  if (product.row_count == 0) return;
  const StagedRows& rows = staged_rows_of(product, stage_blocks<Multiplier>);
  const Lookahead lookahead(matrix, upcoming, kBlockBytes + kPrefetchBytes);
  Multiplier multiplier(rows);
  for (uint32_t first = 0; first < matrix.outputs; first += kPanelOutputs) {
    const uint8_t* const header = matrix.slice(first, kPanelOutputs).data;
    lookahead.while_reading(header, kBlockHeaderBytes).step();
    Strip panel{.weights = header + kBlockHeaderBytes,
                .scales = header,
                .inputs = matrix.inputs,
                .gives_logits = product.output == OutputKind::kLogits};
    PanelCheck check(header, MatrixForm::kByBlocks);
    int32_t* out = product.out + first;
    const Lookahead* fetching = &lookahead;
    for (const RowGroup& group : rows.groups()) {
      if (&group == &rows.groups().back()) panel.check = &check;
      multiply_group(multiplier, panel, group, std::exchange(fetching, nullptr), out, product.out_stride);
      out += group.count * product.out_stride;
    }
    check.finish();
  }
}

template <typename Multiplier>
bool pays_to_stage(const PackedMatrix& matrix, size_t rows) {
  return matrix.inputs % kBlockSize == 0 && Multiplier::beats_quads(matrix.inputs, rows);
}

template <typename Multiplier>
void stage_by_blocks(const PackedMatrix& matrix, std::span<const QuantizedRow> rows, StagedRows& staged) {
  const bool pays = pays_to_stage<Multiplier>(matrix, rows.size());
  if (!pays || matrix.outputs % kPanelOutputs != 0) staged.copy(rows, matrix.inputs);
  if (pays) stage_blocks<Multiplier>(matrix, rows, staged);
}

// `InPlace` takes the products that are not worth staging, and any narrow last panel.
template <typename Multiplier, auto InPlace>
void multiply_by_blocks(const Product& product, const uint8_t* upcoming) {
  const PackedMatrix& matrix = product.matrix;
  const uint32_t staged_outputs =
      pays_to_stage<Multiplier>(matrix, product.row_count) ? matrix.outputs / kPanelOutputs * kPanelOutputs : 0;
  if (staged_outputs == 0 && !product.staged) return InPlace(product, upcoming);
  Product part = product;
  part.matrix = matrix.slice(0, staged_outputs);
  if constexpr (Multiplier::beats_quads(UINT32_MAX, SIZE_MAX)) {
    if (staged_outputs > 0) multiply_staged<Multiplier>(part, upcoming);
  }
  if (staged_outputs == matrix.outputs) return;
  part.matrix = matrix.slice(staged_outputs, matrix.outputs);
  part.out += staged_outputs;
  if (product.staged) part.rows = std::exchange(part.staged, nullptr)->copies();
  InPlace(part, upcoming);
}
