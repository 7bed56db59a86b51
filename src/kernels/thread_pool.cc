#include "kernels/thread_pool.h"

#include <chrono>

namespace moehub {
namespace {

constexpr auto kAwakeTime = std::chrono::microseconds(100);

// Spins without yielding: on a busy machine a yield gives the core away for milliseconds.
template <typename Value>
void await_change(const std::atomic<Value>& value, Value old) {
  const auto sleep_at = std::chrono::steady_clock::now() + kAwakeTime;
  while (value == old && std::chrono::steady_clock::now() < sleep_at) {
  }
  value.wait(old);
}

}  // namespace

ThreadPool::ThreadPool(size_t threads) {
  for (size_t i = 1; i < threads; ++i) helpers_.emplace_back([this] { help(); });
}

ThreadPool::~ThreadPool() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
  for (std::thread& helper : helpers_) helper.join();
}

void ThreadPool::run(size_t count, const std::function<void(size_t)>& task) {
  if (in_use_.exchange(true)) {
    for (size_t index = 0; index < count; ++index) task(index);
    return;
  }
  task_ = &task;
  unfinished_ = static_cast<int32_t>(count);
  unclaimed_ = static_cast<int32_t>(count);
  ++round_;
  round_.notify_all();
  work();
  for (int32_t left = unfinished_; left > 0; left = unfinished_) await_change(unfinished_, left);
  in_use_ = false;
}

void ThreadPool::help() {
  for (uint32_t round = round_; !stopping_; round = round_) {
    work();
    await_change(round_, round);
  }
}

// A claimed task keeps its round open, so `task_` is that round's.
void ThreadPool::work() {
  for (int32_t left = unclaimed_; left > 0;) {
    if (!unclaimed_.compare_exchange_weak(left, left - 1)) continue;
    (*task_)(left - 1);
    if (--unfinished_ == 0) unfinished_.notify_one();
    left = unclaimed_;
  }
}

}  // namespace moehub
