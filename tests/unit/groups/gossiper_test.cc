#include "groups/gossiper.h"

#include <gtest/gtest.h>

#include "groups/chooser.h"
#include "many_groups.h"

namespace moehub {
namespace {

class GossiperTest : public testing::Test {
 protected:
  // The first `unedited` keep their file.
  void start(uint32_t groups, size_t unedited = 0) {
    const ClusterConfig config = groups_of_three(groups);
    for (size_t i = unedited; i < gossipers_.size(); ++i) gossipers_[i].reconfigure(config);
    for (size_t i = gossipers_.size(); i < config.nodes.size(); ++i) {
      SimLane& lane = network_.lane(Address::of(coordinator(i)));
      lane.add(gossipers_.emplace_back(config, lane, lane, delays_.emplace_back(lane, lane), i, [this, i] {
        return Gossiper::OwnNews{serving_group(i / 3, streams_), true, false, {true}};
      }));
      lane.add(delays_.back());
    }
  }

  // The groups that coordinator `number` has the latest news of.
  size_t known_to(uint32_t number) const {
    return std::ranges::count_if(gossipers_[number].table().groups, [&](const GroupNews& row) {
      return row.fresh() && row.streams() == 3 * streams_;
    });
  }

  SimNetwork network_;
  std::deque<LinkDelays> delays_;
  std::deque<Gossiper> gossipers_;
  uint32_t streams_ = 1;
};

TEST_F(GossiperTest, AWrongClockIsNotConfirmedByAnotherGroupsCoordinatorThatSharesIt) {
  start(2);
  const auto is_confirmed = [&](uint32_t number) {
    return gossipers_[number].clock_check().holds_for(network_.lane(Address::of(coordinator(number))));
  };
  for (const uint32_t number : {0, 3}) network_.set_wall_skew(coordinator(number), 86'400 * kSecond);
  EXPECT_FALSE(network_.run_until([&] { return is_confirmed(0); }, 120 * kSecond));
  EXPECT_TRUE(is_confirmed(1));
}

TEST_F(GossiperTest, OneGroupSendsNothing) {
  network_.on_send = [](Address, const Envelope&) { FAIL(); };
  start(1);
  network_.run_for(5 * kSecond);
  EXPECT_EQ(known_to(0), 1);
}

TEST(SilentGroups, CountAsHoldingKeysOnlyWhileAStreamOfTheirsCanLast) {
  ClusterConfig config = groups_of_three(3);
  config.settings.deadline = config.settings.retention = 50 * kSecond;
  const KeysHeld held{7, true};
  SimNetwork network;
  std::deque<LinkDelays> delays;
  std::deque<Gossiper> gossipers;
  const auto start = [&](uint32_t number) -> Gossiper& {
    SimLane& lane = network.lane(Address::of(coordinator(number)));
    lane.add(gossipers.emplace_back(config, lane, lane, delays.emplace_back(lane, lane), number, [=] {
      Gossiper::OwnNews own{serving_group(number / 3), true};
      own.news.keys = held;
      return own;
    }));
    return gossipers.back();
  };
  const Gossiper& first = start(0);
  start(3);
  network.run_for(2 * kSecond);
  network.crash(coordinator(3));
  network.run_for(80 * kSecond);
  const Gossiper& late = start(1);
  network.run_for(2 * kSecond);
  EXPECT_EQ(late.table().groups[1].keys, held);
  EXPECT_EQ(first.table().groups[2].keys, std::nullopt);

  network.run_for(20 * kSecond);
  EXPECT_EQ(late.table().groups[1].keys, KeysHeld{});
  EXPECT_EQ(first.table().groups[2].keys, KeysHeld{});
}

// Group 1 has just been given its first key, so its news still says that it has none.
class LoweredKeyGroups : public testing::Test {
 protected:
  LoweredKeyGroups() {
    before_.settings.key_groups = 2;
    for (const uint32_t number : {0, 3, 6}) start(number, before_);
    network_.run_for(kSecond);
  }

  void start(uint32_t number, const ClusterConfig& config) {
    network_.crash(coordinator(number));
    gossipers_.erase(number);
    SimLane& lane = network_.lane(Address::of(coordinator(number)));
    const auto observe = [number] {
      Gossiper::OwnNews own{serving_group(number / 3), true};
      own.news.keys = KeysHeld{};
      return own;
    };
    lane.add(
        gossipers_.try_emplace(number, config, lane, lane, delays_.emplace_back(lane, lane), number, observe)
            .first->second);
  }

  std::vector<GroupId> searched_by_first() const {
    const Chooser chooser(gossipers_.at(0).table(), Address::of(coordinator(0)), 1);
    return chooser.groups_to_search(StreamId{1, 2}.in_group(0), chooser.key_epoch(0));
  }
  bool first_has_news() {
    return network_.run_until(
        [this] { return std::ranges::all_of(gossipers_.at(0).table().groups, &GroupNews::fresh); });
  }

  const std::vector<GroupId> both_holders_{0, 1};
  const ClusterConfig after_ = groups_of_three(3);
  ClusterConfig before_ = after_;
  SimNetwork network_;
  std::deque<LinkDelays> delays_;
  std::map<uint32_t, Gossiper> gossipers_;
};

TEST_F(LoweredKeyGroups, ACoordinatorThatStartsWithTheEditSearchesAHolderThatLacksIt) {
  start(0, after_);
  ASSERT_TRUE(first_has_news());
  EXPECT_EQ(searched_by_first(), both_holders_);
  network_.run_for(600 * kSecond);
  EXPECT_EQ(searched_by_first(), both_holders_);
}

TEST_F(LoweredKeyGroups, SoDoesOneThatNeverSawTheOldFileUntilTheNewsHasSettled) {
  for (const uint32_t number : {3, 6}) gossipers_.at(number).reconfigure(after_);
  start(0, after_);
  ASSERT_TRUE(first_has_news());
  EXPECT_EQ(searched_by_first(), both_holders_);
  network_.run_for(40 * kSecond);
  EXPECT_EQ(searched_by_first(), std::vector<GroupId>{0});
}

TEST_F(LoweredKeyGroups, NoNewsHasSettledWhileAGatewayOfAnotherReleaseRuns) {
  SimLane& gateway = network_.lane(Address::of(7));
  for (const uint32_t naming : {own_key_naming(), 0U}) {
    gateway.send(Address::of(coordinator(6)), AskForNews{.key_naming = naming});
    network_.run_for(2 * kSecond);
    EXPECT_EQ(searched_by_first(), naming == 0 ? both_holders_ : std::vector<GroupId>{0});
  }
}

TEST_F(LoweredKeyGroups, AHolderThatDiedBeforeItCouldTellOfItsKeyIsStillSearched) {
  network_.crash(coordinator(3));
  for (const uint32_t number : {0, 6}) gossipers_.at(number).reconfigure(after_);
  network_.run_for(600 * kSecond);
  EXPECT_EQ(searched_by_first(), both_holders_);
}

TEST_F(GossiperTest, AnUnheardGroupMayHoldKeysOnlyIfSomeCoordinatorKnowsThatItWasGivenAny) {
  start(3);
  for (uint32_t i = 3; i < 9; ++i) network_.crash(coordinator(i));
  for (uint32_t i = 0; i < 3; ++i) {
    SimLane& lane = network_.lane(Address::of(coordinator(i)));
    lane.send(lane.self(), i == 0 ? PastKeyHolders{{0, 1}} : PastKeyHolders{{0}});
  }
  network_.run_for(2 * kSecond);
  for (uint32_t i = 0; i < 3; ++i) {
    EXPECT_EQ(gossipers_[i].table().groups[1].keys, std::nullopt);
    EXPECT_EQ(gossipers_[i].table().groups[2].keys, KeysHeld{});
  }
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
  start(2);
  start(3, /*unedited=*/1);
  network_.run_for(2 * kSecond);
  const GroupTable table = gossipers_[0].table();
  ASSERT_EQ(table.groups.size(), 3);
  EXPECT_TRUE(table.groups[2].coordinators.empty());
}

TEST_F(GossiperTest, NeitherAFileNorSilenceTakesAGroupOut) {
  start(3);
  network_.run_for(2 * kSecond);
  for (uint32_t i = 6; i < 9; ++i) network_.crash(coordinator(i));
  for (uint32_t i = 0; i < 6; ++i) gossipers_[i].reconfigure(groups_of_three(2));
  EXPECT_FALSE(network_.run_until([&] { return gossipers_[0].table().groups.size() != 3; }, 90 * kSecond));
}

TEST_F(GossiperTest, NewsThatWasOnItsWayBringsNoGroupBack) {
  start(2);
  gossipers_[0].census().remove(2, 0);
  network_.lane(Address::of(coordinator(3)))
      .send(Address::of(coordinator(0)),
            Gossip{.groups = {{.group = 2, .age = kNewsLife - 1, .birth = 7}, {.group = 3, .age = 0}}});
  network_.run_for(kSecond);
  EXPECT_FALSE(gossipers_[0].census().of(2).exists());
  EXPECT_TRUE(gossipers_[0].census().of(3).exists());
}

TEST_F(GossiperTest, ARemovedGroupLeavesTheTableWithTheFileAndUntilItIsPutBack) {
  start(3);
  network_.run_for(2 * kSecond);
  gossipers_[0].census().remove(2, 0);
  gossipers_[0].reconfigure(groups_of_three(2));
  EXPECT_FALSE(network_.run_until([&] { return gossipers_[0].table().groups.size() != 2; }));
  start(3);
  network_.run_for(2 * kSecond);
  EXPECT_EQ(known_to(0), 3);
}

}  // namespace
}  // namespace moehub
