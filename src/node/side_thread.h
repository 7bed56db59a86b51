#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/parallel.h"
#include "engine/context.h"
#include "kernels/thread_pool.h"
#include "net/lane.h"

namespace moehub {

// Runs its remaining tasks when destroyed.
class LaneSideThread final : public SideThread {
 public:
  // kBackground gives way to a coordinator on the same core, whose tokens are the more urgent. kEager stays
  // awake between tasks as a pool's helpers do.
  enum class Manner : uint8_t { kBackground, kEager };

  LaneSideThread(LaneHost& lane, Manner manner) : lane_(lane), manner_(manner) {}
  ~LaneSideThread() override { start({}); }

  void start(std::function<void()> task) override {
    {
      const std::lock_guard lock(mutex_);
      tasks_.push_back(std::move(task));
      ++unfinished_;
    }
    unfinished_.notify_one();
  }
  size_t unfinished() const override { return unfinished_; }

  void pin(unsigned core) { pin_thread(thread_.native_handle(), core); }

 private:
  void run() {
    if (manner_ == Manner::kBackground) become_background_thread(/*niceness=*/10);
    while (const std::function<void()> task = next_task()) {
      task();
      --unfinished_;
      lane_.wake();
    }
  }

  std::function<void()> next_task() {
    unfinished_.wait(0);
    const std::lock_guard lock(mutex_);
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    return task;
  }

  LaneHost& lane_;
  const Manner manner_;
  std::mutex mutex_;
  std::deque<std::function<void()>> tasks_;  // an empty one ends the thread
  std::atomic<uint32_t> unfinished_ = 0;
  std::jthread thread_{[this] { run(); }};
};

}  // namespace moehub
