#include <gtest/gtest-spi.h>

#include "streams/erasure/dating_errors.h"
#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class Erasing : public GroupFixture {
 protected:
  static constexpr Micros kRetention = 60 * kSecond;

  Erasing() : GroupFixture({.retention = kRetention}) {}

  void finish(const StreamId& id = kId, OwnerId owner = 0) {
    Request request = make_request(a_->wall(), kMaxTokens);
    request.owner = owner;
    request.deadline_wall = request.created_wall + 30 * kSecond;
    a_->create(id, request, false);
    ASSERT_TRUE(network_.run_until([&] { return a_.replica().view(id).has_value(); }));
    drive(a_, kMaxTokens, id);
    a_->close(id);
  }

  EraseOutcome await(const std::function<void(EraseDone)>& begin) {
    std::optional<EraseOutcome> outcome;
    begin([&](EraseOutcome done) { outcome = done; });
    EXPECT_TRUE(network_.run_until([&] { return outcome.has_value(); }, 70 * kSecond));
    return outcome.value_or(EraseOutcome{});
  }

  EraseOutcome erase_before(SimMember& member, OwnerId owner, Micros cut_off_wall) {
    return await([&](EraseDone done) { member->erase_before(owner, cut_off_wall, std::move(done)); });
  }

  // Empty unless it is saved.
  std::optional<uint64_t> erase(SimMember& member, std::optional<StreamId> id = kId, OwnerId owner = 0) {
    EraseOutcome outcome = id ? await([&](EraseDone done) { member->erase(owner, *id, std::move(done)); })
                              : erase_before(member, owner, 0);
    if (!id && outcome.saved) outcome = erase_before(member, owner, outcome.cut_off_wall);
    return outcome.saved ? std::optional(outcome.streams) : std::nullopt;
  }

  bool deny(SimMember& member) {
    return await([&](EraseDone done) { member->deny(0, kId, std::move(done)); }).saved;
  }

  // The request reaches only a's disk.
  void strand_a_request(bool keyed = false) {
    for (SimMember* peer : {&b_, &c_}) a_.muted.emplace(peer->node, RecordCopies::kKind);
    a_->create(kId, make_request(a_->wall(), kMaxTokens), keyed);
    wait(100 * kMillisecond);
    a_.crash();
    a_.muted.clear();
    wait();
    ASSERT_TRUE(stored_lengths(a_.disk).contains(kId));
  }

  void expect_gone_everywhere() {
    wait();
    for (const auto& member : members_) {
      EXPECT_EQ(open(*member), OpenFailure::kNoSuchStream);
      EXPECT_FALSE(member->disk.contents.contains(key_of(KeyKind::kOrigin, kId)));
    }
  }
};

TEST_F(Erasing, EndsARunningStreamAndCanBeRepeated) {
  create(a_);
  drive(a_, 5);
  EXPECT_EQ(erase(b_), 1);
  EXPECT_EQ(erase(c_), 1);
  wait();
  EXPECT_TRUE(a_->view(kId).value().expired);
  expect_gone_everywhere();
}

TEST_F(Erasing, LeavesAnotherOwnersStream) {
  finish();
  EXPECT_EQ(erase(b_, kId, 7), 0);
  EXPECT_EQ(erase(b_, StreamId{9, 9}), 0);
  EXPECT_EQ(open(b_), std::nullopt);
}

TEST_F(Erasing, NeedsAMajorityOfDisks) {
  finish();
  b_.crash();
  c_.disk.hung = true;
  EXPECT_EQ(erase(a_), std::nullopt);
  EXPECT_EQ(erase(a_, std::nullopt), std::nullopt);
}

TEST_F(Erasing, AMemberThatMissedItCannotServeTheStream) {
  finish();
  network_.isolate(c_.node);
  ASSERT_EQ(erase(a_), 1);
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);

  // Nor with a member that has lost its copy of the erasure.
  a_.crash();
  wipe(b_);
  network_.heal();
  wait();
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
  EXPECT_EQ(open(b_), OpenFailure::kUnavailable);
  a_.start();
  expect_gone_everywhere();
}

TEST_F(Erasing, AMemberThatMissedItDoesNotTakeARepeatedRequestForANewOne) {
  finish();
  network_.isolate(c_.node);
  ASSERT_EQ(erase(a_), 1);
  for (const bool may_exist : {true, false}) {
    c_->close(kId);
    c_.failures.clear();
    c_->create(kId, make_request(c_->wall(), kMaxTokens), may_exist);
    ASSERT_TRUE(network_.run_until([&] { return c_.replica().view(kId) || c_.failures.contains(kId); }));
    EXPECT_FALSE(c_.replica().view(kId).has_value());
  }
}

TEST_F(Erasing, OutlastsARestoredDiskAndThenGoesItself) {
  finish();
  const auto backup = c_.disk.contents;
  ASSERT_EQ(erase(a_), 1);
  wait(kRetention / 2);
  restart(c_, backup);
  EXPECT_NE(open(c_), std::nullopt);
  expect_gone_everywhere();

  wait(2 * kRetention);
  EXPECT_FALSE(a_.disk.contents.contains(key_of(KeyKind::kErased, kId)));
  restart(c_, backup);
  expect_gone_everywhere();
}

TEST_F(Erasing, AKeyCannotBringItBack) {
  create(a_, kId, true);
  a_->close(kId);
  ASSERT_EQ(erase(a_), 1);
  b_->create(kId, make_request(b_->wall(), kMaxTokens), true);
  wait();
  EXPECT_EQ(b_.failures.at(kId), OpenFailure::kNoSuchStream);
}

TEST_F(Erasing, TakesAllOfAnOwnersStreamsEvenFromAMemberThatMissedThem) {
  constexpr uint64_t kStreams = 600;
  finish(kId, 8);
  for (SimMember* member : {&a_, &b_}) mute(*member, c_);
  for (uint64_t n = 0; n < kStreams; ++n) finish({2, n}, 7);
  a_.crash();
  EXPECT_EQ(erase(c_, std::nullopt, 7), kStreams);
  for (SimMember* member : {&a_, &b_}) member->muted.clear();
  a_.start();
  wait();
  for (const auto& member : members_)
    EXPECT_THAT(stored_lengths(member->disk), testing::ElementsAre(testing::Key(kId)));
}

TEST_F(Erasing, ALateCopyOfTheOrderSparesLaterStreams) {
  finish();
  const Micros cut_off = erase_before(a_, 0, 0).cut_off_wall;
  EXPECT_EQ(open(b_), std::nullopt);
  EXPECT_EQ(erase_before(b_, 0, cut_off).streams, 1);
  finish({2, 2});
  create(a_, {3, 3});
  EXPECT_TRUE(erase_before(c_, 0, cut_off).saved);
  expect_gone_everywhere();
  EXPECT_EQ(open(c_, {2, 2}), std::nullopt);
  EXPECT_EQ(open(c_, {3, 3}), std::nullopt);
}

TEST_F(Erasing, AStreamDatedAheadIsErasedTooAndLaterOnesAreNot) {
  a_->create(kId, make_request(a_->wall() + 1000 * kSecond, kMaxTokens), false);
  wait();
  EXPECT_EQ(erase(b_, std::nullopt), 1);
  expect_gone_everywhere();
  finish({2, 2});
  EXPECT_EQ(open(c_, {2, 2}), std::nullopt);
  EXPECT_EQ(erase(b_, std::nullopt), 2);
  EXPECT_EQ(open(c_, {2, 2}), OpenFailure::kNoSuchStream);
}

TEST_F(Erasing, NobodyDeniesARequestThatAnAbsentMemberMayHold) {
  strand_a_request();
  EXPECT_EQ(open(b_), OpenFailure::kNotInReach);
  a_.start();
  wait();
  EXPECT_EQ(open(b_), std::nullopt);
}

TEST_F(Erasing, ADenialOutlastsTheAbsenceAndALostDisk) {
  strand_a_request();
  ASSERT_TRUE(deny(b_));
  wait(10 * kSecond);
  wipe(b_);
  restart(c_);
  a_.start();
  expect_gone_everywhere();
}

TEST_F(Erasing, ADenialSparesARequestThatWasAcknowledgedAfterItsPledgerRestarted) {
  const Request request = make_request(a_->wall(), kMaxTokens);
  network_.isolate(a_.node);
  wait(kSecond);
  for (const MessageKind kind : {Erasures::kKind, RecordChanges::kKind}) b_.muted.emplace(c_.node, kind);
  b_->deny(0, kId, [](EraseOutcome) {});
  wait(100 * kMillisecond);
  b_.crash();
  b_.muted.clear();
  restart(c_);
  network_.heal();
  a_->create(kId, request, /*may_exist=*/false, {}, {}, /*sent_wall=*/request.created_wall);
  ASSERT_TRUE(network_.run_until([&] { return a_.replica().view(kId).has_value(); }));
  a_->close(kId);
  b_.start();
  wait();
  for (const auto& member : members_) EXPECT_TRUE(stored_lengths(member->disk).contains(kId));
}

TEST_F(Erasing, AMemberThatIsDeclaredLostMayStillReturnWithARequest) {
  strand_a_request();
  ASSERT_TRUE(b_->declare_lost(a_.node, false));
  wait();
  EXPECT_EQ(open(b_), OpenFailure::kNotInReach);
}

// With c away, the group's time is that of a's fast clock. It falls back when c takes a's place.
TEST_F(Erasing, ReachesARequestThatAFastClockDated) {
  network_.set_wall_skew(a_.node, 20 * kSecond);
  network_.isolate(c_.node);
  wait(5 * kSecond);
  ASSERT_GT(a_->wall(), c_->wall() + 10 * kSecond);
  strand_a_request();
  network_.heal();
  wait(5 * kSecond);
  EXPECT_EQ(erase(b_, std::nullopt), 0);
  a_.start();
  expect_gone_everywhere();
}

// With c away, the cut-off is by a's fast clock, and new records are dated by the others.
class AnUnconfirmedOrder : public Erasing {
 protected:
  AnUnconfirmedOrder() {
    network_.set_wall_skew(a_.node, 20 * kSecond);
    network_.isolate(c_.node);
    wait(5 * kSecond);
    // As 0.14.0 gives it out: without waiting for it to pass.
    cut_off_ = a_->wall();
    a_->erase_before(0, 0, [](EraseOutcome) {});
    wait(20 * kMillisecond);
  }

  Micros cut_off_ = 0;
};

TEST_F(AnUnconfirmedOrder, SparesAStreamBegunJustAfterItsCutOff) {
  restart(b_);
  wait();
  create(b_);
  drive(b_, 5);
  EXPECT_EQ(erase_before(a_, 0, cut_off_).streams, 0);
  network_.heal();
  wait();
  for (const auto& member : members_) EXPECT_EQ(open(*member), std::nullopt);
}

TEST_F(AnUnconfirmedOrder, SparesTheStreamsOfAMemberThatMissedIt) {
  for (SimMember* peer : {&a_, &b_}) peer->muted.emplace(c_.node, RecordChanges::kKind);
  network_.heal();
  wait();
  create(c_, {2, 2}, true);
  c_->create(kId, make_request(c_->wall(), kMaxTokens), false);
  wait(kSecond);
  ASSERT_TRUE(c_->view(kId).has_value());
  for (SimMember* peer : {&a_, &b_}) peer->muted.clear();
  ASSERT_TRUE(erase_before(a_, 0, cut_off_).saved);
  wait();
  for (const auto& member : members_) {
    for (const StreamId& id : {kId, StreamId{2, 2}}) EXPECT_EQ(open(*member, id), std::nullopt);
  }
}

TEST_F(AnUnconfirmedOrder, SparesARequestWhoseMakerMissedItAndFailed) {
  c_->create(kId, make_request(c_->wall(), kMaxTokens), false);
  for (SimMember* peer : {&a_, &b_}) peer->muted.emplace(c_.node, RecordChanges::kKind);
  network_.heal();
  wait();
  ASSERT_TRUE(stored_lengths(c_.disk).contains(kId));
  restart(c_);
  for (SimMember* peer : {&a_, &b_}) peer->muted.clear();
  wait();
  ASSERT_EQ(open(b_), std::nullopt);
  ASSERT_TRUE(erase_before(a_, 0, cut_off_).saved);
  EXPECT_EQ(open(b_), std::nullopt);
}

TEST_F(Erasing, AMemberWithASlowClockTakesARequestJustAfterAnOrder) {
  network_.set_wall_skew(c_.node, -20 * kSecond);
  network_.cut(b_.node, c_.node);
  wait(5 * kSecond);
  a_.muted.emplace(c_.node, RecordChanges::kKind);
  ASSERT_EQ(erase(b_, std::nullopt), 0);
  a_.muted.clear();
  create(c_);
  wait();
  EXPECT_EQ(open(a_), std::nullopt);
}

// a and b restart, and take the time from c, whose monotonic clock jumped while it was frozen.
class AJumpedMemory : public Erasing {
 protected:
  void SetUp() override {
    Erasing::SetUp();
    wait(5 * kSecond);
    network_.pause(c_.node);
    network_.jump_clocks(c_.node, kJump);
    network_.set_wall_error(c_.node, 0);
    for (SimMember* member : {&a_, &b_}) member->crash();
    for (SimMember* member : {&a_, &b_}) member->start();
    wait();
    network_.resume(c_.node);
    const Micros before = a_->wall();
    ASSERT_TRUE(network_.run_until([&] { return a_->wall() > before + kJump / 2; }));
  }

  static constexpr Micros kJump = 10'000 * kSecond;
};

TEST_F(AJumpedMemory, DatesNoDenial) {
  ASSERT_TRUE(deny(a_) || deny(a_));
  wait(120 * kSecond);
  EXPECT_FALSE(a_->was_denied_since(kId, 0, a_->wall()));
}

TEST_F(AJumpedMemory, DatesNoCutOff) {
  EraseOutcome outcome = erase_before(a_, 0, 0);
  if (!outcome.saved) outcome = erase_before(a_, 0, 0);
  ASSERT_TRUE(outcome.saved);
  wait(120 * kSecond);
  EXPECT_LT(outcome.cut_off_wall, a_->wall());
}

// a and b save the order. Then a is wiped and b is away, so nobody in reach knows of it.
class AForgottenOrder : public Erasing {
 protected:
  void miss_it_at_c(Micros skew_of_b_meanwhile) {
    wait(5 * kSecond);
    network_.isolate(c_.node);
    network_.set_wall_skew(b_.node, skew_of_b_meanwhile);
    wait(5 * kSecond);
    ASSERT_EQ(erase(b_, std::nullopt), 0);
    b_.crash();
    wipe(a_);
    network_.heal();
    wait(5 * kSecond);
  }

  bool spares_a_request_at(SimMember& member, const StreamId& id = kId) {
    create(member, id);
    b_.start();
    wait(5 * kSecond);
    return !open(c_, id).has_value();
  }
};

TEST_F(AForgottenOrder, SparesALaterRequestAtAMemberWithASlowClock) {
  network_.set_wall_skew(c_.node, -20 * kSecond);
  miss_it_at_c(0);
  EXPECT_TRUE(spares_a_request_at(c_));
}

TEST_F(AForgottenOrder, SparesALaterRequestAtTheWipedMemberBesideASlowClock) {
  network_.set_wall_skew(c_.node, -20 * kSecond);
  miss_it_at_c(0);
  EXPECT_TRUE(spares_a_request_at(a_));
}

TEST_F(AForgottenOrder, SparesALaterRequestThoughTheAbsentMembersFastClockDatedIt) {
  network_.set_wall_skew(b_.node, 20 * kSecond);
  miss_it_at_c(20 * kSecond);
  EXPECT_TRUE(spares_a_request_at(c_));
}

TEST_F(AForgottenOrder, SparesALaterRequestAtTheWipedMemberThatNeverReadTheFastClock) {
  network_.set_wall_skew(b_.node, 20 * kSecond);
  miss_it_at_c(20 * kSecond);
  EXPECT_TRUE(spares_a_request_at(a_));
}

TEST_F(AForgottenOrder, SparesALaterRequestThoughNobodyInReachHasReadTheFastClock) {
  miss_it_at_c(20 * kSecond);
  EXPECT_TRUE(spares_a_request_at(c_));
}

TEST_F(Erasing, ReachesARequestThatWasDatedAheadBesideAWipedDisk) {
  network_.set_wall_skew(a_.node, 20 * kSecond);
  c_.crash();
  wipe(b_);
  wait(5 * kSecond);
  for (const MessageKind kind : {RecordCopies::kKind, RecordChanges::kKind}) {
    for (SimMember* peer : {&b_, &c_}) a_.muted.emplace(peer->node, kind);
  }
  a_->create(kId, make_request(a_->wall(), kMaxTokens), false);
  wait(200 * kMillisecond);
  a_.crash();
  a_.muted.clear();
  ASSERT_TRUE(stored_lengths(a_.disk).contains(kId));
  c_.start();
  wait();
  ASSERT_TRUE(b_->declare_lost(a_.node, /*accept_loss=*/true));
  wait();
  EXPECT_EQ(erase(b_, std::nullopt), 0);
  a_.start();
  expect_gone_everywhere();
}

TEST_F(Erasing, ACutOffThatIsNeverUsedKeepsNoAcknowledgedRequestOut) {
  c_.crash();
  create(a_);
  ASSERT_TRUE(erase_before(a_, 0, 0).saved);
  a_.crash();
  c_.start();
  wait(3 * kSecond);
  EXPECT_EQ(open(c_), std::nullopt);
}

TEST_F(Erasing, ADeniedKeyCanBeSentAgainAtOnceBesideASlowClock) {
  network_.set_wall_skew(c_.node, -kSecond);
  strand_a_request(true);
  wait(3 * kSecond);
  // The peer promises after the member that asks it to.
  ASSERT_TRUE(deny(b_));
  create(b_, kId, true);
}

TEST_F(Erasing, OneThatNoMajorityHasSavedIsNoAnswer) {
  finish();
  wait();
  network_.isolate(c_.node);
  ASSERT_EQ(erase(c_), std::nullopt);
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
  a_.disk.hung = b_.disk.hung = true;
  network_.heal();
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
  a_.disk.hung = b_.disk.hung = false;
  expect_gone_everywhere();
}

TEST_F(Erasing, IsGuardedAgainstACopyOfTheFolder) {
  finish();
  wait();
  ASSERT_FALSE(a_.disk.end_of_log_guarded);
  ASSERT_EQ(erase(a_), 1);
  wait(10 * kMillisecond);
  EXPECT_TRUE(a_.disk.end_of_log_guarded);
}

TEST_F(AnUnconfirmedOrder, CanBeGivenAgainForARequestThatItDatedAhead) {
  network_.set_wall_skew(a_.node, 0);
  wait(4 * kSecond);
  strand_a_request();
  network_.heal();
  wait();
  EXPECT_EQ(erase(b_, std::nullopt), 0);
  a_.start();
  wait(60 * kSecond);
  expect_gone_everywhere();
}

TEST_F(Erasing, ADenialRefusesAnAttemptFromJustBeforeItButNoRetry) {
  a_->find_keyed({.id = kId, .digest = 1}, [](const FindOutcome&) {});
  wait();
  const Micros read_wall = b_->wall();
  ASSERT_TRUE(deny(b_));
  for (const auto& member : members_) {
    EXPECT_TRUE(member->replica().was_denied_since(kId, 0, read_wall + kDatingError));
    EXPECT_FALSE(member->replica().was_denied_since(kId, 0, b_->wall()));
  }
}

// Expected to fail: journal/bugs/denial-is-dated-by-a-fast-clock.md.
TEST_F(Erasing, ADeniedKeyShouldBeServedOnceTheFastClockThatDatedItIsRight) {
  a_.crash();
  network_.set_wall_skew(c_.node, 25 * kSecond);
  wait(5 * kSecond);
  ASSERT_TRUE(deny(b_));
  network_.set_wall_skew(c_.node, 0);
  wait(7 * kSecond);
  const bool is_refused = b_->was_denied_since(kId, 0, b_->wall());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_refused), "is_refused");
}

TEST_F(Erasing, ADeniedKeyCanBeSentAgain) {
  strand_a_request(true);
  ASSERT_TRUE(deny(b_));
  create(c_, kId, true);
  a_.start();
  wait();
  for (const auto& member : members_) EXPECT_EQ(open(*member), std::nullopt);
}

TEST_F(Erasing, AMemberThatDropsADeniedAttemptStillTakesTheLaterOne) {
  strand_a_request(true);
  ASSERT_TRUE(deny(b_));
  create(c_, kId, true);
  drive(c_, 5);
  wait();
  a_.disk.min_latency = a_.disk.max_latency = 100 * kMillisecond;
  a_.start();
  a_->open(kId);
  ASSERT_TRUE(network_.run_until([&] { return a_.replica().health().current; }));
  EXPECT_EQ(stored_lengths(a_.disk)[kId], 5);
  wait();
  EXPECT_TRUE(a_->view(kId).has_value());
}

TEST_F(Erasing, ADenialAndAnAcknowledgementNeverBothSucceed) {
  network_.cut(a_.node, b_.node);
  wait();
  std::set<bool> outcomes;
  for (uint64_t lead = 0; lead < 100; ++lead) {
    const StreamId id{2, lead};
    const Request request = make_request(a_->wall() - kSecond, kMaxTokens);
    std::optional<bool> denied;
    network_.after(lead * 20, [&] { a_->create(id, request, false); });
    network_.after(kMillisecond, [&] { b_->deny(0, id, [&](EraseOutcome done) { denied = done.saved; }); });
    wait(4 * kSecond);
    const std::optional<RecordView> opened = a_->view(id);
    ASSERT_NE(denied.value(), opened.has_value());
    ASSERT_FALSE(opened && opened->expired);
    outcomes.insert(*denied);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(Erasing, HoldsEvenIfTheMemberAskedThinksThatItHasExpired) {
  finish();
  wait();
  // c sees only one of the two fast clocks, which is too far off to agree with, so its time stays behind.
  network_.set_wall_skew(a_.node, 40 * kSecond);
  network_.set_wall_skew(b_.node, 40 * kSecond);
  network_.cut(a_.node, c_.node);
  wait(kRetention - 15 * kSecond);
  ASSERT_TRUE(c_->holds(kId));
  ASSERT_EQ(erase(b_), 0);
  wait(kSecond);
  EXPECT_FALSE(c_->holds(kId));
}

TEST_F(Erasing, AnOwnerCanLeaveOnlySoManyErasuresOfUnknownIds) {
  uint64_t saved = 0;
  for (uint64_t n = 0; n < 10'100; ++n) {
    a_->erase(7, {3, n}, [&](EraseOutcome done) { saved += done.saved; });
    if (n % 100 == 0) wait(20 * kMillisecond);
  }
  wait();
  EXPECT_EQ(saved, 10'000);
  EXPECT_EQ(erase(a_, kId, 8), 0);
}

// Going through all later records for each page would cost many times the processor time of making them.
TEST_F(Erasing, APageOfAnOwnersStreamsCostsNoMoreWhenThereAreMany) {
  constexpr uint64_t kStreams = 60'000;
  const std::clock_t began = std::clock();
  for (uint64_t n = 0; n < kStreams; ++n) {
    a_->create({2, n}, make_request(a_->wall(), kMaxTokens), false);
    if (n % 100 == 0) wait(10 * kMillisecond);
  }
  wait();
  const std::clock_t created = std::clock();
  EXPECT_EQ(erase(b_, std::nullopt), kStreams);
  EXPECT_LT(std::clock() - created, 4 * (created - began));
}

TEST_F(Erasing, ReachesARequestThatOnlyAnAbsentMemberHolds) {
  strand_a_request();
  EXPECT_EQ(erase(b_), 0);
  a_.start();
  expect_gone_everywhere();
}

TEST_F(Erasing, AllOfAnOwnersIncludesARequestThatOnlyAnAbsentMemberHolds) {
  strand_a_request();
  EXPECT_EQ(erase(b_, std::nullopt), 0);
  a_.start();
  expect_gone_everywhere();
}

TEST_F(Erasing, AStrandedAttemptDoesNotTakeALaterOneWithIt) {
  strand_a_request(true);
  EXPECT_EQ(erase(b_, std::nullopt), 0);
  create(b_, kId, true);
  drive(b_, 5);
  a_.start();
  wait();
  ASSERT_EQ(open(a_), std::nullopt);
  EXPECT_EQ(saved(a_), 5);
}

TEST_F(Erasing, AStrangerCannotEraseAStreamBeforeItIsSeen) {
  strand_a_request();
  EXPECT_EQ(erase(b_, kId, 7), 0);
  a_.start();
  wait();
  EXPECT_EQ(open(b_), std::nullopt);
}

TEST_F(Erasing, OutlastsACopyWhoseMemberReturnsWithALongerRetention) {
  finish();
  wait();
  c_.crash();
  ASSERT_EQ(erase(a_), 1);
  wait(3 * kRetention);
  ASSERT_FALSE(a_.disk.contents.contains(key_of(KeyKind::kErased, kId)));
  for (const auto& member : members_) {
    member->options().retention = 100 * kRetention;
    restart(*member);
  }
  expect_gone_everywhere();
}

}  // namespace
}  // namespace moehub
