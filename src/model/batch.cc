#include "model/batch.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace moehub {

Batch::Batch(const ModelConfig& config, ThreadPool* pool)
    : config_(config), pool_(pool), dense_bytes_(LayerWeights::bytes_for(config)), rope_(config.rope()) {}

void Batch::clear() {
  places_.clear();
  caches_.clear();
  export_bytes_ = 0;
}

void Batch::add_rows(SpanCache* cache, uint32_t first_position, uint32_t count, const uint8_t* hidden) {
  MOEHUB_CHECK(count <= cache->slack() && uint64_t{first_position} + count <= cache->capacity());
  cache->place_imported();
  hidden_.reshape(rows() + count, hidden_bytes(config_));
  std::copy_n(hidden, count * hidden_.width(), hidden_[rows()]);
  const size_t earlier = std::ranges::find(caches_, cache) - caches_.begin();
  const bool alone = count == 1 && earlier == rows();
  if (earlier < rows()) places_[earlier].alone = false;
  caches_.resize(rows() + count, cache);
  for (uint32_t i = 0; i < count; ++i) {
    const size_t export_at = export_bytes_ + i * head_row_bytes(config_);
    places_.push_back({cache, first_position + i, count, export_at, alone});
  }
  export_bytes_ += count * cache->row_bytes(true);
  if (exports_.size() < export_bytes_) exports_.resize(export_bytes_);
  rotations_.reshape(rows(), 2);
}

ByteView Batch::cache_rows(size_t row) const {
  const size_t next = row + places_[row].run_length;
  const size_t end = next < rows() ? places_[next].export_at : export_bytes_;
  return ByteView(exports_).first(end).subspan(places_[row].export_at);
}

ExpertRows Batch::expert_rows(const QuantizedRows& inputs) {
  return {config_.arithmetic, config_.gating, rows(), inputs, choices_, residuals_, pool_};
}

void Batch::run_layers(std::span<const LayerWeights> layers, std::span<const ExpertWeights> experts) {
  for (size_t i = 0; i < layers.size(); ++i) {
    attend_and_route(layers[i]);
    const uint32_t layer = layers[i].layer();
    const ExpertWeights* routed = config_.is_dense(layer) ? nullptr : &experts[i];
    // A shared expert runs among the routed ones only if it is like them.
    const bool is_alike = config_.shared_width_in(layer) == config_.expert_width &&
                          config_.expert_bits == 8 && config_.expert_outliers == 0;
    const Expert* shared = is_alike ? layers[i].shared() : nullptr;
    if (shared != layers[i].shared()) add_shared_expert(layers[i]);
    const ExpertRows rows = expert_rows(expert_inputs_);
    if (routed && i + 1 < layers.size() && can_run_side_by_side(*routed, rows)) {
      run_side_by_side(shared, *routed, rows, outputs_);
      waiting_outputs_ = config_.experts_per_token + (shared ? 1 : 0);
    } else {
      run_experts(shared, routed, rows);
      finish_layer();
      waiting_outputs_ = 0;
    }
  }
}

void Batch::add_shared_expert(const LayerWeights& weights) {
  run_experts(weights.shared(), nullptr, expert_rows(dense_inputs()));
}

void Batch::add_experts(const ExpertWeights& weights) {
  if (!config_.is_dense(weights.layer())) run_experts(nullptr, &weights, expert_rows(expert_inputs_));
}

ByteView Batch::expert_input(size_t row) const {
  return {reinterpret_cast<const uint8_t*>(expert_inputs_[row].values), expert_input_bytes(config_)};
}

void Batch::add_partial(size_t row, ByteView partial) {
  MOEHUB_CHECK(row < rows() && partial.size() == partial_bytes(config_));
  kernels(config_.arithmetic).add_partial(partial.data(), config_.hidden, residuals_[row]);
}

void Batch::finish_layer() { compact(0, rows()); }

void Batch::compact(size_t first, size_t end) {
  const auto compact_row = kernels(config_.arithmetic).compact;
  for (size_t row = first; row < end; ++row) compact_row(residuals_[row], config_.hidden, hidden_[row]);
}

ExpertBatch::ExpertBatch(const ModelConfig& config, ThreadPool* pool) : config_(config), pool_(pool) {}

void ExpertBatch::clear() { rows_ = 0; }

void ExpertBatch::add_row(ByteView input, std::span<const Choice> choices) {
  MOEHUB_CHECK(input.size() == expert_input_bytes(config_) && choices.size() <= config_.experts_per_token);
  const size_t row = rows_++;
  inputs_.reshape(rows_, config_.hidden, config_.expert_outliers);
  std::memcpy(inputs_[row].values, input.data(), input.size());
  kernels(config_.arithmetic).restore_scales(config_.hidden, inputs_[row]);

  constexpr Choice kNobody{UINT16_MAX, 0};
  choices_.reshape(rows_, config_.experts_per_token);
  std::fill(std::ranges::copy(choices, choices_[row]).out, choices_[rows_], kNobody);
  totals_.reshape(rows_, config_.hidden);
  std::fill_n(totals_[row], config_.hidden, 0);
}

void ExpertBatch::run(const ExpertWeights& weights) {
  if (!config_.is_dense(weights.layer()))
    run_experts(nullptr, &weights,
                {config_.arithmetic, config_.gating, rows_, inputs_, choices_, totals_, pool_});
  const auto store_partial = kernels(config_.arithmetic).store_partial;
  partials_.reshape(rows_, partial_bytes(config_));
  for (size_t row = 0; row < rows_; ++row) store_partial(totals_[row], config_.hidden, partials_[row]);
}

}  // namespace moehub
