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

}  // namespace
}  // namespace moehub
