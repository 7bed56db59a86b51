#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

// The group's time is unknown, falls back, or rests on one member's clock.
class DoubtedTime : public GroupFixture {
 protected:
  static constexpr Micros kRetention = 5 * kSecond;
  static constexpr Micros kHour = 3600 * kSecond;

  DoubtedTime() : GroupFixture({.retention = kRetention}) {}

  void finish_a_stream() {
    create(a_);
    drive(a_, kMaxTokens);
    a_->close(kId);
    wait(kSecond / 2);
  }
  Micros true_wall() const { return SimNetwork::kWallAtStart + network_.now(); }
  void expect_c_to_stay_on_time() {
    for (int turn = 0; turn < 300; ++turn) {
      ASSERT_FALSE(c_->has_passed(true_wall() + 3 * kSecond));
      wait(10 * kMillisecond);
    }
  }
  // To c_, no time passes.
  void suspend_c_for(Micros time) {
    network_.isolate(c_.node);
    network_.pause(c_.node);
    for (SimMember* member : {&a_, &b_}) network_.jump_clocks(member->node, time);
    wait(kRetention);
    network_.resume(c_.node);
  }
  // It expires at the others while c_, whose clock is slow, is down.
  void expire_without_c(Micros slow_by) {
    network_.set_wall_skew(c_.node, -slow_by);
    finish_a_stream();
    c_.crash();
    wait(kRetention + kSecond);
    ASSERT_EQ(open(a_), OpenFailure::kNoSuchStream);
    b_.crash();
  }
};

TEST_F(DoubtedTime, ClocksThatJumpAtOneMemberPassNoDeadlineThere) {
  network_.jump_clocks(c_.node, 2 * kHour);
  expect_c_to_stay_on_time();
  wait();
  EXPECT_TRUE(c_->has_passed(true_wall() - kSecond));
}

TEST_F(DoubtedTime, NorWhileItIsCutOffOrAPeerIsDown) {
  network_.isolate(c_.node);
  b_.crash();
  network_.jump_clocks(c_.node, 2 * kHour);
  expect_c_to_stay_on_time();
  network_.heal();
  expect_c_to_stay_on_time();
}

TEST_F(DoubtedTime, AMemberWhoseClocksJumpKeepsItsCopies) {
  b_.crash();
  finish_a_stream();
  network_.jump_clocks(c_.node, 2 * kHour);
  wait(kSecond);
  EXPECT_EQ(stored_lengths(c_.disk)[kId], kMaxTokens);
}

TEST_F(DoubtedTime, APauseCountsOnceAPeerRemembersTheSameTime) {
  network_.set_wall_skew(b_.node, -kHour);
  wait();
  a_.crash();
  network_.pause(c_.node);
  wait(60 * kSecond);
  network_.resume(c_.node);
  wait(kSecond);
  EXPECT_TRUE(c_->has_passed(true_wall() - kSecond));
}

TEST_F(DoubtedTime, OrOnceAPeerThatRemembersNoneHasKeptPace) {
  a_.crash();
  network_.set_wall_skew(b_.node, -kHour);
  restart(b_);
  wait();
  network_.pause(c_.node);
  wait(60 * kSecond);
  network_.resume(c_.node);
  wait(kSecond);
  EXPECT_TRUE(c_->has_passed(true_wall() - kSecond));
  network_.jump_clocks(c_.node, 20 * kSecond);
  expect_c_to_stay_on_time();
}

TEST_F(DoubtedTime, AnExpiredStreamStaysGoneWhenTheTimeFallsBack) {
  expire_without_c(25 * kSecond);
  c_.start();
  wait(4 * kSecond);
  EXPECT_EQ(open(a_), OpenFailure::kNoSuchStream);
  EXPECT_NE(open(c_), std::nullopt);
}

TEST_F(DoubtedTime, AnExpiredStreamIsNotServedWhileTheTimeIsUnknown) {
  expire_without_c(3 * kHour);
  restart(a_);
  c_.start();
  wait();
  ASSERT_TRUE(a_->health().time_unknown);
  EXPECT_NE(open(a_), std::nullopt);
  EXPECT_NE(open(c_), std::nullopt);
}

TEST_F(DoubtedTime, NorIsOneWhoseErasureHasLapsed) {
  network_.set_wall_skew(c_.node, -3 * kHour);
  finish_a_stream();
  c_.crash();
  wait(kHour + 100 * kSecond);
  b_.crash();
  restart(a_);
  c_.start();
  wait();
  ASSERT_TRUE(a_->health().time_unknown);
  EXPECT_NE(open(a_), std::nullopt);
  EXPECT_NE(open(c_), std::nullopt);
}

TEST_F(DoubtedTime, AMemberThatRestartsDoesNotTakeTheTimeOfOneThatWasSuspended) {
  create(a_);
  wait();
  suspend_c_for(3 * kHour);
  ASSERT_FALSE(a_->holds(kId));
  b_.crash();
  restart(a_);
  network_.heal();
  wait();
  for (SimMember* member : {&a_, &c_}) {
    EXPECT_TRUE((*member)->health().time_unknown);
    EXPECT_NE(open(*member), std::nullopt);
  }
}

TEST_F(DoubtedTime, NorOfOneThatWakesToTheHeartbeatsOfTheMeantime) {
  network_.suspend(c_.node);
  wait(50 * kSecond);
  b_.crash();
  a_.crash();
  a_.start();
  network_.resume(c_.node);
  wait();
  for (SimMember* member : {&a_, &c_}) EXPECT_TRUE((*member)->health().time_unknown);
}

TEST_F(DoubtedTime, ARequestThatWasDatedBeforeASuspensionShowedIsNotSaved) {
  suspend_c_for(35 * kSecond);
  c_->create(kId, make_request(c_->wall(), kMaxTokens), false);
  network_.heal();
  wait(4 * kSecond);
  EXPECT_FALSE(c_->holds(kId));
}

TEST_F(DoubtedTime, AMemberThatWasSuspendedDoesNotGoBackToItsOwnTimeWhenItsClockIsMended) {
  suspend_c_for(kHour);
  network_.heal();
  wait(kSecond);
  network_.set_wall_skew(c_.node, kHour);
  for (int turn = 0; turn < 400; ++turn) {
    ASSERT_GT(c_->wall(), a_->wall() - kSecond);
    wait(10 * kMillisecond);
  }
}

// Its peer's heartbeats lie in its socket, from the whole sleep or only from its beginning.
TEST_F(DoubtedTime, AMemberThatWakesNeverGoesByItsOldTime) {
  b_.crash();
  for (int round = 0; round < 60; ++round) {
    const Micros sleep = kSecond + static_cast<Micros>(network_.random()() % (round % 2 ? 5 : 100) * kSecond);
    const Micros heard_for = static_cast<Micros>(network_.random()() % sleep);
    wait(static_cast<Micros>(network_.random()() % kSecond));
    network_.suspend(c_.node);
    wait(heard_for);
    network_.isolate(c_.node);
    wait(sleep - heard_for);
    network_.resume(c_.node);
    network_.set_wall_error(c_.node, 0);
    ASSERT_FALSE(c_->known_wall());
    for (int turn = 0; turn < 400; ++turn) {
      ASSERT_GT(c_->wall(), true_wall() - kSecond / 10) << round;
      if (turn == 10) network_.heal();
      wait(10 * kMillisecond);
    }
    ASSERT_TRUE(c_->known_wall());
  }
}

TEST_F(DoubtedTime, AClockThatIsSetForwardCostsItsMemberOnlyARoundTrip) {
  network_.set_wall_skew(c_.node, 10 * kSecond);
  for (int turn = 0; turn < 30; ++turn) {
    wait(10 * kMillisecond);
    ASSERT_FALSE(c_->health().time_unknown);
  }
  EXPECT_LT(std::abs(c_->known_wall().value() - true_wall()), kSecond / 10);
}

// The sleep stopped every clock, and left its memory less than the allowed skew behind.
TEST_F(DoubtedTime, AMemoryThatIsALittleBehindGivesWayToALaterClock) {
  network_.set_wall_skew(c_.node, -20 * kSecond);
  wait();
  suspend_c_for(25 * kSecond);
  b_.crash();
  restart(a_);
  network_.heal();
  wait();
  const Micros right = network_.lane(Address::of(a_.node)).wall();
  for (SimMember* member : {&a_, &c_}) EXPECT_GT((*member)->wall(), right - kSecond);
}

// Such a date would take a request past the erasures that are meant to cover it.
TEST_F(DoubtedTime, AJumpThatNoPeerConfirmsDatesNoRequest) {
  a_.crash();
  b_.crash();
  network_.jump_clocks(c_.node, 3 * kHour);
  EXPECT_FALSE(c_->known_wall());
  a_.start();
  wait(5 * kSecond);
  EXPECT_FALSE(c_->known_wall());
  EXPECT_TRUE(c_->health().time_unknown);
  b_.start();
  wait(5 * kSecond);
  EXPECT_LT(std::abs(c_->known_wall().value() - true_wall()), kSecond);
}

TEST_F(DoubtedTime, APeerThatRestartsDoesNotConfirmAJumpWithinTheAllowedSkew) {
  b_.crash();
  network_.jump_clocks(c_.node, 20 * kSecond);
  network_.set_wall_error(c_.node, 0);
  wait(kSecond / 2);
  network_.set_wall_skew(a_.node, -kHour);
  restart(a_);
  expect_c_to_stay_on_time();
}

TEST_F(DoubtedTime, AStreamThatNoClockHasOutlivedIsServedWhileTheTimeIsUnknown) {
  network_.set_wall_skew(c_.node, -3 * kHour);
  finish_a_stream();
  for (const auto& member : members_) member->crash();
  a_.start();
  c_.start();
  wait();
  ASSERT_TRUE(a_->health().time_unknown);
  EXPECT_EQ(open(a_), std::nullopt);
}

}  // namespace
}  // namespace moehub
