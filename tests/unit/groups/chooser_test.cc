#include "groups/chooser.h"

#include <deque>
#include <random>
#include <set>

#include <gtest/gtest.h>

#include "many_groups.h"

namespace moehub {
namespace {

Chooser chooser_of(std::vector<GroupNews> groups) {
  return {{.groups = std::move(groups)}, Address::of(coordinator(0), kFirstApiLane), 1};
}

bool never(NodeId /*node*/) { return false; }

TEST(Slots, AreEvenAndOneMoreTakesOnlyItsShare) {
  std::mt19937_64 random(1);
  std::array<int, 9> counts{};
  for (int i = 0; i < 9000; ++i) {
    const uint64_t hash = random();
    const uint32_t slot = slot_of(hash, 9);
    ++counts.at(slot);
    EXPECT_TRUE(slot == 8 || slot == slot_of(hash, 8));
  }
  for (const int count : counts) EXPECT_NEAR(count, 1000, 120);
}

TEST(Chooser, KeepsToTheModelsGroupsAndUsesOneOnStandbyOnlyIfNoOtherServes) {
  std::vector<GroupNews> groups{serving_group(0, 0), serving_group(1, 0), serving_group(2, 100)};
  groups[1].model_fingerprint = groups[2].model_fingerprint = 7;
  groups[1].standby = true;
  EXPECT_EQ(chooser_of(groups).group_with_room({}, 7), 2);
  groups[2].full = true;
  EXPECT_EQ(chooser_of(groups).group_with_room({}, 7), std::nullopt);
  EXPECT_EQ(chooser_of(groups).group_to_wait_in(7), 2);
  groups[2].serving = false;
  EXPECT_EQ(chooser_of(groups).group_with_room({}, 7), 1);
  groups[1].serving = false;
  EXPECT_EQ(chooser_of(groups).group_to_wait_in(7), 0);
}

TEST(Chooser, StaysHomeWhileHomeIsAboutAsBusyAsTheOthers) {
  EXPECT_EQ(chooser_of({serving_group(0, 104), serving_group(1, 100)}).group_with_room({}, 0), 0);
  EXPECT_EQ(chooser_of({serving_group(0, 130), serving_group(1, 100)}).group_with_room({}, 0), 1);
}

TEST(Chooser, SpreadsABurstBySpeedWithoutAnyNews) {
  std::vector<GroupNews> groups{serving_group(0), serving_group(1), serving_group(2), serving_group(3)};
  groups[3].speed *= 2;
  Chooser chooser = chooser_of(groups);
  std::map<GroupId, int> by_group;
  std::map<NodeId, int> by_coordinator;
  for (int i = 0; i < 5000; ++i) {
    const GroupId group = chooser.group_with_room({}, 0).value_or(0);
    const NodeId node = chooser.coordinator_in(group, {}, never);
    chooser.count_placed(node);
    ++by_group[group];
    ++by_coordinator[node];
  }
  for (const GroupId group : {0, 1, 2}) EXPECT_NEAR(by_group[group], 1000, 70);
  for (const uint32_t number : {9, 10, 11}) EXPECT_NEAR(by_coordinator[coordinator(number)], 660, 120);
}

TEST(Chooser, LeavesABusyGroupWhoseStreamsAreSlower) {
  const auto choice = [](uint32_t streams_each, uint32_t tokens_at_home) {
    std::vector groups{serving_group(0, streams_each), serving_group(1, streams_each)};
    groups[0].tokens_per_second = tokens_at_home;
    groups[1].tokens_per_second = 10'000;
    return chooser_of(groups).group_with_room({}, 0);
  };
  EXPECT_EQ(choice(200, 9500), 0);
  EXPECT_EQ(choice(200, 7000), 1);
  EXPECT_EQ(choice(20, 3000), 0);
}

// The lanes of every second group get three times the requests. News comes once a round, and an answer lasts
// 100.
TEST(Chooser, ManyLanesLevelTheGroupsOverFewLinks) {
  constexpr uint32_t kGroups = 60;
  GroupTable news;
  for (GroupId group = 0; group < kGroups; ++group) news.groups.push_back(serving_group(group));
  std::vector<Chooser> lanes;
  lanes.reserve(size_t{3} * kGroups);
  for (uint32_t lane = 0; lane < 3 * kGroups; ++lane)
    lanes.emplace_back(news, Address::of(coordinator(lane), kFirstApiLane), lane);
  std::deque<std::pair<uint32_t, GroupId>> running;
  for (int round = 0; round < 200; ++round) {
    const GroupTable old_news = news;
    for (uint32_t lane = 0; lane < lanes.size(); ++lane) {
      GroupTable table = old_news;
      table.home = lane / 3;
      lanes[lane].update(table);
      for (uint32_t i = 0; i < (table.home % 2 == 0 ? 3 : 1); ++i) {
        const GroupId group = lanes[lane].group_with_room({}, 0).value_or(0);
        lanes[lane].count_placed(coordinator(3 * group));
        ++news.groups[group].coordinators[0].streams;
        running.emplace_back(lane, group);
        if (round < 100) continue;
        --news.groups[running.front().second].coordinators[0].streams;
        running.pop_front();
      }
    }
  }
  for (const GroupNews& group : news.groups) EXPECT_NEAR(group.streams(), 600, 90);
  const std::set links(running.begin(), running.end());
  EXPECT_LT(links.size(), 6 * lanes.size());
}

TEST(Chooser, PassesOverGroupsThatAreFullSilentBrokenOrTried) {
  std::vector groups{serving_group(0), serving_group(1), serving_group(2), serving_group(3),
                     serving_group(4, 500)};
  groups[0].full = true;
  groups[1].age = kNewsLife;
  groups[2].serving = false;
  Chooser chooser = chooser_of(groups);
  EXPECT_EQ(chooser.group_with_room({3}, 0), 4);
  EXPECT_EQ(chooser.group_with_room({3, 4}, 0), std::nullopt);
}

TEST(Chooser, KeepsToTheNearGroupsWhileAnyHasRoom) {
  for (const bool gateway : {false, true}) {
    GroupTable table{.gateway = gateway,
                     .groups = {serving_group(0, 100), serving_group(1, 50), serving_group(2)}};
    table.distances = {{coordinator(1), 300}, {coordinator(3), 2000}, {coordinator(6), 20'000}};
    std::ranges::sort(table.distances, {}, &Distance::node);
    const Address self = Address::of(coordinator(0), kFirstApiLane);
    EXPECT_EQ(Chooser(table, self, 1).group_with_room({}, 0), 1);
    table.groups[1].full = true;
    EXPECT_EQ(Chooser(table, self, 1).group_with_room({}, 0), 0);
    EXPECT_EQ(Chooser(table, self, 1).group_with_room({0}, 0), 2);
  }
}

TEST(Chooser, TakesADoubtedCoordinatorLast) {
  const Chooser chooser = chooser_of({serving_group(0), serving_group(1)});
  const NodeId usual = chooser.coordinator_in(1, {}, never);
  std::vector<NodeId> tried;
  while (tried.size() < 4) {
    tried.push_back(chooser.coordinator_in(1, tried, [&](NodeId node) { return node == usual; }));
  }
  EXPECT_EQ(tried[2], usual);
  EXPECT_EQ(tried[3], 0);
}

}  // namespace
}  // namespace moehub
