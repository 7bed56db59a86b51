#pragma once

#include <functional>
#include <span>
#include <string>

#include "base/ids.h"
#include "base/wire.h"
#include "kernels/thread_pool.h"
#include "model/weights.h"

namespace moehub {

// One text's way through a model.
struct Trial {
  Bytes hidden;        // after the last layer, a row for each token
  double fullest = 0;  // the largest value between two layers, as a share of the arithmetic's limit
  uint32_t fullest_layer = 0;

  // A line for the user, with a warning if values may have saturated.
  std::string verdict() const;
};

using LayerProgress = std::function<void(uint64_t layers_done, uint64_t layers)>;

// Holds few weights at a time, so the model need not fit in memory. The tokens must be in the vocabulary.
Result<Trial> try_text(const TensorSource& weights, std::span<const Token> tokens, ThreadPool& pool,
                       const LayerProgress& progress = {});

// The verdict on a few tokens from all over the vocabulary.
Result<std::string> check_saturation(const TensorSource& weights, const LayerProgress& progress);

}  // namespace moehub
