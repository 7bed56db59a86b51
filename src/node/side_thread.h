#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/parallel.h"
#include "engine/context.h"
#include "net/lane.h"

namespace moehub {

// When destroyed, waits for a running task and drops the rest.
class LaneSideThread final : public SideThread {
 public:
  // A background thread gives way to a coordinator on the same core, whose tokens are the more urgent.
  LaneSideThread(LaneHost& lane, bool background) : lane_(lane), background_(background) {}

  void start(std::function<void()> task) override {
    {
      const std::lock_guard lock(mutex_);
      tasks_.push_back(std::move(task));
      ++unfinished_;
    }
    task_arrived_.notify_one();
  }
  size_t unfinished() const override { return unfinished_; }

  void pin(unsigned core) { pin_thread(thread_.native_handle(), core); }

 private:
  void run(const std::stop_token& stop) {
    if (background_) become_background_thread(/*niceness=*/10);
    std::unique_lock lock(mutex_);
    while (task_arrived_.wait(lock, stop, [this] { return !tasks_.empty(); }) && !stop.stop_requested()) {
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
  const bool background_;
  std::mutex mutex_;
  std::condition_variable_any task_arrived_;
  std::deque<std::function<void()>> tasks_;
  std::atomic<size_t> unfinished_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace moehub
