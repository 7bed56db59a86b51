#include "model/whole_model.h"

#include <algorithm>

#include "model/sampler.h"

namespace moehub {

Result<WholeModel> WholeModel::load(const TensorSource& source) {
  const auto head = HeadWeights::load(source);
  if (!head) return tl::unexpected(head.error());
  WholeModel model{source.config(), *head, {}, {}};
  for (uint32_t layer = 0; layer < model.config.layers; ++layer) {
    const auto dense = LayerWeights::load(source, layer);
    if (!dense) return tl::unexpected(dense.error());
    const auto routed = ExpertWeights::load(source, layer, 0, model.config.experts);
    if (!routed) return tl::unexpected(routed.error());
    model.layers.push_back(*dense);
    model.experts.push_back(*routed);
  }
  return model;
}

void WholeModel::add_tokens(Batch& batch, SpanCache& cache, uint32_t first_position,
                            std::span<const Token> tokens) const {
  const size_t bytes = hidden_bytes(config);
  Bytes hidden(tokens.size() * bytes);
  for (size_t i = 0; i < tokens.size(); ++i) head.embed(tokens[i], &hidden[i * bytes]);
  batch.add_rows(&cache, first_position, tokens.size(), hidden.data());
}

void WholeModel::run_layer(Batch& batch, uint32_t layer) const {
  batch.run_layers({&layers[layer], 1}, {&experts[layer], 1});
}

void WholeModel::run_layers(Batch& batch) const { batch.run_layers(layers, experts); }

std::vector<Token> WholeModel::generate(std::span<const Token> prompt, const Sampling& sampling,
                                        uint32_t count) const {
  std::vector<Token> text(prompt.begin(), prompt.end());
  SpanCache cache(config, 0, config.layers, prompt.size() + count);
  Batch batch(config, nullptr);
  Sampler sampler;
  for (size_t fed = 0; text.size() < cache.capacity();) {
    batch.clear();
    add_tokens(batch, cache, fed,
               std::span(text).subspan(fed, std::min<size_t>(text.size() - fed, cache.slack())));
    run_layers(batch);
    fed += batch.rows();
    if (fed == text.size())
      text.push_back(sampler.next_token(head, batch.hidden(batch.rows() - 1), sampling, fed));
  }
  return {text.end() - count, text.end()};
}

}  // namespace moehub
