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

  size_t threads() const { return std::min<size_t>(active_, helpers_.size() + 1); }
  // Of the calling thread: from 1 for a helper, else 0.
  static size_t seat();
  // Lets the helpers sleep at once.
  void rest();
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
  std::atomic<uint32_t> resting_round_ = 0;
  std::atomic<bool> stopping_ = false;
};

// These wait as the pool's threads do. Whoever makes the awaited change must notify.
void await_change(const std::atomic<uint32_t>& value, uint32_t old);
void await_zero(const std::atomic<uint32_t>& count);

}  // namespace moehub
