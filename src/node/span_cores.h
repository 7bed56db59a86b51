#pragma once
#include <sys/file.h>
#include <fcntl.h>
#include "kernels/thread_pool.h"
#include "node/side_thread.h"
namespace moehub {
class SpanCores final : public Actor, public SideThread {
 public:
  SpanCores(std::span<const unsigned> cores, LaneSideThread& side_thread, ThreadPool& pool)
      : cores_(cores), side_thread_(side_thread), pool_(pool) {
    for (size_t i = 0; i < 8; ++i) fds_.push_back(open(("/tmp/turn" + std::to_string(i)).c_str(), O_CREAT | O_RDWR, 0600));
  }
  void start(std::function<void()> task) override { task_ = std::move(task); }
  size_t unfinished() const override { return task_ ? 1 : side_thread_.unfinished(); }
  void on_message(const Envelope&) override {}
  Micros poll() override {
    if (!task_) return kNever;
    const size_t n = 3;
    if (pool_.active_ != 9) { pool_.active_ = 9; pool_.active_.notify_all(); pinned_ = false; }
    if (n * pool_.threads() > 30) return 0;
    for (size_t i = 0; i < n; ++i) {
      const size_t set = (set_ + i) % n;
      if (flock(fds_[set], LOCK_EX | LOCK_NB) != 0) continue;
      if (set != set_ || !pinned_) {
        const auto cores = cores_.subspan(set * pool_.threads(), pool_.threads());
        side_thread_.pin(cores.front());
        pool_.pin_helpers(cores.subspan(1));
      }
      set_ = set; pinned_ = true;
      side_thread_.start([this, task = std::exchange(task_, {}), fd = fds_[set]] { task(); if (1) pool_.rest(); flock(fd, LOCK_UN); });
      return kNever;
    }
    return SystemClock().now() + 100;
  }
 private:
  std::span<const unsigned> cores_;
  LaneSideThread& side_thread_;
  ThreadPool& pool_;
  std::vector<int> fds_;
  std::function<void()> task_;
  size_t set_ = 0; bool pinned_ = false;
};
}
