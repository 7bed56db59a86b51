#include "groups/chooser.h"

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

TEST(Chooser, StaysHomeWhileHomeIsAboutAsBusyAsTheOthers) {
  EXPECT_EQ(chooser_of({serving_group(0, 104), serving_group(1, 100)}).group_with_room({}), 0);
  EXPECT_EQ(chooser_of({serving_group(0, 130), serving_group(1, 100)}).group_with_room({}), 1);
}

TEST(Chooser, SpreadsABurstBySpeedWithoutAnyNews) {
  std::vector<GroupNews> groups{serving_group(0), serving_group(1), serving_group(2), serving_group(3)};
  groups[3].speed *= 2;
  Chooser chooser = chooser_of(groups);
  std::map<GroupId, int> by_group;
  std::map<NodeId, int> by_coordinator;
  for (int i = 0; i < 5000; ++i) {
    const GroupId group = chooser.group_with_room({}).value_or(0);
    const NodeId node = chooser.coordinator_in(group, {}, never);
    chooser.count_placed(node);
    ++by_group[group];
    ++by_coordinator[node];
  }
  for (const GroupId group : {0, 1, 2}) EXPECT_NEAR(by_group[group], 1000, 70);
  for (const uint32_t number : {9, 10, 11}) EXPECT_NEAR(by_coordinator[coordinator(number)], 660, 120);
}

TEST(Chooser, PassesOverGroupsThatAreFullSilentBrokenOrTried) {
  std::vector groups{serving_group(0), serving_group(1), serving_group(2), serving_group(3),
                     serving_group(4, 500)};
  groups[0].full = true;
  groups[1].age = kNewsLife;
  groups[2].serving = false;
  Chooser chooser = chooser_of(groups);
  EXPECT_EQ(chooser.group_with_room({3}), 4);
  EXPECT_EQ(chooser.group_with_room({3, 4}), std::nullopt);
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
