#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/parallel.h"
#include "engine/context.h"
#include "net/lane.h"

namespace moehub {

// Waits for a running task when destroyed.
class LaneSideThread final : public SideThread {
 public:
  // A background thread gives way to a coordinator on the same core, whose tokens are the more urgent.
  LaneSideThread(LaneHost& lane, bool background) : lane_(lane), background_(background) {}

  void start(std::function<void()> task) override {
    {
      const std::lock_guard lock(mutex_);
      task_ = std::move(task);
      busy_ = true;
    }
    task_arrived_.notify_one();
  }
  bool is_busy() const override { return busy_; }

  void pin(unsigned core) { pin_thread(thread_.native_handle(), core); }

 private:
  void run(const std::stop_token& stop) {
    if (background_) become_background_thread(/*niceness=*/10);
    std::unique_lock lock(mutex_);
    while (task_arrived_.wait(lock, stop, [this] { return busy_.load(); })) {
      task_();
      busy_ = false;
      lane_.wake();
    }
  }

  LaneHost& lane_;
  const bool background_;
  std::mutex mutex_;
  std::condition_variable_any task_arrived_;
  std::function<void()> task_;
  std::atomic<bool> busy_ = false;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace moehub
