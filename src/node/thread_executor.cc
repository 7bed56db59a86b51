#include "node/thread_executor.h"

#include <pthread.h>

#include "base/parallel.h"

namespace moehub {

namespace {
const Micros kAwakeUs = std::getenv("K_SPIN") ? std::atol(std::getenv("K_SPIN")) : 0;
}

void ThreadExecutor::start(Job& job) {
  {
    const std::lock_guard lock(mutex_);
    queue_.add(job);
    is_pressing_ = queue_.has_urgent_job_for_any_thread();
    if (is_pressing_ && queue_.waiting_jobs() <= awake_threads_) return;
  }
  pool_.rouse();
}

// Waking a thread takes as long as a short pass, and another such pass usually follows the last.
Job* ThreadExecutor::await_job(std::unique_lock<std::mutex>& lock, Micros until) {
  Job* job = queue_.take();
  ++awake_threads_;
  for (; !job && clock_.now() < until; job = queue_.take()) {
    lock.unlock();
    while (!is_pressing_ && clock_.now() < until) __builtin_ia32_pause();
    lock.lock();
  }
  --awake_threads_;
  return job;
}

void ThreadExecutor::prepare_thread() {
  pthread_setname_np(pthread_self(), name_);
  // Every token waits for the lanes, which have little to do, so they should never wait for a core.
  const char* knob = std::getenv("K_NICE");
  become_background_thread(knob ? std::atoi(knob) : 10);
}

bool ThreadExecutor::run_some() {
  std::unique_lock lock(mutex_);
  thread_local Micros awake_until = 0;
  Job* job = await_job(lock, awake_until);
  if (!job) return false;
  is_pressing_ = queue_.has_urgent_job_for_any_thread();
  lock.unlock();
  const Micros began = clock_.now();
  const bool is_done = job->run_slice();
  const Micros took = clock_.now() - began;
  awake_until = job->is_urgent && !job->takes_team ? began + took + kAwakeUs : 0;
  lock.lock();
  queue_.set_background_share(share_);
  queue_.give_back(*job, took, is_done);
  lock.unlock();
  if (is_done) {
    job->is_done = true;
    lane_.wake();
  }
  return true;
}

}  // namespace moehub
