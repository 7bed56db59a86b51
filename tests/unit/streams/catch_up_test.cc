#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class CatchUp : public GroupFixture {
 protected:
  // C holds the request, and only A and B the first ten tokens.
  void leave_c_behind() {
    create(a_);
    wait();
    network_.isolate(c_.node);
    wait(3 * kSecond);
    drive(a_, 10);
  }
  void replace_a_by_c() {
    a_.crash();
    network_.heal();
    wait(3 * kSecond);
  }
};

TEST_F(CatchUp, TwoDieAndOneComesBack) {
  create(a_);
  drive(a_, 10);
  b_.crash();
  c_.crash();
  drive(a_, 20);
  b_.start();
  wait();
  EXPECT_EQ(saved(a_), 20);
  EXPECT_FALSE(b_->health().catching_up);
  EXPECT_FALSE(b_->health().current);
}

TEST_F(CatchUp, AnOlderStreamIsCutShortOnlyByCurrentMembers) {
  create(a_);
  c_.crash();
  restart(b_);
  wait();
  cancel(a_);
  drive(a_, 10);
  EXPECT_EQ(ending(a_), Finish::kNone);
  EXPECT_EQ(saved(a_), 10);
  EXPECT_EQ(open(a_, {9, 9}), OpenFailure::kUnavailable);

  c_.start();
  wait();
  EXPECT_EQ(ending(a_), Finish::kCancelled);
  EXPECT_EQ(open(a_, {9, 9}), OpenFailure::kNoSuchStream);
}

TEST_F(CatchUp, AWipedMemberBesideALaggingOneServesOnlyNewStreams) {
  leave_c_behind();
  b_.crash();
  replace_a_by_c();
  wipe(b_);
  wait();
  EXPECT_TRUE(b_->health().disk_suspect);
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
  const StreamId fresh{1, 2};
  create(c_, fresh);
  restart(b_);
  wait();
  drive(c_, 5, fresh);
  EXPECT_EQ(saved(c_, fresh), 5);
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);

  a_.start();
  wait();
  ASSERT_EQ(open(b_), std::nullopt);
  EXPECT_EQ(saved(b_), 10);
}

TEST_F(CatchUp, APeerNoticesARolledBackDisk) {
  const auto old_disk = b_.disk.contents;
  leave_c_behind();
  b_.crash();
  replace_a_by_c();
  restart(b_, old_disk);
  wait();
  EXPECT_TRUE(b_->health().disk_suspect);
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
}

// A cancels with B while C is away. Then A is away, and B's disk is put back to a copy from before the
// cancel.
class HiddenCancel : public CatchUp {
 protected:
  void run_past_the_cancel() {
    create(a_);
    wait();
    const auto old_disk = b_.disk.contents;
    c_.crash();
    cancel(a_);
    ASSERT_EQ(ending(a_), Finish::kCancelled);
    a_->close(kId);
    network_.isolate(a_.node);
    restart(b_, old_disk);
    c_.start();
    ASSERT_EQ(open(c_), std::nullopt);
    drive(c_, 10);
    ASSERT_EQ(saved(c_), 10);
  }
  void expect_cancel_after_the_saved_tokens() {
    network_.heal();
    wait(4 * kSecond);
    for (const auto& member : members_) {
      ASSERT_EQ(open(*member), std::nullopt);
      EXPECT_EQ(ending(*member), Finish::kCancelled);
      EXPECT_EQ(saved(*member), 10);
    }
  }
};

TEST_F(HiddenCancel, TakesEffectWhenItsWitnessIsBackInReach) {
  run_past_the_cancel();
  expect_cancel_after_the_saved_tokens();
}

TEST_F(HiddenCancel, TakesEffectThoughItsWitnessRestartsBeforeItCanCallTheVote) {
  run_past_the_cancel();
  restart(a_);
  for (const SimMember* peer : {&b_, &c_}) a_.muted.emplace(peer->node, RecordCopies::kKind);
  network_.heal();
  wait();
  a_.muted.clear();
  restart(a_);
  expect_cancel_after_the_saved_tokens();
}

TEST_F(CatchUp, ARepeatedKeyDoesNotReviveAStreamThatAWipeHid) {
  // In a new group, C catches up and stops before B has made any commit for it to remember.
  for (const auto& member : members_) member->crash();
  b_.disk.full = true;
  for (const auto& member : members_) wipe(*member);
  wait();
  ASSERT_TRUE(c_->health().current);
  c_.crash();
  b_.disk.full = false;
  wait();
  ASSERT_TRUE(a_->declare_lost(c_.node, true));
  wait();
  create(a_, kId, true);
  cancel(a_);
  ASSERT_EQ(ending(a_), Finish::kCancelled);
  a_.crash();
  wipe(b_);
  c_.start();
  wait();
  c_->create(kId, make_request(c_->wall(), kMaxTokens), true);
  wait(4 * kSecond);
  EXPECT_TRUE(c_.failures.contains(kId));
}

TEST_F(CatchUp, ARepeatedKeyDoesNotCutTokensThatARollbackHid) {
  const auto old_disk = b_.disk.contents;
  c_.crash();
  create(a_, kId, true);
  drive(a_, 10);
  a_.crash();
  restart(b_, old_disk);
  c_.start();
  wait();
  create(c_, kId, true);
  cancel(c_);
  EXPECT_EQ(ending(c_), Finish::kNone);
  a_.start();
  wait();
  EXPECT_EQ(ending(c_), Finish::kCancelled);
  EXPECT_EQ(saved(c_), 10);
}

TEST_F(CatchUp, TwoEmptyDisksDoNotAnswerAKeyThatTheThirdMayHaveSeen) {
  create(c_, kId, true);
  drive(c_, 10);
  cancel(c_);
  for (const auto& member : members_) member->crash();
  wipe(a_);
  wipe(b_);
  wait();
  create(a_, {2, 2});
  a_->create(kId, make_request(a_->wall(), kMaxTokens), true);
  wait(4 * kSecond);
  EXPECT_TRUE(a_.failures.contains(kId));
  c_.start();
  wait();
  ASSERT_EQ(open(a_), std::nullopt);
  EXPECT_EQ(ending(a_), Finish::kCancelled);
  EXPECT_EQ(saved(a_), 10);
}

TEST_F(CatchUp, ANewGroupServesAndCancelsKeyedStreamsOnceItsLastMemberIsGivenUp) {
  for (const auto& member : members_) member->crash();
  wipe(a_);
  wipe(b_);
  wait();
  ASSERT_TRUE(a_->declare_lost(c_.node, true));
  wait();
  create(a_, kId, true);
  drive(a_, 10);
  cancel(a_);
  EXPECT_EQ(ending(a_), Finish::kCancelled);
}

TEST_F(CatchUp, AnAnswerOfAnEarlierBootIsNotCounted) {
  create(b_);
  open(a_);
  wait();
  // A hears that B has ten tokens, but never gets them.
  mute(b_, a_);
  mute(b_, c_);
  b_.muted.erase({a_.node, DiskReports::kKind});
  drive(b_, 10);
  wipe(b_);
  b_.muted.clear();
  wait();
  mute(a_, b_);
  mute(a_, c_);
  drive(a_, 10);
  EXPECT_EQ(saved(a_), 0);
}

TEST_F(CatchUp, MergesAgainAfterTheLastGreeting) {
  c_.crash();
  wipe(b_);
  wait();
  // What A took in after B first read it could still be counted by C together with B's old answers.
  mute(a_, b_);
  c_.start();
  wait();
  EXPECT_FALSE(b_->health().current);
  a_.muted.clear();
  wait();
  EXPECT_TRUE(b_->health().current);
}

TEST_F(CatchUp, DeclaringAPeerLostEndsTheWaitUntilItReturns) {
  create(a_);
  EXPECT_FALSE(a_->declare_lost(c_.node));
  c_.crash();
  wipe(b_);
  wait();
  drive(a_, 10);
  ASSERT_EQ(saved(a_), 0);
  ASSERT_TRUE(a_->declare_lost(c_.node, true));
  wait();
  EXPECT_EQ(saved(a_), 10);
  restart(a_);
  restart(b_);
  wait();
  EXPECT_TRUE(b_->health().current);
  EXPECT_THAT(b_->health().lost, testing::ElementsAre(c_.node));
  c_.start();
  wait();
  EXPECT_THAT(b_->health().lost, testing::IsEmpty());
}

TEST_F(CatchUp, EveryDiskCanBeReplacedInTurn) {
  constexpr uint64_t kStreams = 1200;
  for (uint64_t n = 0; n < kStreams; ++n) {
    create(a_, {2, n});
    a_->append({2, n}, 0, n, Finish::kStop);
    a_->close({2, n});
  }
  for (const auto& member : members_) {
    wait(100 * kMillisecond);
    wipe(*member);
    ASSERT_TRUE(network_.run_until([&] { return !member->replica().health().catching_up; }));
  }
  for (uint64_t n = 0; n < kStreams; ++n) {
    ASSERT_EQ(open(c_, {2, n}), std::nullopt);
    ASSERT_THAT(c_->view({2, n})->saved, testing::ElementsAre(n));
  }
}

TEST_F(CatchUp, RecordsTooLargeForOneMessageAreFetchedInSeveral) {
  constexpr uint64_t kStreams = 20;
  for (uint64_t n = 0; n < kStreams; ++n) {
    Request request = make_request(a_->wall(), kMaxTokens);
    request.presentation.assign(kMaxMessageBytes / 12, 'x');
    a_->create({2, n}, std::move(request), false);
    wait(100 * kMillisecond);
    if (n % 2 == 0) a_->append({2, n}, 0, n, Finish::kStop);
    a_->close({2, n});
  }
  wait();
  wipe(c_);
  ASSERT_TRUE(network_.run_until([&] { return c_->health().current; }, 400 * kMillisecond));
  EXPECT_EQ(stored_lengths(c_.disk).size(), kStreams);
}

TEST_F(CatchUp, ADiskThatMayHaveForgottenAKeyHelpsMakeNoSecondStream) {
  network_.isolate(b_.node);
  create(a_, kId, /*keyed=*/true);
  c_.crash();
  wipe(a_);
  wait(10 * kSecond);  // until the cut links have dropped what is on them
  network_.heal();
  wait();
  ASSERT_FALSE(b_->holds(kId));
  for (SimMember* member : {&a_, &b_}) {
    (*member)->create(kId, make_request((*member)->wall(), kMaxTokens), true);
    wait(ReplicaOptions{}.open_timeout + kSecond);
    EXPECT_THAT(stored_lengths(member->disk), testing::IsEmpty());
  }
}

TEST_F(CatchUp, RefusesAnotherMembersDiskAndAnotherFormat) {
  restart(a_, b_.disk.contents);
  c_.disk.contents.at(key_of(KeyKind::kVersion))[0] = 99;
  restart(c_);
  wait();
  EXPECT_THAT(a_->health().store_error, testing::HasSubstr("another coordinator"));
  EXPECT_THAT(c_->health().store_error, testing::HasSubstr("version 99"));
  EXPECT_FALSE(b_->health().has_majority);
}

}  // namespace
}  // namespace moehub
