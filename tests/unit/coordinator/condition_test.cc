#include "coordinator/upkeep/condition.h"

#include <gmock/gmock.h>

namespace moehub {
namespace {

using testing::HasSubstr;

ReplicaHealth sound_records() { return {.has_majority = true, .catching_up = false}; }

TEST(Condition, ServesWithAMajorityAndEveryLayer) {
  EXPECT_EQ(assess_condition(sound_records(), "", false).health, (Health{true, ""}));
}

TEST(Condition, HoldsRequestsOnlyWhenOtherNodesAreTheCause) {
  const Condition uncovered = assess_condition(sound_records(), "layers 0-9 have no holder", false);
  EXPECT_EQ(uncovered.health, (Health{false, "layers 0-9 have no holder"}));
  EXPECT_TRUE(uncovered.in_outage());

  ReplicaHealth records = sound_records();
  records.has_majority = false;
  EXPECT_THAT(assess_condition(records, "", false).health.reason, HasSubstr("majority"));
  EXPECT_TRUE(assess_condition(records, "", false).in_outage());

  records.store_error = "no space left";
  EXPECT_THAT(assess_condition(records, "", false).health.reason, HasSubstr("no space left"));
  EXPECT_FALSE(assess_condition(records, "", false).in_outage());
}

TEST(Condition, ALowDiskAFullMemoryOrADrainStopsOnlyNewStreams) {
  ReplicaHealth low = sound_records();
  low.disk_low = true;
  ReplicaHealth full = sound_records();
  full.memory_full = true;
  for (const Condition& condition : {assess_condition(low, "", false), assess_condition(full, "", false),
                                     assess_condition(sound_records(), "", true)}) {
    EXPECT_FALSE(condition.health.serving);
    EXPECT_TRUE(condition.can_drive);
    EXPECT_FALSE(condition.in_outage());
  }
}

TEST(Condition, WithoutAMajorityItIsCutOffOnlyIfOthersMayBeServing) {
  ReplicaHealth records = sound_records();
  EXPECT_FALSE(assess_condition(records, "", false, true).cut_off);
  records.has_majority = false;
  EXPECT_FALSE(assess_condition(records, "", false, false).cut_off);
  EXPECT_TRUE(assess_condition(records, "", false, true).cut_off);
}

}  // namespace
}  // namespace moehub
