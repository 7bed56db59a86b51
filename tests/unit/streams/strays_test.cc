// Requests that reached only one disk, and what was said of them while that member was away.

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class Strays : public GroupFixture {
 protected:
  static constexpr Micros kDeadline = 200 * kSecond;
  static constexpr Micros kRetention = 100 * kSecond;

  Strays() : GroupFixture({.retention = kRetention, .longest_deadline = kDeadline}) {}

  void strand_at(SimMember& member, bool keyed = false) {
    for (const auto& peer : members_) member.muted.emplace(peer->node, RecordCopies::kKind);
    Request request = make_request(member->wall(), kMaxTokens);
    request.deadline_wall = request.created_wall + kDeadline;
    member->create(kId, request, keyed, {.digest = keyed ? 1U : 0U});
    wait(100 * kMillisecond);
    member.crash();
    member.muted.clear();
    wait();
    ASSERT_TRUE(stored_lengths(member.disk).contains(kId));
  }

  bool is_saved(const std::function<void(EraseDone)>& begin) {
    std::optional<EraseOutcome> outcome;
    begin([&](EraseOutcome done) { outcome = done; });
    return network_.run_until([&] { return outcome.has_value(); }) && outcome->saved;
  }
  bool erase(SimMember& member) {
    return is_saved([&](EraseDone done) { member->erase(0, kId, std::move(done)); });
  }
  bool deny(SimMember& member) {
    return is_saved([&](EraseDone done) { member->deny(0, kId, std::move(done)); });
  }

  void lower_the_settings_without_a() {
    for (const auto& member : members_)
      member->options().longest_deadline = member->options().retention = kSecond;
    restart(b_);
    restart(c_);
    wait();
    ASSERT_TRUE(b_->declare_lost(a_.node, false));
    wait();
  }

  void expect_gone_when_back(SimMember& member) {
    member.start();
    wait();
    EXPECT_EQ(open(member), OpenFailure::kNoSuchStream);
  }
};

TEST_F(Strays, ADenialOutlastsOneThatWasMadeUnderLongerSettings) {
  strand_at(a_);
  lower_the_settings_without_a();
  ASSERT_TRUE(deny(b_));
  wait(kDeadline);
  expect_gone_when_back(a_);
}

TEST_F(Strays, SoDoesAnErasure) {
  strand_at(a_);
  lower_the_settings_without_a();
  ASSERT_TRUE(erase(b_));
  wait(kDeadline);
  expect_gone_when_back(a_);
}

TEST_F(Strays, LongerSettingsAreForgottenOnceNoneCanBeLeft) {
  a_.crash();
  lower_the_settings_without_a();
  a_.start();
  wait(kDeadline + kRetention + 10 * kSecond);
  ASSERT_TRUE(erase(b_));
  wait(60 * kSecond);
  EXPECT_FALSE(b_->is_gone(kId, 0));
}

TEST_F(Strays, AnErasureOfOneAttemptOutlastsALaterOne) {
  strand_at(a_, true);
  wait(100 * kSecond);
  strand_at(c_, true);
  a_.start();
  wait();
  ASSERT_TRUE(erase(b_));
  wait(kDeadline + kRetention - 30 * kSecond);
  expect_gone_when_back(c_);
}

// c comes back with a first attempt while a drives the second, and hears of tokens before anything else.
class AStrayBesideARunningRetry : public Strays {
 protected:
  void expect_the_retry_to_survive(Micros pause) {
    create(a_, kId, true);
    a_->claim(kId, 0);
    drive(a_, 5);
    for (SimMember* peer : {&a_, &b_}) {
      mute(*peer, c_);
      peer->muted.erase({c_.node, TokenRuns::kKind});
    }
    c_.start();
    wait();
    drive(a_, 10);
    wait(pause);
    for (SimMember* peer : {&a_, &b_}) peer->muted.clear();
    wait();
    for (const auto& member : members_) {
      ASSERT_EQ(open(*member), std::nullopt);
      EXPECT_EQ(saved(*member), 10);
    }
  }
};

TEST_F(AStrayBesideARunningRetry, IsErasedAlone) {
  strand_at(c_, true);
  Micros cut_off = 0;
  for (int step = 0; step < 2; ++step) {
    ASSERT_TRUE(is_saved([&](const EraseDone& done) {
      a_->erase_before(0, cut_off, [&, done](EraseOutcome outcome) {
        cut_off = outcome.cut_off_wall;
        done(outcome);
      });
    }));
  }
  wait();
  expect_the_retry_to_survive(0);
}

TEST_F(AStrayBesideARunningRetry, ExpiresAlone) {
  strand_at(c_, true);
  wait(kDeadline + kRetention - 10 * kSecond);
  expect_the_retry_to_survive(10 * kSecond);
}

TEST_F(AStrayBesideARunningRetry, ExpiresAloneThoughItsMakerHadClaimedIt) {
  Request request = make_request(c_->wall(), kMaxTokens);
  request.deadline_wall = request.created_wall + kDeadline;
  c_->create(kId, request, true, {.digest = 1});
  wait();
  network_.isolate(c_.node);
  c_->claim(kId, 0);
  wait(100 * kMillisecond);
  c_.crash();
  network_.reset_links(c_.node, a_.node);
  network_.reset_links(c_.node, b_.node);
  network_.heal();
  wait(kDeadline + kRetention);
  expect_the_retry_to_survive(0);
}

// c came back between the two steps of an order, erased its first attempt, and has not fetched the second.
class AStrayErasedByALateSecondStep : public Strays {
 protected:
  void erase_it(bool retry_is_acknowledged) {
    strand_at(c_, true);
    Micros cut_off = 0;
    a_->erase_before(0, 0, [&](EraseOutcome outcome) { cut_off = outcome.cut_off_wall; });
    wait();
    if (retry_is_acknowledged) {
      create(a_, kId, true);
      a_->claim(kId, 0);
      drive(a_, 5);
      for (SimMember* peer : {&a_, &b_}) mute(*peer, c_);
      c_.start();
    } else {
      for (const auto& peer : members_) {
        for (const MessageKind kind : {DiskReports::kKind, RecordChanges::kKind})
          c_.muted.emplace(peer->node, kind);
      }
      c_.start();
      wait();
      a_.muted.emplace(c_.node, DiskReports::kKind);
      strand_at(a_, true);
    }
    wait();
    ASSERT_TRUE(is_saved([&](EraseDone done) { c_->erase_before(0, cut_off, std::move(done)); }));
  }
  void unmute() {
    for (const auto& member : members_) member->muted.clear();
    wait();
  }
};

TEST_F(AStrayErasedByALateSecondStep, GoesAlone) {
  erase_it(true);
  unmute();
  for (const auto& member : members_) EXPECT_EQ(open(*member), std::nullopt);
}

TEST_F(AStrayErasedByALateSecondStep, IsNoGroundForSayingThatTheRetryIsGone) {
  erase_it(true);
  for (SimMember* peer : {&a_, &b_}) peer->muted = {{c_.node, RecordCopies::kKind}};
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
}

TEST_F(AStrayErasedByALateSecondStep, DoesNotStandInForADeleteOfTheRetry) {
  erase_it(true);
  ASSERT_TRUE(erase(c_));
  unmute();
  for (const auto& member : members_) EXPECT_EQ(open(*member), OpenFailure::kNoSuchStream);
}

TEST_F(AStrayErasedByALateSecondStep, NorForADeleteOfARetryThatIsOutOfReach) {
  erase_it(false);
  ASSERT_TRUE(erase(c_));
  unmute();
  expect_gone_when_back(a_);
}

TEST_F(AStrayErasedByALateSecondStep, NorForADenialOfThatRetry) {
  erase_it(false);
  unmute();
  ASSERT_EQ(open(c_), OpenFailure::kNotInReach);
  ASSERT_TRUE(deny(c_));
  expect_gone_when_back(a_);
}

TEST_F(Strays, AKeyedStreamsFirstTokensNeedNoFetch) {
  create(a_, kId, true);
  for (SimMember* peer : {&b_, &c_}) peer->muted.emplace(a_.node, FetchRecords::kKind);
  b_.muted.emplace(c_.node, FetchRecords::kKind);
  a_->claim(kId, 0);
  drive(a_, 5);
  EXPECT_EQ(saved(a_), 5);
}

// The cut-off is by a's fast clock, and only a saves it.
class StraysAfterAFailedOrder : public Strays {
 protected:
  void strand_one(bool keyed) {
    network_.set_wall_skew(a_.node, 28 * kSecond);
    network_.isolate(c_.node);
    wait(5 * kSecond);
    for (const MessageKind kind : {Erasures::kKind, RecordChanges::kKind}) {
      for (const auto& peer : members_) a_.muted.emplace(peer->node, kind);
    }
    ASSERT_FALSE(is_saved([&](EraseDone done) { a_->erase_before(0, 0, std::move(done)); }));
    strand_at(a_, keyed);
    network_.heal();
    wait(5 * kSecond);
  }
  void deny_one(bool keyed) {
    strand_one(keyed);
    ASSERT_TRUE(deny(b_));
  }
};

TEST_F(StraysAfterAFailedOrder, ADenialHoldsForARandomId) {
  deny_one(false);
  expect_gone_when_back(a_);
}

TEST_F(StraysAfterAFailedOrder, ADenialHoldsForAKey) {
  deny_one(true);
  expect_gone_when_back(a_);
}

TEST_F(StraysAfterAFailedOrder, ItHoldsIfOnlyAPeerHadHeardOfTheRequest) {
  strand_one(true);
  ASSERT_TRUE(deny(c_));
  expect_gone_when_back(a_);
}

TEST_F(StraysAfterAFailedOrder, ItHoldsIfThatPeerHasRestarted) {
  strand_one(true);
  restart(b_);
  wait();
  ASSERT_TRUE(b_->declare_lost(a_.node, false));
  wait();
  ASSERT_TRUE(deny(b_));
  expect_gone_when_back(a_);
}

TEST_F(Strays, ASecondDenialHoldsForARetryThatTheFirstDatedAhead) {
  network_.set_wall_skew(a_.node, 28 * kSecond);
  network_.isolate(c_.node);
  wait(5 * kSecond);
  ASSERT_TRUE(deny(b_));
  strand_at(a_, true);
  network_.heal();
  wait(5 * kSecond);
  ASSERT_TRUE(deny(b_));
  expect_gone_when_back(a_);
}

// c was down while the first stream's erasure lapsed and its key began a second one.
TEST_F(Strays, ADeleteAtAMemberWithALapsedErasureReachesTheKeysNextStream) {
  strand_at(a_, true);
  a_.start();
  wait();
  ASSERT_TRUE(erase(b_));
  wait();
  c_.crash();
  wait(2 * (kDeadline + kRetention));
  create(a_, kId, true);
  network_.set_wall_skew(c_.node, -2 * (kDeadline + kRetention));
  c_.start();
  ASSERT_TRUE(erase(c_));
  EXPECT_EQ(open(a_), OpenFailure::kNoSuchStream);
}

// c missed the erasure, and wakes with the first stream still open while the key's second one runs.
TEST_F(Strays, AKeysSecondStreamDoesNotVouchForItsFirst) {
  Request request = make_request(c_->wall(), kMaxTokens);
  request.deadline_wall = request.created_wall + kDeadline;
  c_->create(kId, request, true, {.digest = 1});
  wait();
  network_.isolate(c_.node);
  network_.suspend(c_.node);
  ASSERT_TRUE(erase(b_));
  wait(2 * (kDeadline + kRetention));
  create(a_, kId, true);
  wait();
  for (SimMember* peer : {&a_, &b_}) {
    mute(*peer, c_);
    network_.reset_links(peer->node, c_.node);
  }
  network_.heal();
  network_.resume(c_.node);
  for (int round = 0; round < 20 && !c_->view(kId).value().expired; ++round) {
    const uint64_t question = c_->ask_if_running(kId);
    wait(50 * kMillisecond);
    ASSERT_FALSE(c_->was_running_at(kId, question));
  }
}

// a saves a keyed request between the two steps of b's order, whose listing misses it.
class AKeySavedDuringAnOrder : public Strays {
 protected:
  AKeySavedDuringAnOrder() {
    for (SimMember* peer : {&b_, &c_}) a_.muted.emplace(peer->node, RecordCopies::kKind);
    a_.muted.emplace(b_.node, Erasable::kKind);
    attempt(a_);
    wait(100 * kMillisecond);
    Micros cut_off = 0;
    b_->erase_before(0, 0, [&](EraseOutcome outcome) { cut_off = outcome.cut_off_wall; });
    wait(100 * kMillisecond);
    for (SimMember* peer : {&a_, &c_}) mute(b_, *peer);
    for (SimMember* peer : {&a_, &c_}) b_.muted.emplace(peer->node, Erasures::kKind);
    b_->erase_before(0, cut_off, [this](EraseOutcome outcome) { erased_ = outcome.saved; });
    wait(100 * kMillisecond);
  }

  void attempt(SimMember& member) {
    member->create(kId, make_request(member->wall(), kMaxTokens), true, {.digest = 1}, {}, kNever,
                   /*may_differ=*/true);
  }

  void show_it_at_a() {
    a_.muted.clear();
    ASSERT_TRUE(network_.run_until([&] { return a_->view(kId).has_value(); }));
  }

  void finish_the_order() {
    b_.muted.clear();
    ASSERT_TRUE(network_.run_until([&] { return erased_; }));
  }

  bool erased_ = false;
};

TEST_F(AKeySavedDuringAnOrder, IsRefusedAfterItIfItWasShown) {
  show_it_at_a();
  finish_the_order();
  wait();
  a_->close(kId);
  attempt(c_);
  wait();
  EXPECT_EQ(c_.failures[kId], OpenFailure::kNoSuchStream);
  EXPECT_FALSE(c_->view(kId).has_value());
}

// Its member sends a DELETE when it hears of the order, so no retry may have been acknowledged by then.
TEST_F(AKeySavedDuringAnOrder, IsRefusedAlsoWhileTheMemberThatShowsItIsCutOff) {
  show_it_at_a();
  network_.isolate(a_.node);
  finish_the_order();
  for (SimMember* member : {&b_, &c_}) {
    attempt(*member);
    wait();
    EXPECT_FALSE(member->replica().view(kId).has_value());
    ASSERT_TRUE(member->failures.contains(kId));
    EXPECT_EQ(member->failures[kId], OpenFailure::kNoSuchStream);
  }
}

TEST_F(AKeySavedDuringAnOrder, SparesItsRetryIfOnlyItsMakerHadAcceptedIt) {
  a_.muted = {{b_.node, RecordCopies::kKind}};
  a_.muted.emplace(c_.node, Ballots::kKind);
  a_.muted.emplace(b_.node, Ballots::kKind);
  ASSERT_TRUE(network_.run_until([&] { return c_->holds(kId); }));
  a_.muted.emplace(c_.node, RecordCopies::kKind);
  wait(50 * kMillisecond);  // for c's promise, and so a's own acceptance
  for (SimMember* peer : {&b_, &c_}) {
    mute(a_, *peer);
    a_.muted.emplace(peer->node, Erasures::kKind);
  }
  finish_the_order();
  ASSERT_TRUE(network_.run_until([&] { return a_->is_erased(kId); }));
  network_.isolate(a_.node);
  wait();
  attempt(c_);
  ASSERT_TRUE(network_.run_until([&] { return c_->view(kId).has_value(); }));
  c_->claim(kId, 0);
  drive(c_, 5);
  a_.muted.clear();
  a_.on_view = [](const RecordView& view) { EXPECT_FALSE(view.expired) << "it would send a DELETE"; };
  network_.heal();
  wait();
  for (const auto& member : members_) {
    ASSERT_EQ(open(*member), std::nullopt);
    EXPECT_EQ(saved(*member), 5);
  }
}

}  // namespace
}  // namespace moehub
