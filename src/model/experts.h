#pragma once

// SwiGLU experts over a batch's rows. Each expert's weights are read once, for all the rows that chose it.

#include <cstddef>

#include "kernels/rows.h"
#include "kernels/thread_pool.h"
#include "model/weights.h"

namespace moehub {

struct ExpertRows {
  size_t count;
  const QuantizedRows& inputs;
  // Each output is rounded on its own and then added here.
  Rows<int32_t>& totals;
  ThreadPool* pool;
};

// For `rows.count` rows from `first`.
void run_shared_expert(const Expert& expert, size_t first, const ExpertRows& rows);
// Choices that `weights` does not hold are skipped.
void run_routed_experts(const ExpertWeights& weights, const Rows<Choice>& choices, const ExpertRows& rows);

}  // namespace moehub
