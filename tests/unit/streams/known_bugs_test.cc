// Each of these is expected to fail until its bug is fixed.

#include <gtest/gtest-spi.h>

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class KnownBugs : public GroupFixture {};

TEST_F(KnownBugs, ARequestThatASlightlyFastClockDatedStaysDenied) {
  network_.set_wall_skew(c_.node, 20 * kSecond);
  network_.isolate(b_.node);
  wait(5 * kSecond);
  mute(c_, a_);
  mute(c_, b_);
  c_->create(kId, make_request(c_->wall(), kMaxTokens), false);
  wait(100 * kMillisecond);
  c_.crash();
  network_.heal();
  wait(6 * kSecond);
  ASSERT_EQ(open(a_), OpenFailure::kNotInReach);
  a_->deny(0, kId, [](EraseOutcome outcome) { EXPECT_TRUE(outcome.saved); });
  wait();
  c_.muted.clear();
  c_.start();
  wait();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(open(a_), OpenFailure::kNoSuchStream), "kNoSuchStream");
}

}  // namespace
}  // namespace moehub
