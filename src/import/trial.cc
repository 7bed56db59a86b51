#include "import/trial.h"

#include <algorithm>
#include <deque>

#include <fmt/core.h>

#include "base/parallel.h"
#include "model/batch.h"
#include "model/embedding.h"

namespace moehub {
namespace {

// Values inside a layer are larger: Granite's by a factor of 3.4.
constexpr double kSuspiciousShare = 0.25;
constexpr uint32_t kSampleTokens = 32;

double share_of_limit(const ModelConfig& config, ByteView hidden) {
  std::vector<int32_t> values(config.hidden);
  kernels(config.arithmetic).expand(hidden.data(), config.hidden, values.data());
  const auto [least, most] = std::ranges::minmax(values);
  return 1.0 * std::max(-least, most) / config.ranges().value_limit;
}

// Holds the layer's dense part, and one file's experts at a time.
Result<> run_layer(const TensorSource& weights, uint32_t layer, size_t threads, std::deque<Batch>& batches) {
  const ModelConfig& config = weights.config();
  Result<> outcome = LayerWeights::load(weights, layer).map([&](const LayerWeights& dense) {
    for (Batch& batch : batches) {
      batch.attend_and_route(dense);
      batch.add_shared_expert(dense);
    }
  });
  for (uint32_t first = 0; outcome && first < config.experts; first += kExpertsPerGroup) {
    const uint32_t count = std::min(kExpertsPerGroup, config.experts - first);
    outcome = ExpertWeights::load(weights, layer, first, count, std::min<size_t>(count, threads))
                  .map([&](const ExpertWeights& experts) {
                    for (Batch& batch : batches) batch.add_experts(experts);
                  });
  }
  return outcome.map([&] {
    for (Batch& batch : batches) batch.finish_layer();
  });
}

// Takes `trial` through layers [first_layer, end_layer).
Result<> try_span(const TensorSource& weights, uint32_t first_layer, uint32_t end_layer, ThreadPool& pool,
                  Trial& trial) {
  const ModelConfig& config = weights.config();
  const size_t row_bytes = hidden_bytes(config);
  const uint32_t rows = trial.hidden.size() / row_bytes;
  SpanCache cache(config, first_layer, end_layer - first_layer, rows);
  std::deque<Batch> batches;
  for (uint32_t first = 0; first < rows; first += cache.slack()) {
    batches.emplace_back(config, &pool)
        .add_rows(&cache, first, std::min(cache.slack(), rows - first), &trial.hidden[first * row_bytes]);
  }
  for (uint32_t layer = first_layer; layer < end_layer; ++layer) {
    if (Result<> outcome = run_layer(weights, layer, pool.threads(), batches); !outcome) return outcome;
    auto next = trial.hidden.begin();
    for (const Batch& batch : batches) {
      for (size_t row = 0; row < batch.rows(); ++row) {
        next = std::ranges::copy(batch.hidden(row), next).out;
        const double share = share_of_limit(config, batch.hidden(row));
        if (share <= trial.fullest) continue;
        trial.fullest = share;
        trial.fullest_layer = layer;
      }
    }
  }
  return {};
}

}  // namespace

std::string Trial::verdict() const {
  return fmt::format("{}the largest value between layers was {:.1f}% of the limit, after layer {}",
                     fullest < kSuspiciousShare
                         ? ""
                         : "warning: values may saturate, so compare this model with its checkpoint; ",
                     100 * fullest, fullest_layer);
}

Result<Trial> try_text(const TensorSource& weights, std::span<const Token> tokens, ThreadPool& pool,
                       const LayerProgress& progress) {
  const ModelConfig& config = weights.config();
  Trial trial;
  Result<> outcome = Embedding::read(weights).map([&](const Embedding& embedding) {
    for (const Token token : tokens)
      std::ranges::copy(embedding.hidden(token), std::back_inserter(trial.hidden));
  });
  for (uint32_t first = 0, end = 0; outcome && first < config.layers; first = end) {
    for (++end; end < config.layers && !config.may_begin_span(end);) ++end;
    outcome = try_span(weights, first, end, pool, trial);
    if (progress) progress(end, config.layers);
  }
  return outcome.map([&] { return std::move(trial); });
}

Result<std::string> check_saturation(const TensorSource& weights, const LayerProgress& progress) {
  std::vector<Token> tokens(kSampleTokens);
  for (uint32_t index = 0; index < kSampleTokens; ++index)
    tokens[index] = index * weights.config().vocabulary / kSampleTokens;
  ThreadPool pool(available_cores());
  return try_text(weights, tokens, pool, progress).map(&Trial::verdict);
}

}  // namespace moehub
