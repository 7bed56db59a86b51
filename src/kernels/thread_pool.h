#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <thread>
#include <vector>

#include "kernels/round.h"

namespace moehub {

// Fork-join over a team of `threads`: one thread from outside, and helpers. These poll for a while after a
// round, since a layer brings many and waking takes longer than most of them. Any thread may call run().
// Two rounds can be open at once, and a further caller does its work alone.
class ThreadPool {
 public:
  // What helpers do besides helping. They may call run() from it, and the one thread outside then helps.
  class OwnWork {
   public:
    virtual ~OwnWork() = default;
    virtual void prepare_thread() = 0;
    // After each rouse(), one thread calls this until it is false.
    virtual bool run_some() = 0;
    // A round has opened, and the thread outside has not called help() lately.
    virtual void call_outsider() = 0;
  };

  // With `own_work` there is one more thread, a stand-in for the outsider. It does own work, only while all
  // the helpers do too.
  explicit ThreadPool(size_t threads, OwnWork* own_work = nullptr);
  ~ThreadPool();

  size_t threads() const { return threads_; }
  // Calls task(0) to task(count - 1) in any order, and returns when all are done. See Round for the limit.
  void run(size_t count, const RoundTask& task);
  // For the outsider of a pool with own work: some tens of microseconds of tasks. False if there were none.
  bool help();
  void rouse();
  // Has each of its threads call wipe_thread() once it is between tasks.
  void wipe_threads();

 private:
  size_t own_seat() const;
  void serve(size_t seat);
  bool help_with_a_round(size_t seat, const std::function<bool()>& goes_on);

  const size_t threads_;
  OwnWork* const own_work_;
  std::vector<std::thread> helpers_;
  // Helpers look at the outsider's first, since a lane waits for it.
  std::array<Round, 2> rounds_;

  // In separate lines, so that threads which wait do not slow down those that work.
  alignas(kCacheLine) Bell news_;
  std::atomic<bool> is_roused_ = false;
  std::atomic<uint32_t> wipes_ = 0;
  std::atomic<bool> stopping_ = false;
  alignas(kCacheLine) Bell news_for_stand_in_;
  std::atomic<size_t> at_own_work_ = 0;
  std::atomic<bool> outsider_has_looked_ = false;
};

}  // namespace moehub
