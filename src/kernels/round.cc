#include "kernels/round.h"

#include <numeric>
#include <utility>

#include "base/check.h"

namespace moehub {
namespace {

constexpr uint32_t kOvertaken = UINT32_MAX;

// The task that this thread is running.
struct TaskTurn {
  std::atomic<uint32_t>* apart = nullptr;  // null if nobody can overtake it
  uint32_t task = 0;
  bool is_overtaken = false;
};

thread_local TaskTurn this_turn;
std::atomic<uint32_t> overtaken_threads = 0;

// False if it was overtaken.
bool take_turn(const RoundTask& task, const TaskTurn& turn) {
  const TaskTurn outer = std::exchange(this_turn, turn);
  task(turn.task);
  return !std::exchange(this_turn, outer).is_overtaken;
}

void uncount_overtaken_thread() {
  if (--overtaken_threads == 0) overtaken_threads.notify_all();
}

}  // namespace

Polling& thread_polling() {
  thread_local Polling polling;
  return polling;
}

void Overtakable::begin() {
  if (this_turn.apart) this_turn.apart->store(this_turn.task + 1, std::memory_order_release);
}

bool Overtakable::end() {
  this_turn.is_overtaken = this_turn.apart && this_turn.apart->exchange(0) == kOvertaken;
  if (this_turn.is_overtaken) uncount_overtaken_thread();
  return !this_turn.is_overtaken;
}

void await_overtaken_threads() {
  for (uint32_t count = overtaken_threads; count > 0; count = overtaken_threads)
    overtaken_threads.wait(count);
}

void Round::open(size_t count, const RoundTask& task, size_t team, size_t leader) {
  MOEHUB_CHECK(count <= kMostTasks);
  const uint32_t opening = opening_.load(std::memory_order_relaxed) + 1;
  // Seat 0 is the one that is most often empty, so it gets the shortest run.
  const auto start_of = [&](size_t seat) -> uint16_t { return count * seat / team; };
  for (size_t seat = 0; seat < team; ++seat) {
    seats_[seat == 0 && leader >= team ? leader : seat].run.store(
        {opening, start_of(seat), start_of(seat + 1)}, std::memory_order_relaxed);
  }
  owed_ += count;
  task_ = &task;
  opening_.store(opening, std::memory_order_release);
}

// A run names its opening, so a thread that comes late can take nothing of the next by mistake.
std::optional<uint16_t> Round::claim(Seat& own, uint32_t opening) {
  for (Run run = own.run; run.left_of(opening) > 0;) {
    if (own.run.compare_exchange_weak(run, {opening, static_cast<uint16_t>(run.next + 1), run.end}))
      return run.next;
  }
  for (;;) {
    Seat* fullest = nullptr;
    Run longest;
    const auto consider = [&](Seat& seat) {
      const Run run = seat.run.load(std::memory_order_relaxed);
      if (run.left_of(opening) > longest.left_of(opening)) std::tie(fullest, longest) = std::pair(&seat, run);
    };
    // From its neighbour on, so that threads seldom choose the same of several equal runs.
    std::for_each(&own + 1, seats_.data() + seats_.size(), consider);
    std::for_each(seats_.data(), &own, consider);
    if (!fullest) return {};
    const uint16_t middle = std::midpoint(longest.next, longest.end);
    if (!fullest->run.compare_exchange_strong(longest, {opening, longest.next, middle})) continue;
    own.run.store({opening, static_cast<uint16_t>(middle + 1), longest.end}, std::memory_order_release);
    return middle;
  }
}

// A claimed task keeps its opening from closing, so `task_` is that opening's.
size_t Round::help(size_t seat, const std::function<bool()>& goes_on) {
  const uint32_t opening = opening_.load(std::memory_order_acquire);
  if (opening % 2 == 0) return 0;
  Seat& own = seats_[seat];
  size_t count = 0;
  while (const std::optional<uint16_t> index = claim(own, opening)) {
    ++count;
    if (!take_turn(*task_, {&own.apart, *index})) break;
    own.done.store(own.done.load(std::memory_order_relaxed) + 1, std::memory_order_release);
    if (!goes_on()) break;
  }
  if (count > 0 && leader_sleeps_) progress_.ring();
  return count;
}

bool Round::is_done() const {
  uint32_t done = 0;
  for (const Seat& seat : seats_) done += seat.done.load(std::memory_order_acquire);
  return done == owed_;
}

bool Round::overtake_one() {
  for (Seat& seat : seats_) {
    uint32_t apart = seat.apart;
    if (apart == 0 || apart == kOvertaken) continue;
    ++overtaken_threads;
    if (seat.apart.compare_exchange_strong(apart, kOvertaken)) {
      --owed_;
      return take_turn(*task_, {nullptr, apart - 1});
    }
    uncount_overtaken_thread();
  }
  return false;
}

void Round::close(size_t leader) {
  // Tasks differ in size and threads in speed, and overtaking a thread that is about to finish loses time.
  constexpr Micros kLateAfterTasks = 3;
  constexpr Micros kLateAfterUs = 30;
  // Also bounds the wait if a helper has missed that the leader sleeps.
  constexpr Micros kLongestSleep = 500;
  const SystemClock clock;
  const auto always = [] { return true; };
  const Micros began = clock.now();
  const size_t own_tasks = help(leader, always);
  Micros now = clock.now();
  const Micros late_at =
      now + kLateAfterUs + (own_tasks > 0 ? kLateAfterTasks * (now - began) / own_tasks : kLongestSleep);
  for (thread_polling().note_work(now); !is_done(); now = clock.now()) {
    if (help(leader, always) > 0 || (now > late_at && overtake_one()) || thread_polling().goes_on(now))
      continue;
    const uint32_t heard = progress_.rings();
    leader_sleeps_ = true;
    if (!is_done()) progress_.sleep(heard, now < late_at ? late_at - now : kLongestSleep);
    leader_sleeps_ = false;
  }
  opening_.store(opening_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  is_led_.store(false, std::memory_order_release);
}

}  // namespace moehub
