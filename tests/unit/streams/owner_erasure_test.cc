#include <gtest/gtest.h>

#include "streams/upgrade/conversions.h"
#include "streams/upgrade/old_values.h"

namespace moehub {
namespace {

TEST(OwnerErasure, OfAnEarlierFormatKeepsItsCutOffAndNeverLapses) {
  constexpr Micros kCutOff = 1000;
  Bytes stored;
  wire::encode(old::Erasure{.owner = 7, .wall = kCutOff, .cause = 4, .before_wall = kNever}, stored);
  const Erasure erasure = old::erasure_in(stored, {}).value();
  EXPECT_EQ(erasure.cause, Erasure::Cause::kOwnerErased);
  EXPECT_EQ(erasure.owner, 7);
  EXPECT_EQ(erasure.lapses_wall, kNever);
  EXPECT_TRUE(erasure.is_about(kCutOff - 1));
  EXPECT_FALSE(erasure.is_about(kCutOff));
}

}  // namespace
}  // namespace moehub
