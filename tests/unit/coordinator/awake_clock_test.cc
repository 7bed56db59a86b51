#include "coordinator/awake_clock.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

class AwakeClockTest : public testing::Test, public Clock {
 public:
  Micros now() const override { return now_; }
  Micros wall() const override { return now_; }

 protected:
  // Returns how much of them counts.
  Micros take_turns(int count, Micros length) {
    const Micros before = awake_.now();
    for (; count > 0; --count) {
      awake_.sleep_until(awake_.now());
      now_ += length;
    }
    return awake_.now() - before;
  }

  Micros now_ = 0;
  AwakeClock awake_{*this};
};

TEST_F(AwakeClockTest, AFewFreezesDoNotCount) { EXPECT_LT(take_turns(3, 60 * kSecond), kSecond / 10); }

TEST_F(AwakeClockTest, LongTurnsCountForAsLongAsAnOverloadLasts) {
  EXPECT_GE(take_turns(60, kSecond / 2), 26 * kSecond);
  EXPECT_EQ(take_turns(1, 60 * kSecond), kSecond);
  EXPECT_EQ(take_turns(200, kSecond / 100), 2 * kSecond);
  EXPECT_LT(take_turns(1, 60 * kSecond), kSecond / 10);
}

}  // namespace
}  // namespace moehub
