// What a stream costs when some members let it go without knowing of an ending.

#include <gtest/gtest-spi.h>

#include "unit/streams/usage_fixture.h"

namespace moehub {
namespace {

class UnendedUsage : public Usages {
 protected:
  // Until then a new disk may be one that has lost the stream.
  UnendedUsage() { wait(2 * kDeadline); }

  void cut_off(SimMember& member) {
    for (const auto& peer : members_) {
      mute(member, *peer);
      mute(*peer, member);
    }
  }
  void heal() {
    for (const auto& member : members_) member->muted.clear();
    wait();
  }
};

TEST_F(UnendedUsage, APromptCountsThoughACancelCutsItsOnlyTokens) {
  begin(a_, 0);
  ASSERT_EQ(open(b_), std::nullopt);
  cut_off(a_);
  drive(a_, 5);
  cancel(b_);
  ASSERT_EQ(ending(b_), Finish::kCancelled);
  heal();
  EXPECT_EQ(read(c_), counts_of(1, 0));
}

TEST_F(UnendedUsage, APromptCountsThoughItsFirstTokenComesDuringTheVoteOnItsCancel) {
  begin(a_, 0);
  for (SimMember* peer : {&b_, &c_}) peer->disk.min_latency = peer->disk.max_latency = 50 * kMillisecond;
  a_->end(kId, Finish::kCancelled);
  wait(75 * kMillisecond);
  drive(a_, 5);
  wait();
  ASSERT_EQ(ending(a_), Finish::kCancelled);
  ASSERT_EQ(saved(a_), 0);
  EXPECT_EQ(read(c_), counts_of(1, 0));
}

TEST_F(UnendedUsage, ACancelByMembersThatKnewOfNoDriverCutsTheDriversTokens) {
  create(a_);
  ASSERT_EQ(open(b_), std::nullopt);
  wait();
  cut_off(a_);
  a_->claim(kId);
  drive(a_, 38);
  cancel(b_);
  ASSERT_EQ(ending(b_), Finish::kCancelled);
  c_.crash();
  erase(b_);
  EXPECT_EQ(read(a_), counts_of(1, 0));
}

TEST_F(UnendedUsage, TokensThatCameDuringAVoteDoNotCountThoughNobodyLearnsItsOutcome) {
  begin(a_, 10);
  wait();
  for (const auto& member : members_) member->disk.min_latency = member->disk.max_latency = 50 * kMillisecond;
  a_->end(kId, Finish::kCancelled);
  wait(75 * kMillisecond);
  for (const auto& from : members_) {
    for (const auto& to : members_) from->muted.emplace(to->node, DiskReports::kKind);
  }
  drive(a_, 40);
  wait(200 * kMillisecond);
  ASSERT_EQ(ending(a_), Finish::kNone);
  erase(a_);
  EXPECT_EQ(read(b_), counts_of(1, 10));
}

TEST_F(UnendedUsage, AReadingAsksAMemberThatNeverHadTheStreamAndKnowsNothingOfItsErasure) {
  cut_off(c_);
  begin(a_, 10);
  cut_off(a_);
  drive(a_, 70);
  for (SimMember* peer : {&a_, &b_}) {
    peer->muted.emplace(c_.node, Erasures::kKind);
    c_.muted.emplace(peer->node, PullRows::kKind);
  }
  erase(b_);
  EXPECT_EQ(read(b_), counts_of(1, 10));
}

TEST_F(UnendedUsage, AWipedMemberDoesNotSayThatItHeldNothing) {
  cut_off(b_);
  begin(a_, 1);
  ASSERT_EQ(open(c_), std::nullopt);
  mute(c_, a_);
  drive(a_, 30);
  ASSERT_EQ(saved(c_), 30);
  ASSERT_EQ(saved(a_), 1);
  c_.crash();
  erase(a_);
  wipe(c_);
  heal();
  EXPECT_EQ(read(b_), counts_of(1, 30));
}

class UsageAfterRestart : public UnendedUsage {
 protected:
  // Only a has more than 10 tokens. The stream is erased while c is away and b has restarted.
  UsageAfterRestart() {
    begin(a_, 10);
    wait();
    cut_off(a_);
    drive(a_, 70);
    c_.crash();
    restart_b();
    erase(a_);
    wait();
  }

  void restart_b() {
    b_.crash();
    b_.start();
    wait(3 * kSecond);
  }
  uint64_t tokens_once_all_are_back() {
    heal();
    c_.start();
    wait(3 * kSecond);
    return read(a_)[kCompletionTokens];
  }
};

TEST_F(UsageAfterRestart, UnsavedTokensDoNotCount) { EXPECT_EQ(tokens_once_all_are_back(), 10); }

TEST_F(UsageAfterRestart, UnsavedTokensDoNotCountAfterASecondOne) {
  restart_b();
  EXPECT_EQ(tokens_once_all_are_back(), 10);
}

// A known issue: c has heard the boot that wrote b's draft, and so remembers more than it began with.
TEST_F(UsageAfterRestart, UnsavedTokensShouldNotCountAfterASecondOneOnceThePeerIsBack) {
  heal();
  a_.crash();
  c_.start();
  wait(10 * kSecond);
  restart_b();
  a_.start();
  wait(3 * kSecond);
  const uint64_t tokens = read(a_)[kCompletionTokens];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(tokens, 10), "Which is: 70");
}

// A known issue: this setting says that b's disk may have forgotten more tokens.
TEST_F(UsageAfterRestart, UnsavedTokensShouldNotCountIfRestartsAreDistrusted) {
  b_.options().distrusts_restarts = true;
  restart_b();
  const uint64_t tokens = tokens_once_all_are_back();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(tokens, 10), "Which is: 70");
}

class UsageWithoutTheRecord : public UnendedUsage, public testing::WithParamInterface<int> {};

// Member c is away for the stream's whole life, and b from its tenth token until c has started so many times.
TEST_P(UsageWithoutTheRecord, UnsavedTokensDoNotCountHoweverOftenItStarts) {
  c_.crash();
  begin(a_, 10);
  wait();
  cut_off(a_);
  drive(a_, 70);
  b_.crash();
  heal();
  wait(kDeadline + kRetention + kSecond);
  for (int start = 0; start < GetParam(); ++start) {
    if (c_.is_up()) c_.crash();
    c_.start();
    wait(3 * kSecond);
  }
  b_.start();
  wait(3 * kSecond);
  EXPECT_EQ(read(a_), counts_of(1, 10));
}

INSTANTIATE_TEST_SUITE_P(Starts, UsageWithoutTheRecord, testing::Range(1, 4));

// A known issue: c cannot tell its new group from an old one in which it has just lost its disk.
TEST_F(Usages, UnsavedTokensShouldNotCountInAGroupThatHasJustBeenMade) {
  for (SimMember* peer : {&a_, &b_}) mute(*peer, c_);
  begin(a_, 10);
  wait();
  mute(a_, b_);
  drive(a_, 70);
  erase(b_);
  for (const auto& member : members_) member->muted.clear();
  wait();
  const uint64_t tokens = read(a_)[kCompletionTokens];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(tokens, 10), "Which is: 70");
}

// A known issue: c's first start is stored as a recovery, so a restart does not end its doubt.
TEST_F(Usages, UnsavedTokensShouldNotCountAfterARestartInAGroupThatHasJustBeenMade) {
  wait();
  c_.crash();
  begin(a_, 10);
  wait();
  b_.crash();
  drive(a_, 70);
  wait(kDeadline + kRetention + kSecond);
  for (SimMember* member : {&c_, &b_}) {
    member->start();
    wait(3 * kSecond);
  }
  const uint64_t tokens = read(a_)[kCompletionTokens];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(tokens, 10), "Which is: 70");
}

class UsageAfterSnapshot : public UnendedUsage {
 protected:
  // Member b delivers 30 tokens, which only a has too. Then a goes away, and b is put back to 10.
  void deliver_and_forget(bool a_can_notice) {
    begin(a_, 10);
    ASSERT_EQ(open(b_), std::nullopt);
    wait();
    c_.crash();
    const auto snapshot = b_.disk.contents;
    mute(b_, a_);
    if (!a_can_notice) b_.muted.emplace(a_.node, MemberStatus::kKind);
    drive(a_, 30);
    ASSERT_EQ(saved(b_), 30);
    wait();
    a_->usage().name(0, "a commit, with the write counters that were heard");
    wait();
    a_.crash();
    restart(b_, snapshot);
    c_.start();
    heal();
    wait(3 * kSecond);
  }
};

TEST_F(UsageAfterSnapshot, AReadingWaitsForTheMemberThatHasTheDeliveredTokens) {
  deliver_and_forget(/*a_can_notice=*/false);
  EXPECT_EQ(try_reading(c_), std::nullopt);
  a_.start();
  wait();
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

TEST_F(UsageAfterSnapshot, AStreamThatIsErasedMeanwhileCountsInFull) {
  deliver_and_forget(/*a_can_notice=*/true);
  erase(c_);
  a_.start();
  wait();
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

TEST_F(UsageAfterSnapshot, ItsDraftDoesNotCountAfterAnotherRestart) {
  deliver_and_forget(/*a_can_notice=*/true);
  erase(c_);
  a_.start();
  wait(3 * kSecond);
  restart(b_);
  wait(3 * kSecond);
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

TEST_F(UnendedUsage, ASnapshotFromBeforeAStreamDoesNotSayThatItHeldNothing) {
  c_.crash();
  const auto snapshot = b_.disk.contents;
  begin(a_, 1);
  ASSERT_EQ(open(b_), std::nullopt);
  mute(b_, a_);
  drive(a_, 30);
  ASSERT_EQ(saved(b_), 30);
  ASSERT_EQ(saved(a_), 1);
  b_.crash();
  heal();
  wait(kDeadline + kRetention + kSecond);
  restart(b_, snapshot);
  for (int start = 0; start < 2; ++start) {
    wait(3 * kSecond);
    restart(b_);
  }
  c_.start();
  wait(3 * kSecond);
  restart(b_);
  wait(3 * kSecond);
  EXPECT_EQ(read(a_), counts_of(1, 30));
}

TEST_F(UsageAfterSnapshot, ItsDraftDoesNotCountThoughLaterCommitsHideIt) {
  deliver_and_forget(/*a_can_notice=*/true);
  erase(c_);
  for (int commit = 0; commit < 100; ++commit) {
    b_->usage().name(commit + 1, "a commit");
    wait(50 * kMillisecond);
  }
  restart(b_);
  a_.start();
  wait(3 * kSecond);
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

TEST_F(UsageAfterSnapshot, ItsDraftDoesNotCountThoughItRestartsAsItRecovers) {
  deliver_and_forget(/*a_can_notice=*/true);
  erase(c_);
  a_.start();
  ASSERT_TRUE(network_.run_until([&] { return b_->health().current; }));
  wait(20 * kMillisecond);
  restart(b_);
  wait(3 * kSecond);
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

TEST_F(UsageAfterSnapshot, AStreamThatExpiresMeanwhileIsNotFoldedShort) {
  deliver_and_forget(/*a_can_notice=*/true);
  wait(kLongAfter);
  a_.start();
  wait();
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

// A known issue: every disk is as if b had crashed before those tokens came.
TEST_F(UsageAfterSnapshot, OneThatNobodyEverNoticesShouldLeaveNoTokenUncharged) {
  deliver_and_forget(/*a_can_notice=*/false);
  erase(c_);
  a_.start();
  wait();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read(c_)[kCompletionTokens], 30), "Which is: 10");
}

TEST(LastHeld, AMemberThatRestartedMayHaveDeliveredMoreThanItsDiskHad) {
  LastHeld held{.saved = 10, .members = 3, .tokens = {std::nullopt, 30, 10}};
  held.told[1] = {.unreached = only(0) | only(1), .tokens = 10};
  EXPECT_EQ(held.tokens_that_count(), 30);
}

class RandomUnendedUsage : public UnendedUsage, public testing::WithParamInterface<uint32_t> {};

// A driver is cut off and runs ahead. The stream goes in one of many ways, and in the end every disk is back.
TEST_P(RandomUnendedUsage, IsWhatAMajoritySaved) {
  std::mt19937 random(GetParam());
  const auto one_in = [&](uint32_t count) { return random() % count == 0; };
  const bool third_holds_it = one_in(2);
  if (!third_holds_it) cut_off(c_);
  const uint32_t length = one_in(3) ? 0 : 1 + random() % 30;
  begin(a_, length, kId, /*keyed=*/third_holds_it && one_in(2));
  ASSERT_EQ(open(b_), std::nullopt);
  cut_off(a_);
  drive(a_, length + 1 + random() % 60);
  if (third_holds_it && one_in(2)) {
    b_->end(kId, Finish::kCancelled);
    wait(static_cast<Micros>(random() % (5 * kMillisecond)));
  }
  const bool expires = one_in(2);
  for (const auto& member : members_) {
    if ((expires || member.get() == &a_) && one_in(2)) member->crash();
  }
  if (expires) {
    wait(kDeadline + kRetention + kSecond);
  } else {
    erase(b_);
  }
  for (const auto& member : members_) {
    if (!member->is_up()) member->start();
  }
  heal();
  EXPECT_EQ(read(*members_[random() % 3]), counts_of(1, length));
  wait(kLongAfter);
  begin(b_, kMaxTokens, {2, 2});
  EXPECT_EQ(read(*members_[random() % 3]), counts_of(2, length + kMaxTokens));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomUnendedUsage, testing::Range(1U, 41U));

}  // namespace
}  // namespace moehub
