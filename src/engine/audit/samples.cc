#include "engine/audit/samples.h"

#include <cstring>

#include <fmt/core.h>
#include <xxhash.h>

#include "engine/audit/sample_tray.h"
#include "kernels/parallel_kernels.h"
#include "plan/cost_model.h"
#include "protocol/experts.h"

namespace moehub {
namespace {

// A larger message would hold up the steps behind it on its link.
constexpr size_t kMostContextBytes = 1 << 20;

using Weights = std::span<const std::shared_ptr<const PartWeights>>;

template <typename T>
ByteView bytes_in(std::span<const T> values) {
  return {reinterpret_cast<const uint8_t*>(values.data()), values.size_bytes()};
}

Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

std::optional<std::minstd_rand> take_turn(const EngineContext& context, SampleKind kind) {
  return context.samples->take_turn(kind, context.clock.now());
}

// The positions before `position` that it attends to.
uint32_t reach_of(const ModelConfig& config, uint32_t layer, uint32_t position) {
  return config.attends_to_all(layer) ? position : std::min(position, config.window - 1);
}

bool calls_experts(const EngineContext& context, uint32_t layer) {
  return !context.layout.shards.empty() && !context.config.is_dense(layer);
}

// All that leaves a layer: its hidden state, its cache row, and its call to remote experts.
uint64_t digest_of_layer(const EngineContext& context, const Batch& batch, size_t row, SpanCache& cache,
                         uint32_t layer, uint32_t position) {
  Bytes all = copy_of(batch.hidden(row));
  cache.export_layer(layer, position, position + 1, all);
  if (calls_experts(context, layer)) {
    for (const ByteView more : {batch.expert_input(row), bytes_in(batch.choices(row))})
      all.insert(all.end(), more.begin(), more.end());
  }
  return digest_of(all);
}

std::optional<uint64_t> repeat_layer(const EngineContext& context, const WorkSample& sample,
                                     const PartWeights& weights) {
  const ModelConfig& config = context.config;
  const auto own = std::ranges::find(weights.layers, sample.layer, &LayerWeights::layer);
  if (own == weights.layers.end() || !config.may_begin_span(sample.layer) ||
      sample.position >= config.context_limit || sample.input.size() != hidden_bytes(config) ||
      (!sample.received.empty() && sample.received.size() != config.hidden))
    return std::nullopt;
  SpanCache cache(config, sample.layer, 1, sample.position + 1);
  const uint32_t from = sample.position - reach_of(config, sample.layer, sample.position);
  if (!cache.import_rows(from, sample.position, true, seal(sample.context))) return std::nullopt;
  Batch batch(config, nullptr);
  batch.add_rows(&cache, sample.position, 1, sample.input.data());
  if (weights.experts.empty()) {
    batch.attend_and_route(*own);
    batch.add_shared_expert(*own);
    batch.set_received(0, sample.received);
    batch.finish_layer();
  } else {
    batch.run_layers({&*own, 1}, {&weights.experts[own - weights.layers.begin()], 1});
  }
  context.samples->show(SampleKind::kLayer, 1, 1, [&](size_t row) { return batch.hidden(row); });
  return digest_of_layer(context, batch, 0, cache, sample.layer, sample.position);
}

std::optional<uint64_t> repeat_experts(const EngineContext& context, const WorkSample& sample,
                                       Weights weights) {
  std::vector<const ExpertWeights*> shards;
  for (const auto& part : weights) {
    const auto own = std::ranges::find(part->experts, sample.layer, &ExpertWeights::layer);
    if (own != part->experts.end()) shards.push_back(&*own);
  }
  const auto is_held = [&](Choice choice) {
    return std::ranges::count_if(shards, [&](const auto* it) { return it->holds(choice.expert); }) == 1;
  };
  if (sample.input.size() != expert_input_bytes(context.config) || sample.choices.empty() ||
      sample.choices.size() > context.config.experts_per_token ||
      !std::ranges::all_of(sample.choices, is_held))
    return std::nullopt;
  ExpertBatch batch(context.config, nullptr, reply_sizes(context.config, context.layout));
  batch.add_row(sample.input, sample.choices);
  batch.run(shards);
  context.samples->show(SampleKind::kExperts, 1, 1, [&](size_t row) { return batch.partial(row); });
  return digest_of(batch.partial(0));
}

bool is_a_draw(const WorkSample& sample, const ModelConfig& config) {
  const Extras extras = sample.extras.value_or(Extras());
  const Steering steering{
      .repetition_penalty = extras.repetition_penalty, .biases = extras.biases, .allowed = sample.mask};
  return sample.input.size() == hidden_bytes(config) && steering.suits({0, config.vocabulary}) &&
         sample.prompt_length <= sample.position &&
         (!has_penalties(extras) || sample.text.size() == sample.position) &&
         std::ranges::all_of(sample.text, [&](Token token) { return token < config.vocabulary; });
}

std::optional<uint64_t> repeat_draw(const EngineContext& context, const WorkSample& sample,
                                    const PartWeights& weights) {
  if (!weights.drawing || !is_a_draw(sample, context.config)) return std::nullopt;
  const Draw draw{
      sample.input,
      sample.sampling,
      sample.position,
      {sample.extras ? &*sample.extras : nullptr, sample.text, sample.prompt_length, sample.mask}};
  Sampler sampler;
  Token token = 0;
  sampler.next_tokens(weights.drawing->head, {&draw, 1}, {&token, 1});
  context.samples->show(SampleKind::kDraw, 1, 1, [&](size_t) { return bytes_in(sampler.entry(0).last(1)); });
  return digest_of(bytes_in(sampler.entry(0)));
}

std::optional<uint64_t> repeat_logits(const EngineContext& context, const WorkSample& sample,
                                      const PartWeights& weights) {
  const ModelConfig& config = context.config;
  if (sample.input.size() != head_input_bytes(config) || !weights.head.ids().contains(sample.ids) ||
      sample.ids.count == 0 || sample.ids.first % IdRange::kUnit != 0)
    return std::nullopt;
  const Kernels& kernel = kernels(config.arithmetic);
  QuantizedRows input;
  input.reshape(1, config.hidden);
  std::memcpy(input[0].values, sample.input.data(), sample.input.size());
  kernel.restore_scales(config.hidden, input[0]);
  Rows<int32_t> logits;
  logits.reshape(1, logit_row_width(sample.ids));
  const Product product{
      weights.head.rows(sample.ids), input.data(), 1, logits[0], logits.width(), OutputKind::kLogits};
  multiply_all(kernel, std::array{product}, nullptr);
  const ByteView output = bytes_in<int32_t>({logits[0], sample.ids.count});
  context.samples->show(SampleKind::kLogits, 1, 1, [&](size_t) { return output; });
  return digest_of(output);
}

}  // namespace

bool LayerSampling::begin(PartId span) {
  cache_ = nullptr;
  const auto dice = context_.samples ? take_turn(context_, SampleKind::kLayer) : std::nullopt;
  if (!dice) return false;
  dice_ = *dice;
  span_ = span;
  rows_offered_ = 0;
  layer_ = context_.layout.spans[span].first_layer + dice_() % context_.layout.spans[span].layer_count;
  // Any other reads what an earlier layer has selected.
  while (!context_.config.may_begin_span(layer_)) --layer_;
  return true;
}

void LayerSampling::offer(SpanCache* cache, size_t first_row, uint32_t position, uint32_t rows) {
  const uint32_t index = dice_() % rows;
  const size_t bytes = reach_of(context_.config, layer_, position + index) * cache->row_shape(layer_).bytes();
  if (bytes > kMostContextBytes) return;
  rows_offered_ += rows;
  if (dice_() % rows_offered_ >= rows) return;
  cache_ = cache;
  row_ = first_row + index;
  position_ = position + index;
}

uint32_t LayerSampling::layers_at_once(uint32_t layer, uint32_t most) const {
  return cache_ ? std::clamp(layer_ - layer, 1U, most) : most;
}

void LayerSampling::before(const Batch& batch, uint32_t layer) {
  if (!cache_ || layer != layer_) return;
  input_ = copy_of(batch.hidden(row_));
  const std::span<const int32_t> received = batch.received(row_);
  received_.assign(received.begin(), received.end());
}

bool LayerSampling::looks_at(uint32_t layer) const {
  return (cache_ && layer == layer_) || (context_.samples && context_.samples->is_tampered_with());
}

void LayerSampling::after(const Batch& batch, uint32_t layer, uint32_t layers) {
  if (!context_.samples) return;
  context_.samples->show(SampleKind::kLayer, layers, batch.rows(),
                         [&](size_t row) { return batch.hidden(row); });
  if (!cache_ || layer != layer_) return;
  const Micros began = context_.clock.now();
  SpanCache& cache = *std::exchange(cache_, nullptr);
  WorkSample sample{.kind = SampleKind::kLayer,
                    .parts = {span_},
                    .layer = layer,
                    .position = position_,
                    .input = std::move(input_),
                    .received = std::move(received_)};
  cache.export_layer(layer, position_ - reach_of(context_.config, layer, position_), position_,
                     sample.context);
  const uint64_t result = digest_of_layer(context_, batch, row_, cache, layer, position_);
  context_.samples->add({std::move(sample), result, context_.clock.now() - began});
}

void sample_experts(const EngineContext& context, uint32_t layer, const ExpertBatch& batch) {
  if (!context.samples) return;
  context.samples->show(SampleKind::kExperts, 1, batch.rows(),
                        [&](size_t row) { return batch.partial(row); });
  auto dice = take_turn(context, SampleKind::kExperts);
  if (!dice) return;
  const size_t row = (*dice)() % batch.rows();
  WorkSample sample{.kind = SampleKind::kExperts, .layer = layer, .input = copy_of(batch.input(row))};
  std::ranges::copy_if(batch.choices(row), std::back_inserter(sample.choices),
                       [&](Choice choice) { return choice.expert < context.config.experts; });
  for (PartId part = context.layout.spans.size(); part < context.layout.part_count(); ++part) {
    const Shard& shard = context.layout.shard(part);
    if (layer - shard.first_layer < shard.layer_count &&
        std::ranges::any_of(sample.choices, [&](Choice choice) { return shard.has(choice.expert); }))
      sample.parts.push_back(part);
  }
  context.samples->add({std::move(sample), digest_of(batch.partial(row))});
}

void sample_draws(const EngineContext& context, std::span<const Draw> draws, const Sampler& sampler) {
  if (!context.samples || draws.empty()) return;
  context.samples->show(SampleKind::kDraw, 1, draws.size(),
                        [&](size_t row) { return bytes_in(sampler.entry(row).last(1)); });
  auto dice = take_turn(context, SampleKind::kDraw);
  if (!dice) return;
  size_t row = (*dice)() % draws.size();
  while (!draws[row].steered.guessed.empty()) --row;
  const auto& [extras, text, prompt_length, mask, guessed] = draws[row].steered;
  WorkSample sample{.kind = SampleKind::kDraw,
                    .parts = {static_cast<PartId>(context.layout.spans.size() - 1)},
                    .position = draws[row].position,
                    .input = copy_of(draws[row].hidden),
                    .sampling = draws[row].sampling,
                    .prompt_length = prompt_length,
                    .mask = {mask.begin(), mask.end()}};
  if (extras) sample.extras = *extras;
  if (extras && has_penalties(*extras)) sample.text.assign(text.begin(), text.begin() + sample.position);
  context.samples->add({std::move(sample), digest_of(bytes_in(sampler.entry(row)))});
}

void sample_logits(const EngineContext& context, PartId span, IdRange ids, const QuantizedRows& inputs,
                   size_t rows, const int32_t* logits, size_t stride) {
  if (!context.samples || rows == 0) return;
  const auto output_of = [&](size_t row) { return bytes_in<int32_t>({logits + row * stride, ids.count}); };
  context.samples->show(SampleKind::kLogits, 1, rows, output_of);
  auto dice = take_turn(context, SampleKind::kLogits);
  if (!dice) return;
  const size_t row = (*dice)() % rows;
  const ByteView input = bytes_in<int8_t>({inputs[row].values, head_input_bytes(context.config)});
  context.samples->add({{.kind = SampleKind::kLogits, .parts = {span}, .input = copy_of(input), .ids = ids},
                        digest_of(output_of(row))});
}

uint64_t digest_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::optional<uint64_t> repeat(const EngineContext& context, const WorkSample& sample, Weights weights) {
  if (weights.empty()) return std::nullopt;
  switch (sample.kind) {
    case SampleKind::kLayer:
      return repeat_layer(context, sample, *weights[0]);
    case SampleKind::kExperts:
      return repeat_experts(context, sample, weights);
    case SampleKind::kDraw:
      return repeat_draw(context, sample, *weights[0]);
    case SampleKind::kLogits:
      return repeat_logits(context, sample, *weights[0]);
  }
  return std::nullopt;
}

std::string describe_work(const WorkSample& sample) {
  if (sample.kind == SampleKind::kLayer) return fmt::format("layer {}", sample.layer);
  if (sample.kind == SampleKind::kExperts) return fmt::format("the experts of layer {}", sample.layer);
  return sample.kind == SampleKind::kDraw ? "a token's draw" : "the output head";
}

}  // namespace moehub
