#pragma once

#include <algorithm>
#include <cstddef>

#include <boost/container/static_vector.hpp>

#include "kernels/schedule.h"
#include "kernels/thread_pool.h"
#include "kernels/workspace.h"

namespace moehub {

// Steps of which each needs the one before. While they are too small to share, or if there is no pool, each
// runs as it is added. From the first that is worth sharing they go into a schedule instead, which the team
// begins at once and finish() waits for. So a step copies what it captures, and whatever it points to must be
// left to it until then.
class Chain {
 public:
  // `pool` may be null.
  explicit Chain(ThreadPool* pool) : pool_(pool && pool->threads() > 1 ? pool : nullptr) {}
  ~Chain() { finish(); }
  Chain(const Chain&) = delete;
  Chain& operator=(const Chain&) = delete;

  // Null if it has only the calling thread.
  ThreadPool* pool() const { return pool_; }
  size_t threads() const { return pool_ ? pool_->threads() : 1; }
  // Whether steps have been put off until finish().
  bool is_waiting() const { return schedule_ != nullptr; }

  // The same object for as long as the chain lasts. Chains without a pool share their thread's.
  template <typename T>
  T& scratch() {
    return workspace().get<T>();
  }

  // Calls `step(first, end)` for runs of the rows. It goes over about `values` values of each, a few times.
  // Neighbouring steps over as many rows are fused, so a row may need only its own part of such a step.
  // All of its tasks share `reads`.
  template <typename Step>
  void each_row(size_t rows, size_t values, const Step& step, Reads reads = {}) {
    if (!is_waiting() && tasks_for_rows(rows, values) < kLeastSharedRowTasks) return step(0, rows);
    if (rows != fused_rows_ || fused_.size() == fused_.capacity()) end_row_steps();
    const auto call = [](const void* it, size_t first, size_t end) {
      (*static_cast<const Step*>(it))(first, end);
    };
    fuse({&schedule().keep(step), call}, rows, values, reads);
  }
  // Calls `task(index)` for each index below `count`.
  void each_task(size_t count, const auto& task, Reads reads = {}) {
    if (count == 0) return;
    Gate* const after = begin_stages();
    Gate* const done = schedule().add_gate();
    schedule_->add({.tasks = count, .after = after, .opens = done, .reads = reads}, task);
    end_stage();
    end_stages(done);
  }

  // For steps with gates of their own. The first must wait for the gate that this returns, and `done` must
  // not open before all are done.
  Gate* begin_stages();
  void end_stage() {
    schedule().end_stage();
    pool_->offer(*schedule_);
  }
  void end_stages(Gate* done) { last_gate_ = done; }
  Schedule& schedule();

  // Returns when all steps so far are done. More may follow.
  void finish() {
    if (is_waiting()) run_schedule();
  }

  // Into how many tasks a step on rows is cut.
  size_t tasks_for_rows(size_t rows, size_t values) const {
    constexpr size_t kValuesInATask = 2048;
    constexpr size_t kTasksPerThread = 4;
    return pool_ ? std::min({rows, rows * values / kValuesInATask + 1, kTasksPerThread * threads()}) : 1;
  }

 private:
  static constexpr size_t kLeastSharedRowTasks = 6;

  struct RowStep {
    const void* step;
    void (*call)(const void* step, size_t first, size_t end);
  };

  Workspace& workspace();
  void fuse(RowStep step, size_t rows, size_t values, Reads reads);
  void end_row_steps();
  void run_schedule();

  ThreadPool* const pool_;
  ThreadPool::Loan<Workspace> workspace_;
  ThreadPool::Loan<Schedule> schedule_;
  Gate* last_gate_ = nullptr;
  boost::container::static_vector<RowStep, 4> fused_;
  size_t fused_rows_ = 0;
  size_t fused_values_ = 0;
  Reads fused_reads_;
};

}  // namespace moehub
