#include "model/latent_attention.h"

#include <algorithm>

#include "base/check.h"
#include "kernels/latent_rows.h"
#include "kernels/parallel_kernels.h"
#include "model/latent_steps.h"

namespace moehub {
namespace {

// Enough to pay for reading the matrices. Each takes up to a megabyte of scratch.
constexpr size_t kRowsAtOnce = 64;

struct LatentScratch {
  QuantizedRows query_latents;
  Rows<int32_t> queries;
  // These three are by head and then row, so that each head's rows make a product.
  QuantizedRows plain_queries;
  Rows<int32_t> folded;  // and later the weighted latents
  QuantizedRows quantized;

  std::vector<Product> products;
  std::vector<latent::RowQueries> row_queries;
  std::vector<latent::Row> rows;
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
    latent::RowQueries& own = scratch_.row_queries[row];
    own.folded.reshape(heads(), config_.latent.cached);
    own.rotated.reshape(heads(), 2 * config_.head_size);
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

  void attend() {
    scratch_.rows.clear();
    for (size_t i = 0; const LatentRow& row : rows_) {
      scratch_.rows.push_back({row.cache, row.position, &scratch_.row_queries[i],
                               selects(row) ? row.selection : nullptr, scratch_.folded[slot(0, i)]});
      ++i;
    }
    if (rows_[0].cache.shape.has_index_key) latent::select(chain_, scratch_.rows, config_.index.count);
    // Otherwise its span began at a layer without an index.
    for (const latent::Row& row : scratch_.rows)
      MOEHUB_CHECK(!row.selection || row.selection->size() == config_.index.count);
    latent::attend(chain_, scratch_.rows, rows_.size() * config_.latent.cached);
    each(heads() * rows_.size(), config_.latent.cached, [&](size_t index) { quantize_slot(index); });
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
