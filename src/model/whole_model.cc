#include "model/whole_model.h"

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

void WholeModel::run_layers(Batch& batch) const {
  for (size_t layer = 0; layer < layers.size(); ++layer) {
    batch.attend_and_route(layers[layer]);
    batch.add_shared_expert(layers[layer]);
    batch.add_experts(experts[layer]);
    batch.finish_layer();
  }
}

}  // namespace moehub
