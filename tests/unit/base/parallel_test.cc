#include "base/parallel.h"

#include <sched.h>

#include <thread>
#include <vector>

#include <gmock/gmock.h>

namespace moehub {
namespace {

TEST(Parallel, RunsEachJobOnce) {
  std::vector<int> runs(1000);
  const auto job = [&](size_t index) {
    ++runs[index];
    return Result<>();
  };
  EXPECT_TRUE(run_in_parallel(runs.size(), job, 4));
  EXPECT_THAT(runs, testing::Each(1));
}

TEST(Parallel, ReturnsTheFirstFailure) {
  const auto job = [](size_t index) { return index < 50 ? Result<>() : fail(std::to_string(index)); };
  EXPECT_EQ(run_in_parallel(1000, job, 4).error().message, "50");
}

TEST(Parallel, ABackgroundThreadLeavesTheCoreOfTheThreadThatStartedIt) {
  const auto own_cores = [] {
    cpu_set_t set;
    sched_getaffinity(0, sizeof set, &set);
    return CPU_COUNT(&set);
  };
  const std::jthread lane([&] {
    ASSERT_TRUE(run_on_cores(std::vector{process_cores().front()}));
    std::jthread([&] {
      EXPECT_EQ(own_cores(), 1);
      become_background_thread(1);
      EXPECT_EQ(own_cores(), process_cores().size());
    }).join();
    EXPECT_EQ(own_cores(), 1);
  });
}

}  // namespace
}  // namespace moehub
