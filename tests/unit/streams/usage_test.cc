#include "streams/ledger/usage.h"

#include "unit/streams/restored_disk.h"
#include "unit/streams/usage_fixture.h"

namespace moehub {
namespace {

TEST_F(Usages, AStreamThatMovesCountsOnceAtEveryMember) {
  begin(a_, 10);
  ASSERT_EQ(open(b_), std::nullopt);
  b_->claim(kId);
  drive(b_, 25);
  EXPECT_EQ(read(c_), counts_of(1, 25));
  drive(a_, kMaxTokens);
  for (const auto& member : members_) EXPECT_EQ(read(*member), counts_of(1, kMaxTokens));
}

TEST_F(Usages, TokensCountThoughOnlyADeadDriverKnewThatTheyWereSaved) {
  begin(a_, 1);
  drive(a_, 10);
  a_.crash();
  EXPECT_EQ(read(c_), counts_of(1, 10));
}

TEST_F(Usages, TokensCountThoughOnlyOneSurvivorHasThem) {
  begin(a_, 1);
  mute(a_, c_);
  drive(a_, 10);
  ASSERT_EQ(saved(a_), 10);
  a_.crash();
  EXPECT_EQ(read(c_), counts_of(1, 10));
}

TEST_F(Usages, AReadingWaitsForRepairOrFails) {
  begin(a_, 1);
  mute(a_, c_);
  mute(b_, c_);
  drive(a_, 10);
  ASSERT_EQ(saved(a_), 10);
  a_.crash();
  EXPECT_EQ(try_reading(b_), std::nullopt);
  network_.after(kSecond, [this] { b_.muted.clear(); });
  EXPECT_EQ(read(c_), counts_of(1, 10));
}

TEST_F(Usages, AReadingHasEveryRunningStreamOfItsPeers) {
  constexpr uint64_t kStreams = 17'000;
  mute(a_, c_);
  mute(b_, c_);
  for (uint64_t number = 0; number < kStreams; ++number)
    a_->create({number, number + 1}, request_at(a_), false);
  wait();
  for (uint64_t number = 0; number < kStreams; ++number) {
    a_->claim({number, number + 1});
    a_->append({number, number + 1}, 0, 5, Finish::kNone);
  }
  wait();
  EXPECT_EQ(read(c_), counts_of(kStreams, kStreams));
}

TEST_F(Usages, AStreamCountsFromTheFirstRowOfItsPrompt) {
  for (uint64_t number = 0; number < 6; ++number) {
    begin(a_, 0, {2, number});
    if (number % 2 == 1) a_->usage().note_begun({2, number});
  }
  for (uint64_t number = 0; number < 2; ++number) a_->end({2, number}, Finish::kCancelled);
  for (uint64_t number = 2; number < 4; ++number) erase(b_, {2, number});
  EXPECT_EQ(read(c_), counts_of(3, 0));
  wait(kLongAfter);
  begin(a_, 10);
  EXPECT_EQ(read(b_), counts_of(4, 10));
}

TEST_F(Usages, StreamsThatGoWithoutAnEndingCostTheirSavedTokensThoughAMemberIsAway) {
  constexpr StreamId kExpiring{2, 2};
  for (const StreamId& id : {kId, kExpiring}) begin(a_, 10, id);
  c_.crash();
  mute(a_, b_);
  for (const StreamId& id : {kId, kExpiring}) drive(a_, 70, id);
  erase(a_);
  wait(kDeadline + kRetention + kSecond);
  EXPECT_EQ(read(b_), counts_of(2, 20));
  wait(kLongAfter);
  EXPECT_EQ(usage_rows(a_), 1);
  c_.start();
  wait();
  EXPECT_EQ(read(c_), counts_of(2, 20));
}

TEST_F(Usages, AReadingDoesNotWaitForEveryMemberToHearOfAnErasure) {
  begin(a_, 10);
  for (const SimMember* peer : {&b_, &c_}) {
    mute(a_, *peer);
    a_.muted.emplace(peer->node, Erasures::kKind);
  }
  drive(a_, 70);
  b_.muted.emplace(c_.node, Erasures::kKind);
  mute(b_, c_);
  erase(b_);
  EXPECT_THAT(read(b_), testing::AnyOf(counts_of(1, 10), counts_of(1, 70)));
}

// As 0.13.1 wrote it: a held 70 tokens, b and c noted 10, and 8 were known to be saved.
TEST_F(Usages, AnEarlierReleasesRowCostsWhatItDid) {
  LedgerRow row =
      row_of(Charge{.id = kId, .fold_wall = kNever, .created_wall = 1, .counts = counts_of(1, 70)});
  row.counts.resize(15);
  row.counts.insert(row.counts.end(), {8, 3, 71, 11, 11});
  save(row);
  EXPECT_EQ(read(b_), counts_of(1, 10));
  for (const auto& member : members_) restart(*member);
  wait(kLongAfter);
  EXPECT_EQ(read(b_), counts_of(1, 10));
}

TEST(UsageRows, MergeAlikeInAnyOrderAndNoEndingCutsSavedTokens) {
  const auto row = [](bool ended, uint64_t saved, uint64_t tokens) {
    return row_of(Charge{
        .fold_wall = 1, .ended = ended, .created_wall = 1, .saved = {saved}, .counts = counts_of(1, tokens)});
  };
  const std::array rows{row(false, 8, 70), row(true, 0, 10), row(false, 30, 30), row(true, 0, 12)};
  std::array<size_t, 4> order{0, 1, 2, 3};
  do {
    LedgerRow merged = rows[order[0]];
    for (const size_t next : order) merge_into(merged, rows[next]);
    EXPECT_TRUE(merged == row(true, 30, 12));
    EXPECT_EQ(charge_in(merged).cost_at(kNever), counts_of(1, 30));
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(Usages, AChoiceWhoseListNeverBeganCountsAsRefused) {
  Request choice = request_at(a_);
  choice.refusable_for = 5 * kSecond;
  choice.needs_verdict = true;
  for (uint64_t number = 1; number <= 2; ++number) begin(a_, choice, number * 10, {2, number});
  b_->usage().settle(0, {2, 1}, ListVerdict::kServed, [](bool) {});
  EXPECT_EQ(read(b_), counts_of(1, 10));
  for (const Micros later : {choice.refusable_for + kSecond, kLongAfter}) {
    wait(later);
    EXPECT_EQ(read(c_), (UsageCounts{1, kPrompt, 10, kPrompt + 20}));
  }
}

TEST_F(Usages, AChoiceAwaitsItsVerdictLongAfterItHasExpired) {
  Request choice = request_at(a_);
  choice.refusable_for = 2 * kLongAfter;
  choice.needs_verdict = true;
  for (uint64_t number = 1; number <= 2; ++number) begin(a_, choice, number * 10, {2, number});
  wait(kLongAfter);
  b_->usage().settle(0, {2, 1}, ListVerdict::kServed, [](bool saved) { EXPECT_TRUE(saved); });
  EXPECT_EQ(read(b_), counts_of(1, 10));
  wait(2 * kLongAfter);
  EXPECT_EQ(usage_rows(c_), 1);
  EXPECT_EQ(read(c_), (UsageCounts{1, kPrompt, 10, kPrompt + 20}));
}

TEST_F(Usages, AChoiceThatMayHaveBeenReadAsRefusedIsNotServed) {
  Request choice = request_at(a_);
  choice.refusable_for = 5 * kSecond;
  choice.needs_verdict = true;
  begin(a_, choice, 10, {2, 1});
  begin(a_, choice, kMaxTokens, {2, 2});
  wait(choice.refusable_for + kSecond);
  const UsageCounts refused = read(c_);
  for (uint64_t number = 1; number <= 2; ++number)
    b_->usage().settle(0, {2, number}, ListVerdict::kServed, [](bool saved) { EXPECT_FALSE(saved); });
  wait();
  EXPECT_EQ(read(c_), refused);
}

class ListVerdictsOfAChoice : public Usages {
 protected:
  ListVerdictsOfAChoice() {
    Request choice = request_at(a_);
    choice.refusable_for = kTimeToServe;
    choice.needs_verdict = true;
    begin(a_, choice, 10);
  }

  void lose_rows_of(SimMember& member, const SimMember& to) {
    for (const MessageKind kind : {SaveRows::kKind, RowChanges::kKind}) member.muted.emplace(to.node, kind);
  }

  static constexpr Micros kTimeToServe = 8 * kSecond;
  const UsageCounts served_ = counts_of(1, 10);
  const UsageCounts refused_{0, 0, 0, kPrompt + 10};
};

TEST_F(ListVerdictsOfAChoice, ACallToServeThatOneDiskHadDoesNotUndoARefusal) {
  for (const SimMember* peer : {&b_, &c_}) lose_rows_of(a_, *peer);
  a_->usage().settle(0, kId, ListVerdict::kServed, [](bool) { ADD_FAILURE(); });
  wait(kSecond);
  a_.crash();
  a_.muted.clear();
  wait(kTimeToServe);
  EXPECT_EQ(read(b_), refused_);
  a_.start();
  for (const Micros later : {kSecond, kLongAfter}) {
    wait(later);
    EXPECT_EQ(read(a_), refused_);
  }
}

TEST_F(ListVerdictsOfAChoice, NorIsASiblingServedThatOnlyThatMemberHadBegun) {
  constexpr StreamId kSibling{2, 2};
  const Micros arrived_wall = a_->view(kId)->request.created_wall;
  wait(kTimeToServe / 2);
  Request sibling = a_->view(kId)->request;
  sibling.created_wall = a_->wall();
  a_->create(kSibling, sibling, /*may_exist=*/false, {}, {}, arrived_wall);
  wait(kSecond);
  cut_off(a_);
  for (const SimMember* peer : {&b_, &c_}) lose_rows_of(a_, *peer);
  a_->claim(kSibling);
  a_->usage().note_begun(kSibling);
  for (const StreamId& id : {kId, kSibling}) a_->usage().settle(0, id, ListVerdict::kServed, [](bool) {});
  wait(kSecond);
  a_.crash();
  for (const auto& member : members_) member->muted.clear();
  wait(arrived_wall + kTimeToServe + kSecond - b_->wall());
  EXPECT_EQ(read(b_), refused_);
  a_.start();
  wait();
  EXPECT_EQ(read(b_), (UsageCounts{0, 0, 0, 2 * kPrompt + 10}));
}

TEST_F(ListVerdictsOfAChoice, ItIsChargedThoughTheMemberThatServedItDiesAtOnce) {
  bool is_served = false;
  a_->usage().settle(0, kId, ListVerdict::kServed, [&](bool saved) { is_served = saved; });
  ASSERT_TRUE(network_.run_until([&] { return is_served; }));
  a_.crash();
  EXPECT_EQ(read(b_), served_);
}

TEST_F(ListVerdictsOfAChoice, ItCanBeServedUntilItHasBeenRefused) {
  wait(kTimeToServe - kSecond);
  bool is_served = false;
  b_->usage().settle(0, kId, ListVerdict::kServed, [&](bool saved) { is_served = saved; });
  wait();
  EXPECT_TRUE(is_served);
  EXPECT_EQ(read(c_), served_);
}

// Calls to serve it race with readings and with its time, while members crash and lose each other's rows.
class AnyListVerdict : public ListVerdictsOfAChoice, public testing::WithParamInterface<uint32_t> {
 protected:
  uint32_t below(uint32_t count) { return random_() % count; }

  void begin_a_reading(SimMember& member) {
    member->usage().read([this, was_known = !outcomes_.empty()](const std::optional<UsageReading>& reading) {
      if (!reading) return;
      const UsageCounts counts = reading->owners.empty() ? UsageCounts{} : reading->owners[0].counts;
      if (was_known || counts != UsageCounts{}) outcomes_.insert(counts);
    });
  }

  std::mt19937 random_{GetParam()};
  std::set<UsageCounts> outcomes_;
};

TEST_P(AnyListVerdict, IsTheSameForItsClientAndForEveryReading) {
  wait(below(kTimeToServe / 2));
  for (int step = 0; step < 40; ++step) {
    SimMember& member = *members_[below(3)];
    const uint32_t deed = below(12);
    if (!member.is_up()) {
      if (deed < 3) member.start();
    } else if (deed == 0) {
      member.crash();
    } else if (deed == 1) {
      member.muted.clear();
    } else if (deed < 6) {
      lose_rows_of(member, *members_[below(3)]);
    } else if (deed == 6) {
      if (below(4) != 0) {
        for (const auto& peer : members_) lose_rows_of(member, *peer);
      }
      member->usage().settle(0, kId, ListVerdict::kServed, [this](bool saved) {
        if (saved) outcomes_.insert(served_);
      });
    } else {
      begin_a_reading(member);
    }
    wait(below(4) == 0 ? below(3 * kSecond) : below(2 * kMillisecond));
  }
  for (const auto& member : members_) {
    member->muted.clear();
    if (!member->is_up()) member->start();
  }
  for (const Micros later : {kTimeToServe, 2 * kLongAfter}) {
    wait(later);
    outcomes_.insert(read(*members_[below(3)]));
  }
  EXPECT_THAT(outcomes_, testing::ElementsAre(testing::AnyOf(served_, refused_)));
  for (const LedgerRow& row : a_->ledger().rows().rows_of(RowKind::kUsage))
    EXPECT_EQ(row.key.serial, 0) << "only totals are left";
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnyListVerdict, testing::Range(1U, 101U));

TEST_F(Usages, AVerdictThatAStartingMemberConfirmsOutlastsItsChoice) {
  Request choice = request_at(a_);
  choice.refusable_for = kDeadline;
  choice.needs_verdict = true;
  begin(a_, choice, 10);
  restart(b_);
  for (bool is_saved = false; !is_saved && a_->wall() < choice.deadline_wall; wait(4 * kSecond))
    b_->usage().settle(0, kId, ListVerdict::kServed, [&](bool saved) { is_saved = saved; });
  wait(kLongAfter);
  EXPECT_EQ(read(c_), counts_of(1, 10));
}

TEST_F(Usages, NoReadingIsGivenWithoutAMajority) {
  begin(a_, kMaxTokens);
  b_.crash();
  c_.crash();
  EXPECT_EQ(try_reading(a_), std::nullopt);
}

TEST_F(Usages, AnErasedStreamCountsAfterEachDiskHasBeenWipedInTurn) {
  begin(a_, 10);
  begin(a_, kMaxTokens, {2, 2});
  erase(b_);
  erase(b_, {2, 2});
  for (const auto& member : members_) {
    wipe(*member);
    ASSERT_TRUE(network_.run_until([&] { return member->replica().health().current; }));
  }
  EXPECT_EQ(read(a_), counts_of(2, 10 + kMaxTokens));
}

TEST_F(Usages, AStreamThatExpiresWhileEveryMemberIsDownCounts) {
  c_.crash();
  begin(a_, 10);
  a_.crash();
  b_.crash();
  wait(kLongAfter);
  b_.start();
  c_.start();
  wait(kLongAfter);
  EXPECT_EQ(try_reading(c_), std::nullopt);
  ASSERT_TRUE(b_->declare_lost(a_.node));
  wait(kLongAfter);
  EXPECT_EQ(usage_rows(c_), 1);
  EXPECT_EQ(read(c_), counts_of(1, 10));
}

TEST_F(Usages, TokensThatOnlyAMemberThatWasAwayHadDoNotCount) {
  begin(a_, 10);
  mute(a_, b_);
  mute(a_, c_);
  drive(a_, 20);
  a_.crash();
  a_.muted.clear();
  ASSERT_EQ(open(b_), std::nullopt);
  cancel(b_);
  erase(b_);
  a_.start();
  wait();
  EXPECT_EQ(read(a_), counts_of(1, 10));
}

TEST_F(Usages, ExpiredStreamsLeaveOneRowThatAnOldDiskDoesNotAddTo) {
  constexpr uint64_t kStreams = 600;
  for (uint64_t number = 0; number < kStreams; ++number) {
    begin(a_, 0, {2, number});
    a_->append({2, number}, 0, 5, Finish::kStop);
  }
  wait();
  const DiskContents old = c_.disk.contents;
  wait(kLongAfter);
  restart(c_, old);
  wait();
  for (const auto& member : members_) {
    EXPECT_EQ(usage_rows(*member), 1);
    EXPECT_EQ(read(*member), counts_of(kStreams, kStreams));
  }
}

TEST_F(Usages, AKeysRetryAddsNothingButItsSecondStreamDoes) {
  begin(a_, 10, kId, /*keyed=*/true);
  begin(b_, kMaxTokens, kId, /*keyed=*/true);
  EXPECT_EQ(read(c_), counts_of(1, kMaxTokens));
  for (const auto& member : members_) (*member)->close(kId);
  ASSERT_TRUE(network_.run_until([&] { return a_->is_gone(kId, 0); }, kLongAfter));
  ASSERT_TRUE(network_.run_until(
      [&] {
        return std::ranges::none_of(members_, [](auto& one) { return one->replica().is_gone(kId, 0); });
      },
      kLongAfter));
  begin(c_, 7, kId, /*keyed=*/true);
  EXPECT_EQ(read(a_), counts_of(2, kMaxTokens + 7));
  wait(kLongAfter);
  EXPECT_EQ(read(b_), counts_of(2, kMaxTokens + 7));
}

TEST_F(Usages, CopiesOfOneStreamThatDifferInTheirDatesCountOnceAtEveryStepOfFolding) {
  const Micros wall = a_->wall();
  const auto copy = [&](Micros later, bool ended, uint64_t tokens) {
    return row_of(Charge{.id = kId,
                         .fold_wall = wall + kDeadline + kRetention + later,
                         .ended = ended,
                         .created_wall = wall + later,
                         .expires_wall = wall + kDeadline + kRetention + later,
                         .counts = counts_of(1, tokens)});
  };
  a_->ledger().save({copy(0, true, 10), copy(25 * kSecond, false, 12)}, [](bool) {});
  while (a_->wall() < wall + 2 * kLongAfter) {
    ASSERT_EQ(read(b_), counts_of(1, 10));
    wait();
  }
  EXPECT_EQ(usage_rows(b_), 1);
}

TEST_F(Usages, RowsOfOneStreamInTwoErasCountOnceAtTheGreaterLengthWhicheverIsFoldedFirst) {
  uint64_t streams = 0;
  uint64_t tokens = 0;
  for (const bool restored : {false, true}) {
    if (restored) save(row_of_restore(2));
    const Micros wall = a_->wall();
    for (const Micros later : {-kDeadline, Micros{0}, kDeadline / 2, kDeadline}) {
      for (const bool has_longer_ending : {false, true}) {
        Charge charge = keyed_charge({2, ++streams}, /*era=*/1, wall);
        save(row_of(charge));
        charge.account.era = 2;
        charge.fold_wall += later;
        charge.ended = true;
        charge.counts = counts_of(1, has_longer_ending ? 14 : 10);
        save(row_of(charge));
        tokens += has_longer_ending ? 14 : 12;
      }
    }
    while (a_->wall() < wall + 2 * kLongAfter) {
      ASSERT_EQ(read(b_), counts_of(streams, tokens));
      wait();
    }
  }
}

TEST_F(Usages, ARowInAnotherEraAddsOnlyTheTokensThatItsStreamsReceiptLacks) {
  for (const Micros era : {1, 3}) {
    const UsageCounts before = read(b_);
    Charge charge = keyed_charge({2, static_cast<uint64_t>(era)}, /*era=*/2, a_->wall());
    save(row_of(charge));
    wait(kDeadline + kRetention + kDeadline - kSecond);
    for (int tries = 0; !a_->ledger().rows().find(row_of(charge.receipt()).key); wait())
      ASSERT_LT(++tries, 20);
    charge.account.era = era;
    charge.counts = counts_of(1, 20);
    save(row_of(charge));
    for (int reading = 0; reading < 10; ++reading) {
      ASSERT_EQ(read(b_), counts_of(before[kRequests] + 1, before[kCompletionTokens] + 20));
      wait(kLongAfter / 8);
    }
  }
}

// A total has no ids, so this row looks just like that of a stream which only a backup knows.
TEST_F(Usages, ARowInAnotherEraCountsIfItComesAfterItsStreamsReceiptHasGone) {
  const Micros wall = a_->wall();
  save(row_of(keyed_charge(kId, /*era=*/1, wall)));
  wait(2 * kLongAfter);
  save(row_of(keyed_charge(kId, /*era=*/2, wall)));
  EXPECT_EQ(read(b_), counts_of(2, 24));
}

TEST_F(Usages, AKeyedStreamCountsOnceThoughAMemberWithALaterDateReturnsAfterItWasFolded) {
  // Both are let through before either is saved, and then nobody hears from the later one.
  const Request first = request_at(a_);
  Request second = first;
  second.created_wall += kSecond;
  second.deadline_wall += kSecond;
  for (const SimMember* peer : {&a_, &b_}) {
    mute(c_, *peer);
    c_.muted.erase({peer->node, AskRecords::kKind});
  }
  c_->create(kId, second, /*may_exist=*/true);
  wait(100 * kMillisecond);
  mute(c_, a_);
  mute(c_, b_);
  begin(a_, first, 10, kId, /*keyed=*/true);
  wait(kSecond);
  c_.crash();
  c_.muted.clear();
  cancel(a_);
  wait(kLongAfter / 4 * 3);
  c_.start();
  wait();
  EXPECT_EQ(read(b_), counts_of(1, 10));
  wait(kLongAfter);
  EXPECT_EQ(read(c_), counts_of(1, 10));
  EXPECT_EQ(usage_rows(c_), 1);
}

TEST_F(Usages, ABallotThatComesAfterAnErasureDoesNotCountScoresAsTokens) {
  Request request = request_at(a_);
  request.generation.extras.emplace().top_logprobs = 4;  // ten words for each token
  begin(a_, request, 50);
  ASSERT_EQ(open(b_), std::nullopt);
  for (SimMember* peer : {&a_, &c_}) {
    mute(*peer, b_);
    peer->muted.emplace(b_.node, Erasures::kKind);
  }
  erase(a_);
  cancel(b_);
  EXPECT_EQ(read(a_), counts_of(1, 5));
}

TEST_F(Usages, AnErasedStreamCountsWhatTheMemberThatIsGoneMayHaveDelivered) {
  begin(a_, 10);
  mute(a_, c_);
  mute(b_, c_);
  drive(a_, 30);
  ASSERT_EQ(saved(a_), 30);
  a_.crash();
  b_.muted.clear();
  erase(b_);
  EXPECT_EQ(read(c_), counts_of(1, 30));
}

TEST_F(Usages, AReadingDoesNotFallWhenAnEndingTurnsOutShorterThanACopy) {
  Charge charge{.id = kId, .fold_wall = kNever, .created_wall = 1, .counts = counts_of(1, 12)};
  a_->ledger().save({row_of(charge)}, [](bool) {});
  EXPECT_EQ(read(a_), counts_of(1, 12));
  a_.crash();
  charge.ended = true;
  charge.counts = counts_of(1, 10);
  b_->ledger().save({row_of(charge)}, [](bool) {});
  EXPECT_EQ(read(c_), counts_of(1, 12));
}

TEST_F(Usages, AListsChoiceCountsOnceItIsServedOrCanNoLongerBeRefused) {
  Request choice = request_at(a_);
  choice.refusable_for = 5 * kSecond;
  for (uint64_t number = 1; number <= 3; ++number) begin(a_, choice, number * 10, {2, number});
  EXPECT_EQ(read(c_), UsageCounts{});

  b_->usage().settle(0, {2, 1}, ListVerdict::kServed, [](bool) {});
  b_->usage().settle(0, {2, 2}, ListVerdict::kRefused, [](bool) {});
  erase(b_, {2, 2});
  EXPECT_EQ(read(c_), (UsageCounts{1, kPrompt, 10, kPrompt + 20}));
  wait(choice.refusable_for);
  EXPECT_EQ(read(c_), (UsageCounts{2, 2 * kPrompt, 40, kPrompt + 20}));
  wait(kLongAfter);
  EXPECT_EQ(usage_rows(c_), 1);
  EXPECT_EQ(read(c_), (UsageCounts{2, 2 * kPrompt, 40, kPrompt + 20}));
}

TEST_F(Usages, NoOtherStreamCanBeCalledRefused) {
  begin(a_, 10);
  b_->usage().settle(0, kId, ListVerdict::kRefused, [](bool) {});
  erase(b_);
  EXPECT_EQ(read(c_), counts_of(1, 10));
}

TEST_F(Usages, OldFilesAddUpButEachCountsOnceUnderAnyName) {
  const auto file = [](Micros since, uint64_t requests) {
    return UsageReading{since, {{0, "ana", counts_of(requests, 10 * requests)}}};
  };
  import(a_, {"renamed", false, file(100, 5)});
  import(b_, {"c1", false, file(200, 2)});
  import(a_, {"renamed", false, file(100, 5)});
  import(c_, {"c0", /*from_backup=*/true, file(100, 3)});
  EXPECT_EQ(read(c_), counts_of(7, 70));
  EXPECT_THAT(c_->usage().owners(), testing::ElementsAre(0));
}

TEST_F(Usages, ARestoreBringsBackWhatHadExpiredAndWhatWasErasedWhileItRan) {
  begin(a_, kMaxTokens, {2, 2});
  a_->close({2, 2});
  wait(kLongAfter);
  begin(a_, 10);
  wait();
  const DiskContents backup = a_.disk.contents;
  const Erasure logged{kId, 0, a_->wall() + kLongAfter};
  for (const auto& member : members_) {
    member->crash();
    member->disk.contents.clear();
  }
  restore(a_, backup, {.erasures = {logged}});
  restore(a_, backup, {.erasures = {logged}});
  for (const auto& member : members_) member->start();
  wait();
  EXPECT_EQ(read(b_), counts_of(2, kMaxTokens + 10));
}

TEST_F(Usages, ALateRestoreAddsToWhatAGroupHasCountedSinceItLostEveryDisk) {
  begin(a_, kMaxTokens, {2, 2});
  a_->close({2, 2});
  wait(kLongAfter);
  begin(a_, kMaxTokens, {2, 3});
  begin(a_, 10);
  wait();
  const DiskContents backup = a_.disk.contents;
  wait();
  lose_every_disk();
  wait();
  begin(a_, 5, {2, 4});
  wait(kLongAfter);
  for (int time = 0; time < 2; ++time) {
    a_.crash();
    restore(a_, backup);
    a_.start();
    wait(kLongAfter);
    EXPECT_EQ(read(b_), counts_of(4, 2 * kMaxTokens + 15));
  }
}

class UsageAfterALateRestore : public Usages, public testing::WithParamInterface<int> {};

// The last member starts at each part of the others' period of expiry.
TEST_P(UsageAfterALateRestore, ABackupsShortCopyDoesNotOutvoteDeliveredTokens) {
  begin(a_, 10);
  ASSERT_EQ(open(c_), std::nullopt);
  wait();
  const DiskContents backup = a_.disk.contents;
  b_.crash();
  drive(a_, 50);
  ASSERT_EQ(saved(a_), 50);
  for (SimMember* member : {&a_, &c_}) member->crash();
  a_.disk.contents.clear();
  wait(kLongAfter);
  restore(a_, backup);
  for (SimMember* member : {&a_, &c_}) member->start();
  wait(5 * kSecond + GetParam() * kMillisecond);
  b_.start();
  wait(3 * kSecond);
  EXPECT_EQ(read(c_), counts_of(1, 50));
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, UsageAfterALateRestore, testing::Range(0, 250, 50));

TEST_F(Usages, ARestoreEndsThoughItsUnfinishedCopyHasExpiredAndThePeersHoldARetry) {
  begin(a_, 10, kId, /*keyed=*/true);
  wait();
  const DiskContents backup = a_.disk.contents;
  wait(kLongAfter);
  begin(b_, 5, kId, /*keyed=*/true);
  a_.crash();
  a_.disk.contents.clear();
  restore(a_, backup);
  a_.start();
  wait(3 * kSecond);
  EXPECT_TRUE(a_->health().current);
  ASSERT_EQ(open(a_), std::nullopt);
  EXPECT_EQ(saved(a_), 5);
  EXPECT_EQ(read(a_), counts_of(2, 15));
}

// Two backups of one group, whose every disk is then lost.
class TwoBackups : public Usages {
 protected:
  void serve(uint64_t number) {
    begin(a_, kMaxTokens, {2, number});
    a_->close({2, number});
  }
  DiskContents back_up() {
    wait();
    return a_.disk.contents;
  }
  void bring_back(const DiskContents& backup) {
    a_.crash();
    restore(a_, backup);
    a_.start();
    wait();
  }

  // The second has one more stream, and the end of one that the first has in part.
  void make_backups(Micros apart) {
    serve(1);
    wait(kLongAfter);
    begin(a_, 10);
    earlier_ = back_up();
    drive(a_, kMaxTokens);
    serve(2);
    wait(apart);
    later_ = back_up();
    lose_every_disk();
    wait(kLongAfter);
  }

  DiskContents earlier_;
  DiskContents later_;
};

TEST_F(TwoBackups, TheLaterAddsItsUsageAfterTheGroupHasGoneOnFromTheEarlier) {
  for (const Micros apart : {Micros{0}, kLongAfter}) {
    make_backups(apart);
    lose_every_disk();
    bring_back(earlier_);
    serve(3);
    wait(kLongAfter);
    EXPECT_EQ(read(b_), counts_of(3, 2 * kMaxTokens + 10));
    for (const DiskContents* backup : {&later_, &earlier_}) {
      bring_back(*backup);
      wait(kLongAfter);
      EXPECT_EQ(read(b_), counts_of(4, 4 * kMaxTokens));
    }
    lose_every_disk();
    wait();
  }
}

TEST_F(Usages, ABackupAddsItsChargesThoughItsEraWasFoldedPastThem) {
  constexpr Micros kMonth = 31 * 24 * 3600 * kSecond;
  const Micros long_ago = a_->wall() - kMonth;
  save(row_of_restore(2));
  save(row_of(keyed_charge(kId, /*era=*/1, long_ago)));
  wait(kLongAfter);
  save(row_of(keyed_charge({2, 2}, /*era=*/1, long_ago - kSecond)));
  EXPECT_EQ(read(b_)[kRequests], 2);
}

TEST_F(TwoBackups, BothAddToAGroupThatBeganAnew) {
  make_backups(kLongAfter);
  serve(3);
  for (const DiskContents* backup : {&earlier_, &later_}) {
    wait(kLongAfter);
    bring_back(*backup);
  }
  EXPECT_EQ(read(b_), counts_of(4, 4 * kMaxTokens));
}

TEST_F(TwoBackups, OneThatGoesOntoAnEmptyDiskAddsToWhatThePeersHaveCounted) {
  make_backups(kLongAfter);
  serve(3);
  wait(kLongAfter);
  wipe(a_);
  bring_back(later_);
  EXPECT_EQ(read(b_), counts_of(4, 4 * kMaxTokens));
}

TEST_F(Usages, AnOldBackupAddsNothingToTheGroupThatWentOn) {
  begin(a_, kMaxTokens);
  a_->close(kId);
  wait();
  const DiskContents backup = a_.disk.contents;
  wait(kLongAfter);
  a_.crash();
  restore(a_, backup);
  a_.start();
  wait(kLongAfter);
  EXPECT_EQ(read(b_), counts_of(1, kMaxTokens));
}

TEST_F(Usages, ABackupWithNothingButAnotherGroupsUsageIsRefused) {
  const StreamId id = kId.in_group(3);
  begin(a_, kMaxTokens, id);
  a_->close(id);
  for (const Micros time : {kRetention + kSecond, kLongAfter}) {
    wait(time);
    const TempDir backup;
    fill_folder(backup.path(), a_.disk.contents);
    EXPECT_EQ(check_backup(backup.path(), a_.options(), a_.node, 3), 0U);
    const Result<uint64_t> elsewhere = check_backup(backup.path(), a_.options(), a_.node, 0);
    ASSERT_FALSE(elsewhere);
    EXPECT_EQ(elsewhere.error().message, "it holds the usage of group 3");
  }
}

// Clients stream, move, cancel and erase while members crash, lose disks and miss messages.
class RandomUsage : public Usages, public testing::WithParamInterface<int> {
 protected:
  // The first one's streams always get an ending, so that their cost is known exactly.
  static constexpr OwnerId kTidy = 1;
  static constexpr OwnerId kCareless = 2;

  struct Seen {
    OwnerId owner = 0;
    bool claimed = false;
    uint64_t computed = 0;
    uint64_t delivered = 0;
    bool ended = false;
  };

  RandomUsage() {
    for (const auto& member : members_) {
      member->on_view = [this](const RecordView& view) {
        Seen& seen = seen_.at(view.id);
        if (view.expired) return;
        seen.delivered = std::max<uint64_t>(seen.delivered, view.saved.size());
        seen.ended |= view.ending != Finish::kNone;
      };
    }
  }

  size_t below(size_t count) { return random_() % count; }

  void act_as_a_client(SimMember& member) {
    if (seen_.empty() || below(5) == 0) {
      const StreamId id{2, seen_.size()};
      seen_[id].owner = below(2) == 0 ? kTidy : kCareless;
      begun_with_no_era_known_ += usage_rows(member) == 0;
      return member->create(id, request_at(member, seen_[id].owner), /*may_exist=*/below(2) == 0);
    }
    const StreamId id{2, seen_.size() - 1 - below(std::min<size_t>(4, seen_.size()))};
    Seen& seen = seen_.at(id);
    const std::optional<RecordView> view = member.replica().view(id);
    if (!view) return member->open(id, /*for_client=*/false);
    if (view->expired) return member->close(id);
    if (below(12) == 0) return member->end(id, Finish::kCancelled);
    if (below(12) == 0 && (seen.ended || seen.owner == kCareless))
      return member->erase(seen.owner, id, [](EraseOutcome) {});
    const uint32_t first = view->saved.size();
    if (member->claim(id) == 0) return;
    seen.claimed = true;
    const uint32_t end = std::min<uint32_t>(kMaxTokens, first + 1 + below(40));
    for (uint32_t index = first; index < end; ++index)
      member->append(id, index, true_token(id, index),
                     index + 1 == kMaxTokens ? Finish::kLength : Finish::kNone);
    seen.computed = std::max<uint64_t>(seen.computed, end);
  }

  void inflict_a_fault(SimMember& member) {
    const bool all_current = std::ranges::all_of(
        members_, [](const auto& one) { return one->is_up() && one->replica().health().current; });
    switch (below(4)) {
      case 0:
        return all_current ? wipe(member) : restart(member);
      case 1:
        return member.crash();
      case 2:
        return mute(member, *members_[below(3)]);
      default:
        member.muted.emplace(members_[below(3)]->node, PullRows::kKind + below(6));
    }
  }

  void heal() {
    for (const auto& member : members_) {
      member->muted.clear();
      if (!member->is_up()) member->start();
    }
  }

  void end_the_tidy_streams() {
    heal();
    wait(kSecond);
    for (const auto& [id, seen] : seen_) {
      if (seen.owner == kTidy && !seen.ended && open(a_, id) == std::nullopt) a_->end(id, Finish::kCancelled);
    }
    wait(kSecond);
  }

  // Between what was delivered and what was computed.
  std::pair<UsageCounts, UsageCounts> bounds_of(OwnerId owner) const {
    UsageCounts least{};
    UsageCounts most{};
    for (const auto& [id, seen] : seen_) {
      if (seen.owner != owner) continue;
      add(least, counts_of(seen.delivered > 0, seen.delivered));
      add(most, counts_of(seen.claimed, seen.ended ? seen.delivered : seen.computed));
    }
    return {least, most};
  }

  void check_a_reading(SimMember& member, bool is_last = false) {
    std::optional<UsageSums> sums = try_reading(member);
    ASSERT_TRUE(sums || !is_last);
    if (!sums) return;
    for (const OwnerId owner : {kTidy, kCareless}) {
      const auto [least, most] = bounds_of(owner);
      EXPECT_THAT((*sums)[owner], testing::Pointwise(testing::Ge(), last_[owner]));
      EXPECT_THAT((*sums)[owner], testing::Pointwise(testing::Le(), most));
      if (!is_last) continue;
      EXPECT_THAT((*sums)[owner], testing::Pointwise(testing::Ge(), least));
      if (owner == kTidy) {
        EXPECT_EQ((*sums)[owner][kCompletionTokens], least[kCompletionTokens]);
      }
    }
    last_ = *sums;
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  std::map<StreamId, Seen> seen_;
  UsageSums last_;
  size_t begun_with_no_era_known_ = 0;
};

TEST_P(RandomUsage, IsWhatClientsGotAndNeverFalls) {
  for (int round = 0; round < 8; ++round) {
    bool has_read = false;
    for (int step = 0; step < 120; ++step) {
      SimMember& member = *members_[below(3)];
      if (!member.is_up() || below(60) == 0) {
        if (below(4) == 0) heal();
      } else if (below(30) == 0) {
        inflict_a_fault(member);
      } else if (below(60) == 0 && !std::exchange(has_read, true)) {
        check_a_reading(member);
      } else {
        act_as_a_client(member);
      }
      wait(static_cast<Micros>(below(2) == 0 ? below(500) : below(100 * kMillisecond)));
    }
    end_the_tidy_streams();
    if (below(2) == 0) members_[below(3)]->crash();
    if (below(2) == 0) wait(static_cast<Micros>(below(kLongAfter)));
    heal();
    wait(kSecond);
    if (below(2) == 0) check_a_reading(*members_[below(3)], /*is_last=*/true);
  }
  wait(kLongAfter);
  for (const auto& member : members_) {
    check_a_reading(*member, /*is_last=*/true);
    std::set<Micros> eras;
    for (const LedgerRow& row : (*member)->ledger().rows().rows_of(RowKind::kUsage)) {
      EXPECT_EQ(row.key.serial, 0) << "only totals are left";
      eras.insert(account_in(row.key).era);
    }
    EXPECT_LE(usage_rows(*member), 2 * eras.size());
    EXPECT_THAT(eras, testing::SizeIs(testing::Le(begun_with_no_era_known_)));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomUsage, testing::Range(1, 21));

}  // namespace
}  // namespace moehub
