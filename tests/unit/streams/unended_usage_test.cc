// What a stream costs when some members let it go without knowing of an ending.

#include <gtest/gtest-spi.h>

#include "protocol/driving.h"
#include "support/saved_lengths.h"
#include "unit/streams/usage_fixture.h"

namespace moehub {
namespace {

class UnendedUsage : public Usages {
 protected:
  void heal() {
    for (const auto& member : members_) member->muted.clear();
    wait();
  }

  // From now on a crash is only the process's, so a start can prove its disk.
  void stop_rebooting() {
    for (const auto& member : members_) {
      member->page = std::make_shared<HostPage>();
      restart(*member);
    }
    wait();
  }

  // Member a has 60 tokens more than were saved.
  void run_ahead_alone() {
    begin(a_, 10);
    wait();
    cut_off(a_);
    drive(a_, 70);
  }

  void let_it_expire_while_all_are_down() {
    for (const auto& member : members_) member->crash();
    wait(kDeadline + kRetention);
    for (const auto& member : members_) member->start();
    heal();
  }
};

TEST_F(UnendedUsage, AnErasureChargesNoTokenThatOnlyItsDriverHad) {
  run_ahead_alone();
  erase(b_);
  for (const Micros later : {Micros{0}, kLongAfter}) {
    wait(later);
    EXPECT_EQ(read(c_), counts_of(1, 10));
    heal();
  }
}

TEST_F(UnendedUsage, NorDoesAnExpiryWhileEveryMemberIsDown) {
  stop_rebooting();
  run_ahead_alone();
  let_it_expire_while_all_are_down();
  EXPECT_EQ(read(c_), counts_of(1, 10));
}

// Expected to fail: these disks are the same as in OneThatNobodyEverNoticesLeavesNoTokenUncharged.
TEST_F(UnendedUsage, NorShouldOneAfterEveryHostHasRebooted) {
  run_ahead_alone();
  let_it_expire_while_all_are_down();
  const UsageCounts counts = read(c_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(counts[kCompletionTokens], 10), "70");
}

TEST_F(UnendedUsage, TokensThatAnAbsentMemberMayHaveDeliveredCountUntilItSaysOtherwise) {
  stop_rebooting();
  run_ahead_alone();
  c_.crash();
  erase(a_);
  wait(kLongAfter);
  EXPECT_EQ(read(b_), counts_of(1, 70));
  c_.start();
  heal();
  begin(b_, kMaxTokens, {2, 2});
  EXPECT_EQ(read(b_), counts_of(2, 10 + kMaxTokens));
}

TEST_F(UnendedUsage, ACopyThatIsErasedBeforeItIsWrittenSavesNothing) {
  for (const SimMember* peer : {&a_, &b_}) mute(c_, *peer);
  for (SimMember* peer : {&a_, &b_}) mute(*peer, c_);
  begin(a_, 10);
  mute(a_, b_);
  drive(a_, 70);
  c_.disk.hung = true;
  c_->usage().name(0, "a commit that holds up the next");
  for (const MessageKind kind : {RecordChanges::kKind, RecordCopies::kKind}) a_.muted.erase({c_.node, kind});
  for (const MessageKind kind : {PullChanges::kKind, FetchRecords::kKind}) c_.muted.erase({a_.node, kind});
  ASSERT_TRUE(network_.run_until([&] { return c_->holds(kId); }));
  erase(b_);
  wait(kSecond);
  c_.disk.hung = false;
  heal();
  EXPECT_EQ(read(b_), counts_of(1, 10));
}

TEST_F(UnendedUsage, NorDoesAWriteThatIsStillUnderWay) {
  begin(a_, 10);
  for (SimMember* peer : {&a_, &b_}) mute(*peer, c_);
  ASSERT_EQ(open(b_), std::nullopt);
  wait();
  b_.disk.hung = true;
  drive(a_, 70);
  erase(a_);
  wait(kSecond / 2);
  b_.crash();
  b_.disk.hung = false;
  heal();
  EXPECT_EQ(read(a_), counts_of(1, 10));
}

TEST_F(UnendedUsage, MembersThatGaveUpADiskHideNoTokenOfItWhenItReturns) {
  begin(a_, 10);
  ASSERT_EQ(open(b_), std::nullopt);
  mute(b_, a_);
  mute(c_, a_);
  drive(a_, 30);
  ASSERT_EQ(saved(b_), 30);
  a_.crash();
  for (SimMember* member : {&b_, &c_}) member->crash();
  for (SimMember* member : {&b_, &c_}) wipe(*member);
  heal();
  ASSERT_TRUE(b_->declare_lost(a_.node, /*accept_loss=*/true));
  wait(kDeadline + kRetention);
  a_.start();
  wait();
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

// Peers list neither a copy nor its charge between its expiry and their next round of dropping.
class UsageOfAStreamThatExpiresDuringARefill : public UnendedUsage,
                                               public testing::WithParamInterface<int> {};

TEST_P(UsageOfAStreamThatExpiresDuringARefill, HasEveryDeliveredToken) {
  wait(GetParam() * kMillisecond);
  const Request request = request_at(a_);
  begin(a_, request, 10);
  ASSERT_EQ(open(b_), std::nullopt);
  wait();
  cut_off(c_);
  mute(b_, a_);
  drive(a_, 30);
  ASSERT_EQ(saved(b_), 30);
  b_.crash();
  wait(request.deadline_wall + kRetention - a_->wall());
  for (const auto& member : members_) member->muted.clear();
  wipe(b_);
  ASSERT_TRUE(network_.run_until([&] { return b_->health().current; }));
  a_.crash();
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, UsageOfAStreamThatExpiresDuringARefill, testing::Range(0, 250, 25));

TEST_F(UnendedUsage, ARefilledMemberThatHasOnlyTheErasureHidesNoDeliveredToken) {
  begin(a_, 10);
  ASSERT_EQ(open(b_), std::nullopt);
  wait();
  mute(a_, c_);
  for (const SimMember* peer : {&a_, &c_}) mute(b_, *peer);
  drive(a_, 30);
  ASSERT_EQ(saved(b_), 30);
  c_.muted.emplace(a_.node, Erasures::kKind);
  mute(c_, a_);
  mute(c_, b_);
  b_.muted = {{a_.node, Erasures::kKind}, {a_.node, RecordChanges::kKind}, {a_.node, RecordCopies::kKind}};
  b_.crash();
  c_->erase(0, kId, [](EraseOutcome) {});
  wait();
  std::erase_if(c_.muted, [&](const auto& one) { return one.first == b_.node; });
  for (const MessageKind kind : {RecordChanges::kKind, RecordCopies::kKind}) a_.muted.emplace(b_.node, kind);
  wipe(b_);
  wait(kSecond);
  a_.muted.clear();
  ASSERT_TRUE(network_.run_until([&] { return b_->health().current; }));
  wait();
  heal();
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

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

class UsageOfAToldEnding : public UnendedUsage, public testing::WithParamInterface<bool> {};

TEST_P(UsageOfAToldEnding, IsItsLengthThoughTheStreamGoesBeforeOthersLearnOfIt) {
  begin(a_, 10);
  ASSERT_EQ(open(b_), std::nullopt);
  wait();
  cut_off(a_);
  drive(a_, 30);
  a_.crash();
  b_.muted.emplace(c_.node, DiskReports::kKind);
  b_->end(kId, Finish::kCancelled);
  ASSERT_TRUE(network_.run_until([&] { return ending(b_) == Finish::kCancelled; }));
  ASSERT_EQ(saved(b_), 10);
  b_.crash();
  c_.crash();
  wait(kLongAfter);
  a_.start();
  c_.start();
  if (/*its_teller_returns_empty=*/GetParam()) wipe(b_);
  heal();
  wait(3 * kSecond);
  if (!GetParam()) b_.start();
  wait(3 * kSecond);
  EXPECT_EQ(read(a_), counts_of(1, 10));
}

INSTANTIATE_TEST_SUITE_P(WithOrWithoutItsTellersDisk, UsageOfAToldEnding, testing::Bool());

// The two that are left hold the same in both cases, so no rule can charge 10 in one and 74 in the other.
class UsageBesideALostDisk : public UnendedUsage, public testing::WithParamInterface<bool> {};

TEST_P(UsageBesideALostDisk, HasTheTokensThatItMayHaveHelpedToSave) {
  const bool were_saved = GetParam();
  begin(a_, 10);
  ASSERT_EQ(open(c_), std::nullopt);
  wait();
  cut_off(b_);
  mute(c_, a_);
  if (!were_saved) mute(a_, c_);
  drive(a_, 10 + kRunAhead);
  ASSERT_EQ(saved(c_), were_saved ? 10 + kRunAhead : 10);
  c_.crash();
  wait(kLongAfter);
  wipe(c_);
  heal();
  EXPECT_EQ(read(b_), counts_of(1, 10 + kRunAhead));
}

INSTANTIATE_TEST_SUITE_P(DeliveredOrNot, UsageBesideALostDisk, testing::Bool());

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

TEST_F(UsageAfterSnapshot, ItCountsInFullAfterAnotherRestart) {
  deliver_and_forget(/*a_can_notice=*/true);
  erase(c_);
  a_.start();
  wait(3 * kSecond);
  restart(b_);
  wait(3 * kSecond);
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

TEST_F(UnendedUsage, ASnapshotFromBeforeAStreamLeavesNoTokenUncharged) {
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

TEST_F(UsageAfterSnapshot, ItCountsInFullThoughLaterCommitsHideTheSnapshot) {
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

TEST_F(UsageAfterSnapshot, ItCountsInFullThoughTheMemberRestartsAsItRecovers) {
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

TEST_F(UsageAfterSnapshot, OneThatNobodyEverNoticesLeavesNoTokenUncharged) {
  deliver_and_forget(/*a_can_notice=*/false);
  erase(c_);
  a_.start();
  wait();
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

// Drivers run ahead of their saves while members crash, lose disks and miss messages. Then the stream goes.
class AnyFate : public UnendedUsage, public testing::WithParamInterface<uint32_t> {
 protected:
  AnyFate() {
    for (const auto& member : members_) saved_.watch(member->disk);
    if (GetParam() % 4 != 0) stop_rebooting();
    for (const auto& member : members_) {
      member->on_view = [this](const RecordView& view) {
        if (view.expired) return;
        delivered_ = std::max<uint64_t>(delivered_, view.saved.size());
        if (view.ending != Finish::kNone) ending_ = view.saved.size();
      };
    }
  }

  uint32_t below(uint32_t count) { return random_() % count; }

  void act_as_a_client(SimMember& member) {
    const std::optional<RecordView> view = member.replica().view(kId);
    if (!view) return member->open(kId, /*for_client=*/false);
    if (view->expired) return member->close(kId);
    if (below(15) == 0) return member->end(kId, Finish::kCancelled);
    if (below(15) == 0) return member->erase(0, kId, [](EraseOutcome) {});
    const uint32_t first = view->saved.size();
    if (member->claim(kId) == 0) return;
    const uint32_t end = std::min(kLongest, first + 1 + below(kRunAhead));
    for (uint32_t index = first; index < end; ++index)
      member->append(kId, index, true_token(kId, index), Finish::kNone);
  }

  void inflict_a_fault(SimMember& member) {
    const bool are_all_current = std::ranges::all_of(
        members_, [](const auto& one) { return one->is_up() && one->replica().health().current; });
    switch (below(6)) {
      case 0:
        return are_all_current ? wipe(member) : restart(member);
      case 1:
        return member.crash();
      case 2:
        return cut_off(member);
      case 3:
        return mute(member, *members_[below(3)]);
      case 4:
        return wait(below(kDeadline + kRetention));
      default:
        return bring_all_back();
    }
  }

  void bring_all_back() {
    for (const auto& member : members_) {
      if (!member->is_up()) member->start();
    }
    heal();
  }

  // False if there was none.
  bool check_a_reading(SimMember& member) {
    const uint64_t least = std::max(delivered_, shown_);
    std::optional<UsageSums> sums = try_reading(member);
    if (!sums) return false;
    shown_ = (*sums)[0][kCompletionTokens];
    EXPECT_GE(shown_, least);
    EXPECT_LE(shown_, delivered_ + kRunAhead);
    EXPECT_LE((*sums)[0][kRequests], 1);
    return true;
  }

  static bool has_ending_in_ledger(SimMember& member) {
    return std::ranges::any_of(member->ledger().rows().rows_of(RowKind::kUsage), [](const LedgerRow& row) {
      return row.key.serial != 0 && (charge_in(row).ended || charge_in(row).ended_empty);
    });
  }

  static constexpr uint32_t kLongest = 1000;
  std::mt19937 random_{GetParam()};
  SavedLengths saved_;
  uint64_t delivered_ = 0;
  uint64_t shown_ = 0;
  std::optional<uint64_t> ending_;
};

TEST_P(AnyFate, CostsWhatWasDeliveredAndNoMoreThanWasSavedAndNeverFalls) {
  Request request = request_at(a_);
  request.generation.max_tokens = kLongest + 1;
  begin(a_, request, below(3) * below(30), kId, /*keyed=*/below(2) == 0);
  for (uint32_t steps = 5 + below(55); steps > 0; --steps) {
    SimMember& member = *members_[below(3)];
    if (!member.is_up()) {
      if (below(3) == 0) member.start();
    } else if (below(7) == 0) {
      inflict_a_fault(member);
    } else if (below(15) == 0) {
      check_a_reading(member);
    } else {
      act_as_a_client(member);
    }
    wait(below(2) == 0 ? below(500) : below(100 * kMillisecond));
  }
  if (below(2) == 0) {
    // What they knew to be saved is not all on their disks.
    for (const auto& member : members_) {
      if (member->is_up()) member->crash();
    }
    wait(kDeadline + kRetention);
  }
  bring_all_back();
  wait(3 * kSecond);
  // A count that was shown before anybody told of the ending, or while a member was away, stays.
  const uint64_t shown_before = shown_;
  const bool is_ending_known = ending_ && has_ending_in_ledger(a_);
  for (const Micros later : {Micros{0}, kLongAfter}) {
    wait(later);
    ASSERT_TRUE(check_a_reading(*members_[below(3)]));
    if (!saved_.is_in_doubt(kId)) {
      EXPECT_LE(shown_, std::max<uint64_t>(saved_.of(kId), shown_before));
    }
    if (!is_ending_known) continue;
    EXPECT_EQ(shown_, std::max(*ending_, shown_before));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnyFate, testing::Range(1U, 201U));

}  // namespace
}  // namespace moehub
