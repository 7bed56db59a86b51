#include "kernels/thread_pool.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/wiping.h"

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

ThreadPool::ThreadPool(size_t threads) : threads_(std::max<size_t>(threads, 1)) {
  for (size_t seat = 1; seat < threads; ++seat) helpers_.emplace_back([this, seat] { help(seat); });
}

ThreadPool::ThreadPool(size_t threads, OwnWork& own_work) : threads_(threads), own_work_(&own_work) {
  for (size_t seat = 0; seat < threads; ++seat) helpers_.emplace_back([this, seat] { help(seat); });
}

ThreadPool::~ThreadPool() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
  for (std::thread& helper : helpers_) helper.join();
}

size_t ThreadPool::seat() { return this_seat; }

void ThreadPool::rouse() {
  ++round_;
  round_.notify_one();
}

void ThreadPool::wipe_threads() {
  ++wipes_;
  ++round_;
  round_.notify_all();
}

void ThreadPool::run(size_t count, const std::function<void(size_t)>& task) {
  if (in_use_.exchange(true)) {
    for (size_t index = 0; index < count; ++index) task(index);
    return;
  }
  task_ = &task;
  unfinished_ = count;
  claims_ = uint64_t{count} << 32;
  ++runs_;
  ++round_;
  round_.notify_all();
  work(false);
  await_zero(unfinished_);
  in_use_ = false;
}

void ThreadPool::help(size_t seat) {
  this_seat = seat;
  if (own_work_ != nullptr) own_work_->prepare_thread();
  for (uint32_t round = round_, runs = 0, wipes = 0; !stopping_; round = round_) {
    if (const uint32_t wanted = wipes_; std::exchange(wipes, wanted) != wanted) wipe_thread();
    if (own_work_ != nullptr && own_work_->run_some()) continue;
    // Only after a round is it likely that another follows at once.
    if (const uint32_t seen = std::exchange(runs, runs_); seen == runs) {
      round_.wait(round);
    } else {
      work(own_work_ != nullptr);
      await_change(round_, round);
    }
  }
}

// A claimed task keeps its round open, so `task_` is that round's.
void ThreadPool::work(bool may_leave) {
  uint32_t done = 0;
  while (!may_leave || !own_work_->is_pressing()) {
    const uint64_t claim = claims_++;
    if (static_cast<uint32_t>(claim) >= claim >> 32) break;
    (*task_)(static_cast<uint32_t>(claim));
    ++done;
  }
  if (done > 0 && unfinished_.fetch_sub(done) == done) unfinished_.notify_one();
}

}  // namespace moehub
