#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/bell.h"
#include "kernels/layouts.h"

namespace moehub {

class Schedule;
class Workspace;

// A team of `threads`: one thread from outside, and helpers. These poll for a while after a task, since a
// layer brings many and waking takes longer than most of them. Any thread may call run(). Four schedules can
// be open at once, and a further caller does its work alone.
class ThreadPool {
 public:
  // Helpers prefer the earlier places: the outsider's, then those of interruptions, the innermost first.
  static constexpr size_t kPlaces = 4;

  // What helpers do besides helping. They may call run() from it, and the one thread outside then helps.
  class OwnWork {
   public:
    virtual ~OwnWork() = default;
    virtual void prepare_thread() = 0;
    // After each rouse(), one thread calls this until it is false.
    virtual bool run_some() = 0;
    // A helper that is in run() asks between two tasks. If so, it calls interrupt(), and the team prefers the
    // schedules that come of that.
    virtual bool would_interrupt() const = 0;
    virtual void interrupt() = 0;
    // A schedule has opened, and the thread outside has not called help() lately.
    virtual void call_outsider() = 0;
  };

  struct Return {
    ThreadPool* pool = nullptr;
    uint32_t wipes = 0;  // when it was lent

    void operator()(Schedule* schedule) const;
    void operator()(Workspace* workspace) const;
  };
  template <typename T>
  using Loan = std::unique_ptr<T, Return>;

  // With `own_work` there is one more thread, a stand-in for the outsider. It does own work, only while all
  // the helpers do too.
  explicit ThreadPool(size_t threads, OwnWork* own_work = nullptr);
  ~ThreadPool();

  size_t threads() const { return threads_; }
  // Any thread may run a large batch, whose scratch is tens of megabytes, so they use the same in turn.
  Loan<Workspace> borrow_workspace();
  // An empty one, to be run once.
  Loan<Schedule> borrow_schedule();
  // Lets the team begin the stages that are listed so far. run() must follow.
  void offer(Schedule& schedule);
  // Returns when all of its tasks are done.
  void run(Schedule& schedule);
  // Calls task(0) to task(count - 1) in any order.
  void run(size_t count, const std::function<void(size_t)>& task);

  // For the outsider of a pool with own work: some tens of microseconds of tasks. False if there were none.
  bool help();
  void rouse();
  // Has each of its threads call wipe_thread() once it is between tasks, and empties what it lends.
  void wipe_threads();

 private:
  size_t own_seat() const;
  void take_part(Schedule& schedule);
  void serve(size_t seat);
  bool help_with_a_schedule(size_t seat, const std::function<bool()>& goes_on);
  void wipe_spares();

  const size_t threads_;
  OwnWork* const own_work_;
  std::vector<std::thread> helpers_;

  // In separate lines, so that threads which wait do not slow down those that work.
  alignas(kCacheLine) Bell news_;
  std::array<std::atomic<Schedule*>, kPlaces> open_{};
  std::atomic<bool> is_roused_ = false;
  std::atomic<uint32_t> wipes_ = 0;
  std::atomic<bool> stopping_ = false;
  alignas(kCacheLine) Bell news_for_stand_in_;
  std::atomic<size_t> at_own_work_ = 0;
  std::atomic<bool> outsider_has_looked_ = false;
  alignas(kCacheLine) std::mutex spares_mutex_;
  // The last one was used last. A late thread may look at any schedule, so none is ever deleted.
  std::vector<std::unique_ptr<Schedule>> spare_schedules_;
  std::vector<std::unique_ptr<Workspace>> spare_workspaces_;
};

}  // namespace moehub
