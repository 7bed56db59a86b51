#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "engine/context.h"
#include "net/lane.h"

namespace moehub {

// Waits for its tasks when destroyed.
class LaneSideThread final : public SideThread {
 public:
  explicit LaneSideThread(LaneHost& lane) : lane_(lane) {}

  void start(std::function<void()> task) override {
    {
      const std::lock_guard lock(mutex_);
      tasks_.push_back(std::move(task));
      ++unfinished_;
    }
    task_arrived_.notify_one();
  }
  size_t unfinished() const override { return unfinished_; }

 private:
  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (task_arrived_.wait(lock, stop, [this] { return !tasks_.empty(); })) {
      const std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
      --unfinished_;
      lane_.wake();
      lock.lock();
    }
  }

  LaneHost& lane_;
  std::mutex mutex_;
  std::condition_variable_any task_arrived_;
  std::deque<std::function<void()>> tasks_;
  std::atomic<size_t> unfinished_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace moehub
