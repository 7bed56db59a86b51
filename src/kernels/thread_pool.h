#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace moehub {

// Fork-join over `threads` threads, the caller among them. Helpers stay awake for a moment after
// their work, since a layer brings several rounds and waking takes as long as the smaller ones.
// Any thread may call run(); a caller that finds the pool busy does its own work alone.
class ThreadPool {
 public:
  explicit ThreadPool(size_t threads);
  ~ThreadPool();

  size_t threads() const { return helpers_.size() + 1; }
  // Calls task(0) to task(count - 1) in any order, and returns when all have returned.
  void run(size_t count, const std::function<void(size_t)>& task);

 private:
  void help();
  void work();

  std::atomic<bool> in_use_ = false;
  const std::function<void(size_t)>* task_ = nullptr;
  std::atomic<int32_t> unclaimed_ = 0;
  std::atomic<int32_t> unfinished_ = 0;
  std::atomic<uint32_t> round_ = 0;
  std::atomic<bool> stopping_ = false;
  std::vector<std::thread> helpers_;
};

}  // namespace moehub
