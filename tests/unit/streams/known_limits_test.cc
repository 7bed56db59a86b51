// Those that say "should" are expected to fail, and journal/bugs/what-two-coordinators-cannot-know.md says
// why.

#include <gtest/gtest-spi.h>

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

using TwoOfThree = GroupFixture;

TEST_F(TwoOfThree, ShouldTakeAKeyedRequestInANewGroup) {
  for (const auto& member : members_) member->crash();
  wipe(a_);
  wipe(b_);
  wait(5 * kSecond);
  create(a_, {2, 2});
  a_->create(kId, make_request(a_->wall(), kMaxTokens), /*may_exist=*/true);
  wait();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(a_->view(kId).has_value()), "view");
}

TEST_F(TwoOfThree, PassADeadlineOnceBothOfTheirDifferingClocksHave) {
  const Micros deadline = a_->wall() + 10 * kSecond;
  for (const auto& member : members_) member->crash();
  network_.set_wall_skew(b_.node, 3600 * kSecond);
  a_.start();
  b_.start();
  wait(60 * kSecond);
  for (SimMember* member : {&a_, &b_}) {
    EXPECT_TRUE((*member)->has_passed(deadline));
    EXPECT_FALSE((*member)->has_passed(deadline + 51 * kSecond));
  }
}

TEST_F(TwoOfThree, ShouldDenyAnyNumberOfUnknownIds) {
  c_.crash();
  uint64_t saved = 0;
  for (uint64_t n = 0; n < 10'001; ++n) {
    a_->deny(0, {3, n}, [&](EraseOutcome done) { saved += done.saved; });
    if (n % 100 == 0) wait(20 * kMillisecond);
  }
  wait();
  ASSERT_GE(saved, 10'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(saved, 10'001), "saved");
}

}  // namespace
}  // namespace moehub
