#include "node/thread_executor.h"

#include <pthread.h>

#include "base/parallel.h"

namespace moehub {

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
  lock.unlock();
  if (there_is_more) pool_.rouse();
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
