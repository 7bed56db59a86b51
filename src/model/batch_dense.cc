// The part of a layer before its experts: attention and the router.

#include <algorithm>
#include <atomic>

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

// Threads split the rows if each can afford to read all of a layer's dense weights, since then the steps
// between the products are shared too. Otherwise they split each product.
void Batch::attend_and_route(const LayerWeights& weights) {
  constexpr size_t kSmallLayerBytes = 1 << 20;
  constexpr size_t kLeastSharedRows = 6;
  const size_t count = rows();
  if (count == 0) return;
  residuals_.reshape(count, config_.hidden);
  expert_inputs_.reshape(count, config_.hidden, config_.expert_outliers);
  if (config_.expert_outliers > 0) mixed_inputs_.reshape(count, config_.hidden);
  choices_.reshape(count, config_.is_dense(weights.layer()) ? 0 : config_.experts_per_token);
  if (dense_bytes_ <= kSmallLayerBytes && count >= kLeastSharedRows &&
      pays_to_share(dense_bytes_, count, pool_))
    return share_rows(weights);
  const TeamScratch team(thread_scratch(), pool_ && is_large(weights.qkv_));
  run_dense(weights, {0, count, pool_});
}

// In one round of short runs, since cores differ in speed and rows in cost. Rows that share a cache attend
// only when all of them have written to it, so their two halves come first and last.
void Batch::share_rows(const LayerWeights& weights) {
  constexpr size_t kMostRows = 6;
  constexpr size_t kEnoughTiles = 100;
  const size_t most_rows = std::min(kMostRows, (rows() - 1) / pool_->threads() + 1);
  thread_local std::vector<RowRun> thread_runs[2];
  thread_local ThreadScratch<Rows<int32_t>> thread_qkv;
  auto& [together, alone] = thread_runs;
  Rows<int32_t>& qkv = thread_qkv;
  together.clear();
  alone.clear();
  qkv.reshape(rows(), weights.qkv_.outputs);
  for (size_t row = 0; row < rows();) {
    const size_t first = row;
    size_t tiles = 0;
    // A prompt's rows find each other's tiles at hand.
    const size_t enough = places_[first].alone ? kEnoughTiles : 3 * kEnoughTiles;
    do {
      tiles += (config_.attends_to_all(weights.layer()) ? places_[row].position : config_.window) / kTile;
      ++row;
    } while (row < rows() && places_[row].alone == places_[first].alone && row - first < most_rows &&
             tiles < enough);
    (places_[first].alone ? alone : together).push_back({first, row});
  }

  alignas(kCacheLine) std::atomic<uint32_t> unwritten = together.size();
  const auto task = [&, together = std::span(together), alone = std::span(alone)](size_t index) {
    if (index < together.size()) {
      project(weights, together[index], qkv[together[index].first]);
      if (--unwritten == 0) unwritten.notify_all();
    } else if (index - together.size() < alone.size()) {
      run_dense(weights, alone[index - together.size()]);
    } else {
      const RowRun run = together[index - together.size() - alone.size()];
      await_zero(unwritten);
      attend(weights, run, qkv[run.first]);
      route(weights, run);
    }
  };
  pool_->run(2 * together.size() + alone.size(), std::cref(task));
}

void Batch::run_dense(const LayerWeights& weights, RowRun run) {
  Rows<int32_t>& qkv = thread_scratch().qkv;
  qkv.reshape(run.size(), weights.qkv_.outputs);
  project(weights, run, qkv[0]);
  attend(weights, run, qkv[0]);
  route(weights, run);
}

void Batch::fill_caches(const LayerWeights& weights) {
  const TeamScratch team(thread_scratch(), pool_ && is_large(weights.qkv_));
  Rows<int32_t>& qkv = thread_scratch().qkv;
  qkv.reshape(rows(), weights.qkv_.outputs);
  residuals_.reshape(rows(), config_.hidden);
  project(weights, {0, rows(), pool_}, qkv[0]);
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
          .sinks = weights.sinks_ ? weights.sinks_ + kv_head * heads : nullptr};
}

// As far as the rows' keys and values in their caches.
void Batch::project(const LayerWeights& weights, RowRun run, int32_t* qkv) {
  const Kernels& kernel = kernels(config_.arithmetic);
  const size_t size = config_.head_size;
  const uint32_t layer = weights.layer();
  QuantizedRows& normalized = thread_scratch().normalized;
  normalized.reshape(run.size(), config_.hidden);
  if (waiting_outputs_ > 0) {
    // Other threads have written them.
    outputs_.prefetch(run.first, run.end);
    residuals_.prefetch(run.first, run.end);
  }
  // In a loop of its own, so that its cache misses overlap.
  std::vector<HeadCache>& heads = thread_scratch().heads;
  heads.clear();
  for (size_t row = run.first; row < run.end; ++row) {
    for (uint32_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head)
      heads.push_back(places_[row].cache->head(layer, kv_head));
  }
  const auto head = [&](size_t row, size_t kv_head) {
    return heads[(row - run.first) * config_.kv_heads + kv_head];
  };
  // Each attention fetches the next one's rows; the first one's arrive during the product.
  const Attention first = attention_of(weights, run.first, 0);
  first.cache.prefetch_range(first.first, first.last);
  for (size_t row = run.first; row < run.end; ++row) {
    // Four neighbouring positions have the same lines.
    const bool follows =
        row > run.first && caches_[row] == caches_[row - 1] && places_[row].position % 4 != 0;
    for (size_t kv_head = 0; !follows && kv_head < config_.kv_heads; ++kv_head)
      head(row, kv_head).prefetch(places_[row].position);
    if (Place& place = places_[row]; !place.has_rotations) {
      rope_.at(place.position, rotations_[row][0], rotations_[row][1]);
      place.has_rotations = true;
    }
    if (waiting_outputs_ > 0) {
      outputs_.add_to(row, waiting_outputs_, residuals_[row]);
      compact(row, row + 1);
    }
    kernel.expand(hidden_[row], config_.hidden, residuals_[row]);
  }
  kernel.normalize(residuals_.view(run.first, run.size()), {weights.attention_gains_, config_.norm_epsilon},
                   config_.hidden, normalized.data());
  multiply(kernel, {weights.qkv_, normalized.data(), run.size(), qkv, weights.qkv_.outputs}, run.pool);
  for (size_t row = run.first; row < run.end; ++row, qkv += weights.qkv_.outputs) {
    const Place& place = places_[row];
    if (config_.head_norms) {
      kernel.normalize_heads(qkv, config_.query_heads, size, {weights.head_gains_, config_.norm_epsilon});
      kernel.normalize_heads(qkv + config_.query_heads * size, config_.kv_heads, size,
                             {weights.head_gains_ + size, config_.norm_epsilon});
    }
    for (size_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head) {
      const int32_t* key = qkv + (config_.query_heads + kv_head) * size;
      uint8_t* cache_row =
          &exports_[place.export_at + place.cache->export_offset(layer, kv_head, place.run_length)];
      kernel.make_cache_row(key, key + config_.kv_heads * size, rotations_[row][1], head(row, kv_head).shape,
                            cache_row);
      head(row, kv_head).write(place.position, cache_row);
    }
  }
}

// One attention for each KV head and row, so that the rows of a prompt meet the same head in turn.
void Batch::attend(const LayerWeights& weights, RowRun run, const int32_t* qkv) const {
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
}

// From the result of this thread's last attend() to the choice of experts.
void Batch::route(const LayerWeights& weights, RowRun run) {
  const Kernels& kernel = kernels(config_.arithmetic);
  Scratch& scratch = thread_scratch();
  Rows<int32_t>& products = scratch.products;
  scratch.quantized.reshape(run.size(), weights.attention_output_.inputs);
  products.reshape(run.size(), std::max(weights.attention_output_.outputs, weights.router_.outputs));
  kernel.quantize_attended(scratch.attended.view(0, run.size()), weights.attention_output_.inputs,
                           scratch.quantized.data());
  multiply(kernel,
           {weights.attention_output_, scratch.quantized.data(), run.size(), products[0], products.width()},
           run.pool);
  for (size_t row = run.first; row < run.end; ++row)
    kernel.add_weighted(products[row - run.first], 1 << kWeightBits, config_.hidden, residuals_[row]);
  const auto normalize_into = [&](const QuantizedRows& inputs) {
    kernel.normalize(residuals_.view(run.first, run.size()), {weights.expert_gains_, config_.norm_epsilon},
                     config_.hidden, &inputs[run.first]);
  };
  normalize_into(dense_inputs());
  if (config_.is_dense(weights.layer())) return;
  if (config_.expert_outliers > 0) normalize_into(expert_inputs_);
  multiply(kernel,
           {weights.router_, &dense_inputs()[run.first], run.size(), products[0], products.width(),
            OutputKind::kLogits},
           run.pool);
  kernel.route(products.view(0, run.size()),
               {config_.experts, config_.experts_per_token, weights.preferences_}, choices_[run.first]);
}

}  // namespace moehub
