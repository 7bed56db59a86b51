#include "kernels/schedule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <latch>
#include <numeric>
#include <random>

#include "kernels/chain.h"
#include "kernels/pages.h"
#include "kernels/put_off.h"

namespace moehub {
namespace {

// Steps with gates drawn at random. Each task adds up all that its gate stands for, so one that runs early,
// twice or never changes the results. They are plain memory that is freed at once, for the sanitizers.
class RandomJob {
 public:
  // It calls `offer` after each stage.
  RandomJob(std::mt19937& random, Schedule& schedule, const std::function<void()>& offer) {
    for (size_t stages = 1 + random() % Schedule::kMostStages; stages > 0; --stages) {
      const size_t earlier = gates_.size();
      for (size_t steps = random() % 5; steps > 0; --steps) {
        if (gates_.size() == earlier || random() % 2 == 0) gates_.push_back({schedule.add_gate()});
        const Results* const inputs = earlier > 0 && random() % 8 > 0 ? &gates_[random() % earlier] : nullptr;
        Results& outputs = gates_.back();
        const size_t tasks = 1 + random() % (random() % 2 == 0 ? 3 : 40);
        const Task task{inputs, &outputs, outputs.values.size(), random() % 2 == 0};
        outputs.values.resize(outputs.values.size() + tasks);
        schedule.add({tasks, 1 + random() % 100, inputs ? inputs->gate : nullptr, outputs.gate}, task);
      }
      schedule.end_stage();
      offer();
    }
  }

  std::vector<uint64_t> results() const {
    std::vector<uint64_t> all;
    for (const Results& some : gates_) all.insert(all.end(), some.values.begin(), some.values.end());
    return all;
  }

 private:
  struct Results {
    Gate* gate;
    std::vector<uint64_t> values;
  };

  struct Task {
    const Results* inputs;
    Results* outputs;
    size_t first;
    bool is_overtakable;

    void operator()(size_t index) const {
      uint64_t value = inputs ? std::reduce(inputs->values.begin(), inputs->values.end()) : 0;
      if (is_overtakable) Overtakable::begin();
      // From the schedule's own memory, which must not change under a late thread.
      for (size_t i = 0; i < 2000; ++i)
        value = value * 6364136223846793005 + *static_cast<const volatile size_t*>(&first) + index;
      if (is_overtakable && !Overtakable::end()) return;
      outputs->values[first + index] += value | 1;
    }
  };

  std::deque<Results> gates_;
};

TEST(ScheduleTest, ThreadsThatStallAtRandomPointsChangeNoResult) {
  for (uint32_t seed = 1; seed <= 20; ++seed) {
    std::mt19937 random(seed);
    ThreadPool pool(2 + random() % 15);
    const std::jthread host =
        put_off_at_random(pool, 0.2, std::chrono::microseconds(50 + random() % 1000), seed);
    for (int job = 0; job < 40; ++job) {
      const auto results_of = [&](std::mt19937 dice, bool is_shared) {
        const ThreadPool::Loan<Schedule> schedule = pool.borrow_schedule();
        const RandomJob work(dice, *schedule, [&] {
          if (is_shared && random() % 2 == 0) pool.offer(*schedule);
        });
        is_shared ? pool.run(*schedule) : schedule->run_alone();
        return work.results();
      };
      const std::mt19937 dice(random());
      ASSERT_EQ(results_of(dice, true), results_of(dice, false)) << "seed " << seed << ", job " << job;
    }
  }
}

TEST(ScheduleTest, WeightsAreNotFreedUnderAnOvertakenThread) {
  std::latch is_put_off(1);
  std::latch is_freeing(1);
  std::atomic<bool> has_read = false;
  ThreadPool pool(2);
  Pages weights = allocate_huge_pages(kHugePage);
  const std::thread::id caller = std::this_thread::get_id();
  const std::function<void(size_t)> task = [&, data = weights.get()](size_t) {
    Overtakable::begin();
    if (std::this_thread::get_id() != caller) {
      is_put_off.count_down();
      is_freeing.wait();
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      has_read = *data == 0;
    }
    is_put_off.wait();
    std::ignore = Overtakable::end();
  };
  pool.run(2, task);
  is_freeing.count_down();
  weights.reset();
  EXPECT_TRUE(has_read);
}

// Here the test plays all the threads.
class Seats : public testing::Test {
 protected:
  static constexpr size_t kTeam = 20;

  Seats() { schedule_.clear(); }
  bool help(size_t seat) {
    return schedule_.help(seat, [] { return true; });
  }
  void finish_on(size_t seat) {
    while (!schedule_.is_done()) help(seat);
  }

  Bell bell_;
  Schedule schedule_{kTeam + 1, kTeam, bell_};
};

TEST_F(Seats, EachBeginsWithARunOfTheSameCost) {
  std::vector<size_t> begun;
  Gate* const done = schedule_.add_gate();
  schedule_.add({.tasks = 10, .cost = 6, .opens = done}, [&](size_t task) { begun.push_back(task); });
  schedule_.add({.tasks = 30, .cost = 2, .opens = done}, [&](size_t task) { begun.push_back(10 + task); });
  schedule_.end_stage();
  schedule_.open(0);
  for (const size_t seat : {0, 1, 9, 10, 11, 19}) schedule_.help(seat, [] { return false; });
  EXPECT_EQ(begun, (std::vector<size_t>{0, 1, 9, 10, 13, 37}));
}

TEST_F(Seats, AnyOneOfThemFinishesAloneHoweverOftenTheScheduleIsUsed) {
  // The number of a use has 16 bits, and a run that the first has left must not pass for a later one's.
  for (size_t use = 0; use < 65'540; ++use) {
    int runs = 0;
    const size_t stages = use == 0 || use >= 65'535 ? 2 : 0;
    schedule_.clear();
    for (size_t stage = 0; stage < stages; ++stage) {
      schedule_.add({.tasks = 30, .opens = schedule_.add_gate()}, [&](size_t) { ++runs; });
      schedule_.end_stage();
    }
    schedule_.open(0);
    finish_on(use % (kTeam + 1));
    schedule_.close();
    ASSERT_EQ(runs, 30 * stages);
  }
}

TEST_F(Seats, AnyWaiterOvertakesAndCountsWhatTheLateThreadHadDone) {
  std::latch has_stalled(1);
  std::latch may_go_on(1);
  std::vector<int> ends(3 * kTeam);
  std::atomic<bool> is_first_try = true;
  schedule_.add({.tasks = ends.size(), .opens = schedule_.add_gate()}, [&](size_t task) {
    Overtakable::begin();
    if (task == 2 && is_first_try.exchange(false)) {
      has_stalled.count_down();
      may_go_on.wait();
    }
    if (Overtakable::end()) ++ends[task];
  });
  schedule_.end_stage();
  schedule_.open(0);
  std::jthread late([&] { help(0); });
  has_stalled.wait();
  finish_on(12);
  schedule_.close();
  EXPECT_TRUE(schedule_.is_visited());
  may_go_on.count_down();
  late.join();
  EXPECT_FALSE(schedule_.is_visited());
  EXPECT_EQ(ends, std::vector(ends.size(), 1));
}

TEST(ChainTest, TheTeamBeginsAStageWhileLaterOnesAreStillToBeListed) {
  ThreadPool pool(2);
  Chain chain(&pool);
  std::latch first_stage(2);
  chain.each_task(2, [&](size_t) { first_stage.count_down(); });
  first_stage.wait();
  std::atomic<int> later = 0;
  chain.each_task(3, [&](size_t) { ++later; });
  chain.finish();
  EXPECT_EQ(later, 3);
}

TEST(ChainTest, NeighbouringRowStepsAreFusedAndSmallOnesRunAtOnce) {
  ThreadPool pool(4);
  Chain chain(&pool);
  std::vector<std::vector<std::thread::id>> visitors(16);
  const auto visit = [&](size_t first, size_t end) {
    for (size_t row = first; row < end; ++row) visitors[row].push_back(std::this_thread::get_id());
  };
  chain.each_row(visitors.size(), 1, visit);
  EXPECT_EQ(visitors[0].size(), 1);
  for (int step = 0; step < 3; ++step) chain.each_row(visitors.size(), 4096, visit);
  EXPECT_EQ(visitors[0].size(), 1);
  chain.finish();
  for (const auto& row : visitors) EXPECT_EQ(std::count(row.begin() + 1, row.end(), row[1]), 3);
}

}  // namespace
}  // namespace moehub
