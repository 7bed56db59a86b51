#include "model/batch.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "kernels/parallel_kernels.h"
#include "model/experts.h"

namespace moehub {

// Lives for one call and is shared by all of a thread's batches, so that it stays in the processor's cache.
struct Batch::Scratch {
  QuantizedRows normalized;
  Rows<int32_t> qkv;
  std::vector<Attention> attentions;
  Rows<int32_t> attended;
  QuantizedRows quantized;
  Rows<int32_t> products;
};

// Rows [first, end), and the pool that may share their products.
struct Batch::RowRun {
  size_t first = 0;
  size_t end = 0;
  ThreadPool* pool = nullptr;

  void multiply(const PackedMatrix& matrix, const QuantizedRows& inputs, Rows<int32_t>& out) const {
    const Product product{matrix, inputs.data() + first, end - first, out[first], out.width()};
    multiply_all({&product, 1}, pool);
  }
};

Batch::Batch(const ModelConfig& config, ThreadPool* pool)
    : config_(config), pool_(pool), dense_bytes_(LayerWeights::bytes_for(config)), rope_(config.head_size) {}

void Batch::clear() {
  places_.clear();
  exports_.clear();
}

void Batch::add_rows(SpanCache* cache, uint32_t first_position, uint32_t count, const uint8_t* hidden) {
  MOEHUB_CHECK(count <= kRingSlack && uint64_t{first_position} + count <= cache->capacity());
  cache->place_imported();
  hidden_.reshape(rows() + count, hidden_bytes(config_));
  std::copy_n(hidden, count * hidden_.width(), hidden_[rows()]);
  for (uint32_t i = 0; i < count; ++i) {
    const size_t export_at = exports_.size() + i * HeadCache::row_bytes(config_.head_size);
    Place& place = places_.emplace_back(Place{cache, first_position + i, count, export_at, {}, {}});
    rope_.at(place.position, place.query_rotation, place.key_rotation);
  }
  exports_.resize(exports_.size() + count * cache->row_bytes(true));
}

ByteView Batch::cache_rows(size_t row) const {
  const size_t next = row + places_[row].run_length;
  const size_t end = next < rows() ? places_[next].export_at : exports_.size();
  return ByteView(exports_).first(end).subspan(places_[row].export_at);
}

// Threads split the rows if each can afford to read all of a layer's dense weights, since then the steps
// between the products are shared too. Otherwise they split each product.
void Batch::share_rows(const auto& work) {
  constexpr size_t kSmallLayerBytes = 1 << 20;
  constexpr size_t kLeastRows = 3;
  const size_t count = rows();
  if (dense_bytes_ > kSmallLayerBytes || count < 2 * kLeastRows || !pays_to_share(dense_bytes_, count, pool_))
    return work(RowRun{0, count, pool_});
  const size_t tasks = std::min(pool_->threads(), count / kLeastRows);
  const auto task = [&](size_t index) { work(RowRun{count * index / tasks, count * (index + 1) / tasks}); };
  pool_->run(tasks, std::cref(task));
}

void Batch::attend_and_route(const LayerWeights& weights) {
  thread_local Scratch thread_scratch;
  Scratch& scratch = thread_scratch;
  const size_t count = rows();
  residuals_.reshape(count, config_.hidden);
  expert_inputs_.reshape(count, config_.hidden);
  choices_.reshape(count, config_.experts_per_token);
  scratch.normalized.reshape(count, config_.hidden);
  scratch.qkv.reshape(count, weights.qkv_.outputs);
  scratch.attended.reshape(count, weights.attention_output_.inputs);
  scratch.quantized.reshape(count, weights.attention_output_.inputs);
  scratch.products.reshape(count, std::max(weights.attention_output_.outputs, weights.router_.outputs));

  plan_attention(weights.layer(), scratch);
  share_rows([&](RowRun run) { project(weights, run, scratch); });
  attend_all(scratch.attentions, pool_);
  share_rows([&](RowRun run) { route(weights, run, scratch); });
}

void Batch::plan_attention(uint32_t layer, Scratch& scratch) const {
  const uint32_t reach = config_.attends_to_all(layer) ? UINT32_MAX : config_.window - 1;
  const uint32_t heads = config_.query_heads / config_.kv_heads;
  scratch.attentions.resize(rows() * config_.kv_heads);
  auto attention = scratch.attentions.begin();
  for (uint32_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head) {
    const size_t offset = size_t{kv_head} * heads * config_.head_size;
    for (size_t row = 0; row < rows(); ++row) {
      const Place& place = places_[row];
      *attention++ = {.cache = place.cache->head(layer, kv_head),
                      .first = place.position - std::min(place.position, reach),
                      .last = place.position,
                      .heads = heads,
                      .queries = scratch.qkv[row] + offset,
                      .rotation = &place.query_rotation,
                      .out = scratch.attended[row] + offset};
    }
  }
}

// As far as the rows' keys and values in their caches.
void Batch::project(const LayerWeights& weights, RowRun run, Scratch& scratch) {
  if (run.first == run.end) return;
  const Kernels& kernel = kernels();
  const size_t size = config_.head_size;
  // Each attention fetches the next one's rows; the first one's arrive during the product.
  const Attention& first = scratch.attentions[run.first];
  first.cache.prefetch_range(first.first, first.last);
  for (size_t row = run.first; row < run.end; ++row) {
    for (size_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head)
      scratch.attentions[kv_head * rows() + row].cache.prefetch(places_[row].position);
    kernel.expand(hidden_[row], config_.hidden, residuals_[row]);
    kernel.normalize(residuals_[row], weights.attention_gains_, config_.hidden, scratch.normalized[row]);
  }
  run.multiply(weights.qkv_, scratch.normalized, scratch.qkv);
  for (size_t row = run.first; row < run.end; ++row) {
    const Place& place = places_[row];
    for (size_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head) {
      const int32_t* key = scratch.qkv[row] + (config_.query_heads + kv_head) * size;
      uint8_t* cache_row =
          &exports_[place.export_at + place.cache->export_offset(weights.layer(), kv_head, place.run_length)];
      kernel.make_cache_row(key, key + config_.kv_heads * size, place.key_rotation, size, cache_row);
      scratch.attentions[kv_head * rows() + row].cache.write(place.position, cache_row);
    }
  }
}

// From the attention's result to the choice of experts.
void Batch::route(const LayerWeights& weights, RowRun run, Scratch& scratch) {
  const Kernels& kernel = kernels();
  for (size_t row = run.first; row < run.end; ++row)
    kernel.quantize(scratch.attended[row], weights.attention_output_.inputs, scratch.quantized[row]);
  run.multiply(weights.attention_output_, scratch.quantized, scratch.products);
  for (size_t row = run.first; row < run.end; ++row) {
    kernel.add_weighted(scratch.products[row], 1 << kWeightBits, config_.hidden, residuals_[row]);
    kernel.normalize(residuals_[row], weights.expert_gains_, config_.hidden, expert_inputs_[row]);
  }
  run.multiply(weights.router_, expert_inputs_, scratch.products);
  for (size_t row = run.first; row < run.end; ++row)
    kernel.route(scratch.products[row], config_.experts, {choices_[row], config_.experts_per_token});
}

void Batch::add_shared_expert(const LayerWeights& weights) {
  share_rows([&](RowRun run) {
    run_shared_expert(weights.shared_, run.first,
                      {run.end - run.first, expert_inputs_, residuals_, run.pool});
  });
}

void Batch::add_experts(const ExpertWeights& weights) {
  run_routed_experts(weights, choices_, {rows(), expert_inputs_, residuals_, pool_});
}

ByteView Batch::expert_input(size_t row) const {
  return {reinterpret_cast<const uint8_t*>(expert_inputs_[row].values), expert_input_bytes(config_)};
}

void Batch::add_partial(size_t row, ByteView partial) {
  MOEHUB_CHECK(row < rows() && partial.size() == partial_bytes(config_));
  kernels().add_partial(partial.data(), config_.hidden, residuals_[row]);
}

void Batch::finish_layer() {
  const auto compact = kernels().compact;
  for (size_t row = 0; row < rows(); ++row) compact(residuals_[row], config_.hidden, hidden_[row]);
}

ExpertBatch::ExpertBatch(const ModelConfig& config, ThreadPool* pool) : config_(config), pool_(pool) {}

void ExpertBatch::clear() { rows_ = 0; }

void ExpertBatch::add_row(ByteView input, std::span<const Choice> choices) {
  MOEHUB_CHECK(input.size() == expert_input_bytes(config_) && choices.size() <= config_.experts_per_token);
  const size_t row = rows_++;
  inputs_.reshape(rows_, config_.hidden);
  std::memcpy(inputs_[row].values, input.data(), input.size());
  kernels().restore_scales(config_.hidden, inputs_[row]);

  constexpr Choice kNobody{UINT16_MAX, 0};
  choices_.reshape(rows_, config_.experts_per_token);
  std::fill(std::ranges::copy(choices, choices_[row]).out, choices_[rows_], kNobody);
  totals_.reshape(rows_, config_.hidden);
  std::fill_n(totals_[row], config_.hidden, 0);
}

void ExpertBatch::run(const ExpertWeights& weights) {
  run_routed_experts(weights, choices_, {rows_, inputs_, totals_, pool_});
  const auto store_partial = kernels().store_partial;
  partials_.reshape(rows_, partial_bytes(config_));
  for (size_t row = 0; row < rows_; ++row) store_partial(totals_[row], config_.hidden, partials_[row]);
}

}  // namespace moehub
