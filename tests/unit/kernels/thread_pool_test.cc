#include "kernels/thread_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>

#include "kernels/schedule.h"
#include "kernels/workspace.h"

namespace moehub {
namespace {

TEST(ThreadPoolTest, EveryThreadTakesPart) {
  ThreadPool pool(3);
  std::latch all_started(3);
  std::vector<std::thread::id> workers(3);
  pool.run(3, [&](size_t index) {
    workers[index] = std::this_thread::get_id();
    all_started.arrive_and_wait();
  });
  EXPECT_EQ(std::ranges::count(workers, std::this_thread::get_id()), 1);
}

TEST(ThreadPoolTest, OthersTakeTheTasksThatWereDealtToAStuckThread) {
  ThreadPool pool(3);
  std::latch others_done(59);
  std::vector<int> runs(60);
  pool.run(runs.size(), [&](size_t index) {
    ++runs[index];
    index == 20 ? others_done.wait() : others_done.count_down();
  });
  EXPECT_EQ(runs, std::vector<int>(runs.size(), 1));
}

TEST(ThreadPoolTest, AScheduleEndsWithoutAThreadThatIsPutOff) {
  std::latch is_put_off(1);
  std::latch may_go_on(1);
  std::atomic<bool> has_returned = false;
  ThreadPool pool(2);
  std::vector<std::thread::id> finishers(2);
  const std::thread::id caller = std::this_thread::get_id();
  const std::function<void(size_t)> task = [&](size_t index) {
    Overtakable::begin();
    if (std::this_thread::get_id() != caller) {
      is_put_off.count_down();
      may_go_on.wait();
      has_returned = true;
    }
    is_put_off.wait();
    if (Overtakable::end()) finishers[index] = std::this_thread::get_id();
  };
  pool.run(2, task);
  std::atomic<int> later_tasks = 0;
  pool.run(10, [&](size_t) { ++later_tasks; });
  may_go_on.count_down();
  await_overtaken_threads();
  EXPECT_TRUE(has_returned);
  EXPECT_EQ(finishers, std::vector(2, caller));
  EXPECT_EQ(later_tasks, 10);
}

TEST(ThreadPoolTest, EachTaskEndsOnceHoweverOftenThreadsAreOvertaken) {
  ThreadPool pool(5);
  for (size_t round = 0; round < 300; ++round) {
    std::vector<int> ends(round % 30);
    pool.run(ends.size(), [&](size_t index) {
      const std::chrono::microseconds pause((round + index) % 7 == 0 ? 3 * round : 0);
      Overtakable::begin();
      std::this_thread::sleep_for(pause);
      if (Overtakable::end()) ++ends[index];
    });
    ASSERT_EQ(ends, std::vector<int>(ends.size(), 1));
  }
}

// Each job is a schedule whose tasks all wait for each other.
struct Meetings final : ThreadPool::OwnWork {
  void prepare_thread() override {}
  bool run_some() override {
    if (jobs-- <= 0) return false;
    pool.rouse();
    pool.run(tasks_in_a_job, [&](size_t) { everyone.arrive_and_wait(); });
    ++done;
    return true;
  }
  bool would_interrupt() const override { return false; }
  void interrupt() override {}
  void call_outsider() override { ++calls; }

  size_t tasks_in_a_job = 1;
  std::atomic<int> jobs{0};
  std::atomic<int> calls{0};
  std::atomic<int> done{0};
  std::latch everyone{3};
  ThreadPool pool{3, this};
};

TEST(ThreadPoolTest, TheOutsiderIsCalledToAHelpersSchedule) {
  Meetings work;
  work.tasks_in_a_job = 3;
  work.jobs = 1;
  work.pool.rouse();
  while (work.calls == 0 || !work.pool.help()) std::this_thread::yield();
  while (work.done < 1) std::this_thread::yield();
  EXPECT_FALSE(work.pool.help());
}

TEST(ThreadPoolTest, AsManyJobsRunAtOnceAsThereAreThreadsThoughTheOutsiderTakesNone) {
  Meetings work;
  work.jobs = 3;
  work.pool.rouse();
  while (work.done < 3) std::this_thread::yield();
  EXPECT_TRUE(work.everyone.try_wait());
}

// A long job whose first task asks for a short one.
struct Interrupted final : ThreadPool::OwnWork {
  void prepare_thread() override {}
  bool run_some() override {
    pool.run(20, [&](size_t) { is_wanted = ++long_tasks == 1; });
    is_done = true;
    return false;
  }
  bool would_interrupt() const override { return is_wanted; }
  void interrupt() override {
    is_wanted = false;
    pool.run(3, [&](size_t) { long_tasks_before.push_back(long_tasks); });
  }
  void call_outsider() override {}

  std::atomic<bool> is_wanted = false;
  std::atomic<bool> is_done = false;
  int long_tasks = 0;
  std::vector<int> long_tasks_before;  // each short one
  ThreadPool pool{2, this};
};

TEST(ThreadPoolTest, AShortJobRunsBetweenTwoTasksOfALongOne) {
  Interrupted work;
  work.pool.rouse();
  while (!work.is_done) std::this_thread::yield();
  EXPECT_EQ(work.long_tasks_before, std::vector(3, 1));
  EXPECT_EQ(work.long_tasks, 20);
}

TEST(ThreadPoolTest, WipingEmptiesAWorkspaceWhetherOrNotItIsLent) {
  ThreadPool pool(2);
  const auto secret = std::make_shared<int>();
  for (const bool is_lent : {true, false}) {
    ThreadPool::Loan<Workspace> workspace = pool.borrow_workspace();
    workspace->get<std::shared_ptr<int>>() = secret;
    if (!is_lent) workspace.reset();
    EXPECT_EQ(secret.use_count(), 2) << "it is kept for the next borrower";
    pool.wipe_threads();
    workspace.reset();
    while (secret.use_count() > 1) std::this_thread::yield();
    EXPECT_EQ(pool.borrow_workspace()->get<std::shared_ptr<int>>(), nullptr);
  }
}

TEST(ThreadPoolTest, RacingCallersEachSeeEveryTaskRunOnce) {
  ThreadPool pool(3);
  const auto call_often = [&pool] {
    for (size_t count = 0; count < 300; ++count) {
      std::vector<int> runs(count % 20);
      pool.run(runs.size(), [&](size_t index) { ++runs[index]; });
      ASSERT_EQ(runs, std::vector<int>(runs.size(), 1));
    }
  };
  const std::array rivals{std::jthread(call_often), std::jthread(call_often)};
  call_often();
}

}  // namespace
}  // namespace moehub
