#include "kernels/schedule.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/check.h"

namespace moehub {
namespace {

constexpr size_t kMostTasks = (size_t{1} << 24) - 1;
constexpr size_t kFirstKeptBytes = 32 << 10;
// Taking from six did as well as taking from 29.
constexpr size_t kNeighbours = 6;
// Most waits are over by then.
constexpr Micros kFirstLookUs = 3;
// How long a thread that has timed no task waits before it overtakes.
constexpr Micros kFirstPatience = 500;

struct TaskTicket {
  uint64_t is_valid : 8;
  uint64_t stage : 8;
  uint64_t task : 24;
  uint64_t uncounted : 24;
};
constexpr uint64_t kOvertaken = UINT64_MAX;

// The task that this thread is running.
struct TaskTurn {
  std::atomic<uint64_t>* shown_ticket = nullptr;  // null if nobody can overtake it
  std::atomic<Micros>* shown_time = nullptr;
  uint64_t ticket = 0;
  Micros took = 0;
  bool is_overtaken = false;
};

thread_local TaskTurn this_turn;
std::atomic<uint32_t> overtaken_threads = 0;

void uncount_overtaken_thread() {
  if (--overtaken_threads == 0) overtaken_threads.notify_all();
}

}  // namespace

void Overtakable::begin() {
  if (!this_turn.shown_ticket) return;
  this_turn.shown_time->store(SystemClock().now(), std::memory_order_relaxed);
  this_turn.shown_ticket->store(this_turn.ticket, std::memory_order_release);
}

bool Overtakable::end() {
  if (!this_turn.shown_ticket) return true;
  this_turn.is_overtaken = this_turn.shown_ticket->exchange(0) == kOvertaken;
  this_turn.took = SystemClock().now() - this_turn.shown_time->load(std::memory_order_relaxed) + 1;
  if (this_turn.is_overtaken) uncount_overtaken_thread();
  return !this_turn.is_overtaken;
}

void await_overtaken_threads() {
  for (uint32_t count = overtaken_threads; count > 0; count = overtaken_threads)
    overtaken_threads.wait(count);
}

Schedule::Schedule(size_t seats, size_t team, Bell& team_bell)
    : team_(team),
      team_bell_(team_bell),
      seats_(seats),
      progress_(seats),
      first_kept_(kFirstKeptBytes / sizeof(Gate)),
      kept_(first_kept_.data(), kFirstKeptBytes) {}

bool Schedule::is_visited() const {
  // Without a branch, so that the cache misses overlap.
  size_t visitors = 0;
  for (const Progress& progress : progress_) visitors += progress.is_inside;
  return visitors > 0;
}

void Schedule::clear() {
  stage_count_.store(0, std::memory_order_relaxed);
  width_ = kept_bytes_ = 0;
  kept_.release();
  if (++epoch_ != 0) return;
  for (Progress& progress : progress_) progress.epoch = 0;
  for (Seat& seat : seats_) std::ranges::fill(seat.runs, Run());
  epoch_ = 1;
}

void Schedule::add(const ScheduleStep& step, const void* task, Call call) {
  const size_t tasks_before = listed_.empty() ? 0 : listed_.back().end_task();
  const size_t cost_before = listed_.empty() ? 0 : listed_.back().end_cost();
  MOEHUB_CHECK(step.tasks > 0 && step.cost > 0 && tasks_before + step.tasks <= kMostTasks);
  listed_.push_back({step, task, call, tasks_before, cost_before});
}

// Only this thread writes these gates until the stage is shown, so it needs no locked instruction.
void Schedule::end_stage() {
  constexpr size_t kSeatsInATally = 6;
  constexpr auto kRelaxed = std::memory_order_relaxed;
  const size_t stage = stage_count_.load(kRelaxed);
  MOEHUB_CHECK(stage < kMostStages);
  if (listed_.empty()) return;
  const size_t tasks = listed_.back().end_task();
  const size_t cost = listed_.back().end_cost();
  for (Entry& step : listed_) {
    const size_t seats = std::min(step.tasks, step.tasks * step.cost * team_ / cost);
    step.tasks_in_a_tally = (step.tasks - 1) / std::max<size_t>(seats / kSeatsInATally, 1) + 1;
    const size_t tallies = (step.tasks - 1) / step.tasks_in_a_tally + 1;
    step.tallies = room_for<Tally>(tallies);
    for (size_t i = 0; i < tallies; ++i)
      step.tallies[i].left = std::min<size_t>(step.tasks - i * step.tasks_in_a_tally, step.tasks_in_a_tally);
    step.opens->left.store(step.opens->left.load(kRelaxed) + tallies, kRelaxed);
    step.opens->is_open.store(false, kRelaxed);
    if (step.after) step.after->followers.store(step.after->followers.load(kRelaxed) + step.tasks, kRelaxed);
  }
  stages_[stage] = {keep_all<Entry>(listed_), tasks, cost, kept_bytes_};
  listed_.clear();
  width_ = std::max(width_, tasks);
  stage_count_.store(stage + 1, std::memory_order_release);
}

// The opener will be listing for a while yet, so nothing of its first run is left to it.
void Schedule::open(size_t seat) {
  if (stage_count_ > 0) seats_[seat].runs[0].store(dealt_or({}, seat, 0), std::memory_order_relaxed);
  is_open_ = true;
}

void Schedule::run_alone() const {
  const TaskTurn outer = std::exchange(this_turn, {});
  for (const Stage& stage : std::span(stages_).first(stage_count_)) {
    for (const Entry& step : stage.steps) {
      for (size_t index = 0; index < step.tasks; ++index) step.call(step.task, index);
    }
  }
  this_turn = outer;
}

const Schedule::Entry& Schedule::step_of(size_t stage, size_t task) const {
  return *std::ranges::upper_bound(steps_of(stage), task, {}, &Entry::end_task);
}

// Starts are rounded down, so seat 0, which is the one that is most often empty, gets the shortest run.
Schedule::Run Schedule::dealt_or(Run seen, size_t seat, size_t stage) const {
  if (seen.epoch == epoch_) return seen;
  const auto start_of = [&](size_t place) {
    if (place >= team_) return stages_[stage].tasks;
    const size_t cost = stages_[stage].cost * place / team_;
    const Entry& step = *--std::ranges::upper_bound(steps_of(stage), cost, {}, &Entry::cost_before);
    return step.first_task + (cost - step.cost_before) / step.cost;
  };
  return {epoch_, start_of(seat), start_of(seat + 1)};
}

// The opener clears a schedule only after it has closed it and then seen nobody inside. So a thread that
// enters and then finds it open can rely on it until it leaves.
bool Schedule::help(size_t seat, const std::function<bool()>& goes_on) {
  Progress& own = progress_[seat];
  bool has_worked = false;
  own.is_inside = true;
  if (is_open_) {
    while (const std::optional<Claim> claim = find_task(seat)) {
      has_worked = true;
      if (!run_from(seat, *claim, goes_on)) break;
    }
    if (!has_worked) fetch_ahead(seat);
  }
  own.is_inside.store(false, std::memory_order_release);
  return has_worked;
}

void Schedule::catch_up(Progress& own) const {
  constexpr size_t kMostBytes = 4096;
  if (std::exchange(own.epoch, epoch_) != epoch_) {
    own.spared_stage = SIZE_MAX;
    own.idle_since = 0;
    own.stages = own.stage = own.oldest_stage = own.queued_stages = 0;
    own.fetches.restart(0);
  }
  const size_t stages = stage_count_.load(std::memory_order_acquire);
  if (stages == own.stages) return;
  // All at once, since another core has just written them.
  const size_t seen = own.stages > 0 ? std::min(stages_[own.stages - 1].kept_bytes, kFirstKeptBytes) : 0;
  fetch_lines(reinterpret_cast<const uint8_t*>(first_kept_.data()) + seen,
              std::min({stages_[stages - 1].kept_bytes - seen, kFirstKeptBytes - seen, kMostBytes}));
  own.stages = stages;
}

// A thread waits before it claims, so one that loses its core at a gate holds nothing.
std::optional<Schedule::Claim> Schedule::find_task(size_t seat) {
  Progress& own = progress_[seat];
  catch_up(own);
  for (size_t& stage = own.stage; stage < own.stages; ++stage) {
    const Run run = dealt_or(seats_[seat].runs[stage].load(std::memory_order_relaxed), seat, stage);
    if (run.next < run.end) {
      const Entry& step = step_of(stage, run.next);
      if (!step.is_ready()) break;
      if (const auto claim = take_own(seat, stage, step.end_task())) return claim;
    }
    if (const auto claim = steal(seat, stage, kNeighbours, false)) return claim;
  }
  return look_around(seat);
}

// Other threads only shorten a run, so its next task stays the same.
std::optional<Schedule::Claim> Schedule::take_own(size_t seat, size_t stage, size_t limit) {
  std::atomic<Run>& own = seats_[seat].runs[stage];
  for (Run seen = own.load(std::memory_order_relaxed);;) {
    const Run run = dealt_or(seen, seat, stage);
    if (run.next >= std::min<size_t>(run.end, limit)) return {};
    if (own.compare_exchange_weak(seen, {epoch_, run.next + 1U, run.end})) return Claim{stage, run.next};
  }
}

// Takes the later half of the longest run among the `reach` nearest seats. Its own run must be empty. A
// seat's only task is left to it at first, since its core has that task's code and data from the last time.
std::optional<Schedule::Claim> Schedule::steal(size_t seat, size_t stage, size_t reach, bool takes_any) {
  const size_t seats = seats_.size();
  if (steps_of(stage).size() == 1 && (!steps_of(stage)[0].is_ready() || steps_of(stage)[0].is_done()))
    return {};
  for (;;) {
    std::atomic<Run>* victim = nullptr;
    Run victim_seen;
    Run longest;
    for (size_t i = 1; i <= std::min(reach, seats - 1); ++i) {
      size_t other = i % 2 == 1 ? seat + (i + 1) / 2 : seat + seats - i / 2;
      if (other >= seats) other -= seats;
      const Run seen = seats_[other].runs[stage].load(std::memory_order_relaxed);
      const Run run = dealt_or(seen, other, stage);
      if (run.end - run.next <= longest.end - longest.next) continue;
      if (!step_of(stage, (run.next + run.end) / 2).is_ready()) continue;
      if (!takes_any && seen.epoch != epoch_ && run.end - run.next == 1) {
        if (reach == SIZE_MAX) progress_[seat].spared_stage = std::min(progress_[seat].spared_stage, stage);
        continue;
      }
      std::tie(victim, victim_seen, longest) = std::tuple(&seats_[other].runs[stage], seen, run);
    }
    if (!victim) return {};
    const size_t middle = (longest.next + longest.end) / 2;
    if (!victim->compare_exchange_strong(victim_seen, {epoch_, longest.next, middle})) continue;
    seats_[seat].runs[stage].store({epoch_, middle + 1, longest.end}, std::memory_order_relaxed);
    return Claim{stage, middle};
  }
}

// All gates of the oldest unfinished stage are open, so any one thread can finish a schedule this way.
std::optional<Schedule::Claim> Schedule::look_around(size_t seat) {
  Progress& own = progress_[seat];
  const Micros now = SystemClock().now();
  if (own.idle_since == 0) std::tie(own.idle_since, own.look_at) = std::pair(now, now + kFirstLookUs);
  if (now < own.look_at) return {};
  while (own.oldest_stage < own.stage && std::ranges::all_of(steps_of(own.oldest_stage), &Entry::is_done))
    ++own.oldest_stage;
  const size_t overdue_stage = std::exchange(own.spared_stage, SIZE_MAX);
  for (size_t stage = own.oldest_stage; stage < own.stage; ++stage) {
    if (const auto claim = steal(seat, stage, SIZE_MAX, stage == overdue_stage)) {
      own.spared_stage = overdue_stage;
      own.stage = stage;
      return claim;
    }
  }
  if (const auto claim = overtake(seat, now)) return claim;
  // Each look takes lines from threads that are working.
  own.look_at = now + 2 + team_ / 8 + (now - own.idle_since) / 4;
  return {};
}

std::optional<Schedule::Claim> Schedule::overtake(size_t seat, Micros now) {
  // Tasks differ in size and threads in speed, and overtaking a thread that is about to finish loses time.
  constexpr Micros kLateAfterTasks = 3;
  constexpr Micros kLateAfterUs = 30;
  const Micros task_us = progress_[seat].task_us;
  const Micros patience = task_us > 0 ? kLateAfterUs + kLateAfterTasks * task_us : kFirstPatience;
  if (now < progress_[seat].idle_since + kLateAfterUs) return {};
  for (Seat& other : seats_) {
    uint64_t seen = other.ticket.load(std::memory_order_acquire);
    if (seen == 0 || seen == kOvertaken || now < other.began_at.load(std::memory_order_relaxed) + patience)
      continue;
    ++overtaken_threads;
    if (other.ticket.compare_exchange_strong(seen, kOvertaken)) {
      const auto ticket = std::bit_cast<TaskTicket>(seen);
      // Or threads that are all slow could overtake each other for ever.
      return Claim{ticket.stage, ticket.task, ticket.uncounted, /*can_be_overtaken=*/false};
    }
    uncount_overtaken_thread();
  }
  return {};
}

void Schedule::fetch_ahead(size_t seat) {
  Progress& own = progress_[seat];
  if (own.queued_stages <= own.stage) {
    own.queued_stages = own.stage;
    own.fetches.restart(0);
  }
  while (own.fetches.is_empty() && own.queued_stages < own.stages) queue_reads(seat, own.queued_stages++);
  own.fetches.fetch_some();
}

// Those of the first step in the seat's run.
void Schedule::queue_reads(size_t seat, size_t stage) {
  constexpr size_t kMostBytes = 256 << 10;
  FetchQueue& fetches = progress_[seat].fetches;
  fetches.restart(kMostBytes);
  const Run run = dealt_or(seats_[seat].runs[stage].load(std::memory_order_relaxed), seat, stage);
  if (run.next == run.end) return;
  const Entry& step = step_of(stage, run.next);
  const auto& [data, bytes, sharers, scattered] = step.reads;
  const size_t first = run.next - step.first_task;
  const size_t last = std::min<size_t>(run.end, step.end_task()) - 1 - step.first_task;
  fetches.add({data + first / sharers * bytes, (last / sharers + 1 - first / sharers) * bytes});
  for (auto extent = std::ranges::lower_bound(scattered, first, {}, &TaskExtent::task);
       extent != scattered.end() && extent->task <= last && !fetches.is_full(); ++extent)
    fetches.add(*extent);
}

// Goes on through its own run as far as the tally's end, and counts all of those tasks at once. False if the
// thread is to leave.
bool Schedule::run_from(size_t seat, Claim claim, const std::function<bool()>& goes_on) {
  const Entry& step = step_of(claim.stage, claim.task);
  const size_t tally = (claim.task - step.first_task) / step.tasks_in_a_tally;
  const size_t limit = step.first_task + std::min((tally + 1) * step.tasks_in_a_tally, step.tasks);
  Seat& own = seats_[seat];
  progress_[seat].idle_since = 0;
  for (size_t done = claim.uncounted;;) {
    const TaskTurn turn{claim.can_be_overtaken ? &own.ticket : nullptr, &own.began_at,
                        std::bit_cast<uint64_t>(TaskTicket{1, claim.stage, claim.task, done})};
    const TaskTurn outer = std::exchange(this_turn, turn);
    step.call(step.task, claim.task - step.first_task);
    const TaskTurn ended = std::exchange(this_turn, outer);
    if (ended.is_overtaken) return false;
    // One slow task says little.
    if (Micros& usual = progress_[seat].task_us; ended.took > 0)
      usual = usual > 0 ? (usual + std::min(ended.took, 4 * usual) + 1) / 2 : ended.took;
    ++done;
    const bool stays = goes_on();
    const auto next = stays && claim.can_be_overtaken ? take_own(seat, claim.stage, limit) : std::nullopt;
    if (!next) {
      count(step.tallies[tally], done, *step.opens);
      return stays;
    }
    claim = *next;
  }
}

void Schedule::count(Tally& tally, size_t tasks, Gate& gate) {
  if (std::atomic_ref(tally.left).fetch_sub(tasks) != tasks || --gate.left > 0) return;
  gate.is_open = true;
  if (opener_sleeps_) opener_bell_.ring();
  const uint32_t followers = gate.followers.load(std::memory_order_relaxed);
  if (followers > 1 && team_bell_.has_sleepers()) team_bell_.ring(followers - 1);
}

bool Schedule::is_done() const {
  for (size_t stage = stage_count_.load(std::memory_order_relaxed); stage-- > 0;) {
    if (!std::ranges::all_of(steps_of(stage), &Entry::is_done)) return false;
  }
  return true;
}

void Schedule::sleep() {
  constexpr Micros kSleepUs = 100;
  const uint32_t heard = opener_bell_.rings();
  opener_sleeps_ = true;
  if (!is_done()) opener_bell_.sleep(heard, kSleepUs);
  opener_sleeps_ = false;
}

}  // namespace moehub
