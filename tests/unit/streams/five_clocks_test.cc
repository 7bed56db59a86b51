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

TEST(FiveClocks, NorDoAllFourPeers) {
  constexpr Micros kHours = 10'000 * kSecond;
  SimNetwork network;
  const auto members = make_members(network, 5, {});
  network.set_wall_skew(1, kHours);
  for (const auto& member : members) member->start();
  for (NodeId node = 2; node <= 5; ++node) network.pause(node);
  for (NodeId turn = 0; turn < 100; ++turn) {
    const NodeId wrong = 2 + turn % 4;
    network.set_wall_skew(wrong, kHours);
    network.resume(wrong);
    network.run_for(10 * kMillisecond);
    network.pause(wrong);
    network.set_wall_skew(wrong, 0);
    ASSERT_FALSE(members[0]->replica().has_passed(SimNetwork::kWallAtStart + network.now() + kSecond));
  }
}

TEST(FiveClocks, NorDoTheyConfirmAThirdOnesJump) {
  constexpr Micros kHours = 10'000 * kSecond;
  SimNetwork network;
  const auto members = make_members(network, 5, {});
  for (const auto& member : members) member->start();
  network.run_for(2 * kSecond);
  network.jump_clocks(1, 20 * kSecond);
  network.set_wall_error(1, 0);
  network.set_wall_skew(2, kHours);
  network.run_for(kSecond / 2);
  network.pause(2);
  network.set_wall_skew(2, 0);
  network.set_wall_skew(3, kHours);
  for (int turn = 0; turn < 300; ++turn) {
    network.run_for(10 * kMillisecond);
    ASSERT_FALSE(members[0]->replica().has_passed(SimNetwork::kWallAtStart + network.now() + 3 * kSecond));
  }
}

TEST(FiveClocks, OneThatJumpedAndOneThatStartsFastDropNoCopy) {
  constexpr Micros kHours = 10'000 * kSecond;
  constexpr StreamId kId{1, 1};
  SimNetwork network;
  const auto members = make_members(network, 5, {});
  for (const auto& member : members) member->start();
  network.run_for(2 * kSecond);
  SimMember& jumped = *members[0];
  SimMember& fast = *members[1];
  jumped->create(kId, make_request(jumped->wall(), 1), false);
  network.run_for(kSecond);
  for (size_t index = 1; index < members.size(); ++index) members[index]->crash();
  network.jump_clocks(jumped.node, kHours);
  network.set_wall_skew(fast.node, kHours);
  fast.start();
  network.run_for(4 * kSecond);
  for (SimMember* member : {&jumped, &fast}) EXPECT_TRUE(stored_lengths(member->disk).contains(kId));
}

}  // namespace
}  // namespace moehub
