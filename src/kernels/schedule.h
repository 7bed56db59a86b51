#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <memory_resource>
#include <optional>
#include <span>
#include <vector>

#include "base/bell.h"
#include "kernels/fetching.h"

namespace moehub {

// Opens when all the tasks that count towards it are done.
struct Gate {
  // Apart, so that the threads which poll do not slow down those that count.
  alignas(kCacheLine) std::atomic<bool> is_open = true;
  std::atomic<uint32_t> followers = 0;                 // the tasks that wait for it
  alignas(kCacheLine) std::atomic<uint32_t> left = 0;  // of its tallies
};

struct TaskExtent : Extent {
  size_t task = 0;
};

// What a step's tasks will read, which a thread fetches while it waits.
struct Reads {
  const uint8_t* data = nullptr;
  uint32_t bytes = 0;                     // of one task
  uint32_t sharers = 1;                   // consecutive tasks that read the same bytes
  std::span<const TaskExtent> scattered;  // by task, in the schedule's own memory

  static Reads by_all(const void* data, size_t bytes) {
    return {static_cast<const uint8_t*>(data), static_cast<uint32_t>(bytes), UINT32_MAX};
  }
};

// Tasks that take about equally long.
struct ScheduleStep {
  size_t tasks = 0;
  size_t cost = 1;        // of one task, in any unit that its stage keeps to
  Gate* after = nullptr;  // only steps of earlier stages may count towards it
  Gate* opens = nullptr;  // which no other stage counts towards
  Reads reads;
};

// Stages of steps, which one thread lists and a team runs without a leader, each as soon as it is listed.
// Each seat works out its own run of each stage's tasks, and all runs cost the same. A thread that has
// finished its run takes half of a neighbour's, and then goes on to the next stage, where only gates hold it
// up. While it waits there, it takes what absent threads have left, overtakes stalled ones and fetches what
// it reads next.
//
// One thread at a time may use a seat. A thread that has no task touches nothing but the schedule itself.
class Schedule {
 public:
  static constexpr size_t kMostStages = 14;

  // Tasks are dealt to the first `team` seats. `team_bell` wakes the threads that sleep at a gate.
  Schedule(size_t seats, size_t team, Bell& team_bell);

  // Whether a late thread is still inside. Until none is, it must not be cleared.
  bool is_visited() const;
  void clear();

  // Copies that last until clear().
  template <typename T>
  T& keep(const T& value) {
    return *std::construct_at(room_for<T>(1), value);
  }
  template <typename T>
  std::span<T> keep_all(std::span<const T> values) {
    T* const copies = room_for<T>(values.size());
    return {copies, std::uninitialized_copy(values.begin(), values.end(), copies)};
  }
  Gate* add_gate() { return std::construct_at(room_for<Gate>(1)); }
  // To the stage that is being listed. It copies `task`, and calls it with each number below `step.tasks`.
  template <typename Task>
  void add(const ScheduleStep& step, const Task& task) {
    add(step, &keep(task), [](const void* it, size_t index) { (*static_cast<const Task*>(it))(index); });
  }
  // If the schedule is open, other threads may begin the stage at once.
  void end_stage();

  // The most tasks in any stage.
  size_t width() const { return width_; }
  // Instead of open() and what follows it.
  void run_alone() const;

  // By the thread that lists, which has `seat`.
  void open(size_t seat);
  bool is_open() const { return is_open_.load(std::memory_order_relaxed); }
  // Runs tasks until it would have to wait, or `goes_on` refuses after one. False if it found none. Any
  // thread may call this at any time, even after close().
  bool help(size_t seat, const std::function<bool()>& goes_on);
  // These three are for the thread that has opened it.
  bool is_done() const;
  // Until a gate opens, or it is time to look for stalled threads.
  void sleep();
  void close() { is_open_ = false; }

 private:
  using Call = void (*)(const void* task, size_t index);

  // What is left of a few seats' tasks. Counting takes 0.1 us a thread, which would add up on one line.
  struct alignas(2 * kCacheLine) Tally {
    uint32_t left;
  };

  struct Entry : ScheduleStep {
    const void* task;
    Call call;
    size_t first_task;   // in its stage
    size_t cost_before;  // in its stage
    Tally* tallies = nullptr;
    uint32_t tasks_in_a_tally = 0;

    size_t end_task() const { return first_task + tasks; }
    size_t end_cost() const { return cost_before + tasks * cost; }
    bool is_ready() const { return !after || after->is_open.load(std::memory_order_acquire); }
    bool is_done() const { return opens->is_open; }
  };

  struct Stage {
    std::span<const Entry> steps;
    size_t tasks = 0;
    size_t cost = 0;
    size_t kept_bytes = 0;  // with those of earlier stages
  };

  // Tasks [next, end) of a stage. One of an earlier epoch stands for all that is dealt to its seat.
  struct Run {
    uint64_t epoch : 16 = 0;
    uint64_t next : 24 = 0;
    uint64_t end : 24 = 0;
  };

  struct Claim {
    size_t stage;
    size_t task;
    size_t uncounted = 0;  // earlier tasks of the step that are done, and still to be counted at its gate
    bool can_be_overtaken = true;
  };

  // Two lines, since processors fetch them in pairs.
  struct alignas(2 * kCacheLine) Seat {
    std::atomic<uint64_t> ticket = 0;  // the claim, while it may be overtaken
    std::atomic<Micros> began_at = 0;
    std::array<std::atomic<Run>, kMostStages> runs;
  };

  // Where a seat's thread has got to. Other threads read only `is_inside`.
  struct alignas(2 * kCacheLine) Progress {
    std::atomic<bool> is_inside = false;
    uint16_t epoch = 0;
    size_t stages = 0;  // that it has seen listed
    size_t stage = 0;
    size_t oldest_stage = 0;         // that may be unfinished
    size_t spared_stage = SIZE_MAX;  // the first in which its last look left a task to its own seat
    Micros idle_since = 0;
    Micros look_at = 0;
    Micros task_us = 0;        // that its overtakable tasks have lately taken, or 0
    size_t queued_stages = 0;  // the last of which is in `fetches`
    FetchQueue fetches;
  };

  template <typename T>
  T* room_for(size_t count) {
    static_assert(std::is_trivially_destructible_v<T>);
    kept_bytes_ = round_up(kept_bytes_, alignof(T)) + count * sizeof(T);
    return static_cast<T*>(kept_.allocate(count * sizeof(T), alignof(T)));
  }
  void add(const ScheduleStep& step, const void* task, Call call);

  std::span<const Entry> steps_of(size_t stage) const { return stages_[stage].steps; }
  const Entry& step_of(size_t stage, size_t task) const;
  Run dealt_or(Run seen, size_t seat, size_t stage) const;

  void catch_up(Progress& own) const;
  std::optional<Claim> find_task(size_t seat);
  std::optional<Claim> take_own(size_t seat, size_t stage, size_t limit);
  std::optional<Claim> steal(size_t seat, size_t stage, size_t reach, bool takes_any);
  std::optional<Claim> look_around(size_t seat);
  std::optional<Claim> overtake(size_t seat, Micros now);
  void fetch_ahead(size_t seat);
  void queue_reads(size_t seat, size_t stage);
  bool run_from(size_t seat, Claim claim, const std::function<bool()>& goes_on);
  void count(Tally& tally, size_t tasks, Gate& gate);

  const size_t team_;
  Bell& team_bell_;
  std::vector<Seat> seats_;
  std::vector<Progress> progress_;
  std::vector<Gate> first_kept_;  // only as aligned memory

  alignas(kCacheLine) std::atomic<bool> is_open_ = false;
  std::atomic<bool> opener_sleeps_ = false;
  uint16_t epoch_ = 0;
  std::atomic<size_t> stage_count_ = 0;
  alignas(kCacheLine) std::array<Stage, kMostStages> stages_;

  alignas(kCacheLine) Bell opener_bell_;
  // The rest is for the thread that lists.
  alignas(kCacheLine) std::vector<Entry> listed_;  // of the next stage
  size_t width_ = 0;
  size_t kept_bytes_ = 0;
  std::pmr::monotonic_buffer_resource kept_;
};

// For the long part of a task, which reads only weights and the schedule's own memory, and writes only the
// thread's. If the thread is put off meanwhile, any waiting thread does the whole task again, and the
// schedule goes on without it. Then end() is false, and the task must return without touching anything else.
class Overtakable {
 public:
  static void begin();
  [[nodiscard]] static bool end();
};

// Weights may be freed once this has returned.
void await_overtaken_threads();

}  // namespace moehub
