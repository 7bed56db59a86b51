#include "model/batch.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "kernels/parallel_kernels.h"

namespace moehub {

Batch::Batch(const ModelConfig& config, ThreadPool* pool)
    : config_(config), pool_(pool), dense_bytes_(LayerWeights::bytes_for(config)), rope_(config.rope()) {}

void Batch::clear() {
  places_.clear();
  caches_.clear();
  has_received_.clear();
  exports_end_ = {};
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
  for (uint32_t i = 0; i < count; ++i)
    places_.push_back({cache, first_position + i, count, i, exports_end_, alone});
  exports_end_.index += count * cache->heads();
  exports_end_.offset += count * cache->row_bytes(true);
  if (export_parities_.size() < exports_end_.index) export_parities_.resize(exports_end_.index);
  if (exports_.size() < exports_end_.offset) exports_.resize(exports_end_.offset);
  rotations_.reshape(rows(), 2);
  if (config_.index.count == 0) return;
  if (selections_.size() < rows()) selections_.resize(rows());
  for (size_t row = rows() - count; row < rows(); ++row) selections_[row].clear();
}

void Batch::drop_rows_from(size_t first) {
  exports_end_ = places_[first].run_export;
  places_.resize(first);
  caches_.resize(first);
}

SealedRows Batch::cache_rows(size_t row) const {
  const size_t next = row + places_[row].run_length;
  return exported(places_[row].run_export, next < rows() ? places_[next].run_export : exports_end_);
}

SealedRows Batch::cache_rows(size_t row, uint32_t layer) const {
  const Place& place = places_[row];
  return exported(export_of(place, layer, 0), export_of(place, layer, config_.kv_heads));
}

SealedRows Batch::exported(ExportMark first, ExportMark end) const {
  return {ByteView(exports_).first(end.offset).subspan(first.offset),
          byte_parity(parity_of(export_parities_.data() + first.index, end.index - first.index))};
}

ExpertRows Batch::expert_rows(const QuantizedRows& inputs, size_t first, size_t end) {
  return {config_, std::min(end, rows()) - first, inputs.data() + first, choices_[first], residuals_[first]};
}

// The team stops only where the experts are chosen, since their steps cannot be listed before that.
void Batch::run_layers(std::span<const LayerWeights> layers, std::span<const ExpertWeights> experts) {
  Chain chain(pool_);
  for (size_t i = 0; i < layers.size(); ++i) {
    make_room(layers[i]);
    run_dense_rows(chain, layers[i], rows());
    const uint32_t layer = layers[i].layer();
    const ExpertWeights* routed = config_.is_dense(layer) ? nullptr : &experts[i];
    // A shared expert runs among the routed ones only if it is like them.
    const bool is_alike = config_.shared_width_in(layer) == config_.expert_width &&
                          config_.expert_bits == 8 && config_.expert_outliers == 0;
    const Expert* shared = is_alike ? layers[i].shared() : nullptr;
    if (shared != layers[i].shared()) {
      run_experts(chain, layers[i].shared(), nullptr, expert_rows(dense_inputs()));
      chain.finish();
    }
    run_experts(chain, shared, routed, expert_rows(expert_inputs_));
    compact_rows(chain);
  }
  chain.finish();
  check_numbers();
}

// Those that all layers share. Each step after which rows may leave ends with it.
void Batch::check_numbers() const {
  config_.check();
  check_tables();
}

void Batch::add_shared_expert(const LayerWeights& weights, size_t first_row, size_t end_row) {
  Chain chain(pool_);
  run_experts(chain, weights.shared(), nullptr, expert_rows(dense_inputs(), first_row, end_row));
  chain.finish();
}

void Batch::add_experts(const ExpertWeights& weights) {
  if (config_.is_dense(weights.layer())) return;
  Chain chain(pool_);
  run_experts(chain, nullptr, &weights, expert_rows(expert_inputs_));
  chain.finish();
}

ByteView Batch::expert_input(size_t row) const {
  return {reinterpret_cast<const uint8_t*>(expert_inputs_[row].values), expert_input_bytes(config_)};
}

void Batch::add_partials(std::span<const Partial> partials) {
  received_.reshape(places_.size(), config_.hidden);
  share_row_step(partials.size(), config_.hidden, pool_, [&](size_t first, size_t end) {
    for (size_t i = first; i < end; ++i) {
      const uint32_t row = partials[i].row;
      MOEHUB_CHECK(row < has_received_.size());
      if (!std::exchange(has_received_[row], true)) std::fill_n(received_[row], config_.hidden, 0);
      add_partial_to(config_, partials[i], received_[row]);
    }
  });
}

std::span<const int32_t> Batch::received(size_t row) const {
  if (row >= has_received_.size() || !has_received_[row]) return {};
  return {received_[row], config_.hidden};
}

void Batch::set_received(size_t row, std::span<const int32_t> sum) {
  received_.reshape(places_.size(), config_.hidden);
  has_received_[row] = !sum.empty();
  std::ranges::copy(sum, received_[row]);
}

void Batch::finish_layer() {
  Chain chain(pool_);
  compact_rows(chain);
  chain.finish();
  check_numbers();
}

void Batch::finish_and_attend(const LayerWeights& weights) {
  make_room(weights);
  Chain chain(pool_);
  compact_rows(chain);
  run_dense_rows(chain, weights, rows());
  check_numbers();
}

void Batch::compact_rows(Chain& chain) {
  // A wide partial is plain 32-bit sums.
  const auto add = kernels(Arithmetic::kWide).add_partial;
  const auto compact = kernels(config_.arithmetic).compact;
  chain.each_row(rows(), config_.hidden, [this, add, compact](size_t first, size_t end) {
    for (size_t row = first; row < end; ++row) {
      if (has_received_[row] && std::exchange(has_received_[row], false))
        add(reinterpret_cast<const uint8_t*>(received_[row]), config_.hidden, residuals_[row]);
      compact(residuals_[row], config_.hidden, hidden_[row]);
    }
  });
}

ExpertBatch::ExpertBatch(const ModelConfig& config, ThreadPool* pool, PartialSizes sizes)
    : config_(config), pool_(pool), sizes_(sizes) {}

void ExpertBatch::clear() {
  sources_.clear();
  starts_.resize(1);
}

void ExpertBatch::add_row(ByteView input, std::span<const Choice> choices) {
  MOEHUB_CHECK(input.size() == expert_input_bytes(config_) && choices.size() <= config_.experts_per_token);
  constexpr Choice kNobody{UINT16_MAX, 0};
  sources_.push_back(input.data());
  choices_.reshape(rows(), config_.experts_per_token);
  std::fill(std::ranges::copy(choices, choices_[rows() - 1]).out, choices_[rows()], kNobody);
  if (sizes_.is_single_output(choices.size())) choices_[rows() - 1]->weight = 1 << kWeightBits;
  starts_.push_back(starts_.back() + sizes_.bytes(choices.size()));
}

void ExpertBatch::run(ExpertShards shards) {
  const auto restore_scales = kernels(config_.arithmetic).restore_scales;
  totals_.reshape(rows(), config_.hidden);
  partials_.reshape(starts_.back(), 1);
  if (config_.is_dense(shards.front()->layer())) return std::fill(partials_[0], partials_[starts_.back()], 0);
  Chain chain(pool_);
  const QuantizedRow* inputs = nullptr;
  if (config_.is_whole_row()) {
    // Such rows need nothing beside their bytes, so they are read where they are.
    auto& views = chain.scratch<std::vector<QuantizedRow>>();
    views.resize(rows());
    std::ranges::transform(sources_, views.begin(), [&](const uint8_t* source) {
      return QuantizedRow{reinterpret_cast<int8_t*>(const_cast<uint8_t*>(source)), nullptr,
                          config_.expert_outliers};
    });
    inputs = views.data();
  } else {
    inputs_.reshape(rows(), config_.hidden, config_.expert_outliers);
    inputs = inputs_.data();
    chain.each_row(rows(), config_.hidden / 2, [this, restore_scales](size_t first, size_t end) {
      for (size_t row = first; row < end; ++row) {
        std::memcpy(inputs_[row].values, sources_[row], expert_input_bytes(config_));
        restore_scales(config_.hidden, inputs_[row]);
      }
    });
  }
  sum_experts(chain, shards, {config_, rows(), inputs, choices_[0], totals_[0]}, starts_.data(),
              partials_[0]);
  chain.finish();
  config_.check();
  check_tables();
}

}  // namespace moehub
