#include "model/reference.h"

#include <fmt/format.h>

#include "base/check.h"
#include "model/hidden.h"
#include "model/reference_weights.h"

namespace moehub {
namespace {

using plain::Values;
using plain::ValueView;

constexpr int32_t kWholeWeight = 1 << kWeightBits;

// One token on its way through the layers.
template <typename Steps>
struct Pass {
  const ModelConfig& config;
  ReferenceWeights& model;
  Steps& steps;
  uint32_t position;
  Rotation query_rotation{};
  Rotation key_rotation{};

  Result<> run_layer(uint32_t layer, Bytes& hidden) {
    return model.layer(layer).and_then([&](const auto& weights) {
      Values residual = steps.expand(hidden);
      plain::add_weighted(attention(layer, *weights, residual), kWholeWeight, residual);
      return add_experts(layer, *weights, residual).map([&] { hidden = steps.compact(residual); });
    });
  }

  Values attention(uint32_t layer, const ReferenceWeights::Layer& weights, ValueView residual) {
    const Values qkv = steps.multiply(
        weights.qkv, steps.quantize(steps.normalize(residual, weights.attention_gains.data())));
    const auto head = [&](size_t index) {
      return ValueView(qkv).subspan(index * config.head_size, config.head_size);
    };
    // A query's or a key's.
    const auto rotated_head = [&](size_t index) {
      const bool is_key = index >= config.query_heads;
      const Rotation& rotation = is_key ? key_rotation : query_rotation;
      if (!weights.head_gains) return steps.rotate(head(index), rotation);
      return steps.rotate(steps.normalize(head(index), &(*weights.head_gains)[is_key ? config.head_size : 0]),
                          rotation);
    };
    const size_t first_head = size_t{layer} * config.kv_heads;
    for (uint32_t kv = 0; kv < config.kv_heads; ++kv)
      steps.remember(first_head + kv, rotated_head(config.query_heads + kv),
                     head(config.query_heads + config.kv_heads + kv));
    const uint32_t first =
        config.attends_to_all(layer) ? 0 : position - std::min(position, config.window - 1);
    Values attended;
    attended.reserve(size_t{config.query_heads} * config.head_size);
    for (uint32_t query = 0; query < config.query_heads; ++query) {
      const Values out =
          steps.attend(first_head + query / (config.query_heads / config.kv_heads), rotated_head(query),
                       first, position, weights.sinks ? &(*weights.sinks)[query] : nullptr);
      attended.insert(attended.end(), out.begin(), out.end());
    }
    return steps.multiply(weights.attention_output, steps.quantize_attended(attended));
  }

  Result<> add_experts(uint32_t layer, const ReferenceWeights::Layer& weights, Values& residual) const {
    const Values normalized = steps.normalize(residual, weights.expert_gains.data());
    auto input = steps.quantize(normalized);
    const auto add = [&](const ReferenceWeights::Expert& expert, uint32_t outliers, int32_t weight) {
      const Values gated = steps.swiglu(steps.multiply(expert.gate_up, input));
      plain::add_weighted(steps.multiply(expert.down, steps.quantize(gated, outliers), OutputKind::kExpert),
                          weight, residual);
    };
    if (weights.shared) add(*weights.shared, 0, kWholeWeight);
    if (config.is_dense(layer)) return {};
    const std::vector<Choice> choices =
        plain::route(steps.multiply(weights.router, input, OutputKind::kLogits), config.experts_per_token,
                     weights.preferences ? ValueView(*weights.preferences) : ValueView());
    if (config.expert_outliers > 0) input = steps.quantize(normalized, config.expert_outliers);
    for (const Choice& choice : choices) {
      const auto expert = model.expert(layer, choice.expert);
      if (!expert) return tl::unexpected(expert.error());
      add(**expert, config.expert_outliers, choice.weight);
    }
    return {};
  }
};

}  // namespace

ReferenceModel::ReferenceModel(const TensorSource& source, size_t memory_limit)
    : config_(source.config()), weights_(std::make_unique<ReferenceWeights>(source, memory_limit)) {}

ReferenceModel::~ReferenceModel() = default;

ReferenceStream::ReferenceStream(const ReferenceModel& model)
    : model_(&model),
      steps_(model.config().is_whole_row() ? Steps(StepsByWholeRows(model.config()))
                                           : StepsByBlocks(model.config())),
      rope_(model.config().rope()) {}

Result<> ReferenceStream::feed(Token token) {
  const ModelConfig& config = model_->config();
  if (token >= config.vocabulary) {
    return fail(fmt::format("token {} is outside the vocabulary of {}", token, config.vocabulary));
  }
  if (length_ == config.context_limit) return fail(fmt::format("the context limit is {} tokens", length_));
  const auto head = model_->weights_->head();
  if (!head) return tl::unexpected(head.error());
  hidden_ = (*head)->embedding.hidden(token);
  const auto run_layers = [&]<typename Own>(Own& steps) {
    Pass<Own> pass{config, *model_->weights_, steps, length_++};
    rope_.at(pass.position, pass.query_rotation, pass.key_rotation);
    Result<> outcome;
    for (uint32_t layer = 0; outcome && layer < config.layers; ++layer)
      outcome = pass.run_layer(layer, hidden_);
    return outcome;
  };
  return std::visit(run_layers, steps_);
}

Result<std::vector<int32_t>> ReferenceStream::logits() const {
  MOEHUB_CHECK(length_ > 0);
  return model_->weights_->head().map([this](const auto& head) {
    const auto multiply = [&](const auto& steps) {
      const Values normalized = steps.normalize(steps.expand(hidden_), head->gains.data());
      return steps.multiply(head->output, steps.quantize(normalized), OutputKind::kLogits);
    };
    return std::visit(multiply, steps_);
  });
}

Result<Token> ReferenceStream::next_token(const Sampling& sampling) const {
  return logits().map([&](const Values& values) { return plain::sample(values, sampling, length_); });
}

uint64_t ReferenceStream::checksum() const { return hidden_checksum(hidden_); }

}  // namespace moehub
