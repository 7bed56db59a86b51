#include "kernels/thread_pool.h"

#include <algorithm>
#include <utility>

#include "base/wiping.h"

namespace moehub {
namespace {

thread_local const ThreadPool* this_pool = nullptr;
thread_local size_t this_seat = 0;

void await_ring(Bell& bell, uint32_t heard) {
  const SystemClock clock;
  while (bell.rings() == heard) {
    if (!thread_polling().goes_on(clock.now())) bell.sleep(heard);
  }
}

}  // namespace

// The outsider has seat 0, and the stand-in the one after the helpers'.
ThreadPool::ThreadPool(size_t threads, OwnWork* own_work)
    : threads_(std::max<size_t>(threads, 1)),
      own_work_(own_work),
      rounds_{Round(threads_ + 1), Round(threads_ + 1)} {
  for (size_t seat = 1; seat < threads_ + (own_work ? 1 : 0); ++seat)
    helpers_.emplace_back([this, seat] { serve(seat); });
}

ThreadPool::~ThreadPool() {
  stopping_ = true;
  news_.ring();
  news_for_stand_in_.ring();
  for (std::thread& helper : helpers_) helper.join();
}

size_t ThreadPool::own_seat() const { return this_pool == this ? this_seat : 0; }

void ThreadPool::rouse() {
  is_roused_ = true;
  news_.ring(1);
  if (at_own_work_ + 1 >= threads_) news_for_stand_in_.ring();
}

void ThreadPool::wipe_threads() {
  ++wipes_;
  news_.ring();
  news_for_stand_in_.ring();
}

void ThreadPool::run(size_t count, const RoundTask& task) {
  const size_t seat = own_seat();
  const size_t preferred = seat == 0 ? 0 : 1;
  for (Round* round : {&rounds_[preferred], &rounds_[1 - preferred]}) {
    if (count < 2 || threads_ == 1 || !round->try_to_lead()) continue;
    round->open(count, task, threads_, seat);
    news_.ring(count);
    if (own_work_ && seat != 0 && !outsider_has_looked_.exchange(false)) own_work_->call_outsider();
    return round->close(seat);
  }
  for (size_t index = 0; index < count; ++index) task(index);
}

bool ThreadPool::help_with_a_round(size_t seat, const std::function<bool()>& goes_on) {
  return std::ranges::any_of(rounds_, [&](Round& round) { return round.help(seat, goes_on) > 0; });
}

bool ThreadPool::help() {
  constexpr Micros kStintUs = 40;
  if (!outsider_has_looked_.load(std::memory_order_relaxed)) outsider_has_looked_ = true;
  // The stand-in has its core.
  if (at_own_work_ >= threads_) return false;
  const Micros until = SystemClock().now() + kStintUs;
  return help_with_a_round(0, [until] { return SystemClock().now() < until; });
}

void ThreadPool::serve(size_t seat) {
  this_pool = this;
  this_seat = seat;
  if (own_work_) own_work_->prepare_thread();
  const bool is_helper = seat < threads_;
  Bell& bell = is_helper ? news_ : news_for_stand_in_;
  auto carries_on = [this, wipes = 0U]() mutable {
    if (const uint32_t wanted = wipes_; std::exchange(wipes, wanted) != wanted) wipe_thread();
    return !stopping_;
  };
  for (uint32_t heard = bell.rings(); carries_on(); heard = bell.rings()) {
    if (is_roused_ && (is_helper || at_own_work_ + 1 >= threads_) && is_roused_.exchange(false)) {
      ++at_own_work_;
      while (own_work_->run_some() && carries_on()) {
        if (is_helper || at_own_work_ == threads_) continue;
        // A helper is free, and with that the outsider can compute as well as do its own work.
        is_roused_ = true;
        news_.ring(1);
        break;
      }
      --at_own_work_;
    } else if (is_helper && help_with_a_round(seat, [&] { return bell.rings() == heard; })) {
      thread_polling().note_work(SystemClock().now());
    } else {
      await_ring(bell, heard);
      // Even if it has woken too late for this round, it will be in time for the next.
      if (is_helper && !is_roused_) thread_polling().note_work(SystemClock().now());
    }
  }
}

}  // namespace moehub
