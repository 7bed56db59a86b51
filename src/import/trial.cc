#include "import/trial.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/parallel.h"
#include "model/batch.h"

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

}  // namespace

std::string Trial::verdict() const {
  return fmt::format("{}the largest value between layers was {:.1f}% of the limit, after layer {}",
                     fullest < kSuspiciousShare
                         ? ""
                         : "warning: values may saturate, so compare this model with its checkpoint; ",
                     100 * fullest, fullest_layer);
}

Result<Trial> try_text(const TensorSource& weights, const HeadWeights& head, std::span<const Token> tokens,
                       ThreadPool& pool) {
  const ModelConfig& config = weights.config();
  const size_t row_bytes = hidden_bytes(config);
  Trial trial{Bytes(tokens.size() * row_bytes)};
  for (size_t row = 0; row < tokens.size(); ++row) head.embed(tokens[row], &trial.hidden[row * row_bytes]);
  Batch batch(config, &pool);
  for (uint32_t layer = 0; layer < config.layers; ++layer) {
    const auto dense = LayerWeights::load(weights, layer);
    if (!dense) return tl::unexpected(dense.error());
    const auto routed = ExpertWeights::load(weights, layer, 0, config.experts);
    if (!routed) return tl::unexpected(routed.error());
    SpanCache cache(config, layer, 1, tokens.size());
    for (size_t first = 0; first < tokens.size(); first += batch.rows()) {
      batch.clear();
      batch.add_rows(&cache, first, std::min<size_t>(cache.slack(), tokens.size() - first),
                     &trial.hidden[first * row_bytes]);
      batch.run_layers({&*dense, 1}, {&*routed, 1});
      for (size_t row = 0; row < batch.rows(); ++row) {
        std::ranges::copy(batch.hidden(row), &trial.hidden[(first + row) * row_bytes]);
        const double share = share_of_limit(config, batch.hidden(row));
        if (share <= trial.fullest) continue;
        trial.fullest = share;
        trial.fullest_layer = layer;
      }
    }
  }
  return trial;
}

Result<std::string> check_saturation(const TensorSource& weights) {
  std::vector<Token> tokens(kSampleTokens);
  for (uint32_t index = 0; index < kSampleTokens; ++index)
    tokens[index] = index * weights.config().vocabulary / kSampleTokens;
  ThreadPool pool(available_cores());
  return HeadWeights::load(weights, /*is_split=*/true)
      .and_then([&](const HeadWeights& head) { return try_text(weights, head, tokens, pool); })
      .map(&Trial::verdict);
}

}  // namespace moehub
