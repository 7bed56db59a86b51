#include "model/team_scratch.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/wiping.h"

namespace moehub {
namespace {

TEST(TeamScratch, IsKeptForTheNextLeaderUntilAWipe) {
  std::vector<int> own;
  const auto lead = [&] {
    const TeamScratch team(own, true);
    return std::exchange(own, {1, 2, 3}).size();
  };
  lead();
  EXPECT_EQ(lead(), 3);
  wipe_thread();
  EXPECT_EQ(lead(), 0);
}

}  // namespace
}  // namespace moehub
