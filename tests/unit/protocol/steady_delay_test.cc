#include "protocol/steady_delay.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

constexpr Micros kQuick = 300;
constexpr Micros kSlow = 10 * kMillisecond;

class SteadyDelayTest : public testing::Test {
 protected:
  // How long it takes to be believed.
  Micros change_to(Micros sample) {
    const Micros began = now_;
    while (delay_.value() != sample) add(sample);
    return now_ - began;
  }
  void add(Micros sample) { delay_.add(sample, now_ += 10 * kMillisecond); }

  SteadyDelay delay_;
  Micros now_ = 0;
};

TEST_F(SteadyDelayTest, OneQuickSampleInEightKeepsItLow) {
  change_to(kQuick);
  for (int sample = 1; sample < 100; ++sample) add(sample % 8 == 0 ? kQuick : kSecond);
  EXPECT_EQ(delay_.value(), kQuick);
}

TEST_F(SteadyDelayTest, EachRelapseDelaysTheNextRecovery) {
  change_to(kQuick);
  for (const Micros wait : {80 * kMillisecond, kSecond, 2 * kSecond, 4 * kSecond}) {
    EXPECT_EQ(change_to(kSlow), 80 * kMillisecond);
    EXPECT_EQ(change_to(kQuick), wait);
  }
  now_ += 10 * kSecond;
  change_to(kSlow);
  EXPECT_EQ(change_to(kQuick), 80 * kMillisecond);
}

}  // namespace
}  // namespace moehub
