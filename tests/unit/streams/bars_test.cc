#include "streams/erasure/bars.h"

#include "streams/erasure/copy_marks.h"
#include "streams/erasure/verdicts.h"
#include "streams/ledger/ledger_exchange.h"
#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class SavedBars : public GroupFixture {
 protected:
  static constexpr StreamId kSource{9, 9};

  SavedBars() : GroupFixture({.retention = 60 * kSecond, .longest_deadline = 60 * kSecond}) {}

  DeleteTicket take_ticket() { return a_->ticket_for(0, kSource, 0).value().value(); }

  DeleteTicket bar() {
    const DeleteTicket ticket = take_ticket();
    bool none = false;
    a_->find_follow_ups({.sources = {kSource}, .ticket = ticket},
                        [&](const auto& ids) { none = ids && ids->empty(); });
    EXPECT_TRUE(network_.run_until([&] { return none; }));
    return ticket;
  }
};

TEST_F(SavedBars, OutlastTimeRestartsAndALostDiskUntilTheyAreLifted) {
  const DeleteTicket ticket = bar();
  for (const auto& member : members_) restart(*member);
  wipe(b_);
  wait(20 * kSecond);
  Request request = make_request(c_->wall(), kMaxTokens);
  request.sources = {kSource};
  c_->create(kId, request, false);
  wait(4 * kSecond);
  EXPECT_EQ(c_.failures.at(kId), OpenFailure::kOutcomeUnknown);
  EXPECT_EQ(open(b_), OpenFailure::kUnavailable);
  a_->bars()->lift(ticket, /*has_erased=*/false);
  EXPECT_EQ(open(b_), std::nullopt);
}

// Whatever a DELETE erases once its search has found nothing is lost, if a snapshot hid it.
class BarsWithAPeerAway : public SavedBars {
 protected:
  bool is_found_free(Micros created_wall) {
    std::optional<bool> none;
    a_->find_follow_ups({.sources = {kSource}, .ticket = take_ticket(), .created_wall = created_wall},
                        [&](const auto& ids) { none = ids && ids->empty(); });
    EXPECT_TRUE(network_.run_until([&] { return none.has_value(); }));
    return none.value_or(false);
  }
  bool is_found_free() { return is_found_free(a_->created_wall_of(kSource).value()); }

  bool is_follow_up_acknowledged_at(auto& member) {
    Request request = make_request(member->wall(), kMaxTokens);
    request.sources = {kSource};
    member->create(kId, request, false);
    return network_.run_until([&] { return member->view(kId).has_value(); }, 10 * kSecond);
  }

  void restart_b_without_c() {
    c_.crash();
    restart(b_);
    wait(ReplicaOptions().max_clock_skew + 5 * kSecond);
  }
};

TEST_F(BarsWithAPeerAway, ASnapshotHidesNoAcknowledgedFollowUp) {
  create(a_, kSource);
  wait();
  a_.crash();
  const auto snapshot = b_.disk.contents;
  Request request = make_request(c_->wall(), kMaxTokens);
  request.sources = {kSource};
  c_->create(kId, request, false);
  ASSERT_TRUE(network_.run_until([&] { return c_->view(kId).has_value(); }));
  c_.crash();
  restart(b_, snapshot);
  a_.start();
  wait(5 * kSecond);
  if (is_found_free()) a_->erase_follow_ups(0, {kSource}, [](EraseOutcome) {});
  wait();
  c_.start();
  wait();
  EXPECT_EQ(open(a_), std::nullopt);
}

TEST_F(BarsWithAPeerAway, AnErasureThatASnapshotHidTakesNoAcknowledgedFollowUp) {
  create(a_, kSource);
  wait();
  a_.crash();
  const auto snapshot = b_.disk.contents;
  bool is_saved = false;
  c_->erase_follow_ups(0, {kSource}, [&](EraseOutcome outcome) { is_saved = outcome.saved; });
  ASSERT_TRUE(network_.run_until([&] { return is_saved; }));
  c_.crash();
  restart(b_, snapshot);
  a_.start();
  wait(5 * kSecond);
  Request request = make_request(a_->wall(), kMaxTokens);
  request.sources = {kSource};
  a_->create(kId, request, false);
  wait(5 * kSecond);
  const bool was_acknowledged = a_->view(kId).has_value();
  c_.start();
  wait();
  const bool is_lost = was_acknowledged && open(a_).has_value();
  EXPECT_FALSE(is_lost);
}

TEST_F(BarsWithAPeerAway, AnAcknowledgedFollowUpThatHasNotBegunOpensAfterAReboot) {
  create(a_, kSource);
  wait();
  ASSERT_TRUE(is_follow_up_acknowledged_at(a_));
  wait();
  restart_b_without_c();
  EXPECT_EQ(open(b_, kSource), std::nullopt);
  EXPECT_EQ(open(b_), std::nullopt);
  c_.start();
  wait();
  EXPECT_EQ(open(b_), std::nullopt);
}

TEST_F(BarsWithAPeerAway, OneDiskOfThoseThatAcknowledgedAFollowUpIsEnough) {
  create(a_, kSource);
  wait();
  b_.crash();
  ASSERT_TRUE(is_follow_up_acknowledged_at(c_));
  c_.crash();
  restart(a_);
  b_.start();
  wait(5 * kSecond);
  EXPECT_EQ(open(b_), std::nullopt);
  EXPECT_EQ(open(a_), std::nullopt);
}

TEST_F(BarsWithAPeerAway, AFollowUpThatOneDiskAloneHeldIsNotAcknowledgedPastAHiddenErasure) {
  create(a_, kSource);
  wait();
  const auto snapshot = b_.disk.contents;
  network_.on_send = [&](Address, const Envelope& envelope) {
    if (envelope.kind == RecordCopies::kKind) network_.isolate(envelope.from.node());
  };
  ASSERT_FALSE(is_follow_up_acknowledged_at(a_));
  ASSERT_TRUE(a_->holds(kId));
  network_.on_send = nullptr;
  bool is_saved = false;
  c_->erase_follow_ups(0, {kSource}, [&](EraseOutcome outcome) { is_saved = outcome.saved; });
  ASSERT_TRUE(network_.run_until([&] { return is_saved; }));
  c_.crash();
  restart(b_, snapshot);
  network_.heal();
  wait(5 * kSecond);
  EXPECT_EQ(open(a_), OpenFailure::kUnavailable);
  EXPECT_EQ(open(b_), OpenFailure::kUnavailable);
}

TEST_F(BarsWithAPeerAway, AFollowUpThatCannotBeAcknowledgedIsRefusedUnsaved) {
  create(a_, kSource);
  wait();
  restart_b_without_c();
  for (auto* member : {&a_, &b_}) {
    EXPECT_FALSE(is_follow_up_acknowledged_at(*member));
    EXPECT_EQ(member->failures.at(kId), OpenFailure::kUnavailable);
    EXPECT_FALSE(a_->holds(kId) || b_->holds(kId));
  }
}

TEST_F(BarsWithAPeerAway, AConversationThatBeganAfterTheRestartGoesOn) {
  restart_b_without_c();
  create(a_, kSource);
  wait();
  EXPECT_TRUE(is_follow_up_acknowledged_at(a_));
}

TEST_F(BarsWithAPeerAway, AnOlderStreamNeedsNoMoreThanACurrentMajority) {
  create(a_, kSource);
  c_.crash();
  EXPECT_TRUE(is_found_free());
}

TEST_F(BarsWithAPeerAway, ARestartedMemberSpeaksOnlyForLaterStreams) {
  const Micros before = a_->wall();
  restart_b_without_c();
  EXPECT_FALSE(is_found_free(0));
  EXPECT_FALSE(is_found_free(before));
  EXPECT_TRUE(is_found_free(a_->wall()));
  create(a_, kSource);
  EXPECT_TRUE(is_found_free());
}

TEST_F(BarsWithAPeerAway, AKeyMayHaveBegunAForgottenStreamAgain) {
  restart_b_without_c();
  a_->create(kSource, make_request(a_->wall(), kMaxTokens), true, {.digest = 9, .epoch = 5});
  wait();
  EXPECT_FALSE(is_found_free());
}

TEST_F(SavedBars, LeaveOneRowInTheEnd) {
  const size_t rows = a_->ledger().rows().size();
  for (int count = 0; count < 3; ++count) decide(a_->ledger(), bar(), DeleteVerdict::kErase, [](auto) {});
  wait(200 * kSecond);
  EXPECT_EQ(a_->ledger().rows().size(), rows + 1);
  EXPECT_THAT(a_->bars()->standing_since(kNever), testing::IsEmpty());
}

TEST_F(SavedBars, EveryCallerGetsOneVerdictWhateverFails) {
  std::mt19937 random(1);
  std::set<DeleteVerdict> ever;
  for (int round = 0; round < 300; ++round) {
    const DeleteTicket ticket = take_ticket();
    std::set<DeleteVerdict> given;
    const auto call = [&](DeleteVerdict wanted) {
      decide((*members_[random() % 3])->ledger(), ticket, wanted, [&](std::optional<DeleteVerdict> verdict) {
        if (verdict) given.insert(*verdict);
      });
    };
    if (random() % 2 == 0) network_.cut(members_[round % 3]->node, members_[(round + 1) % 3]->node);
    for (int caller = 0; caller < 4; ++caller) {
      call(random() % 2 == 0 ? DeleteVerdict::kErase : DeleteVerdict::kSpare);
      wait(static_cast<Micros>(random() % 4000));
      if (random() % 4 == 0) restart(*members_[random() % 3]);
    }
    wait(4 * kSecond);
    network_.heal();
    wait(4 * kSecond);
    wipe(*members_[random() % 3]);
    wait();
    for (const DeleteVerdict wanted : {DeleteVerdict::kErase, DeleteVerdict::kSpare}) call(wanted);
    wait();
    ASSERT_EQ(given.size(), 1) << round;
    ever.merge(given);
  }
  EXPECT_EQ(ever.size(), 2);
}

TEST_F(SavedBars, AMissingMarkProvesNothingOnceAMajorityOfDisksHasGoneBack) {
  const ExcuseQuery query{kSource, a_->wall(), {0}};
  a_->copy_marks()->begin({});
  wait();
  wipe(b_);
  wait();
  ASSERT_FALSE(b_->copy_marks()->may_have_gone_elsewhere(query));
  const auto backup = a_.disk.salvaged();
  for (const auto& member : members_) member->crash();
  restart(a_, backup);
  wipe(b_);
  wipe(c_);
  wait();
  EXPECT_TRUE(b_->copy_marks()->may_have_gone_elsewhere(query));
  b_->copy_marks()->begin(std::vector<GroupId>{1});
  b_->copy_marks()->note_heard(1, b_->wall());
  EXPECT_TRUE(b_->copy_marks()->may_have_gone_elsewhere(query));
  EXPECT_FALSE(b_->copy_marks()->may_have_gone_elsewhere({kId, b_->wall() + 61 * kSecond, {0}}));
}

TEST_F(SavedBars, ReadsOfUnknownIdsLeaveRoomForDeletes) {
  for (uint64_t n = 0; n < 10'050; ++n) {
    a_->deny(0, {3, n}, [](EraseOutcome) {});
    if (n % 100 == 0) wait(20 * kMillisecond);
  }
  wait();
  bool saved = false;
  a_->erase(0, kSource, [&](EraseOutcome outcome) { saved = outcome.saved; });
  wait();
  EXPECT_TRUE(saved);
}

TEST_F(SavedBars, UnknownIdsCountThoughTheirFollowUpsAreErasedToo) {
  std::vector<StreamId> ids;
  for (uint64_t n = 0; n < 10'000; ++n) {
    a_->erase(0, ids.emplace_back(StreamId{3, n}), [](EraseOutcome) {});
    if (n % 100 == 0) wait(20 * kMillisecond);
  }
  wait();
  a_->erase_follow_ups(0, ids, [](EraseOutcome) {});
  wait();
  EXPECT_FALSE(b_->ticket_for(0, kSource, 0));
  EXPECT_EQ(b_->ticket_for(0, ids[0], 0).value(), std::nullopt);
}

}  // namespace
}  // namespace moehub
