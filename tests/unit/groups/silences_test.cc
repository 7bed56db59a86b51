#include "groups/silences.h"

#include <random>

#include <gtest/gtest.h>

#include "groups/gossiper.h"
#include "many_groups.h"

namespace moehub {
namespace {

constexpr GroupId kLost = 2;
constexpr Micros kStep = 100 * kMillisecond;

// Group 2 may be heard by any of the others while this coordinator is cut off from that one, or frozen.
TEST(Silences, NeverReachBackToWhenAnyoneHeardTheGroup) {
  enum Trouble { kNone, kWithoutMajority, kWithoutOtherGroup, kFrozen };
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    GroupTable table = table_of(groups_of_three(3), 0);
    Silences silences;
    Micros now = 1000 * kSecond;
    Micros heard_by_any_at = now;
    Micros calm_since = now;
    for (int phase = 0; phase < 10; ++phase) {
      const auto trouble = static_cast<Trouble>(random() % 2 == 0 ? 0 : random() % 4);
      const bool runs = random() % 3 == 0;
      for (const Micros end = now + kNewsLife + (random() % 300) * kStep; now < end; now += kStep) {
        if (runs) heard_by_any_at = now;
        if (runs || trouble != kNone) calm_since = now + kStep;
        if (trouble == kFrozen) continue;
        table.groups[1].age = trouble == kWithoutOtherGroup ? kNever : 0;
        table.groups[kLost].age = runs && trouble == kNone ? 0 : kNever;
        silences.update(table, trouble != kWithoutMajority, now);
        ASSERT_LE(silences.of(kLost, table, now), now - heard_by_any_at) << seed;
        ASSERT_GE(silences.of(kLost, table, now), now - calm_since) << seed;
      }
    }
  }
}

TEST(Silences, NeedNoNewsOfAnotherGroupThatTheFileLacks) {
  GroupTable table = table_of(groups_of_three(3), 0);
  table.groups[1].coordinators.clear();
  Silences silences;
  for (Micros now = kSecond; now <= 60 * kSecond; now += kStep) silences.update(table, true, now);
  EXPECT_EQ(silences.of(kLost, table, 60 * kSecond), 59 * kSecond);
}

}  // namespace
}  // namespace moehub
