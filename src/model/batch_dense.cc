// The part of a layer before its experts: attention and the router.

#include <algorithm>

#include "base/wiping.h"
#include "kernels/parallel_kernels.h"
#include "model/batch.h"
#include "model/team_scratch.h"

namespace moehub {
namespace {

// Lives for one run of rows and is shared by all of a thread's batches, so that it stays in the processor's
// cache.
struct Scratch {
  std::vector<HeadCache> heads;
  QuantizedRows normalized;
  Rows<int32_t> qkv;
  std::vector<Attention> attentions;
  Rows<int32_t> attended;
  QuantizedRows quantized;
  Rows<int32_t> products;
};

Scratch& thread_scratch() {
  thread_local ThreadScratch<Scratch> scratch;
  return scratch;
}

void multiply(const Kernels& kernel, const Product& product, ThreadPool* pool) {
  multiply_all(kernel, {&product, 1}, pool);
}

}  // namespace

void Batch::attend_and_route(const LayerWeights& weights) {
  make_room(weights);
  attend_and_route_before(weights, rows());
}

void Batch::make_room(const LayerWeights& weights) {
  const size_t count = rows();
  residuals_.reshape(count, config_.hidden);
  has_received_.assign(count, false);
  expert_inputs_.reshape(count, config_.hidden, config_.expert_outliers);
  if (config_.expert_outliers > 0) mixed_inputs_.reshape(count, config_.hidden);
  choices_.reshape(count, config_.is_dense(weights.layer()) ? 0 : config_.experts_per_token);
}

void Batch::attend_and_route_before(const LayerWeights& weights, size_t first) {
  run_dense_rows(weights, first);
  check_numbers();
}

// Threads take rows all the way if each can afford to read all of a layer's dense weights, since that needs
// the fewest rounds. Otherwise they split each product by outputs, and each step between two products by
// rows.
void Batch::run_dense_rows(const LayerWeights& weights, size_t count) {
  constexpr size_t kSmallLayerBytes = 1 << 20;
  constexpr size_t kLeastSharedRows = 6;
  if (count == 0) return;
  if (dense_bytes_ <= kSmallLayerBytes && count >= kLeastSharedRows &&
      pays_to_share(dense_bytes_, count, pool_)) {
    share_rows(weights, count);
  } else {
    const TeamScratch team(thread_scratch(), pool_ && is_large(weights.qkv_));
    run_dense(weights, {0, count, pool_});
  }
  weights.check_vectors();
}

void Batch::project_from(const LayerWeights& weights, size_t first) {
  make_room(weights);
  projected_.reshape(rows() - first, weights.qkv_.outputs);
  const TeamScratch team(thread_scratch(), pool_ && is_large(weights.qkv_));
  project(weights, {first, rows(), pool_}, projected_[0]);
  weights.check_vectors();
  check_numbers();
}

void Batch::attend_and_route_from(const LayerWeights& weights, size_t first) {
  const TeamScratch team(thread_scratch(), pool_ && is_large(weights.qkv_));
  const RowRun run{first, rows(), pool_};
  route(weights, run, attend(weights, run, projected_[0]));
  weights.check_vectors();
  check_numbers();
}

// In short runs, since cores differ in speed and rows in cost. Rows that share a cache attend only when all
// of them have written to it, which takes a round of its own.
void Batch::share_rows(const LayerWeights& weights, size_t count) {
  constexpr size_t kMostRows = 8;
  constexpr size_t kEnoughTiles = 100;
  const size_t most_rows = (count - 1) / round_up((count - 1) / kMostRows + 1, pool_->threads()) + 1;
  thread_local std::vector<RowRun> thread_runs[2];
  thread_local ThreadScratch<Rows<int32_t>> thread_qkv;
  auto& [together, runs] = thread_runs;
  Rows<int32_t>& qkv = thread_qkv;
  together.clear();
  runs.clear();
  qkv.reshape(count, weights.qkv_.outputs);
  for (size_t row = 0; row < count;) {
    const size_t first = row;
    size_t tiles = 0;
    // A prompt's rows find each other's tiles at hand.
    const size_t enough = places_[first].alone ? kEnoughTiles : 3 * kEnoughTiles;
    do {
      tiles += (config_.attends_to_all(weights.layer()) ? places_[row].position : config_.window) / kTile;
      ++row;
    } while (row < count && places_[row].alone == places_[first].alone && row - first < most_rows &&
             tiles < enough);
    runs.push_back({first, row});
    if (!places_[first].alone) together.push_back(runs.back());
  }

  const auto write = [&, together = std::span(together)](size_t index) {
    project(weights, together[index], qkv[together[index].first]);
  };
  pool_->run(together.size(), std::cref(write));
  const auto finish = [&, runs = std::span(runs)](size_t index) {
    const RowRun run = runs[index];
    if (places_[run.first].alone) return run_dense(weights, run);
    route(weights, run, attend(weights, run, qkv[run.first]));
  };
  pool_->run(runs.size(), std::cref(finish));
}

void Batch::run_dense(const LayerWeights& weights, RowRun run) {
  Rows<int32_t>& qkv = thread_scratch().qkv;
  qkv.reshape(run.size(), weights.qkv_.outputs);
  project(weights, run, qkv[0]);
  route(weights, run, attend(weights, run, qkv[0]));
}

void Batch::fill_caches(const LayerWeights& weights) {
  const TeamScratch team(thread_scratch(), pool_ && is_large(weights.qkv_));
  Rows<int32_t>& qkv = thread_scratch().qkv;
  qkv.reshape(rows(), weights.qkv_.outputs);
  residuals_.reshape(rows(), config_.hidden);
  project(weights, {0, rows(), pool_}, qkv[0]);
  weights.check_vectors();
  check_numbers();
}

// Without its queries and its output.
Attention Batch::attention_of(const LayerWeights& weights, size_t row, uint32_t kv_head) const {
  const uint32_t layer = weights.layer();
  const uint32_t heads = config_.query_heads / config_.kv_heads;
  const uint32_t reach = config_.attends_to_all(layer) ? UINT32_MAX : config_.window - 1;
  const Place& place = places_[row];
  return {.cache = place.cache->head(layer, kv_head),
          .first = place.position - std::min(place.position, reach),
          .last = place.position,
          .heads = heads,
          .rotation = &rotations_[row][0],
          .dithers = config_.dithers_attention_over(std::min(place.position, reach) + 1),
          .sinks = weights.sinks_.data() ? weights.sinks_.data() + kv_head * heads : nullptr};
}

// As far as the rows' keys and values in their caches.
void Batch::project(const LayerWeights& weights, RowRun run, int32_t* qkv) {
  const Kernels& kernel = kernels(config_.arithmetic);
  QuantizedRows& normalized = thread_scratch().normalized;
  std::vector<HeadCache>& heads = thread_scratch().heads;
  normalized.reshape(run.size(), config_.hidden);
  heads.resize(run.size() * config_.kv_heads);
  run.share(2 * config_.hidden, [&](RowRun part, size_t skipped) {
    find_heads(weights, part, &heads[skipped * config_.kv_heads], !run.pool);
    begin_layer(part);
    kernel.normalize(residuals_.view(part.first, part.size()),
                     {weights.attention_gains_.data(), config_.norm_epsilon}, config_.hidden,
                     &normalized[skipped]);
  });
  multiply(kernel, {weights.qkv_, normalized.data(), run.size(), qkv, weights.qkv_.outputs}, run.pool);
  run.share(weights.qkv_.outputs, [&](RowRun part, size_t skipped) {
    write_heads(weights, part, &heads[skipped * config_.kv_heads], qkv + skipped * weights.qkv_.outputs);
  });
}

// Also starts fetching what the rows will write, and if this thread `attends_next`, what the first will read.
void Batch::find_heads(const LayerWeights& weights, RowRun run, HeadCache* heads, bool attends_next) const {
  if (waiting_outputs_ > 0) {
    // Other threads have written them.
    outputs_.prefetch(run.first, run.end);
    residuals_.prefetch(run.first, run.end);
  }
  // In a loop of its own, so that its cache misses overlap.
  for (size_t row = run.first, i = 0; row < run.end; ++row) {
    for (uint32_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head)
      heads[i++] = places_[row].cache->head(weights.layer(), kv_head);
  }
  if (attends_next) {
    // Each attention fetches the next one's rows; the first one's arrive during the product.
    const Attention first = attention_of(weights, run.first, 0);
    first.cache.prefetch_range(first.first, first.last);
  }
  for (size_t row = run.first; row < run.end; ++row, heads += config_.kv_heads) {
    // Four neighbouring positions have the same lines.
    const bool follows =
        row > run.first && caches_[row] == caches_[row - 1] && places_[row].position % 4 != 0;
    for (size_t kv_head = 0; !follows && kv_head < config_.kv_heads; ++kv_head)
      heads[kv_head].prefetch(places_[row].position);
  }
}

// Fills the rows' residuals, and their rotations if this is their first layer.
void Batch::begin_layer(RowRun run) {
  const auto expand = kernels(config_.arithmetic).expand;
  for (size_t row = run.first; row < run.end; ++row) {
    if (Place& place = places_[row]; !place.has_rotations) {
      rope_.at(place.position, rotations_[row][0], rotations_[row][1]);
      place.has_rotations = true;
    }
    if (waiting_outputs_ > 0) {
      outputs_.add_to(row, waiting_outputs_, residuals_[row]);
      compact(row);
    }
    expand(hidden_[row], config_.hidden, residuals_[row]);
  }
}

void Batch::write_heads(const LayerWeights& weights, RowRun run, const HeadCache* heads, int32_t* qkv) {
  const Kernels& kernel = kernels(config_.arithmetic);
  const size_t size = config_.head_size;
  for (size_t row = run.first; row < run.end; ++row, qkv += weights.qkv_.outputs) {
    const Place& place = places_[row];
    if (config_.head_norms) {
      kernel.normalize_heads(qkv, config_.query_heads, size,
                             {weights.head_gains_.data(), config_.norm_epsilon});
      kernel.normalize_heads(qkv + config_.query_heads * size, config_.kv_heads, size,
                             {weights.head_gains_.data() + size, config_.norm_epsilon});
    }
    for (size_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head, ++heads) {
      const int32_t* key = qkv + (config_.query_heads + kv_head) * size;
      const size_t index =
          place.export_at + place.cache->export_index(weights.layer(), kv_head, place.run_length);
      uint8_t* cache_row = &exports_[index * heads->shape.row_bytes()];
      kernel.make_cache_row(key, key + config_.kv_heads * size, rotations_[row][1], heads->shape, cache_row);
      export_parities_[index] = heads->write(place.position, cache_row);
    }
  }
}

// One attention for each KV head and row, so that the rows of a prompt meet the same head in turn.
RowsView Batch::attend(const LayerWeights& weights, RowRun run, const int32_t* qkv) const {
  Scratch& scratch = thread_scratch();
  scratch.attended.reshape(run.size(), weights.attention_output_.inputs);
  scratch.attentions.clear();
  for (uint32_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head) {
    for (size_t i = 0; i < run.size(); ++i) {
      Attention& attention = scratch.attentions.emplace_back(attention_of(weights, run.first + i, kv_head));
      const size_t offset = size_t{kv_head} * attention.heads * config_.head_size;
      attention.queries = qkv + i * weights.qkv_.outputs + offset;
      attention.out = scratch.attended[i] + offset;
    }
  }
  attend_all(kernels(config_.arithmetic), scratch.attentions, run.pool);
  return scratch.attended.view(0, run.size());
}

// From attention's result to the choice of experts.
void Batch::route(const LayerWeights& weights, RowRun run, RowsView attended) {
  const Kernels& kernel = kernels(config_.arithmetic);
  const PackedMatrix& matrix = weights.attention_output_;
  QuantizedRows& quantized = thread_scratch().quantized;
  Rows<int32_t>& products = thread_scratch().products;
  quantized.reshape(run.size(), matrix.inputs);
  products.reshape(run.size(), std::max(matrix.outputs, weights.router_.outputs));
  run.share(matrix.inputs, [&](RowRun part, size_t skipped) {
    kernel.quantize_attended({attended[skipped], part.size(), attended.stride}, matrix.inputs,
                             &quantized[skipped]);
  });
  multiply(kernel, {matrix, quantized.data(), run.size(), products[0], products.width()}, run.pool);
  run.share(4 * config_.hidden, [&](RowRun part, size_t skipped) {
    for (size_t i = 0; i < part.size(); ++i)
      kernel.add_weighted(products[skipped + i], 1 << kWeightBits, config_.hidden,
                          residuals_[part.first + i]);
    choose_experts(weights, part, products[skipped], products.width());
  });
}

// The router has too few outputs to split, so each thread reads all of it for its own rows.
void Batch::choose_experts(const LayerWeights& weights, RowRun run, int32_t* logits, size_t stride) {
  const Kernels& kernel = kernels(config_.arithmetic);
  const auto normalize_into = [&](const QuantizedRows& inputs) {
    kernel.normalize(residuals_.view(run.first, run.size()),
                     {weights.expert_gains_.data(), config_.norm_epsilon}, config_.hidden,
                     &inputs[run.first]);
  };
  normalize_into(dense_inputs());
  if (config_.is_dense(weights.layer())) return;
  if (config_.expert_outliers > 0) normalize_into(expert_inputs_);
  multiply(kernel,
           {weights.router_, &dense_inputs()[run.first], run.size(), logits, stride, OutputKind::kLogits},
           nullptr);
  kernel.route({logits, run.size(), stride},
               {config_.experts, config_.experts_per_token, weights.preferences_.data()},
               choices_[run.first]);
}

}  // namespace moehub
