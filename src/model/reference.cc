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

Values multiply(const Matrix& matrix, const Quantized& input) {
  return plain::multiply(matrix.weights, matrix.scales, input);
}

Values run_expert(const ReferenceWeights::Expert& expert, const Quantized& input) {
  return multiply(expert.down, plain::quantize(plain::swiglu(multiply(expert.gate_up, input))));
}

}  // namespace

ReferenceModel::ReferenceModel(const TensorSource& source, size_t memory_limit)
    : config_(source.config()), weights_(std::make_unique<ReferenceWeights>(source, memory_limit)) {}

ReferenceModel::~ReferenceModel() = default;

ReferenceStream::ReferenceStream(const ReferenceModel& model)
    : model_(&model),
      rope_(model.config().head_size),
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
  hidden_ = plain::embed(std::span(embedding.weights).subspan(size_t{token} * config.hidden, config.hidden),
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
  Values residual = plain::expand(hidden_);

  const Values qkv =
      multiply(weights.qkv, plain::quantize(plain::normalize(residual, weights.attention_gains)));
  const auto head = [&](size_t index) {
    return ValueView(qkv).subspan(index * config.head_size, config.head_size);
  };
  for (uint32_t kv = 0; kv < config.kv_heads; ++kv) {
    histories_[layer][kv].append(plain::quantize(plain::rotate(head(config.query_heads + kv), key_rotation)),
                                 plain::quantize(head(config.query_heads + config.kv_heads + kv)));
  }
  const uint32_t first = config.attends_to_all(layer) ? 0 : length_ - std::min(length_, config.window);
  Values attended;
  attended.reserve(size_t{config.query_heads} * config.head_size);
  for (uint32_t query = 0; query < config.query_heads; ++query) {
    const plain::History& history = histories_[layer][query / (config.query_heads / config.kv_heads)];
    const Values out =
        plain::attend(plain::quantize(plain::rotate(head(query), query_rotation)), history, first);
    attended.insert(attended.end(), out.begin(), out.end());
  }
  plain::add_weighted(multiply(weights.attention_output, plain::quantize(attended)), kWholeWeight, residual);

  const Quantized input = plain::quantize(plain::normalize(residual, weights.expert_gains));
  plain::add_weighted(run_expert(weights.shared, input), kWholeWeight, residual);
  for (const Choice& choice : plain::route(multiply(weights.router, input), config.experts_per_token)) {
    const auto expert = model_->weights_->expert(layer, choice.expert);
    if (!expert) return tl::unexpected(expert.error());
    plain::add_weighted(run_expert(**expert, input), choice.weight, residual);
  }
  hidden_ = plain::compact(residual);
  return {};
}

Result<std::vector<int32_t>> ReferenceStream::logits() const {
  MOEHUB_CHECK(length_ > 0);
  return model_->weights_->head().map([this](const auto& head) {
    return multiply(head->output, plain::quantize(plain::normalize(plain::expand(hidden_), head->gains)));
  });
}

Result<Token> ReferenceStream::next_token(const Sampling& sampling) const {
  return logits().map([&](const Values& values) { return plain::sample(values, sampling, length_); });
}

uint64_t ReferenceStream::checksum() const { return hidden_checksum(hidden_); }

}  // namespace moehub
