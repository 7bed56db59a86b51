#pragma once

// Runs independent kernel calls: in order, each fetching the next one's data, or on a pool (which may be
// null) when there is enough work to pay for a round.

#include <algorithm>
#include <span>

#include "kernels/kernels.h"
#include "kernels/thread_pool.h"

namespace moehub {

// Its reading takes so long that threads should share it in small pieces, rather than wait for the slowest.
inline bool is_large(const PackedMatrix& matrix) {
  return size_t{matrix.outputs} * matrix.inputs >= (4 << 20);
}

// A helper that was overtaken may read a matrix after this has returned, so matrices must outlive the pool or
// come from allocate_huge_pages().
void multiply_all(const Kernels& kernel, std::span<const Product> products, ThreadPool* pool);
// Whether `rows` rows through `bytes` bytes of weights would be shared out.
bool pays_to_share(size_t bytes, size_t rows, const ThreadPool* pool);
void attend_all(const Kernels& kernel, std::span<const Attention> attentions, ThreadPool* pool);

// Calls `step(first, end)` for runs of [0, count) in as many tasks.
void share_evenly(size_t count, size_t tasks, ThreadPool& pool, const auto& step) {
  tasks = std::min({tasks, count, Round::kMostTasks});
  const auto task = [&](size_t index) { step(count * index / tasks, count * (index + 1) / tasks); };
  pool.run(tasks, std::cref(task));
}

// Calls `step(first, end)` for runs of the rows. It goes over about `values` values of each, a few times.
void share_row_step(size_t rows, size_t values, ThreadPool* pool, const auto& step) {
  constexpr size_t kValuesInATask = 2048;
  constexpr size_t kLeastTasks = 6;
  constexpr size_t kTasksPerThread = 4;
  const size_t tasks = rows * values / kValuesInATask;
  if (pool == nullptr || tasks < kLeastTasks) return step(0, rows);
  share_evenly(rows, std::min(tasks, kTasksPerThread * pool->threads()), *pool, step);
}

}  // namespace moehub
