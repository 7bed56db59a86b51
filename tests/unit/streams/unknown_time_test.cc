#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

// Two members have started again with clocks that disagree, and a stream has ended at them.
class AnEndingAtAnUnknownTime : public GroupFixture {
 protected:
  static constexpr Micros kRetention = 60 * kSecond;

  AnEndingAtAnUnknownTime() : GroupFixture({.retention = kRetention}) {
    create(a_);
    wait();
    for (const auto& member : members_) member->crash();
    network_.set_wall_skew(b_.node, 1800 * kSecond);
    a_.start();
    b_.start();
    wait(5 * kSecond);
    EXPECT_TRUE(a_->health().time_unknown);
    EXPECT_EQ(open(a_), std::nullopt);
    drive(a_, kMaxTokens);
    wait();
    EXPECT_EQ(ending(a_), Finish::kLength);
  }

  void expect_the_usual_life() {
    c_.start();
    wait(kRetention - 10 * kSecond);
    EXPECT_EQ(open(c_), std::nullopt);
    wait(20 * kSecond);
    EXPECT_EQ(open(c_), OpenFailure::kNoSuchStream);
  }
};

TEST_F(AnEndingAtAnUnknownTime, HasTheUsualLife) { expect_the_usual_life(); }

TEST_F(AnEndingAtAnUnknownTime, IsNotCutShortByAJumpOfOneMembersClocks) {
  network_.jump_clocks(b_.node, 2 * kRetention);
  expect_the_usual_life();
}

TEST_F(AnEndingAtAnUnknownTime, HasTheUsualLifeAfterARestart) {
  restart(a_);
  restart(b_);
  expect_the_usual_life();
}

// A client looks for a stream while two members' clocks disagree by the parameter, and goes on looking.
class ADenialAtAnUnknownTime : public GroupFixture, public testing::WithParamInterface<Micros> {
 protected:
  ADenialAtAnUnknownTime() {
    for (const auto& member : members_) member->crash();
    network_.set_wall_skew(b_.node, GetParam());
    a_.start();
    b_.start();
    wait(5 * kSecond);
    EXPECT_TRUE(a_->health().time_unknown);
    EXPECT_EQ(open(a_), OpenFailure::kUnavailable);
    network_.set_wall_skew(b_.node, 0);
    c_.start();
    wait(5 * kSecond);
  }
};

TEST_P(ADenialAtAnUnknownTime, RefusesNoLaterRequest) {
  for (int look = 0; look < 10; ++look) {
    for (const auto& member : members_) ASSERT_FALSE((*member)->is_late(kId, (*member)->wall()));
    ASSERT_EQ(open(a_), OpenFailure::kNoSuchStream);
    wait(3 * kSecond);
  }
  a_->create(kId, make_request(a_->wall(), kMaxTokens), true, {}, {}, a_->wall());
  wait();
  EXPECT_TRUE(a_->view(kId));
}

TEST_P(ADenialAtAnUnknownTime, StillRefusesAnEarlierRequest) {
  EXPECT_TRUE(b_->is_late(kId, b_->wall() - 10 * kSecond));
}

INSTANTIATE_TEST_SUITE_P(Skews, ADenialAtAnUnknownTime, testing::Values(35 * kSecond, 86'400 * kSecond));

}  // namespace
}  // namespace moehub
