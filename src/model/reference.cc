#include "model/reference.h"

#include <fmt/format.h>

#include "base/check.h"
#include "model/hidden.h"
#include "model/reference_weights.h"

namespace moehub {
namespace {

using plain::Quantized;
using plain::Values;
using plain::ValueView;

constexpr int32_t kWholeWeight = 1 << kWeightBits;

Values multiply(const plain::Steps& steps, const Matrix& matrix, const Quantized& input) {
  return steps.multiply(matrix.weights, matrix.scales, input);
}

Values logits_of(const plain::Steps& steps, const Matrix& matrix, const Quantized& input) {
  return steps.multiply(matrix.weights, matrix.scales, input, true);
}

Values run_expert(const plain::Steps& steps, const ReferenceWeights::Expert& expert, const Quantized& input) {
  return multiply(steps, expert.down, steps.quantize(steps.swiglu(multiply(steps, expert.gate_up, input))));
}

}  // namespace

ReferenceModel::ReferenceModel(const TensorSource& source, size_t memory_limit)
    : config_(source.config()), weights_(std::make_unique<ReferenceWeights>(source, memory_limit)) {}

ReferenceModel::~ReferenceModel() = default;

ReferenceStream::ReferenceStream(const ReferenceModel& model)
    : model_(&model),
      steps_(model.config().arithmetic),
      rope_(model.config().arithmetic, model.config().head_size, model.config().rope_base),
      histories_(model.config().layers, std::vector<plain::History>(model.config().kv_heads)) {}

Result<> ReferenceStream::feed(Token token) {
  const ModelConfig& config = model_->config();
  if (token >= config.vocabulary) {
    return fail(fmt::format("token {} is outside the vocabulary of {}", token, config.vocabulary));
  }
  if (length_ == config.context_limit) return fail(fmt::format("the context limit is {} tokens", length_));
  const auto head = model_->weights_->head();
  if (!head) return tl::unexpected(head.error());
  const Matrix& embedding = (*head)->embedding;
  hidden_ = steps_.embed(std::span(embedding.weights).subspan(size_t{token} * config.hidden, config.hidden),
                         embedding.scales[token]);

  Rotation query_rotation{};
  Rotation key_rotation{};
  rope_.at(length_++, query_rotation, key_rotation);
  for (uint32_t layer = 0; layer < config.layers; ++layer) {
    if (auto ran = run_layer(layer, query_rotation, key_rotation); !ran) return ran;
  }
  return {};
}

Result<> ReferenceStream::run_layer(uint32_t layer, const Rotation& query_rotation,
                                    const Rotation& key_rotation) {
  const ModelConfig& config = model_->config();
  const auto loan = model_->weights_->layer(layer);
  if (!loan) return tl::unexpected(loan.error());
  const ReferenceWeights::Layer& weights = **loan;
  Values residual = steps_.expand(hidden_);
  const auto normalize = [&](ValueView values, const int16_t* gains) {
    return steps_.normalize(values, {gains, config.norm_epsilon});
  };

  const Values qkv =
      multiply(steps_, weights.qkv, steps_.quantize(normalize(residual, weights.attention_gains.data())));
  const auto head = [&](size_t index) {
    return ValueView(qkv).subspan(index * config.head_size, config.head_size);
  };
  // A query's or a key's.
  const auto rotated_head = [&](size_t index) {
    const bool is_key = index >= config.query_heads;
    Values values(head(index).begin(), head(index).end());
    if (weights.head_gains) values = normalize(values, &(*weights.head_gains)[is_key ? config.head_size : 0]);
    return steps_.quantize_head(steps_.rotate(values, is_key ? key_rotation : query_rotation));
  };
  for (uint32_t kv = 0; kv < config.kv_heads; ++kv) {
    histories_[layer][kv].append(rotated_head(config.query_heads + kv),
                                 steps_.quantize_head(head(config.query_heads + config.kv_heads + kv)));
  }
  const uint32_t first = config.attends_to_all(layer) ? 0 : length_ - std::min(length_, config.window);
  Values attended;
  attended.reserve(size_t{config.query_heads} * config.head_size);
  for (uint32_t query = 0; query < config.query_heads; ++query) {
    const plain::History& history = histories_[layer][query / (config.query_heads / config.kv_heads)];
    const Values out = steps_.attend(rotated_head(query), history, first,
                                     config.dithers_attention_over(history.key_exponents.size() - first));
    attended.insert(attended.end(), out.begin(), out.end());
  }
  plain::add_weighted(
      multiply(steps_, weights.attention_output, steps_.quantize(attended, {.already_mixed = true})),
      kWholeWeight, residual);

  const Quantized input = steps_.quantize(normalize(residual, weights.expert_gains.data()));
  if (weights.shared) plain::add_weighted(run_expert(steps_, *weights.shared, input), kWholeWeight, residual);
  for (const Choice& choice :
       plain::route(logits_of(steps_, weights.router, input), config.experts_per_token)) {
    const auto expert = model_->weights_->expert(layer, choice.expert);
    if (!expert) return tl::unexpected(expert.error());
    plain::add_weighted(run_expert(steps_, **expert, input), choice.weight, residual);
  }
  hidden_ = steps_.compact(residual);
  return {};
}

Result<std::vector<int32_t>> ReferenceStream::logits() const {
  MOEHUB_CHECK(length_ > 0);
  return model_->weights_->head().map([this](const auto& head) {
    const Norm norm{head->gains.data(), model_->config().norm_epsilon};
    return logits_of(steps_, head->output, steps_.quantize(steps_.normalize(steps_.expand(hidden_), norm)));
  });
}

Result<Token> ReferenceStream::next_token(const Sampling& sampling) const {
  return logits().map([&](const Values& values) { return plain::sample(values, sampling, length_); });
}

uint64_t ReferenceStream::checksum() const { return hidden_checksum(hidden_); }

}  // namespace moehub
