#include <gtest/gtest.h>

#include "unit/streams/sim_group.h"

namespace moehub {
namespace {

TEST(FiveClocks, TwoPeersThatAreWrongOneAfterTheOtherMakeNoAgreement) {
  constexpr Micros kHours = 10'000 * kSecond;
  SimNetwork network;
  const auto members = make_members(network, 5, {});
  for (const NodeId node : {1, 2}) network.set_wall_skew(node, kHours);
  for (size_t index = 0; index < 2; ++index) members[index]->start();
  network.run_for(kSecond);
  network.isolate(2);
  members[1]->crash();
  network.set_wall_skew(2, 0);
  network.set_wall_skew(3, kHours);
  members[2]->start();
  for (int turn = 0; turn < 500; ++turn) {
    network.run_for(10 * kMillisecond);
    ASSERT_FALSE(members[0]->replica().has_passed(SimNetwork::kWallAtStart + network.now() + kSecond));
  }
}

}  // namespace
}  // namespace moehub
