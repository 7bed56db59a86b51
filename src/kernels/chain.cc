#include "kernels/chain.h"

#include <utility>

#include "base/wiping.h"

namespace moehub {

Workspace& Chain::workspace() {
  // All of a thread's batches share it, so that it stays in the processor's cache.
  thread_local ThreadScratch<Workspace> own;
  if (!pool_) return own;
  if (!workspace_) workspace_ = pool_->borrow_workspace();
  return *workspace_;
}

Schedule& Chain::schedule() {
  if (!schedule_) schedule_ = pool_->borrow_schedule();
  return *schedule_;
}

void Chain::fuse(RowStep step, size_t rows, size_t values, Reads reads) {
  if (reads.data == fused_reads_.data + fused_reads_.bytes) {
    fused_reads_.bytes += reads.bytes;
  } else if (reads.data) {
    fused_reads_ = reads;
  }
  fused_.push_back(step);
  fused_rows_ = rows;
  fused_values_ += values;
}

void Chain::end_row_steps() {
  if (fused_.empty()) return;
  const std::span<const RowStep> steps = schedule_->keep_all<RowStep>({fused_.data(), fused_.size()});
  fused_.clear();
  const size_t tasks = tasks_for_rows(fused_rows_, std::exchange(fused_values_, 0));
  each_task(
      tasks,
      [steps, tasks, rows = fused_rows_](size_t task) {
        for (const auto [step, call] : steps) call(step, rows * task / tasks, rows * (task + 1) / tasks);
      },
      std::exchange(fused_reads_, {}));
}

Gate* Chain::begin_stages() {
  end_row_steps();
  return last_gate_;
}

void Chain::run_schedule() {
  end_row_steps();
  pool_->run(*schedule_);
  schedule_.reset();
  last_gate_ = nullptr;
}

}  // namespace moehub
