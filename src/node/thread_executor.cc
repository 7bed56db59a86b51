#include "node/thread_executor.h"

#include <pthread.h>

#include <utility>

#include "base/parallel.h"

namespace moehub {
namespace {

struct Slice {
  const Job* job = nullptr;
  uint32_t team_jobs_seen = 0;
  Micros interrupted_us = 0;
  uint8_t interruptions = 0;
};

// The innermost one that this thread is running.
thread_local Slice this_slice;

}  // namespace

ThreadExecutor::ThreadExecutor(LaneHost& lane, const char* name, size_t threads)
    : lane_(lane), name_(name), pool_(threads, this) {
  if (threads == 1) return;
  lane.set_idle_work([this] { return pool_.help(); });
  lane.share_links_with(pool_);
}

void ThreadExecutor::start(Job& job) {
  {
    const std::lock_guard lock(mutex_);
    queue_.add(job);
    team_jobs_started_ += job.takes_team;
  }
  pool_.rouse();
}

void ThreadExecutor::prepare_thread() {
  pthread_setname_np(pthread_self(), name_);
  // Every token waits for the lanes, so they go first. Any lower, and other programs would starve these.
  become_background_thread(/*niceness=*/3);
}

bool ThreadExecutor::run_some() {
  std::unique_lock lock(mutex_);
  Job* job = queue_.take();
  if (!job) return false;
  const bool there_is_more = queue_.can_take();
  this_slice.team_jobs_seen = team_jobs_started_;
  lock.unlock();
  if (there_is_more) pool_.rouse();
  run_slice_of(*job);
  return true;
}

bool ThreadExecutor::would_interrupt() const {
  return this_slice.job && team_jobs_started_.load(std::memory_order_relaxed) != this_slice.team_jobs_seen;
}

void ThreadExecutor::interrupt() {
  for (;;) {
    std::unique_lock lock(mutex_);
    const bool must_end = this_slice.interruptions >= Ranking::kMostTimesPassed;
    Job* job = must_end ? nullptr : queue_.take_interrupting(*this_slice.job);
    this_slice.team_jobs_seen = team_jobs_started_;
    lock.unlock();
    if (!job) return;
    ++this_slice.interruptions;
    run_slice_of(*job);
  }
}

void ThreadExecutor::run_slice_of(Job& job) {
  const Slice outer = std::exchange(this_slice, {&job, this_slice.team_jobs_seen});
  const Micros began = clock_.now();
  const bool is_done = job.run_slice();
  const Micros took = clock_.now() - began;
  const Micros own_us = took - std::exchange(this_slice, outer).interrupted_us;
  this_slice.interrupted_us += took;
  {
    const std::lock_guard lock(mutex_);
    queue_.set_background_share(share_);
    queue_.give_back(job, own_us, is_done);
  }
  if (!is_done) return;
  job.is_done = true;
  lane_.wake();
}

}  // namespace moehub
