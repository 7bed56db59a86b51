#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "kernels/layouts.h"

namespace moehub {

// Fork-join over `threads` threads, the caller among them. Helpers stay awake for a moment after
// their work, since a layer brings several rounds and waking takes as long as the smaller ones.
// Any thread may call run(); a caller that finds the pool busy does its own work alone.
class ThreadPool {
 public:
  explicit ThreadPool(size_t threads);
  ~ThreadPool();

  size_t threads() const { return helpers_.size() + 1; }
  // Of the calling thread: from 1 for a helper, else 0.
  static size_t seat();
  // One core for each.
  void pin_helpers(std::span<const unsigned> cores);
  // Calls task(0) to task(count - 1), and returns when all have returned. They start in that order, so a task
  // may wait for an earlier one.
  void run(size_t count, const std::function<void(size_t)>& task);

 private:
  void help(size_t seat);
  void work();

  // In separate lines, so that threads which wait do not slow down those that work.
  alignas(kCacheLine) std::atomic<bool> in_use_ = false;
  std::vector<std::thread> helpers_;
  alignas(kCacheLine) std::atomic<uint64_t> claims_ = 0;  // the round's tasks, then in the low half the next
  const std::function<void(size_t)>* task_ = nullptr;
  alignas(kCacheLine) std::atomic<uint32_t> unfinished_ = 0;
  alignas(kCacheLine) std::atomic<uint32_t> round_ = 0;
  std::atomic<bool> stopping_ = false;
};

// Waits as the pool's threads do. Whoever takes the count to zero must notify.
void await_zero(const std::atomic<uint32_t>& count);

}  // namespace moehub
