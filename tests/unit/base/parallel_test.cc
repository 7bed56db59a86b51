#include "base/parallel.h"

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

}  // namespace
}  // namespace moehub
