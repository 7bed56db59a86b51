#pragma once

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "engine/context.h"
#include "net/lane.h"

namespace moehub {

// Waits for a running task when destroyed.
class LaneSideThread final : public SideThread {
 public:
  explicit LaneSideThread(LaneHost& lane) : lane_(lane) {}

  void start(std::function<void()> task) override {
    {
      const std::lock_guard lock(mutex_);
      task_ = std::move(task);
      busy_ = true;
    }
    task_arrived_.notify_one();
  }
  bool is_busy() const override { return busy_; }

 private:
  void run(const std::stop_token& stop) {
    if (getenv("NICE")) setpriority(PRIO_PROCESS, 0, 10);
    if (getenv("LONG")) { struct { uint32_t size = 48, policy = 0; uint64_t flags = 0; int32_t nice = 0; uint32_t prio = 0; uint64_t runtime = 20000000, d = 0, p = 0; } a; syscall(SYS_sched_setattr, 0, &a, 0); }
    std::unique_lock lock(mutex_);
    while (task_arrived_.wait(lock, stop, [this] { return busy_.load(); })) {
      task_();
      busy_ = false;
      lane_.wake();
    }
  }

  LaneHost& lane_;
  std::mutex mutex_;
  std::condition_variable_any task_arrived_;
  std::function<void()> task_;
  std::atomic<bool> busy_ = false;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace moehub
