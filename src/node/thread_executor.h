#pragma once

#include <mutex>

#include "engine/executor.h"
#include "kernels/thread_pool.h"
#include "net/lane.h"

namespace moehub {

// Real threads. One that has no job helps with the others' rounds and the lane's links, and the lane helps
// them in its idle time, so `threads` compute at once and no more. When destroyed, which must be after the
// lane has stopped, it waits for the running slices and drops the rest.
class ThreadExecutor final : public Executor, private ThreadPool::OwnWork {
 public:
  ThreadExecutor(LaneHost& lane, const char* name, size_t threads);

  size_t threads() const override { return pool_.threads(); }
  void start(Job& job) override;
  void set_background_share(uint32_t percent) override { share_ = percent; }
  ThreadPool& pool() { return pool_; }

 private:
  void prepare_thread() override;
  bool run_some() override;
  bool would_interrupt() const override;
  void interrupt() override;
  void call_outsider() override { lane_.wake(); }
  void run_slice_of(Job& job);

  LaneHost& lane_;
  const char* name_;
  SystemClock clock_;
  std::mutex mutex_;
  JobQueue queue_;
  std::atomic<uint32_t> share_ = 33;
  alignas(kCacheLine) std::atomic<uint32_t> team_jobs_started_ = 0;
  ThreadPool pool_;  // last, since its threads use the rest
};

}  // namespace moehub
