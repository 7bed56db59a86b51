#include "node/thread_executor.h"

#include <pthread.h>

#include "base/parallel.h"

namespace moehub {

void ThreadExecutor::start(Job& job) {
  {
    const std::lock_guard lock(mutex_);
    queue_.add(job);
    is_pressing_ = queue_.has_urgent_job_for_any_thread();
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
  is_pressing_ = queue_.has_urgent_job_for_any_thread();
  lock.unlock();
  const Micros began = clock_.now();
  const bool is_done = job->run_slice();
  const Micros took = clock_.now() - began;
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
