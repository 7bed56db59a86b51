#pragma once

#include <condition_variable>
#include <cstddef>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace moehub {

// Fork-join over `threads` threads, the caller among them. Helpers sleep while there is no work.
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
  void work(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable work_arrived_;
  std::condition_variable work_finished_;
  const std::function<void(size_t)>* task_ = nullptr;
  size_t count_ = 0;
  size_t started_ = 0;
  size_t finished_ = 0;
  bool stopping_ = false;
  std::vector<std::thread> helpers_;
};

}  // namespace moehub
