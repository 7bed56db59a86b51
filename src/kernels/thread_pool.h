#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

#include "kernels/layouts.h"

namespace moehub {

// Fork-join over `threads` threads, the caller among them. Helpers stay awake for a moment after
// their work, since a layer brings several rounds and waking takes as long as the smaller ones.
// Any thread may call run(); a caller that finds the pool busy does its own work alone.
class ThreadPool {
 public:
  // What the threads of a pool do when there is no round to help with.
  class OwnWork {
   public:
    virtual ~OwnWork() = default;
    virtual void prepare_thread() = 0;
    // False if there was nothing to do. The thread then sleeps until a round or rouse().
    virtual bool run_some() = 0;
    // Helpers then leave the round to its caller.
    virtual bool is_pressing() const = 0;
  };

  explicit ThreadPool(size_t threads);
  // All the threads are the pool's, and it is they who call run().
  ThreadPool(size_t threads, OwnWork& own_work);
  ~ThreadPool();

  size_t threads() const { return threads_; }
  // Of the calling thread: below threads(), and 0 for one that is not the pool's.
  static size_t seat();
  // Wakes one thread for its own work.
  void rouse();
  // Has each of its threads call wipe_thread() once it is between tasks.
  void wipe_threads();
  // Calls task(0) to task(count - 1), and returns when all have returned. They start in that order, so a task
  // may wait for an earlier one.
  void run(size_t count, const std::function<void(size_t)>& task);

 private:
  void help(size_t seat);
  void work(bool may_leave);

  const size_t threads_;
  OwnWork* const own_work_ = nullptr;

  // In separate lines, so that threads which wait do not slow down those that work.
  alignas(kCacheLine) std::atomic<bool> in_use_ = false;
  std::vector<std::thread> helpers_;
  alignas(kCacheLine) std::atomic<uint64_t> claims_ = 0;  // the round's tasks, then in the low half the next
  const std::function<void(size_t)>* task_ = nullptr;
  alignas(kCacheLine) std::atomic<uint32_t> unfinished_ = 0;
  alignas(kCacheLine) std::atomic<uint32_t> round_ = 0;
  std::atomic<uint32_t> runs_ = 0;  // `round_` also counts rouse()
  std::atomic<uint32_t> wipes_ = 0;
  std::atomic<bool> stopping_ = false;
};

// Waits as the pool's threads do. Whoever takes the count to zero must notify.
void await_zero(const std::atomic<uint32_t>& count);

}  // namespace moehub
