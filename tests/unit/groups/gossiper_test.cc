#include "groups/gossiper.h"

#include <gtest/gtest.h>

#include "many_groups.h"

namespace moehub {
namespace {

class GossiperTest : public testing::Test {
 protected:
  void start(uint32_t groups) {
    const ClusterConfig config = groups_of_three(groups);
    for (Gossiper& gossiper : gossipers_) gossiper.reconfigure(config);
    for (size_t i = gossipers_.size(); i < config.nodes.size(); ++i) {
      SimLane& lane = network_.lane(Address::of(coordinator(i)));
      lane.add(gossipers_.emplace_back(config, lane, lane, i, [this, i] {
        return Gossiper::OwnNews{serving_group(i / 3, streams_), true};
      }));
    }
  }

  // The groups that coordinator `number` has the latest news of.
  size_t known_to(uint32_t number) const {
    return std::ranges::count_if(gossipers_[number].table().groups, [&](const GroupNews& row) {
      return row.fresh() && row.streams() == 3 * streams_;
    });
  }

  SimNetwork network_;
  std::deque<Gossiper> gossipers_;
  uint32_t streams_ = 1;
};

TEST_F(GossiperTest, OneGroupSendsNothing) {
  network_.on_send = [](Address, const Envelope&) { FAIL(); };
  start(1);
  network_.run_for(5 * kSecond);
  EXPECT_EQ(known_to(0), 1);
}

TEST_F(GossiperTest, NewsCrossesSixtyGroupsInTwoSecondsOverAFewLinksEach) {
  start(60);
  network_.run_for(kSecond);
  std::map<NodeId, std::set<NodeId>> talks_to;
  network_.on_send = [&](Address to, const Envelope& sent) {
    if (sent.kind == Gossip::kKind) talks_to[sent.from.node()].insert(to.node());
  };
  streams_ = 7;
  network_.run_for(2 * kSecond);
  for (uint32_t i = 0; i < 180; ++i) {
    EXPECT_EQ(known_to(i), 60) << i;
    EXPECT_LE(talks_to[coordinator(i)].size(), 14) << i;
  }
}

TEST_F(GossiperTest, DeadGroupsGoStaleWhileTheRestFindEachOther) {
  start(20);
  network_.run_for(2 * kSecond);
  for (uint32_t i = 15; i < 60; ++i) network_.crash(coordinator(i));
  network_.run_for(30 * kSecond);
  for (uint32_t i = 0; i < 15; ++i) EXPECT_EQ(known_to(i), 5) << i;
}

TEST_F(GossiperTest, AnAddedGroupIsLearntAndTakesNoKeys) {
  start(1);
  network_.run_for(kSecond);
  start(2);
  network_.run_for(kSecond);
  for (uint32_t i = 0; i < 6; ++i) {
    EXPECT_EQ(known_to(i), 2);
    EXPECT_EQ(gossipers_[i].table().key_holders, std::vector<GroupId>{0});
  }
}

TEST_F(GossiperTest, AGroupMissingFromTheFileIsListedWithoutCoordinators) {
  start(3);
  gossipers_[0].reconfigure(groups_of_three(2));
  network_.run_for(2 * kSecond);
  const GroupTable table = gossipers_[0].table();
  ASSERT_EQ(table.groups.size(), 3);
  EXPECT_TRUE(table.groups[2].coordinators.empty());
}

}  // namespace
}  // namespace moehub
