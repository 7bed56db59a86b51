#pragma once

// SwiGLU experts over a batch's rows. Each expert's weights are read once, for all the rows that chose it.

#include <cstddef>

#include "kernels/rows.h"
#include "model/partials.h"
#include "model/weights.h"

namespace moehub {

class Chain;

struct ExpertRows {
  const ModelConfig& config;
  size_t count;
  const QuantizedRow* inputs;
  const Choice* choices;
  // Each output is rounded on its own and then added here.
  int32_t* totals;

  std::span<const Choice> choices_of(size_t row, size_t rows = 1) const {
    return {choices + row * config.experts_per_token, rows * config.experts_per_token};
  }
  int32_t* total_of(size_t row) const { return totals + row * config.hidden; }
};

using ExpertShards = std::span<const ExpertWeights* const>;

// Both are steps of `chain`, which has room for one such call until it finishes.

// Either may be null, and if neither is, they are of one shape and form. Choices that `routed` does not hold
// are skipped.
void run_experts(Chain& chain, const Expert* shared, const ExpertWeights* routed, const ExpertRows& rows);
// Stores each row's sum as a partial instead, from its start in `partials` to the next row's. The totals are
// only scratch.
void sum_experts(Chain& chain, ExpertShards shards, const ExpertRows& rows, const size_t* starts,
                 uint8_t* partials);

}  // namespace moehub
