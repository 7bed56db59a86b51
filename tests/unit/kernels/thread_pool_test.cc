#include "kernels/thread_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>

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

TEST(ThreadPoolTest, ATaskMayWaitForAnEarlierOne) {
  for (const size_t threads : {1, 2, 4}) {
    ThreadPool pool(threads);
    std::atomic<uint32_t> unfinished = 10;
    std::vector<int> seen(10);
    pool.run(20, [&](size_t index) {
      if (index >= 10) {
        await_zero(unfinished);
        ++seen[index - 10];
      } else {
        ++seen[9 - index];
        if (--unfinished == 0) unfinished.notify_all();
      }
    });
    EXPECT_EQ(seen, std::vector<int>(10, 2));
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
  const std::jthread rival(call_often);
  call_often();
}

}  // namespace
}  // namespace moehub
