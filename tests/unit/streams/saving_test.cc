#include "protocol/ledger.h"
#include "streams/records/request_budget.h"
#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

using Saving = GroupFixture;
using Endings = GroupFixture;

TEST_F(Saving, AFollowerSeesTheDriversClaimAndTokens) {
  create(a_);
  ASSERT_EQ(open(b_), std::nullopt);
  const uint64_t number = a_->claim(kId);
  drive(a_, kMaxTokens - 1);
  EXPECT_EQ(saved(b_), kMaxTokens - 1);
  EXPECT_EQ(b_->view(kId)->driver, a_.node);
  EXPECT_GT(b_->claim(kId), number);
  drive(b_, kMaxTokens);
  EXPECT_EQ(ending(a_), Finish::kLength);
}

TEST_F(Saving, NeedsOnlyTheFastestMajority) {
  a_.disk.min_latency = a_.disk.max_latency = 60 * kSecond;
  create(a_);
  drive(a_, 10);
  EXPECT_EQ(saved(a_), 10);
  wait(6 * kSecond);
  EXPECT_THAT(a_->health().store_error, testing::HasSubstr("has not finished"));
}

TEST_F(Saving, PausesWithoutAMajorityAndSaysSo) {
  create(a_);
  b_.crash();
  c_.disk.full = true;
  drive(a_, 10);
  a_->create({1, 2}, make_request(a_->wall(), 1), false);
  wait(4 * kSecond);
  EXPECT_EQ(saved(a_), 0);
  EXPECT_FALSE(a_->health().has_majority);
  EXPECT_THAT(c_->health().store_error, testing::HasSubstr("no space"));
  EXPECT_EQ(a_.failures.at({1, 2}), OpenFailure::kUnavailable);

  c_.disk.full = false;
  wait();
  EXPECT_EQ(saved(a_), 10);
  EXPECT_TRUE(a_->health().has_majority);
}

TEST_F(Saving, ARequestThatOnlyItsMakerHoldsHasAnUnknownOutcome) {
  for (SimMember* peer : {&b_, &c_}) a_.muted.emplace(peer->node, RecordCopies::kKind);
  a_->create(kId, make_request(a_->wall(), 1), false);
  wait(4 * kSecond);
  EXPECT_EQ(a_.failures.at(kId), OpenFailure::kOutcomeUnknown);
}

TEST_F(Saving, ARequestThatNoPeerHearsOfIsNotSaved) {
  network_.isolate(a_.node);
  a_->create(kId, make_request(a_->wall(), 1), false);
  wait(4 * kSecond);
  EXPECT_EQ(a_.failures.at(kId), OpenFailure::kUnavailable);
  EXPECT_FALSE(a_->holds(kId));
}

TEST_F(Saving, DiskIsLowOnceNoMajorityHasRoom) {
  b_.disk.low = true;
  wait();
  EXPECT_TRUE(b_->health().disk_low);
  EXPECT_FALSE(a_->health().disk_low);
  c_.disk.low = true;
  wait();
  EXPECT_TRUE(a_->health().disk_low);
}

class SavingInLittleMemory : public GroupFixture {
 protected:
  SavingInLittleMemory() : GroupFixture({.most_request_bytes = 2 * bytes_of(make_request(0, kMaxTokens))}) {}
};

TEST_F(SavingInLittleMemory, AbandonedRequestsStopTheirOwnerFirstAndEveryoneLast) {
  const auto is_saved = [&](OwnerId owner, const StreamId& id) {
    Request request = make_request(b_->wall(), kMaxTokens);
    request.owner = owner;
    b_->create(id, request, false);
    wait(4 * kSecond);
    const bool saved = b_->view(id).has_value();
    b_->close(id);
    return saved;
  };
  create(a_);
  wait();
  EXPECT_FALSE(is_saved(0, {2, 1}));
  EXPECT_FALSE(b_->health().memory_full);
  EXPECT_TRUE(is_saved(1, {2, 2}));
  EXPECT_TRUE(b_->health().memory_full);
  EXPECT_FALSE(is_saved(2, {2, 3}));
  EXPECT_EQ(b_.failures.at({2, 3}), OpenFailure::kUnavailable);

  drive(a_, kMaxTokens);
  wait();
  EXPECT_FALSE(b_->health().memory_full);
  EXPECT_TRUE(is_saved(0, {2, 1}));
}

TEST(RequestBudget, OwnersThatKeepAskingEndUpWithEqualSharesAndLeaveOneFree) {
  RequestBudget budget(UINT64_MAX);
  std::map<OwnerId, uint64_t> held;
  for (; budget.has_room_for(1); ++held[1]) budget.add({.owner = 1});
  EXPECT_EQ(held[1], RequestBudget::kMostRequests / 2);
  for (uint64_t turn = 0; turn < RequestBudget::kMostRequests; ++turn) {
    budget.remove({.owner = 1});
    --held[1];
    for (const OwnerId owner : {1, 2, 3}) {
      if (!budget.has_room_for(owner)) continue;
      budget.add({.owner = owner});
      ++held[owner];
    }
  }
  for (const auto& [owner, count] : held) EXPECT_NEAR(count, RequestBudget::kMostRequests / 4.0, 2) << owner;
  EXPECT_TRUE(budget.has_room_for(4));
}

TEST_F(Saving, ManyStreamsShareAFewMessages) {
  constexpr uint64_t kStreams = 500;
  for (uint64_t n = 0; n < kStreams; ++n) create(a_, {2, n});
  wait();
  size_t messages = 0;
  network_.on_send = [&](Address, const Envelope& envelope) {
    messages += envelope.kind != MemberStatus::kKind && envelope.kind != PullRows::kKind &&
                envelope.kind != RowChanges::kKind;
  };
  for (uint64_t n = 0; n < kStreams; ++n) a_->append({2, n}, 0, 5, Finish::kNone);
  wait(10 * kMillisecond);
  EXPECT_EQ(saved(a_, {2, kStreams - 1}), 1);
  EXPECT_EQ(messages, 2 + 3 * 2);

  wait();
  messages = 0;
  const uint64_t commits = a_->health().commits;
  wait(10 * kSecond);
  EXPECT_EQ(messages, 0);
  EXPECT_EQ(a_->health().commits, commits);
}

TEST_F(Saving, AMemberThatIsNotWaitingGetsFewReportsUntilItAsks) {
  create(a_);
  wait();  // for the reports of the request itself
  size_t reports = 0;
  network_.on_send = [&](Address to, const Envelope& envelope) {
    reports += to.node() == c_.node && envelope.kind == DiskReports::kKind;
  };
  for (uint32_t length = 1; length <= 40; ++length) drive(a_, length);
  EXPECT_EQ(saved(a_), 40);
  EXPECT_EQ(reports, 2 * 2) << "from each peer at the first token and the 33rd";

  ASSERT_EQ(open(c_), std::nullopt);
  for (uint32_t length = 41; length <= 50; ++length) {
    drive(a_, length);
    EXPECT_EQ(saved(c_), length);
  }
}

struct PeriodicSaving : GroupFixture {
  static constexpr Micros kPeriod = 20 * kMillisecond;

  PeriodicSaving() : GroupFixture({.save_period = kPeriod}) { create(a_); }

  void append(uint32_t first, uint32_t end, Finish finish = Finish::kNone) {
    for (uint32_t index = first; index < end; ++index) a_->append(kId, index, true_token(kId, index), finish);
    wait(kPeriod / 4);
  }
};

TEST_F(PeriodicSaving, TokensInMidAnswerShareCommits) {
  const uint64_t commits = a_->health().commits;
  for (uint32_t index = 0; index < 80; ++index) append(index, index + 1);
  wait(kPeriod * 5 / 2);
  EXPECT_EQ(saved(a_), 80);
  EXPECT_LE(a_->health().commits - commits, 80 / 4 + 2);
}

TEST_F(PeriodicSaving, AFirstTokenALastOneAndALongRunDoNotWait) {
  append(0, 1);
  EXPECT_EQ(saved(a_), 1);
  append(1, 20);
  EXPECT_EQ(saved(a_), 20);
  append(20, 21, Finish::kStop);
  EXPECT_EQ(ending(a_), Finish::kStop);
}

TEST_F(Saving, APausedMemberDoesNotTakeItsPeersForDead) {
  mute(b_, a_);
  b_.muted.emplace(a_.node, MemberStatus::kKind);
  network_.pause(a_.node);
  wait(10 * kSecond);
  network_.resume(a_.node);
  wait(50 * kMillisecond);
  EXPECT_TRUE(a_->is_alive(b_.node));
  wait(kSecond);
  EXPECT_FALSE(a_->is_alive(b_.node));
}

TEST_F(Endings, ACancelStopsAnotherMembersDriving) {
  create(a_);
  drive(a_, 10);
  open(b_);
  cancel(b_);
  drive(a_, kMaxTokens);
  EXPECT_EQ(ending(a_), Finish::kCancelled);
  EXPECT_EQ(saved(a_), 10);
}

TEST_F(Endings, ASealedMemberAcknowledgesNoSaveEvenOfTokensThatItHolds) {
  create(a_);
  open(c_);
  wait();
  // B promises while it has no tokens, and C's value is held up. A sees B's reports but no ballot.
  network_.cut(a_.node, c_.node);
  b_.muted = {{a_.node, RecordCopies::kKind}, {a_.node, Ballots::kKind}};
  c_->end(kId, Finish::kCancelled);
  network_.cut_one_way(b_.node, c_.node);
  wait(10 * kMillisecond);
  network_.heal();
  network_.cut(a_.node, c_.node);
  network_.cut_one_way(c_.node, b_.node);
  wait(10 * kMillisecond);
  drive(a_, 10);
  EXPECT_EQ(stored_lengths(b_.disk)[kId], 10);
  EXPECT_EQ(saved(a_), 0);

  network_.heal();
  b_.muted.clear();
  wait();
  EXPECT_EQ(ending(a_), Finish::kCancelled);
  EXPECT_EQ(saved(a_), 0);
}

TEST_F(Endings, AChosenValueOutlivesItsProposer) {
  create(a_);
  drive(a_, 10);
  open(c_);
  // Only A hears enough to know that the cancel is chosen.
  network_.cut(a_.node, c_.node);
  mute(b_, c_);
  a_.muted.emplace(b_.node, DiskReports::kKind);
  a_->end(kId, Finish::kCancelled);
  ASSERT_TRUE(network_.run_until([&] { return ending(a_) == Finish::kCancelled; }));
  a_.crash();
  b_.muted.clear();
  drive(c_, kMaxTokens);
  wait();
  EXPECT_EQ(ending(c_), Finish::kCancelled);
  EXPECT_EQ(saved(c_), 10);
}

TEST_F(Endings, ACompleteAnswerThatOnlyItsDriverSawBeatsALaterCancel) {
  create(a_);
  open(c_);
  network_.cut(a_.node, c_.node);
  mute(b_, c_);
  mute(a_, b_);
  a_.muted.erase({b_.node, TokenRuns::kKind});
  drive(a_, kMaxTokens);
  ASSERT_EQ(ending(a_), Finish::kLength);
  a_.crash();
  b_.muted.clear();
  cancel(c_);
  EXPECT_EQ(ending(c_), Finish::kLength);
  EXPECT_EQ(saved(c_), kMaxTokens);
}

TEST_F(Endings, ADifferentTokenStopsTheStreamAndKeepsWhatWasSaved) {
  create(a_);
  open(c_);
  network_.isolate(c_.node);
  drive(a_, 10);
  c_->append(kId, 0, true_token(kId, 0) + 1, Finish::kNone);
  wait(100 * kMillisecond);
  network_.heal();
  wait();
  for (SimMember* member : {&a_, &c_}) {
    ASSERT_EQ(ending(*member), Finish::kDiverged);
    ASSERT_EQ(saved(*member), 10);
    EXPECT_EQ(member->replica().view(kId)->saved[0], true_token(kId, 0));
  }
}

TEST_F(Endings, TwoDriversThatDisagreeAtOnceNeverBothDeliver) {
  create(a_);
  open(b_);
  c_.crash();
  a_.muted.emplace(b_.node, TokenRuns::kKind);
  b_.muted.emplace(a_.node, TokenRuns::kKind);
  a_->append(kId, 0, 1, Finish::kNone);
  b_->append(kId, 0, 2, Finish::kNone);
  wait(10 * kSecond);
  // For all that they know, C has delivered one of the two.
  EXPECT_EQ(ending(a_), Finish::kNone);
  ASSERT_TRUE(a_->declare_lost(c_.node));
  wait(10 * kSecond);
  for (SimMember* member : {&a_, &b_}) {
    EXPECT_EQ(ending(*member), Finish::kDiverged);
    EXPECT_EQ(saved(*member), 0);
  }
}

}  // namespace
}  // namespace moehub
