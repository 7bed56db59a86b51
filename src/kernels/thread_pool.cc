#include "kernels/thread_pool.h"

#include <algorithm>
#include <utility>

#include "base/polling.h"
#include "base/wiping.h"
#include "kernels/schedule.h"
#include "kernels/topology.h"
#include "kernels/workspace.h"

namespace moehub {
namespace {

thread_local const ThreadPool* this_pool = nullptr;
thread_local size_t this_seat = 0;
thread_local size_t interruptions = 0;
// For all of a thread's waits.
thread_local Polling polling;

}  // namespace

// The outsider has seat 0, and the stand-in the one after the helpers'.
ThreadPool::ThreadPool(size_t threads, OwnWork* own_work)
    : threads_(std::max<size_t>(threads, 1)), own_work_(own_work) {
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

ThreadPool::Loan<Workspace> ThreadPool::borrow_workspace() {
  const std::lock_guard lock(spares_mutex_);
  if (spare_workspaces_.empty()) spare_workspaces_.push_back(std::make_unique<Workspace>());
  Loan<Workspace> loan(spare_workspaces_.back().release(), {this, wipes_});
  spare_workspaces_.pop_back();
  return loan;
}

ThreadPool::Loan<Schedule> ThreadPool::borrow_schedule() {
  const std::lock_guard lock(spares_mutex_);
  auto spare = std::find_if_not(spare_schedules_.rbegin(), spare_schedules_.rend(),
                                std::mem_fn(&Schedule::is_visited));
  if (spare == spare_schedules_.rend()) {
    spare_schedules_.push_back(std::make_unique<Schedule>(threads_ + 1, threads_, news_));
    spare = spare_schedules_.rbegin();
  }
  Loan<Schedule> loan(spare->release(), {this, wipes_});
  spare_schedules_.erase(--spare.base());
  loan->clear();
  return loan;
}

void ThreadPool::Return::operator()(Schedule* schedule) const {
  const std::lock_guard lock(pool->spares_mutex_);
  pool->spare_schedules_.emplace_back(schedule);
}

void ThreadPool::Return::operator()(Workspace* workspace) const {
  if (wipes != pool->wipes_) *workspace = {};
  const std::lock_guard lock(pool->spares_mutex_);
  pool->spare_workspaces_.emplace_back(workspace);
}

void ThreadPool::wipe_threads() {
  ++wipes_;
  news_.ring();
  news_for_stand_in_.ring();
}

void ThreadPool::wipe_spares() {
  std::vector<std::unique_ptr<Workspace>> full;  // freed after the lock, since that takes milliseconds
  const std::lock_guard lock(spares_mutex_);
  full.swap(spare_workspaces_);
}

void ThreadPool::run(size_t count, const std::function<void(size_t)>& task) {
  if (count < 2 || threads_ == 1) {
    for (size_t index = 0; index < count; ++index) task(index);
    return;
  }
  const Loan<Schedule> schedule = borrow_schedule();
  schedule->add({.tasks = count, .opens = schedule->add_gate()}, std::cref(task));
  schedule->end_stage();
  run(*schedule);
}

void ThreadPool::offer(Schedule& schedule) {
  const size_t width = std::min(schedule.width(), threads_);
  if (schedule.is_open()) {
    if (news_.has_sleepers()) news_.ring(width);
    return;
  }
  const size_t preferred = own_seat() == 0 ? 0 : kPlaces - 1 - std::min(interruptions, kPlaces - 2);
  for (size_t i = 0; width > 1 && i < kPlaces; ++i) {
    std::atomic<Schedule*>& place = open_[(preferred + i) % kPlaces];
    if (Schedule* none = nullptr; !place.compare_exchange_strong(none, &schedule)) continue;
    schedule.open(own_seat());
    news_.ring(width);
    if (own_work_ && own_seat() != 0 && !outsider_has_looked_.exchange(false)) own_work_->call_outsider();
    return;
  }
}

void ThreadPool::run(Schedule& schedule) {
  if (!schedule.is_open()) offer(schedule);
  if (!schedule.is_open()) return schedule.run_alone();
  take_part(schedule);
  std::find(open_.begin(), open_.end(), &schedule)->store(nullptr, std::memory_order_relaxed);
  schedule.close();
}

void ThreadPool::take_part(Schedule& schedule) {
  const SystemClock clock;
  const size_t seat = own_seat();
  const std::function<bool()> goes_on = [this, is_at_own_work = own_work_ && seat != 0] {
    return !is_at_own_work || !own_work_->would_interrupt();
  };
  polling.note_work(clock.now());
  while (!schedule.is_done()) {
    if (!goes_on()) {
      ++interruptions;
      own_work_->interrupt();
      --interruptions;
    } else if (schedule.help(seat, goes_on)) {
      polling.note_work(clock.now());
    } else if (!polling.goes_on(clock.now())) {
      schedule.sleep();
    }
  }
}

// A thread that only waits in a preferred schedule helps with a later one, and looks back after each task.
bool ThreadPool::help_with_a_schedule(size_t seat, const std::function<bool()>& goes_on) {
  static const std::function<bool()> never = [] { return false; };
  bool has_passed_one = false;
  for (const std::atomic<Schedule*>& place : open_) {
    Schedule* const schedule = place.load(std::memory_order_acquire);
    if (schedule && schedule->help(seat, std::exchange(has_passed_one, true) ? never : goes_on)) return true;
  }
  return false;
}

bool ThreadPool::help() {
  constexpr Micros kStintUs = 40;
  if (!outsider_has_looked_.load(std::memory_order_relaxed)) outsider_has_looked_ = true;
  // The stand-in has its core.
  if (at_own_work_ >= threads_) return false;
  const Micros until = SystemClock().now() + kStintUs;
  return help_with_a_schedule(0, [until] { return SystemClock().now() < until; });
}

void ThreadPool::serve(size_t seat) {
  this_pool = this;
  this_seat = seat;
  if (own_work_) own_work_->prepare_thread();
  const SystemClock clock;
  const bool is_helper = seat < threads_;
  if (is_helper && placement().threads() == threads_) placement().take_seat(seat);
  Bell& bell = is_helper ? news_ : news_for_stand_in_;
  auto carries_on = [this, wipes = 0U]() mutable {
    if (const uint32_t wanted = wipes_; std::exchange(wipes, wanted) != wanted) {
      wipe_thread();
      wipe_spares();
    }
    return !stopping_;
  };
  uint32_t heard = bell.rings();
  const std::function<bool()> has_no_news = [&] { return bell.rings() == heard; };
  for (; carries_on(); heard = bell.rings()) {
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
    } else if (is_helper && help_with_a_schedule(seat, has_no_news)) {
      polling.note_work(clock.now());
    } else {
      if (!polling.goes_on(clock.now())) bell.sleep(heard);
      // Even if it has woken too late for this schedule, it will be in time for the next.
      if (is_helper && !has_no_news() && !is_roused_) polling.note_work(clock.now());
    }
  }
}

}  // namespace moehub
