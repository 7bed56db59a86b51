#include <gtest/gtest-spi.h>

#include "streams/ledger/ledger_exchange.h"
#include "streams/replication/key_claim_book.h"
#include "streams/store/disk_format.h"
#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class KeyClaims : public GroupFixture {
 protected:
  static constexpr Micros kClaimLife = 30 * kSecond;
  static constexpr Micros kStreamLife = 120 * kSecond;

  KeyClaims() : GroupFixture({.retention = kStreamLife / 2, .longest_deadline = kStreamLife / 2}) {}

  FindOutcome outcome_of(const KeyQuery& query) {
    FindOutcome outcome;
    a_->find_keyed(query, [&](const FindOutcome& given) { outcome = given; });
    EXPECT_TRUE(network_.run_until([&] { return outcome.answered; }));
    return outcome;
  }
  void search(SimMember& member, uint64_t digest, uint32_t epoch) {
    search(member, {.id = {digest, epoch}, .digest = digest, .epoch = epoch});
  }
  void search(SimMember& member, const KeyQuery& query) {
    member->find_keyed(query, [=, this](const FindOutcome& outcome) {
      ASSERT_TRUE(outcome.answered);
      if (!outcome.has_rival) free_to_save_.push_back(query.epoch);
    });
  }
  EraseOutcome erased(OwnerId owner, const StreamId& id) {
    std::optional<EraseOutcome> outcome;
    b_->erase(owner, id, [&](EraseOutcome given) { outcome = given; });
    EXPECT_TRUE(network_.run_until([&] { return outcome.has_value(); }));
    return outcome.value_or(EraseOutcome{});
  }
  void begin_stream_with_digest(uint64_t digest) {
    outcome_of({.id = kId, .digest = digest, .epoch = 2});
    a_->create(kId, make_request(a_->wall(), kMaxTokens), true, {.digest = digest, .epoch = 2});
    ASSERT_TRUE(network_.run_until([&] { return a_.replica().view(kId).has_value(); }));
    a_->claim(kId, 0);
    wait();
  }
  void restart_all() {
    for (const auto& member : members_) restart(*member);
    wait();
  }
  void leave_an_attempt_with_the_third() {
    c_->create(kId, make_request(c_->wall(), kMaxTokens), true, {.digest = 7, .epoch = 2}, {}, kNever,
               /*may_differ=*/true);
    ASSERT_TRUE(network_.run_until([&] { return c_.replica().holds(kId); }));
    network_.isolate(c_.node);
    for (SimMember* peer : {&a_, &b_}) restart(*peer);
    wait(kClaimLife);
  }

  std::vector<uint32_t> free_to_save_;
};

TEST_F(KeyClaims, OfTwoEpochsThatSearchAtOnceOneMaySave) {
  search(a_, 7, 2);
  search(b_, 7, 3);
  wait();
  EXPECT_EQ(free_to_save_.size(), 1);
}

TEST_F(KeyClaims, ReleasesThatGiveOneIdAreNoRivals) {
  for (const uint32_t epoch : {2, 3}) search(a_, {.id = kId, .digest = 7, .epoch = epoch});
  wait();
  EXPECT_THAT(free_to_save_, testing::ElementsAre(2, 3));
}

// The other may have lost all its claims.
TEST_F(KeyClaims, EachGroupThatTwoAttemptsAskKeepsTheSecondOut) {
  search(a_, {.id = kId.in_group(1), .digest = 7, .epoch = 2, .groups = {1, 0}});
  wait();
  search(a_, {.id = kId.in_group(1), .digest = 7, .epoch = 3, .groups = {0, 1}});
  wait();
  EXPECT_THAT(free_to_save_, testing::ElementsAre(2));
}

// Bodies that differ in their cache_salt have two digests, and ids that differ at most in their group.
TEST_F(KeyClaims, BodiesThatParseAlikeAreRivalsOnlyIfTheyAreBoundForTwoGroups) {
  uint64_t digest = 0;
  for (const GroupId first : {0, 1}) {
    for (const GroupId second : {0, 1}) {
      const StreamId id{1, ++digest};
      outcome_of({.id = id, .digest = digest, .groups = {first}, .claimant = 1});
      const KeyQuery salted{.id = id, .digest = digest + 100, .groups = {second}, .claimant = 2};
      EXPECT_EQ(outcome_of(salted).has_rival, first != second);
      outcome_of({.id = id, .digest = digest, .groups = {first}, .claimant = 1, .withdraws = true});
      EXPECT_FALSE(outcome_of(salted).has_rival);
    }
  }
}

TEST_F(KeyClaims, SuchARivalIsRememberedAcrossRestartsUntilItLapses) {
  const KeyQuery salted{.id = kId, .digest = 8, .epoch = 3, .groups = {1, 0}, .withdraws = true};
  outcome_of({.id = kId, .digest = 7, .epoch = 2, .groups = {0}});
  for (const auto& member : members_) {
    restart(*member);
    wait();
  }
  EXPECT_TRUE(outcome_of(salted).has_rival);
  restart_all();
  EXPECT_TRUE(outcome_of(salted).has_rival);
  wait(40 * kSecond);
  EXPECT_FALSE(outcome_of(salted).has_rival);
}

TEST_F(KeyClaims, AClaimOutlivesTheRestartOfEachMemberInTurnAndStillLapses) {
  search(a_, 7, 2);
  wait();
  for (const auto& member : members_) {
    restart(*member);
    wait();
  }
  search(b_, 7, 3);
  wait(kClaimLife - 8 * kSecond);
  search(b_, 7, 4);
  wait();
  EXPECT_THAT(free_to_save_, testing::ElementsAre(2, 4));
}

TEST_F(KeyClaims, OneThatHasJustLapsedIsNotAdopted) {
  KeyClaimBook book(network_.lane(Address::of(a_.node)), {});
  book.adopt({.claims = {{{.digest = 7, .id = {2, 2}}, -1}}});
  EXPECT_TRUE(book.note({.id = kId, .digest = 7}));
}

TEST_F(KeyClaims, AKeyIsFreeOnceEveryClaimantHasWithdrawn) {
  for (const uint64_t claimant : {1, 2}) outcome_of({.id = kId, .digest = 7, .claimant = claimant});
  for (const uint64_t claimant : {1, 2}) {
    EXPECT_TRUE(outcome_of({.id = {2, 2}, .digest = 7}).has_rival);
    outcome_of({.id = kId, .digest = 7, .claimant = claimant, .withdraws = true});
  }
  EXPECT_FALSE(outcome_of({.id = {2, 2}, .digest = 7}).has_rival);
}

TEST_F(KeyClaims, AGroupTellsWhereAnotherEpochPutKeysForAsLongAsTheirStreamsLast) {
  const KeyQuery old_file{.id = kId, .digest = 7, .epoch = 2, .groups = {0}};
  EXPECT_THAT(outcome_of({.id = kId, .digest = 7, .epoch = 3, .groups = {1, 0}}).other_groups,
              testing::IsEmpty());
  for (const auto& member : members_) {
    restart(*member);
    wait(kClaimLife);
  }
  EXPECT_THAT(outcome_of(old_file).other_groups, testing::ElementsAre(1));
  wait(kStreamLife);
  EXPECT_THAT(outcome_of(old_file).other_groups, testing::IsEmpty());
}

TEST_F(KeyClaims, AClaimOutlastsARestartOfTheWholeGroup) {
  const KeyQuery new_file{.id = kId, .digest = 7, .epoch = 3, .groups = {1, 0}, .withdraws = true};
  const KeyQuery old_file{.id = kId, .digest = 7, .epoch = 2, .groups = {0}};
  outcome_of(old_file);
  restart_all();
  EXPECT_TRUE(outcome_of(new_file).has_rival);
  EXPECT_FALSE(outcome_of(old_file).has_rival);
  wait(40 * kSecond);
  EXPECT_FALSE(outcome_of(new_file).has_rival);
}

TEST_F(KeyClaims, AGroupThatStopsWholeStillTellsWhereAnotherEpochPutKeys) {
  outcome_of({.id = kId, .digest = 7, .epoch = 3, .groups = {1, 0}});
  restart_all();
  EXPECT_THAT(outcome_of({.id = kId, .digest = 7, .epoch = 2, .groups = {0}}).other_groups,
              testing::ElementsAre(1));
}

TEST_F(KeyClaims, AnAttemptThatOnlyAnAbsentMemberHoldsDoesNotOutliveItsRetry) {
  leave_an_attempt_with_the_third();
  const FindOutcome retry = outcome_of({.id = {2, 2}, .digest = 7, .epoch = 3});
  ASSERT_FALSE(retry.id || retry.has_rival);
  network_.heal();
  wait();
  EXPECT_EQ(open(c_), OpenFailure::kNoSuchStream);
}

TEST_F(KeyClaims, NorDoesAnotherRetryWithItsOwnIdBringItBack) {
  leave_an_attempt_with_the_third();
  outcome_of({.id = kId, .digest = 7, .epoch = 3, .groups = {1, 0}});
  wait(kClaimLife);
  outcome_of({.id = kId, .digest = 7, .epoch = 2, .groups = {0}});
  network_.heal();
  wait();
  EXPECT_EQ(open(a_), OpenFailure::kNoSuchStream);
}

TEST_F(KeyClaims, ItStillReturnsIfNoKeyHasMoved) {
  leave_an_attempt_with_the_third();
  outcome_of({.id = {2, 2}, .digest = 8, .epoch = 2});
  network_.heal();
  wait();
  EXPECT_EQ(open(a_), std::nullopt);
}

TEST_F(KeyClaims, ADeletedAttemptThatNeverCameIsFoundUnderAnyId) {
  constexpr OwnerId kDeleter = 5;
  outcome_of({.owner = kDeleter, .id = kId, .digest = 7, .epoch = 2});
  for (const auto& member : members_) {
    restart(*member);
    wait(kClaimLife / 2);
  }
  b_->erase(kDeleter, kId, [](EraseOutcome outcome) { EXPECT_TRUE(outcome.saved); });
  wait();
  restart_all();
  EXPECT_EQ(a_->keys_held(), (KeysHeld{2, true}));
  EXPECT_EQ(outcome_of({.owner = kDeleter, .id = {2, 2}, .digest = 7, .epoch = 3, .groups = {1, 0}}).id, kId);
}

TEST_F(KeyClaims, AndByItsIdInAnotherGroupEvenIfItsSearchIsForgotten) {
  constexpr OwnerId kDeleter = 5;
  outcome_of({.owner = kDeleter, .id = kId, .digest = 7, .epoch = 2});
  wait();
  restart_all();
  b_->erase(kDeleter, kId, [](EraseOutcome outcome) { EXPECT_TRUE(outcome.saved); });
  wait();
  EXPECT_EQ(a_->keys_held(), (KeysHeld{2, true}));
  EXPECT_EQ(outcome_of({.owner = kDeleter, .id = kId, .digest = 7, .epoch = 3, .groups = {1, 0}}).id, kId);
}

TEST_F(KeyClaims, AMemberThatWasCutOffDoesNotSayThatItsGroupHoldsNoKeys) {
  network_.isolate(c_.node);
  begin_stream_with_digest(7);
  wait(10 * kSecond);
  EXPECT_EQ(c_->keys_held(), std::nullopt);
  EXPECT_EQ(b_->keys_held(), (KeysHeld{2, true}));
  network_.heal();
  ASSERT_TRUE(network_.run_until([&] { return c_.replica().keys_held().has_value(); }));
  EXPECT_EQ(c_->keys_held(), (KeysHeld{2, true}));
}

TEST_F(KeyClaims, AnErasureWithNoMarkIsFoundByTheIdThatAnEarlierReleaseGave) {
  create(a_);
  const OwnerId owner = a_.replica().view(kId).value().request.owner;
  a_->erase(owner, kId, [](EraseOutcome outcome) { EXPECT_TRUE(outcome.saved); });
  wait();
  EXPECT_EQ(outcome_of({.owner = owner, .id = {2, 2}, .digest = 7, .unmarked = {.ids = {kId}}}).id, kId);
}

TEST_F(KeyClaims, ADeletedAttemptIsFoundUnderAnotherModelWheneverItsWholeGroupStopped) {
  uint64_t digest = 0;
  for (const Micros before : {Micros{0}, kSecond, 2 * kClaimLife}) {
    for (const Micros after : {Micros{0}, 3 * kClaimLife / 2}) {
      const StreamId id{++digest, 1};
      outcome_of({.id = id, .digest = digest, .epoch = 2});
      wait(before);
      restart_all();
      wait(after);
      ASSERT_TRUE(erased(0, id).saved);
      restart_all();
      EXPECT_EQ(outcome_of({.id = {digest, 2}, .digest = digest, .epoch = 3}).id, id);
    }
  }
}

TEST_F(KeyClaims, ADeleteOfAnAttemptWhoseMarkMadeWayForOthersIsRefusedForAStreamsLife) {
  outcome_of({.id = kId, .digest = 7, .epoch = 2});
  for (uint64_t digest = 8; digest < 66'000; ++digest) {
    search(a_, digest, 2);
    if (digest % 500 == 0) wait(10 * kMillisecond);
  }
  wait(2 * kClaimLife);
  EXPECT_TRUE(erased(0, kId).limit);
  // This is open: journal/bugs/forgotten-attempts-turn-404-into-503.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(erased(0, {9, 9}).saved), "saved");
  EXPECT_TRUE(erased(1, kId).saved);
  wait(2 * kStreamLife);
  EXPECT_TRUE(erased(0, kId).saved);
}

TEST_F(KeyClaims, ABodyThatWasSentUnderAnothersIdFindsThatStreamUnderAnyOther) {
  outcome_of({.id = kId, .digest = 8, .epoch = 2});
  begin_stream_with_digest(7);
  outcome_of({.id = kId, .digest = 9, .epoch = 2});
  for (const Micros later : {Micros{0}, 3 * kClaimLife / 2}) {
    wait(later);
    restart_all();
    for (const uint64_t digest : {8, 9})
      EXPECT_EQ(outcome_of({.id = {2, 2}, .digest = digest, .epoch = 3}).joined, kId);
    EXPECT_EQ(outcome_of({.id = {2, 2}, .digest = 10, .epoch = 3}).joined, std::nullopt);
  }
}

TEST_F(KeyClaims, AnAttemptsRowGoesSoonIfItsStreamHasItsMarkAndOtherwiseInTheEnd) {
  const auto rows = [this] {
    return std::ranges::count_if(b_->ledger().rows().rows_of(RowKind::kAttempt),
                                 [](const LedgerRow& row) { return row.key.serial != 0; });
  };
  begin_stream_with_digest(7);
  outcome_of({.id = kId, .digest = 8, .epoch = 2});
  outcome_of({.id = {2, 2}, .digest = 9, .epoch = 2});
  wait(2 * kClaimLife);
  EXPECT_EQ(rows(), 2);
  wait(10 * kStreamLife);
  EXPECT_EQ(rows(), 0);
}

TEST_F(KeyClaims, AClaimHoldsUpOnlyItsKeyUnderOtherEpochsAndLapses) {
  for (const auto& [digest, epoch] : {std::pair(7, 2), {7, 3}, {7, 2}, {8, 4}}) {
    search(epoch == 2 ? a_ : b_, digest, epoch);
    wait();
  }
  wait(ReplicaOptions{}.longest_delay + kSearchLife);
  search(b_, 7, 3);
  wait();
  EXPECT_THAT(free_to_save_, testing::ElementsAre(2, 2, 4, 3));
}

// Attempts with one key. The model changes only the id, and the salt only one digest.
class OneKey : public KeyClaims {
 protected:
  static KeyQuery query_of(uint64_t body, uint64_t model = 0, uint64_t salt = 0) {
    return {.owner = make_request(0, kMaxTokens).owner,
            .id = {kId.high, kId.low + 10 * body + model},
            .digest = 100 + 10 * body + salt,
            .epoch = static_cast<uint32_t>(2 + model),
            .claimant = 1 + body,
            .key_hash = 50,
            .unsalted_digest = 100 + 10 * body};
  }
  void save(SimMember& member, const KeyQuery& query) {
    member->create(query.id, make_request(member->wall(), kMaxTokens), true,
                   {query.digest, query.epoch, 0, query.key_hash, query.unsalted_digest}, {}, kNever,
                   /*may_differ=*/true);
    ASSERT_TRUE(network_.run_until([&] { return member.replica().holds(query.id); }));
  }
};

TEST_F(OneKey, ItsStreamIsFoundUnderAnySaltAndModelAndKeepsOtherBodiesOutAlsoOnceErased) {
  const KeyQuery first = query_of(0, 0, 1);
  outcome_of(first);
  save(a_, first);
  for (const bool is_erased : {false, true}) {
    if (is_erased) {
      ASSERT_TRUE(erased(first.owner, kId).saved);
    }
    wait();
    restart_all();
    for (const uint64_t model : {0, 1}) {
      for (const uint64_t salt : {0, 1, 2}) {
        EXPECT_EQ(outcome_of(query_of(0, model, salt)).id, kId);
        const FindOutcome other = outcome_of(query_of(1, model, salt));
        EXPECT_TRUE(other.is_taken && !other.id && !other.joined);
      }
    }
  }
}

// Nothing tells its key from any other, and refusing every new key would stop the upgrade.
TEST_F(OneKey, AStreamThatWasSavedWithoutItsKeysHashIsFoundByASaltedRetryButRefusesNoBody) {
  begin_stream_with_digest(query_of(0).digest);
  EXPECT_EQ(outcome_of(query_of(0, 1, 1)).id, kId);
  EXPECT_FALSE(outcome_of(query_of(1)).is_taken);
}

TEST_F(OneKey, AnotherBodyWaitsForAClaimAlsoAcrossRestartsButNotOnceItIsWithdrawn) {
  KeyQuery first = query_of(0);
  KeyQuery second = query_of(1);
  outcome_of(first);
  EXPECT_TRUE(outcome_of(second).has_rival);
  first.withdraws = second.withdraws = true;
  outcome_of(first);
  EXPECT_FALSE(outcome_of(query_of(1)).has_rival);
  restart_all();
  EXPECT_TRUE(outcome_of(first).has_rival);
  wait(40 * kSecond);
  const FindOutcome last = outcome_of(first);
  EXPECT_FALSE(last.has_rival || last.is_taken);
}

TEST_F(OneKey, AWithdrawalIsNotUndoneByTheSearchThatItOvertakes) {
  KeyQuery first = query_of(0);
  first.groups = {1, 0};
  a_->find_keyed(first, [](const FindOutcome&) {});
  first.withdraws = true;
  outcome_of(first);
  wait();
  EXPECT_FALSE(outcome_of(query_of(1)).has_rival);
}

TEST_F(OneKey, ADeletedAttemptThatNeverCameKeepsEveryOtherOut) {
  const KeyQuery first = query_of(0, 0, 1);
  outcome_of(first);
  wait(2 * kClaimLife);
  ASSERT_TRUE(erased(first.owner, kId).saved);
  restart_all();
  EXPECT_TRUE(outcome_of(query_of(0, 1, 2)).is_taken);
  EXPECT_TRUE(outcome_of(query_of(1)).is_taken);
}

TEST_F(OneKey, AnAttemptThatOnlyAnAbsentMemberHoldsDoesNotOutliveAnotherBody) {
  save(c_, query_of(0));
  network_.isolate(c_.node);
  for (SimMember* peer : {&a_, &b_}) restart(*peer);
  wait(kClaimLife);
  const FindOutcome second = outcome_of(query_of(1));
  ASSERT_FALSE(second.id || second.has_rival || second.is_taken);
  network_.heal();
  wait();
  EXPECT_EQ(open(c_), OpenFailure::kNoSuchStream);
}

TEST_F(OneKey, ARetryDoesNotTakeItsOwnLapsedAttemptForAnotherRequest) {
  save(c_, query_of(0));
  network_.isolate(c_.node);
  for (SimMember* peer : {&a_, &b_}) restart(*peer);
  wait(kClaimLife);
  outcome_of(query_of(0, 1));
  wait();
  network_.heal();
  network_.isolate(b_.node);  // so it cannot be denied
  wait();
  const FindOutcome retry = outcome_of(query_of(0, 1));
  EXPECT_TRUE(retry.has_rival);
  EXPECT_FALSE(retry.is_taken);
}

// It is put to the asker's own group instead.
TEST_F(OneKey, AQuestionForARemovedGroupDoesNotTakeItsOwnStreamForAnotherRequest) {
  outcome_of(query_of(0));
  save(a_, query_of(0));
  wait();
  const auto is_taken = [this](KeyQuery query) {
    query.id = query.id.in_group(5);
    query.unsalted_digest = query.digest += 1000;
    return outcome_of(query).is_taken;
  };
  EXPECT_FALSE(is_taken(query_of(0)));
  EXPECT_TRUE(is_taken(query_of(1)));
}

class OneKeyOnSomeDisks : public OneKey, public testing::WithParamInterface<int> {};

TEST_P(OneKeyOnSomeDisks, AnAttemptThatWasSavedButNeverChosenIsStillJoinedAfterARefusedBody) {
  outcome_of(query_of(1));
  wait(kClaimLife);
  save(c_, query_of(0));
  const auto stores_it = [](const auto& member) {
    return member->disk.contents.contains(key_of(KeyKind::kOrigin, kId));
  };
  ASSERT_TRUE(network_.run_until([&] { return std::ranges::count_if(members_, stores_it) >= GetParam(); }));
  ASSERT_FALSE(c_->view(kId));
  restart_all();
  wait(kClaimLife);
  EXPECT_EQ(outcome_of(query_of(0)).id, kId);
}

INSTANTIATE_TEST_SUITE_P(Disks, OneKeyOnSomeDisks, testing::Values(1, 2, 3));

}  // namespace
}  // namespace moehub
