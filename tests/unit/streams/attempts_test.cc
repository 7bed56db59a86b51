// Attempts with one key that tell different times, of which every reader must get the same one.

#include <ranges>

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class Attempts : public GroupFixture {
 protected:
  Attempts() {
    for (const auto& member : members_) {
      member->on_view = [this](const RecordView& view) {
        shown_.emplace(view.request.presentation, view.request.generation.prompt);
      };
    }
  }

  static std::vector<Token> prompt_of(const std::string& day) { return {day.begin(), day.end()}; }

  void attempt(SimMember& member, const std::string& day, bool may_differ = true) {
    Request request = make_request(member->wall(), kMaxTokens);
    request.presentation = day;
    request.generation.prompt = prompt_of(day);
    request.prompt_is_dated = dated_;
    member->create(kId, request, true, {.digest = 1}, {}, kNever, may_differ);
  }

  bool opens(SimMember& member) {
    return network_.run_until([&] { return member.replica().view(kId) || member.failures.contains(kId); }) &&
           !member.failures.contains(kId);
  }

  void strand(SimMember& member, const std::string& day, bool may_differ = true) {
    for (const auto& peer : members_) mute(member, *peer);
    for (const auto& peer : members_) member.muted.erase({peer->node, AskRecords::kKind});
    attempt(member, day, may_differ);
    wait(100 * kMillisecond);
    member.crash();
    member.muted.clear();
    wait();
    ASSERT_TRUE(stored_lengths(member.disk).contains(kId));
  }

  void slow_down_links(Micros round_trip) {
    for (const auto& from : members_) {
      for (const auto& to : members_) network_.set_delay(from->node, to->node, {round_trip / 2});
    }
    wait(10 * kSecond);
  }

  // Lone attempts at one member, for so many keys that random waits cannot all be lucky.
  void expect_all_served_within(Micros limit) {
    const auto ids = std::views::iota(uint64_t{1}, uint64_t{21}) |
                     std::views::transform([](uint64_t key) { return StreamId{key, key}; });
    for (const StreamId id : ids)
      a_->create(id, make_request(a_->wall(), kMaxTokens), true, {.digest = id.high}, {}, kNever, true);
    wait(limit);
    EXPECT_THAT(a_.failures, testing::IsEmpty());
    for (const StreamId id : ids) EXPECT_TRUE(a_->view(id));
  }

  // The day that every member that runs shows now, and that any has ever shown.
  std::string only_day() {
    for (const auto& member : members_) {
      if (member->is_up()) {
        EXPECT_EQ(open(*member), std::nullopt);
      }
    }
    EXPECT_EQ(shown_.size(), 1);
    if (shown_.empty()) return {};
    const auto& [day, prompt] = *shown_.begin();
    EXPECT_EQ(prompt, prompt_of(day));
    return day;
  }

  bool dated_ = false;
  std::set<std::pair<std::string, std::vector<Token>>> shown_;
};

TEST_F(Attempts, ThatRaceAtEveryMemberAreAllServedWithOne) {
  attempt(a_, "Monday");
  attempt(b_, "Tuesday");
  attempt(c_, "Wednesday");
  for (const auto& member : members_) EXPECT_TRUE(opens(*member));
  b_->claim(kId, 0);
  drive(b_, kMaxTokens);
  wait();
  EXPECT_NE(only_day(), "");
  EXPECT_EQ(ending(a_), Finish::kLength);
}

TEST_F(Attempts, ThatRaceAreServedWithAMemberAway) {
  c_.crash();
  wait();
  restart(b_);
  wait();
  attempt(a_, "Monday");
  attempt(b_, "Tuesday");
  EXPECT_TRUE(opens(a_) && opens(b_));
  EXPECT_NE(only_day(), "");
}

TEST_F(Attempts, AStrayGivesWayToTheOneThatWasAcknowledged) {
  strand(c_, "Monday");
  attempt(a_, "Tuesday");
  ASSERT_TRUE(opens(a_));
  a_.crash();
  restart(b_);
  c_.start();
  wait();
  EXPECT_EQ(only_day(), "Tuesday");
}

TEST_F(Attempts, AStrayWithAHigherBallotGivesWayToo) {
  strand(c_, "Tuesday");
  Request request = make_request(a_->wall() - 10 * kSecond, kMaxTokens);
  request.presentation = "Monday";
  request.generation.prompt = prompt_of("Monday");
  a_->create(kId, request, true, {.digest = 1}, {}, kNever, true);
  ASSERT_TRUE(opens(a_));
  a_->claim(kId, 0);
  drive(a_, 5);
  c_.start();
  wait();
  drive(a_, 10);
  EXPECT_EQ(only_day(), "Monday");
  EXPECT_EQ(saved(c_), 10);
}

TEST_F(Attempts, OneThatAnEarlierReleaseShowedIsKept) {
  strand(c_, "Tuesday");
  attempt(a_, "unknown", false);
  ASSERT_TRUE(opens(a_));
  a_.crash();
  c_.start();
  wait();
  EXPECT_EQ(only_day(), "unknown");
}

TEST_F(Attempts, TheVoteDoesNotKeepAStrayFromBeingDenied) {
  strand(c_, "Monday");
  std::optional<EraseOutcome> outcome;
  a_->deny(0, kId, [&](EraseOutcome done) { outcome = done; });
  ASSERT_TRUE(network_.run_until([&] { return outcome.has_value(); }) && outcome->saved);
  c_.start();
  wait();
  EXPECT_EQ(open(c_), OpenFailure::kNoSuchStream);
}

TEST_F(Attempts, TheVoteDoesNotHoldUpACancel) {
  attempt(a_, "Monday");
  ASSERT_TRUE(opens(a_));
  wait();
  ASSERT_EQ(open(b_), std::nullopt);
  b_->end(kId, Finish::kCancelled);
  wait(50 * kMillisecond);
  EXPECT_EQ(ending(b_), Finish::kCancelled);
}

TEST_F(Attempts, NeedOneBallotOnASlowLinkWithAMemberAway) {
  c_.crash();
  slow_down_links(400 * kMillisecond);
  expect_all_served_within(1300 * kMillisecond);
}

TEST_F(Attempts, NeedOneBallotIfEveryLinkIsSlow) {
  slow_down_links(450 * kMillisecond);
  expect_all_served_within(1450 * kMillisecond);
}

TEST_F(Attempts, ThatRaceOnASlowLinkAreServed) {
  c_.crash();
  slow_down_links(400 * kMillisecond);
  attempt(a_, "Monday");
  attempt(b_, "Tuesday");
  EXPECT_TRUE(opens(a_) && opens(b_));
  EXPECT_NE(only_day(), "");
}

TEST_F(Attempts, TheVoteHasTimeOfItsOwnOnSlowDisks) {
  for (const auto& member : members_)
    member->disk.min_latency = member->disk.max_latency = 1800 * kMillisecond;
  expect_all_served_within(6 * kSecond);
}

TEST_F(Attempts, TheVoteHasTimeOfItsOwnOnSlowLinks) {
  slow_down_links(1200 * kMillisecond);
  expect_all_served_within(6 * kSecond);
}

// Their prompts tell the day, so beginning one again on another would change tokens that were delivered.
class DatedAttempts : public Attempts {
 protected:
  DatedAttempts() { dated_ = true; }

  // Only a and b hear of it. Then a goes away, and b's disk is put back to `snapshot`.
  void deliver_and_forget(const std::string& day, const std::map<std::string, Bytes>& snapshot) {
    attempt(a_, day);
    ASSERT_TRUE(opens(a_));
    a_->claim(kId, 0);
    drive(a_, 5);
    ASSERT_EQ(saved(a_), 5);
    a_.crash();
    restart(b_, snapshot);
    network_.heal();
    wait();
  }

  void expect_refused_until_a_returns(const std::string& day) {
    for (SimMember* member : {&b_, &c_}) {
      attempt(*member, "Sunday");
      EXPECT_FALSE(opens(*member));
    }
    a_.start();
    wait(4 * kSecond);
    EXPECT_EQ(only_day(), day);
    EXPECT_EQ(saved(c_), 5);
  }
};

TEST_F(DatedAttempts, AreServedWithAMemberAway) {
  c_.crash();
  wait();
  attempt(a_, "Monday");
  attempt(b_, "Tuesday");
  EXPECT_TRUE(opens(a_) && opens(b_));
  EXPECT_NE(only_day(), "");
}

TEST_F(DatedAttempts, AreNotBegunAgainByADiskThatWasPutBack) {
  network_.isolate(c_.node);
  wait();
  deliver_and_forget("Monday", std::map(b_.disk.contents));
  attempt(c_, "Sunday");
  EXPECT_FALSE(opens(c_));
  EXPECT_EQ(std::exchange(c_.failures, {}).at(kId), OpenFailure::kUnavailable) << "nothing is saved";
  expect_refused_until_a_returns("Monday");
}

TEST_F(DatedAttempts, NorDoesThatChooseOneThatHadLost) {
  for (SimMember* peer : {&a_, &c_}) mute(b_, *peer);
  b_.muted.erase({c_.node, AskRecords::kKind});
  attempt(b_, "Monday");
  wait(kSecond + 100 * kMillisecond);
  b_->close(kId);
  const std::map snapshot = b_.disk.contents;
  ASSERT_TRUE(stored_lengths(b_.disk).contains(kId));
  mute(a_, b_);
  a_.muted.emplace(c_.node, RecordCopies::kKind);
  attempt(a_, "Tuesday");
  ASSERT_TRUE(network_.run_until([&] { return a_->holds(kId); }));
  c_.crash();
  a_.muted.clear();
  wait(200 * kMillisecond);
  b_.muted.clear();
  deliver_and_forget("Tuesday", snapshot);
  c_.start();
  wait(4 * kSecond);
  ASSERT_FALSE(b_->health().disk_suspect);
  expect_refused_until_a_returns("Tuesday");
}

TEST_F(Attempts, AtARandomIdAreShownAlikeThoughTheFirstTakesNoVote) {
  Request first = make_request(c_->wall(), kMaxTokens);
  first.cached_tokens = 0;
  Request second = first;
  second.cached_tokens = 256;
  c_.muted = {{a_.node, RecordCopies::kKind}, {b_.node, RecordCopies::kKind}};
  c_->create(kId, first, false);
  wait(100 * kMillisecond);
  ASSERT_TRUE(c_->holds(kId));
  c_->close(kId);
  network_.isolate(c_.node);
  a_->create(kId, second, true, {}, {}, kNever, true);
  ASSERT_TRUE(opens(a_));
  // c hears the tokens and that they are saved, and nothing of the vote.
  for (SimMember* peer : {&a_, &b_}) peer->muted = {{c_.node, RecordCopies::kKind}};
  network_.heal();
  wait();
  a_->claim(kId, 0);
  drive(a_, kMaxTokens);
  wait();
  for (const auto& member : members_) member->muted.clear();
  wait();
  for (const auto& member : members_) {
    ASSERT_EQ(open(*member), std::nullopt);
    EXPECT_EQ(member->replica().view(kId)->request.cached_tokens, 256);
  }
}

}  // namespace
}  // namespace moehub
