#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

constexpr Micros kHours = 3 * 3600 * kSecond;

class Clocks : public GroupFixture {
 protected:
  void set_clock(const SimMember& member, Micros skew) { network_.set_wall_skew(member.node, skew); }
  Micros true_time() { return network_.lane(Address::of(99)).wall(); }

  void expect_right_time(SimMember& member) {
    EXPECT_FALSE(member->health().time_unknown);
    EXPECT_LT(std::abs(member->wall() - true_time()), kSecond / 10);
    EXPECT_TRUE(member->has_passed(true_time() - kSecond / 10));
    EXPECT_FALSE(member->has_passed(true_time() + kSecond / 10));
  }
  void expect_stream_everywhere() {
    wait(4 * kSecond);
    for (const auto& member : members_) EXPECT_EQ(open(*member), std::nullopt);
  }
};

TEST_F(Clocks, AStoppedMembersClockHasNoVote) {
  set_clock(c_, kHours);
  wait();
  c_.crash();
  set_clock(c_, 0);
  create(a_);
  set_clock(b_, kHours);
  wait(10 * kSecond);
  expect_right_time(a_);
  EXPECT_TRUE(b_->health().clock_far_off);
  EXPECT_FALSE(a_->health().clock_far_off);
  set_clock(b_, 0);
  c_.start();
  expect_stream_everywhere();
}

TEST_F(Clocks, AWrongTimeThatGoesFromOneClockToTheNextExpiresNothing) {
  create(a_);
  for (size_t turn = 0; turn < 30; ++turn) {
    const SimMember& wrong = *members_[turn % 3];
    const SimMember& paused = *members_[turn / 3 % 3];
    set_clock(wrong, kHours);
    if (turn % 2 == 0) network_.pause(paused.node);
    wait(700 * kMillisecond + turn * 100 * kMillisecond);
    set_clock(wrong, 0);
    network_.resume(paused.node);
  }
  expect_stream_everywhere();
}

TEST_F(Clocks, AMemberThatRestartsWithAWrongClockLearnsTheTimeFromItsOnlyPeer) {
  c_.crash();
  for (const Micros skew : {kHours, -kHours}) {
    set_clock(b_, skew);
    restart(b_);
    wait(10 * kSecond);
    expect_right_time(a_);
    EXPECT_TRUE(b_->health().clock_far_off);
    EXPECT_LT(std::abs(b_->wall() - true_time()), kSecond);
  }
}

// To both, this looks just as if a's machine had been suspended.
TEST_F(Clocks, AfterARebootWithAFastClockNoRequestIsDatedUntilAMajorityRemembers) {
  c_.crash();
  b_.crash();
  network_.jump_clocks(b_.node, kHours);
  b_.start();
  wait(10 * kSecond);
  for (SimMember* member : {&a_, &b_}) {
    EXPECT_TRUE((*member)->health().time_unknown);
    EXPECT_FALSE((*member)->has_passed(true_time() + kSecond / 10));
  }
  const Micros earlier = true_time() - 5 * kSecond;
  EXPECT_TRUE(a_->has_passed(earlier)) << "both clocks have passed it";
  set_clock(a_, -kHours);
  wait(4 * kSecond);
  EXPECT_FALSE(a_->has_passed(earlier)) << "no peer confirms a's memory";
  set_clock(a_, 0);
  c_.start();
  wait(4 * kSecond);
  expect_right_time(a_);
  EXPECT_TRUE(b_->health().clock_far_off);
}

TEST_F(Clocks, AMemberThatRestartsBesideAWrongClockLearnsTheTimeThatItRemembers) {
  c_.crash();
  set_clock(b_, kHours);
  restart(a_);
  wait();
  expect_right_time(a_);
}

TEST_F(Clocks, TwoThatDisagreeAndRememberNothingDateNoRequest) {
  c_.crash();
  set_clock(b_, kHours);
  restart(a_);
  restart(b_);
  wait();
  for (SimMember* member : {&a_, &b_}) {
    EXPECT_TRUE((*member)->health().time_unknown);
    EXPECT_FALSE((*member)->has_passed(true_time() + kSecond));
  }
  c_.start();
  wait(3 * kSecond);
  expect_right_time(b_);
}

TEST_F(Clocks, AWrongTimeThatMovesJustAfterAStartIsNoAgreement) {
  create(a_);
  c_.crash();
  set_clock(b_, kHours);
  restart(a_);
  restart(b_);
  wait();
  set_clock(b_, 0);
  set_clock(a_, kHours);
  for (int turn = 0; turn < 100; ++turn) {
    wait(10 * kMillisecond);
    for (SimMember* member : {&a_, &b_}) ASSERT_FALSE((*member)->has_passed(true_time() + kSecond));
  }
}

// Only one clock is ever wrong. But a's is right only between two of its turns, while b's is read.
TEST_F(Clocks, AWrongTimeThatHopsAwayAndBackUnseenExpiresNothing) {
  create(a_);
  wait();
  for (const auto& member : members_) member->crash();
  for (const Micros hopping_for : {kSecond, 6 * kSecond}) {
    set_clock(a_, kHours);
    a_.start();
    b_.start();
    for (const Micros end = network_.now() + hopping_for; network_.now() < end;) {
      for (const auto& [wrong, right] : {std::pair(&b_, &a_), {&a_, &b_}}) {
        network_.pause(right->node);
        set_clock(*right, 0);
        set_clock(*wrong, kHours);
        network_.resume(wrong->node);
        wait(12 * kMillisecond);
        ASSERT_FALSE(wrong->replica().has_passed(true_time() + kSecond));
        ASSERT_TRUE(wrong->replica().health().time_unknown);
      }
    }
    for (SimMember* member : {&a_, &b_}) {
      member->crash();
      network_.resume(member->node);
      set_clock(*member, 0);
    }
  }
  for (const auto& member : members_) member->start();
  expect_stream_everywhere();
}

TEST_F(Clocks, AClockThatIsSetBackJustAfterAStartDatesNoEndingEarly) {
  set_clock(a_, kHours);
  restart(a_);
  wait(kSecond / 10);
  set_clock(a_, -kHours);
  for (int turn = 0; turn < 400; ++turn) {
    wait(10 * kMillisecond);
    ASSERT_GT(a_->wall(), true_time() - kSecond);
  }
}

TEST_F(Clocks, AMemberThatStartsWithAWrongClockPassesNoDeadlineByAPeerThatIsSlightlyFast) {
  c_.crash();
  set_clock(a_, 20 * kSecond);
  wait(4 * kSecond);
  set_clock(b_, kHours);
  restart(b_);
  wait();
  EXPECT_FALSE(b_->has_passed(true_time() + kSecond));
}

TEST_F(Clocks, AMemberThatFindsAWholeAnswerOnItsDiskDoesNotDateItsEndingAlone) {
  create(a_);
  c_.crash();
  restart(b_);
  wait();
  for (uint32_t index = 0; index < kMaxTokens; ++index)
    a_->append(kId, index, true_token(kId, index), index + 1 == kMaxTokens ? Finish::kLength : Finish::kNone);
  b_.disk.min_latency = b_.disk.max_latency = 50 * kMillisecond;
  ASSERT_TRUE(network_.run_until([&] { return ending(a_) == Finish::kLength; }));
  set_clock(a_, -kHours);
  network_.isolate(a_.node);
  restart(a_);
  wait();
  EXPECT_EQ(a_->health().finished_records, 0);
  set_clock(a_, 0);
  network_.heal();
  c_.start();
  expect_stream_everywhere();
}

TEST_F(Clocks, AMemberThatIsCutOffKeepsTimeWhenItsClockIsSetBack) {
  network_.isolate(a_.node);
  set_clock(a_, -kHours);
  wait(20 * kSecond);
  EXPECT_FALSE(a_->health().time_unknown);
  EXPECT_LT(std::abs(a_->wall() - true_time()), kSecond / 10);
  EXPECT_FALSE(a_->has_passed(true_time() - 15 * kSecond)) << "a deadline needs a majority";
  network_.heal();
  wait();
  expect_right_time(a_);
}

// To it, this looks just as if it had been suspended.
TEST_F(Clocks, AMemberThatIsCutOffDatesAndDestroysNothingWhenItsClockIsSetForward) {
  create(a_);
  wait();
  network_.isolate(a_.node);
  set_clock(a_, kHours);
  wait(20 * kSecond);
  EXPECT_TRUE(a_->health().time_unknown);
  EXPECT_TRUE(a_->holds(kId));
  EXPECT_FALSE(a_->has_passed(true_time() - 15 * kSecond)) << "a deadline needs a majority";
  network_.heal();
  wait();
  expect_right_time(a_);
}

TEST_F(Clocks, AMemberThatWasCutOffCallsNoDeadlineEarlyAfterManyJumps) {
  network_.isolate(a_.node);
  wait();
  for (int jumps = 0; jumps < 40; ++jumps) {
    network_.jump_clocks(a_.node, 2 * kSecond);
    wait(100 * kMillisecond);
  }
  b_.crash();
  EXPECT_FALSE(a_->has_passed(true_time() + kSecond));
  network_.heal();
  for (int look = 0; look < 100; ++look) {
    wait(50 * kMillisecond);
    ASSERT_FALSE(a_->has_passed(true_time() + kSecond));
  }
  EXPECT_TRUE(a_->has_passed(true_time() - kSecond));
}

TEST_F(Clocks, AMajorityThatIsSetIsFollowed) {
  for (const Micros skew : {kHours, -kHours}) {
    set_clock(a_, skew);
    set_clock(b_, skew);
    wait(3 * kSecond);
    EXPECT_LT(std::abs(c_->wall() - true_time() - skew), kSecond);
    EXPECT_TRUE(c_->health().clock_far_off);
  }
}

}  // namespace
}  // namespace moehub
