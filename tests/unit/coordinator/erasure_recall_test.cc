#include "coordinator/erasing/erasure_recall.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

TEST(ErasureRecall, ACutOffIsMovedToThisGroupsTimeAndNeverPastTheRestore) {
  EXPECT_EQ(as_recalled(Erasure::of_owner(7, 500), -30, 1000).value().before_wall, 470);
  EXPECT_EQ(as_recalled(Erasure::of_owner(7, 1500), 0, 1000).value().before_wall, 1000);
}

TEST(ErasureRecall, OneOfFollowUpsSparesWhatCameAfterIt) {
  const Erasure theirs{.id = {1, 2},
                       .owner = 7,
                       .lapses_wall = 9000,
                       .cause = Erasure::Cause::kErasedUnseen,
                       .with_follow_ups = true,
                       .made_wall = 500};
  const Erasure own = as_recalled(theirs, 30, 1000).value();
  EXPECT_TRUE(own.is_about(529));
  EXPECT_FALSE(own.is_about(530));
  EXPECT_EQ(own.end_of_follow_ups(), 530);
  EXPECT_EQ(own.lapses_wall, 9000);
  EXPECT_FALSE(as_recalled(theirs, 0, 499));
}

}  // namespace
}  // namespace moehub
