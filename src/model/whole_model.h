#pragma once

#include <span>
#include <vector>

#include "model/batch.h"

namespace moehub {

// All of a model's weights in one process, for the self-test, tests and benchmarks.
struct WholeModel {
  static Result<WholeModel> load(const TensorSource& source);

  // Embeds `tokens` and adds them to `batch`, from `first_position` of the stream that owns `cache`.
  void add_tokens(Batch& batch, SpanCache& cache, uint32_t first_position,
                  std::span<const Token> tokens) const;
  void run_layer(Batch& batch, uint32_t layer) const;
  void run_layers(Batch& batch) const;
  // Exactly `count` tokens; the end token does not stop it.
  std::vector<Token> generate(std::span<const Token> prompt, const Sampling& sampling, uint32_t count) const;

  ModelConfig config;
  HeadWeights head;
  std::vector<LayerWeights> layers;
  std::vector<ExpertWeights> experts;
};

}  // namespace moehub
