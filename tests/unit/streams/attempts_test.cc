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

  static void attempt(SimMember& member, const std::string& day, bool may_differ = true) {
    Request request = make_request(member->wall(), kMaxTokens);
    request.presentation = day;
    request.generation.prompt = prompt_of(day);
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

}  // namespace
}  // namespace moehub
