#include "kernels/thread_pool.h"

#include <chrono>

#include "base/parallel.h"

namespace moehub {
namespace {

constexpr auto kAwakeTime = std::chrono::microseconds(100);

thread_local size_t this_seat = 0;

// Spins without yielding: on a busy machine a yield gives the core away for milliseconds.
void await_change(const std::atomic<uint32_t>& value, uint32_t old) {
  const auto sleep_at = std::chrono::steady_clock::now() + kAwakeTime;
  while (value == old && std::chrono::steady_clock::now() < sleep_at) {
  }
  value.wait(old);
}

}  // namespace

void await_zero(const std::atomic<uint32_t>& count) {
  for (uint32_t left = count; left > 0; left = count) await_change(count, left);
}

ThreadPool::ThreadPool(size_t threads) {
  for (size_t seat = 1; seat < threads; ++seat) helpers_.emplace_back([this, seat] { help(seat); });
}

ThreadPool::~ThreadPool() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
  for (std::thread& helper : helpers_) helper.join();
}

size_t ThreadPool::seat() { return this_seat; }

void ThreadPool::pin_helpers(std::span<const unsigned> cores) {
  for (size_t i = 0; i < helpers_.size(); ++i) pin_thread(helpers_[i].native_handle(), cores[i]);
}

void ThreadPool::run(size_t count, const std::function<void(size_t)>& task) {
  if (in_use_.exchange(true)) {
    for (size_t index = 0; index < count; ++index) task(index);
    return;
  }
  task_ = &task;
  unfinished_ = count;
  claims_ = uint64_t{count} << 32;
  ++round_;
  round_.notify_all();
  work();
  await_zero(unfinished_);
  in_use_ = false;
}

void ThreadPool::help(size_t seat) {
  this_seat = seat;
  for (uint32_t round = round_; !stopping_; round = round_) {
    work();
    await_change(round_, round);
  }
}

// A claimed task keeps its round open, so `task_` is that round's.
void ThreadPool::work() {
  uint32_t done = 0;
  for (uint64_t claim = claims_++; static_cast<uint32_t>(claim) < claim >> 32; claim = claims_++) {
    (*task_)(static_cast<uint32_t>(claim));
    ++done;
  }
  if (done > 0 && unfinished_.fetch_sub(done) == done) unfinished_.notify_one();
}

}  // namespace moehub
