#pragma once

// The parts of a latent layer's two wide rows, and the small steps on them that the reference and the fast
// path share. docs/reference/latent-attention.md defines them.

#include <cstdint>
#include <vector>

#include "kernels/latent.h"
#include "model/config.h"

namespace moehub {

// Of one layer. The last two only if it has an index.
struct LatentGains {
  const int32_t* latent = nullptr;
  const int32_t* index_key = nullptr;
  const int32_t* index_bias = nullptr;
};

// Of one position. `latents` and `queries` are its outputs of the matrices with those names.
class LatentSteps {
 public:
  // `config` must outlive it.
  LatentSteps(const ModelConfig& config, uint32_t position);

  // Where a head begins in `queries`: its plain part, which the part that turns follows.
  static size_t start_of_head(const ModelConfig& config, uint32_t head) {
    return size_t{head} * (config.latent.plain_key + config.head_size);
  }

  latent::Position remembered(const int32_t* latents, const LatentGains& gains) const;
  latent::Quantized rotated_query(const int32_t* queries, uint32_t head) const;
  std::vector<latent::Quantized> index_queries(const int32_t* queries) const;
  latent::ValueView votes(const int32_t* latents) const;

 private:
  // Elements past the head size do not turn.
  latent::Values rotate(latent::ValueView vector) const;

  const ModelConfig& config_;
  std::vector<Rotation> rotations_;  // for each kHeadSizeLimit elements
};

}  // namespace moehub
