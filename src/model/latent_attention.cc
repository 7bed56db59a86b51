#include "model/latent_attention.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "kernels/latent_chunks.h"
#include "kernels/parallel_kernels.h"
#include "model/latent_steps.h"

namespace moehub {
namespace {

// Enough to pay for reading the matrices. Each takes up to a megabyte of scratch.
constexpr size_t kRowsAtOnce = 64;
// Their sums are folded while they are still in the processor's caches.
constexpr size_t kChunksForAThread = 4;

struct RowQueries {
  latent::HeadVectors folded;
  latent::HeadVectors rotated;
  latent::HeadVectors index;
  latent::Values index_weights;
};

// Up to kChunkRows of the positions that a row reads.
struct RowChunk {
  uint32_t row = 0;
  uint32_t first = 0;
  uint32_t count = 0;
};

struct LatentScratch {
  QuantizedRows query_latents;
  Rows<int32_t> queries;
  // These three are by head and then row, so that each head's rows make a product.
  QuantizedRows plain_queries;
  Rows<int32_t> folded;  // and later the weighted latents
  QuantizedRows quantized;

  std::vector<Product> products;
  std::vector<RowQueries> row_queries;
  std::vector<RowChunk> chunks;
  std::vector<size_t> starts;  // of each row's chunks, and then their end
  Rows<int64_t> ranks;         // by chunk, as the last two are
  Rows<ChunkTotal> totals;
  Rows<int32_t> sums;
};

// Takes up to kRowsAtOnce rows through the steps. Each step ends before the next begins.
class LatentPass {
 public:
  LatentPass(const ModelConfig& config, const LatentWeights& weights, std::span<const LatentRow> rows,
             Chain& chain)
      : config_(config), weights_(weights), rows_(rows), chain_(chain) {}

  void run(int32_t* out) {
    make_queries();
    fold_queries();
    if (rows_[0].cache.shape.has_index_key) select();
    attend();
    multiply_heads(weights_.unfold, scratch_.quantized, weights_.unfold.outputs,
                   [&](size_t head) { return out + head * config_.latent.value; });
  }

 private:
  size_t heads() const { return config_.query_heads; }
  size_t slot(size_t head, size_t row) const { return head * rows_.size() + row; }
  bool selects(const LatentRow& row) const {
    return config_.index.count > 0 && row.position >= config_.index.count;
  }

  // `work` is about how many values a task goes over.
  void each(size_t count, size_t work, const auto& task) const {
    chain_.each_row(count, work, [&](size_t first, size_t end) {
      for (size_t index = first; index < end; ++index) task(index);
    });
    chain_.finish();
  }

  void make_queries() {
    const PackedMatrix& matrix = weights_.queries;
    scratch_.query_latents.reshape(rows_.size(), matrix.inputs);
    scratch_.queries.reshape(rows_.size(), matrix.outputs);
    each(rows_.size(), 2 * matrix.inputs, [&](size_t row) {
      kernel_.normalize({rows_[row].latents}, {weights_.query_gains.data(), config_.norm_epsilon},
                        matrix.inputs, &scratch_.query_latents[row]);
    });
    const Product product{matrix, scratch_.query_latents.data(), rows_.size(), scratch_.queries[0],
                          matrix.outputs};
    multiply(chain_, kernel_, {&product, 1});
    chain_.finish();
  }

  // Each head's rows of `inputs` meet that head's share of the matrix. `out_of` gives its first row's
  // outputs.
  void multiply_heads(const PackedMatrix& matrix, const QuantizedRows& inputs, size_t out_stride,
                      const auto& out_of) {
    const uint32_t outputs = matrix.outputs / heads();
    scratch_.products.clear();
    for (size_t head = 0; head < heads(); ++head) {
      scratch_.products.push_back({matrix.slice(head * outputs, outputs), &inputs[slot(head, 0)],
                                   rows_.size(), out_of(head), out_stride});
    }
    multiply(chain_, kernel_, scratch_.products);
    chain_.finish();
  }

  void fold_queries() {
    const LatentSizes& sizes = config_.latent;
    const size_t slots = heads() * rows_.size();
    scratch_.plain_queries.reshape(slots, sizes.plain_key);
    scratch_.folded.reshape(slots, sizes.cached);
    scratch_.quantized.reshape(slots, sizes.cached);
    each(heads(), rows_.size() * sizes.plain_key, [&](size_t head) {
      const int32_t* const first = scratch_.queries[0] + LatentSteps::start_of_head(config_, head);
      kernel_.quantize_attended({first, rows_.size(), scratch_.queries.width()}, sizes.plain_key,
                                &scratch_.plain_queries[slot(head, 0)]);
    });
    multiply_heads(weights_.fold, scratch_.plain_queries, sizes.cached,
                   [&](size_t head) { return scratch_.folded[slot(head, 0)]; });
    if (scratch_.row_queries.size() < rows_.size()) scratch_.row_queries.resize(rows_.size());
    each(rows_.size(), heads() * sizes.cached, [&](size_t row) { finish_queries(row); });
  }

  void finish_queries(size_t row) {
    const LatentSteps steps(config_, rows_[row].position);
    RowQueries& own = scratch_.row_queries[row];
    own.folded.reshape(heads(), config_.latent.cached);
    own.rotated.reshape(heads(), config_.head_size);
    for (size_t head = 0; head < heads(); ++head) {
      own.folded.set(head, quantize_slot(slot(head, row)));
      own.rotated.set(head, steps.rotated_query(scratch_.queries[row], head));
    }
    if (!rows_[row].cache.shape.has_index_key || !selects(rows_[row])) return;
    const std::vector<latent::Quantized> queries = steps.index_queries(scratch_.queries[row]);
    own.index.reshape(queries.size(), latent::kIndexSize);
    for (size_t head = 0; head < queries.size(); ++head) own.index.set(head, queries[head]);
    own.index_weights = latent::index_weights(queries, steps.votes(rows_[row].latents));
  }

  QuantizedRow quantize_slot(size_t index) const {
    kernel_.quantize_attended({scratch_.folded[index]}, config_.latent.cached, &scratch_.quantized[index]);
    return scratch_.quantized[index];
  }

  // Cuts the `count_of(row)` positions of each row into chunks, and calls `step` whenever those of some whole
  // rows are enough for all threads. It gets the first of these rows, and their number.
  void in_waves(const auto& count_of, const auto& step) {
    const size_t enough = kChunksForAThread * chain_.threads();
    for (uint32_t row = 0; row < rows_.size();) {
      const uint32_t first_row = row;
      scratch_.chunks.clear();
      scratch_.starts.assign(1, 0);
      for (; row < rows_.size() && scratch_.chunks.size() < enough; ++row) {
        const uint32_t count = count_of(rows_[row]);
        for (uint32_t first = 0; first < count; first += kChunkRows)
          scratch_.chunks.push_back({row, first, std::min(count - first, kChunkRows)});
        scratch_.starts.push_back(scratch_.chunks.size());
      }
      step(first_row, row - first_row);
    }
  }

  void select() {
    const auto count_of = [&](const LatentRow& row) { return selects(row) ? row.position + 1 : 0; };
    in_waves(count_of, [&](size_t first_row, size_t rows) {
      scratch_.ranks.reshape(scratch_.chunks.size(), kChunkRows);
      each(scratch_.chunks.size(), kChunkRows * latent::kIndexSize, [&](size_t index) {
        const auto [row, first, count] = scratch_.chunks[index];
        const RowQueries& own = scratch_.row_queries[row];
        latent::rank_chunk(own.index, own.index_weights, rows_[row].cache, first,
                           {scratch_.ranks[index], count});
      });
      each(rows, 8 * config_.index.count, [&](size_t index) {
        const LatentRow& row = rows_[first_row + index];
        if (!selects(row)) return;
        latent::select({scratch_.ranks[scratch_.starts[index]], count_of(row)}, config_.index.count,
                       *row.selection);
      });
    });
  }

  void attend() {
    const size_t size = config_.latent.cached;
    const auto count_of = [&](const LatentRow& row) {
      if (!selects(row)) return row.position + 1;
      // Otherwise its span began at a layer without an index.
      MOEHUB_CHECK(row.selection->size() == config_.index.count);
      return config_.index.count;
    };
    in_waves(count_of, [&](size_t first_row, size_t rows) {
      const size_t chunks = scratch_.chunks.size();
      scratch_.totals.reshape(chunks, heads());
      scratch_.sums.reshape(chunks, heads() * size);
      each(chunks, kChunkRows * size, [&](size_t index) { attend_to_chunk(index); });
      each(rows * heads(), size * (chunks / rows + 1), [&](size_t index) {
        const size_t row = index / heads();
        const size_t head = index % heads();
        whole_row::ChunkFolder folder(size);
        for (size_t chunk = scratch_.starts[row]; chunk < scratch_.starts[row + 1]; ++chunk)
          folder.add(scratch_.totals[chunk][head], scratch_.sums[chunk] + head * size);
        folder.write(scratch_.folded[slot(head, first_row + row)]);
        quantize_slot(slot(head, first_row + row));
      });
    });
  }

  void attend_to_chunk(size_t index) {
    const auto [row, first, count] = scratch_.chunks[index];
    uint32_t neighbours[kChunkRows];
    std::iota(neighbours, neighbours + count, first);
    const uint32_t* const positions = selects(rows_[row]) ? &(*rows_[row].selection)[first] : neighbours;
    const RowQueries& own = scratch_.row_queries[row];
    latent::attend_to_chunk(own.folded, own.rotated, rows_[row].cache, {positions, count},
                            scratch_.totals[index], scratch_.sums[index]);
  }

  const ModelConfig& config_;
  const LatentWeights& weights_;
  const Kernels& kernel_ = kernels(Arithmetic::kWholeRow);
  std::span<const LatentRow> rows_;
  Chain& chain_;
  LatentScratch& scratch_ = chain_.scratch<LatentScratch>();
};

}  // namespace

uint8_t remember_latent(const ModelConfig& config, const LatentWeights& weights, const LatentRow& row,
                        uint8_t* exported) {
  const LatentGains gains{weights.latent_gains.data(), weights.index_gains.data(), weights.index_bias.data()};
  write_latent_row(LatentSteps(config, row.position).remembered(row.latents, gains), exported);
  return row.cache.write(row.position, exported);
}

void attend_latent(Chain& chain, const ModelConfig& config, const LatentWeights& weights,
                   std::span<const LatentRow> rows, int32_t* out) {
  // Its steps must not be fused with earlier ones, which write the caches.
  chain.finish();
  for (size_t first = 0; first < rows.size(); first += kRowsAtOnce) {
    LatentPass(config, weights, rows.subspan(first, std::min(kRowsAtOnce, rows.size() - first)), chain)
        .run(out + first * weights.unfold.outputs);
  }
}

}  // namespace moehub
