#include "groups/watch.h"

#include <gtest/gtest.h>

#include "support/sim_network.h"

namespace moehub {
namespace {

TEST(CoordinatorWatch, ALaneThatIsAlwaysLateStillFindsAFrozenCoordinatorGone) {
  constexpr NodeId kFrozen = 2;
  SimNetwork network;
  SimLane& lane = network.lane(Address::of(1, kFirstApiLane));
  const Chooser chooser({.groups = {{.age = 0, .coordinators = {{kFrozen}}}}}, lane.self(), 1);
  CoordinatorWatch watch(chooser, lane, lane);
  watch.add_reader(kFrozen);
  const Micros began = network.now();
  while (watch.look().empty() && network.now() - began < 60 * kSecond) network.run_for(50 * kMillisecond);
  EXPECT_GT(network.now() - began, chooser.table().silence_timeout);
  EXPECT_LT(network.now() - began, 2 * chooser.table().silence_timeout);
}

}  // namespace
}  // namespace moehub
