#include "model/batch.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "kernels/parallel_kernels.h"
#include "model/experts.h"

namespace moehub {
namespace {

// Lives for one call and is shared by all of a thread's batches, so that it stays in the processor's cache.
struct LayerScratch {
  QuantizedRows normalized;
  Rows<int32_t> products;
  std::vector<Attention> attentions;
  Rows<int32_t> attended;
  QuantizedRows quantized;
};

LayerScratch& thread_scratch() {
  thread_local LayerScratch scratch;
  return scratch;
}

void multiply_rows(const PackedMatrix& matrix, const QuantizedRows& inputs, size_t rows, Rows<int32_t>& out,
                   ThreadPool* pool) {
  out.reshape(rows, matrix.outputs);
  const Product product{matrix, inputs.data(), rows, out[0], out.width()};
  multiply_all({&product, 1}, pool);
}

}  // namespace

Batch::Batch(const ModelConfig& config, ThreadPool* pool)
    : config_(config), pool_(pool), rope_(config.head_size) {}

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

void Batch::attend_and_route(const LayerWeights& weights) {
  const Kernels& kernel = kernels();
  LayerScratch& scratch = thread_scratch();
  const size_t count = rows();
  const uint32_t hidden = config_.hidden;
  residuals_.reshape(count, hidden);
  expert_inputs_.reshape(count, hidden);
  choices_.reshape(count, config_.experts_per_token);

  plan_attention(weights.layer(), scratch.attentions);
  scratch.normalized.reshape(count, hidden);
  for (size_t row = 0; row < count; ++row) {
    kernel.expand(hidden_[row], hidden, residuals_[row]);
    kernel.normalize(residuals_[row], weights.attention_gains_, hidden, scratch.normalized[row]);
  }
  multiply_rows(weights.qkv_, scratch.normalized, count, scratch.products, pool_);
  attend(weights.layer(), scratch.products, scratch.attentions, scratch.attended);

  const uint32_t attended = weights.attention_output_.inputs;
  scratch.quantized.reshape(count, attended);
  for (size_t row = 0; row < count; ++row)
    kernel.quantize(scratch.attended[row], attended, scratch.quantized[row]);
  multiply_rows(weights.attention_output_, scratch.quantized, count, scratch.products, pool_);
  for (size_t row = 0; row < count; ++row) {
    kernel.add_weighted(scratch.products[row], 1 << kWeightBits, hidden, residuals_[row]);
    kernel.normalize(residuals_[row], weights.expert_gains_, hidden, expert_inputs_[row]);
  }

  multiply_rows(weights.router_, expert_inputs_, count, scratch.products, pool_);
  for (size_t row = 0; row < count; ++row) {
    kernel.route(scratch.products[row], config_.experts, {choices_[row], config_.experts_per_token});
  }
}

void Batch::plan_attention(uint32_t layer, std::vector<Attention>& attentions) const {
  const uint32_t reach = config_.attends_to_all(layer) ? UINT32_MAX : config_.window - 1;
  const uint32_t heads = config_.query_heads / config_.kv_heads;
  attentions.resize(rows() * config_.kv_heads);
  auto attention = attentions.begin();
  for (uint32_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head) {
    for (const Place& place : places_) {
      const HeadCache cache = place.cache->head(layer, kv_head);
      cache.prefetch(place.position);
      *attention++ = {.cache = cache,
                      .first = place.position - std::min(place.position, reach),
                      .last = place.position,
                      .heads = heads,
                      .rotation = &place.query_rotation};
    }
  }
  // Each attention fetches the next one's rows; the first one's arrive during the projections.
  if (!attentions.empty()) attentions[0].cache.prefetch_range(attentions[0].first, attentions[0].last);
}

void Batch::attend(uint32_t layer, const Rows<int32_t>& qkv, std::span<Attention> attentions,
                   Rows<int32_t>& attended) {
  const auto make_cache_row = kernels().make_cache_row;
  const size_t size = config_.head_size;
  attended.reshape(rows(), config_.query_heads * size);
  auto attention = attentions.begin();
  for (size_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head) {
    for (size_t row = 0; row < rows(); ++row, ++attention) {
      const int32_t* key = qkv[row] + (config_.query_heads + kv_head) * size;
      const Place& place = places_[row];
      const size_t earlier_rows = place.cache->head_index(layer, kv_head) * place.run_length;
      uint8_t* cache_row = &exports_[place.export_at + earlier_rows * HeadCache::row_bytes(size)];
      make_cache_row(key, key + config_.kv_heads * size, place.key_rotation, size, cache_row);
      attention->cache.write(attention->last, cache_row);
      attention->queries = qkv[row] + kv_head * attention->heads * size;
      attention->out = attended[row] + kv_head * attention->heads * size;
    }
  }
  attend_all(attentions, pool_);
}

void Batch::add_shared_expert(const LayerWeights& weights) {
  run_shared_expert(weights.shared_, {rows(), expert_inputs_, residuals_, pool_});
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
