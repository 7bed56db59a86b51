#pragma once

// The fast path's latent attention: what lies between a layer's first product and its attention_output.

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/chain.h"
#include "kernels/latent_cache.h"
#include "model/weights.h"

namespace moehub {

struct LatentRow {
  LatentCache cache;
  uint32_t position = 0;
  const int32_t* latents = nullptr;  // its outputs of the first product
  // A layer with an index fills it, and the caller keeps it for the layers that follow.
  std::vector<uint32_t>* selection = nullptr;
};

// Makes the row's cache row at `exported`, writes it to the cache, and returns its parity.
uint8_t remember_latent(const ModelConfig& config, const LatentWeights& weights, const LatentRow& row,
                        uint8_t* exported);
// Their caches must hold their own positions and all before, once the chain's earlier steps are done. Each
// row's results follow the last row's in `out`. It finishes the chain.
void attend_latent(Chain& chain, const ModelConfig& config, const LatentWeights& weights,
                   std::span<const LatentRow> rows, int32_t* out);

}  // namespace moehub
