#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/bell.h"
#include "base/polling.h"
#include "kernels/layouts.h"

namespace moehub {

using RoundTask = std::function<void(size_t)>;

// Numbered tasks that threads share, over and over. Each seat is dealt a run of consecutive tasks and goes
// through it in order, so it reads memory in order and meets the same rows in every round. A thread that runs
// out takes the later half of the longest run. One thread at a time may use a seat.
class Round {
 public:
  static constexpr size_t kMostTasks = UINT16_MAX;

  explicit Round(size_t seats) : seats_(seats) {}

  // Makes the caller the leader, until close().
  bool try_to_lead() { return !is_led_.load(std::memory_order_relaxed) && !is_led_.exchange(true); }
  // Deals to the first `team` seats. A leader beyond them gets the run of seat 0.
  void open(size_t count, const RoundTask& task, size_t team, size_t leader);
  // The leader works too, and returns when every task is done.
  void close(size_t leader);

  // Runs tasks until none is left to begin, or `goes_on` refuses after one. Returns how many.
  size_t help(size_t seat, const std::function<bool()>& goes_on);

 private:
  // Tasks [next, end) of one opening.
  struct alignas(8) Run {
    uint32_t opening = 0;
    uint16_t next = 0;
    uint16_t end = 0;

    size_t left_of(uint32_t wanted) const { return opening == wanted ? end - next : 0; }
  };

  // Two lines, since processors fetch them in pairs.
  struct alignas(2 * kCacheLine) Seat {
    std::atomic<Run> run;
    std::atomic<uint32_t> done = 0;   // in all openings
    std::atomic<uint32_t> apart = 0;  // 1 more than the task that may be overtaken
  };

  std::optional<uint16_t> claim(Seat& own, uint32_t opening);
  bool is_done() const;
  bool overtake_one();

  std::vector<Seat> seats_;
  alignas(kCacheLine) std::atomic<uint32_t> opening_ = 0;  // odd while it is open
  const RoundTask* task_ = nullptr;
  std::atomic<bool> leader_sleeps_ = false;
  alignas(kCacheLine) std::atomic<bool> is_led_ = false;
  uint32_t owed_ = 0;  // what the seats' `done` must come to
  Bell progress_;
};

// For the long part of a task, which reads only weights and touches nothing else but the thread's own memory.
// If the thread is put off meanwhile, the leader does the whole task again and the round ends without it.
// Then end() is false, and the task must return without touching anything, not even what it has captured.
class Overtakable {
 public:
  static void begin();
  [[nodiscard]] static bool end();
};

// Weights may be freed once this has returned.
void await_overtaken_threads();

// The calling thread's, for all of its waits.
Polling& thread_polling();

}  // namespace moehub
