#pragma once

// SwiGLU experts over a batch's rows. Each expert's weights are read once, for all the rows that chose it.

#include <cstddef>
#include <functional>

#include "kernels/rows.h"
#include "kernels/thread_pool.h"
#include "model/weights.h"

namespace moehub {

struct ExpertRows {
  size_t count;
  const QuantizedRows& inputs;
  const Rows<Choice>& choices;
  // Each output is rounded on its own and then added here.
  Rows<int32_t>& totals;
  ThreadPool* pool;
  // If given, is told of rows [first, end) once their totals are whole, on the thread that has them at hand.
  std::function<void(size_t first, size_t end)> on_totals;
};

// Either may be null. Choices that `routed` does not hold are skipped.
void run_experts(const Expert* shared, const ExpertWeights* routed, const ExpertRows& rows);

}  // namespace moehub
