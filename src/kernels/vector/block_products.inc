// Products with a scale a block, over staged rows, with any Multiplier. Each block's sums pass through
// memory, so this pays only where the Multiplier is faster than dot_quads().

constexpr size_t kMostRowsByBlocks = 32;

template <typename Multiplier>
void stage_blocks(const PackedMatrix& matrix, std::span<const QuantizedRow> rows, StagedRows& staged) {
  const auto same = [&](Vec bytes) __attribute__((always_inline)) { return bytes; };
  const auto stage_scales = [&](const QuantizedRow& row, RowGroup& group, size_t index) {
    for (size_t block = 0; block < matrix.inputs / kBlockSize; ++block)
      group.scales[group.place(block, index)] = row.blocks[block];
  };
  stage_groups<Multiplier, MatrixForm::kByBlocks>(rows, matrix.inputs, kMostRowsByBlocks, staged, same,
                                                  stage_scales);
}

// `lookahead` may be null.
template <typename Multiplier>
void multiply_group(Multiplier& multiplier, const Strip panel, const RowGroup& group,
                    const Lookahead* lookahead, int32_t* out, size_t out_stride) {
  const size_t rows = group.count;
  const uint32_t blocks = panel.inputs / kBlockSize;
  const int headroom = ceil_log2(blocks);
  int tops[kMostRowsByBlocks] = {};
  for (uint32_t block = 0; block < blocks; ++block) {
    const BlockScale* const scales = &group.scales[group.place(block, 0)];
    for (size_t row = 0; row < rows; ++row)
      tops[row] = std::max(tops[row], scales[row].exponent >> kRanges.step_bits);
  }
  alignas(kCacheLine) PanelSums sums[2][kMostRowsByBlocks];
  alignas(kCacheLine) PanelSums totals[kMostRowsByBlocks];
  std::memset(totals, 0, rows * sizeof *totals);
  const auto run_of = [&](uint32_t block) { return BlockRun{panel.weights + block * kBlockBytes, block, 1, true}; };
  // A block is finished only when the next has been begun, since tiles' sums are long in coming.
  for (uint32_t next = 0; next <= blocks; ++next) {
    Fetcher fetcher;
    if (next < blocks) {
      BlockRun run = run_of(next);
      if (lookahead) run.fetcher = lookahead->while_reading(run.weights, kBlockBytes);
      if (Multiplier::kOutrunsVectors && next > 0) fetcher = run.fetcher.split().in_steps(rows);
      multiplier.multiply(run, group, sums[next % 2]);
    }
    if (next == 0) continue;
    PanelSums* const ready = sums[(next - 1) % 2];
    add_extras(run_of(next - 1), group, ready);
    const BlockScale* const scales = &group.scales[group.place(next - 1, 0)];
    for (size_t row = 0; row < rows; ++row) {
      fetcher.step();
      const auto [exponent, correction] = scales[row];
      const int top = tops[row];
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) totals[row][v] +=
          align(ready[row][v] + correction, exponent, top, headroom);
    }
  }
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
  const StagedRows& rows = staged_rows_of(product, stage_blocks<Multiplier>);
  const Lookahead lookahead(matrix, upcoming, fetch_distance<Multiplier>(product.row_count));
  Multiplier multiplier(rows);
  for (uint32_t first = 0; first < matrix.outputs; first += kPanelOutputs) {
    const uint8_t* const header = matrix.slice(first, kPanelOutputs).data;
    lookahead.while_reading(header, PackedMatrix::kScaleBytes).step();
    const Strip panel{.weights = header + PackedMatrix::kScaleBytes,
                      .scales = header,
                      .inputs = matrix.inputs,
                      .gives_logits = product.output == OutputKind::kLogits};
    int32_t* out = product.out + first;
    const Lookahead* fetching = &lookahead;
    for (const RowGroup& group : rows.groups()) {
      multiply_group(multiplier, panel, group, std::exchange(fetching, nullptr), out, product.out_stride);
      out += group.count * product.out_stride;
    }
  }
}

template <typename Multiplier>
bool pays_to_stage(const PackedMatrix& matrix, size_t rows) {
  return matrix.inputs % kBlockSize == 0 && Multiplier::beats_quads(kArithmetic, matrix.inputs, rows);
}

template <typename Multiplier>
void stage_by_blocks(const PackedMatrix& matrix, std::span<const QuantizedRow> rows, StagedRows& staged) {
  staged.copy(rows, matrix.inputs);
  if (pays_to_stage<Multiplier>(matrix, rows.size())) stage_blocks<Multiplier>(matrix, rows, staged);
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
  if (staged_outputs > 0) multiply_staged<Multiplier>(part, upcoming);
  if (staged_outputs == matrix.outputs) return;
  part.matrix = matrix.slice(staged_outputs, matrix.outputs);
  part.out += staged_outputs;
  if (product.staged) part.rows = std::exchange(part.staged, nullptr)->copies();
  InPlace(part, upcoming);
}
