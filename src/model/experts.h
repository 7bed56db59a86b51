#pragma once

// SwiGLU experts over a batch's rows. Each expert's weights are read once, for all the rows that chose it.

#include <cstddef>

#include "kernels/rows.h"
#include "kernels/thread_pool.h"
#include "model/partials.h"
#include "model/weights.h"

namespace moehub {

// Rounded outputs that are still to be added to their rows' totals.
class ExpertOutputs {
 public:
  // Room for a shared expert's output and `choices` others in each row.
  void reshape(Arithmetic arithmetic, size_t rows, size_t choices, size_t width) {
    arithmetic_ = arithmetic;
    ranks_ = choices + 1;
    width_ = width;
    partials_.reshape(rows * ranks_, width * ranges_of(arithmetic).partial_bytes);
  }
  uint8_t* at(size_t row, size_t rank) { return partials_[row * ranks_ + rank]; }
  void prefetch(size_t first, size_t end) const { partials_.prefetch(first * ranks_, end * ranks_); }
  // Of the first `count` ranks.
  void add_to(size_t row, size_t count, int32_t* total);

 private:
  Arithmetic arithmetic_ = Arithmetic::kNarrow;
  size_t ranks_ = 0;
  size_t width_ = 0;
  Rows<uint8_t> partials_;
};

struct ExpertRows {
  const ModelConfig& config;
  size_t count;
  const QuantizedRow* inputs;
  const Choice* choices;
  // Each output is rounded on its own and then added here.
  int32_t* totals;
  ThreadPool* pool;

  std::span<const Choice> choices_of(size_t row, size_t rows = 1) const {
    return {choices + row * config.experts_per_token, rows * config.experts_per_token};
  }
  int32_t* total_of(size_t row) const { return totals + row * config.hidden; }
};

using ExpertShards = std::span<const ExpertWeights* const>;

// Either may be null, and if neither is, they are of one shape and form. Choices that `routed` does not hold
// are skipped.
void run_experts(const Expert* shared, const ExpertWeights* routed, const ExpertRows& rows);
// Stores each row's sum as a partial instead, from its start in `partials` to the next row's. The totals are
// only scratch.
void sum_experts(ExpertShards shards, const ExpertRows& rows, const size_t* starts, uint8_t* partials);

// Whether the pool's threads would each have enough whole experts, and short ones.
bool can_run_side_by_side(const ExpertWeights& routed, const ExpertRows& rows);
// Leaves the adding up to the caller, whose threads can do it on their way into the next layer.
void run_side_by_side(const Expert* shared, const ExpertWeights& routed, const ExpertRows& rows,
                      ExpertOutputs& outputs);

}  // namespace moehub
