#include "api/erasing/deletion.h"

#include <deque>
#include <map>
#include <set>

#include <gmock/gmock.h>

#include "api/erasing/sources.h"
#include "api/shapes/presentation.h"

namespace moehub {
namespace {

using Ids = std::vector<StreamId>;
using Step = Erase::Step;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr StreamId turn(GroupId group, uint64_t number) { return StreamId{0, number}.in_group(group); }

// Two groups, each of which carries out an order at once or not at all.
class Deleting : public testing::Test {
 protected:
  static constexpr StreamId kFirst = turn(0, 1);
  static constexpr Micros kCoversBefore = 1000;

  ApiResult<Ids> run(FollowUps follow_ups) {
    std::optional<ApiResult<Ids>> outcome;
    std::deque<std::pair<Erase, TakeErasure>> sent;
    delete_stream(
        {kFirst, 0, follow_ups, {0, 1}},
        [&](Erase order, TakeErasure take) { sent.emplace_back(std::move(order), std::move(take)); },
        [&](ApiResult<Ids> given) { EXPECT_FALSE(std::exchange(outcome, std::move(given))); });
    for (; !sent.empty(); sent.pop_front()) sent.front().second(carry_out(sent.front().first));
    return outcome.value();
  }

  ApiResult<EraseAnswer> carry_out(const Erase& order) {
    if (fails_(order)) return refuse(503, "unavailable", "down");
    orders_.push_back(order);
    if (order.step == Step::kErase) {
      if (streams_.erase(order.id) == 0 && !erased_.contains(order.id)) return refuse(404, "not_found", "");
      erased_.insert(order.id);
      return EraseAnswer{.erased = 1, .covers_before_wall = kCoversBefore};
    }
    EraseAnswer answer{.excusing = excuses_, .valid_until_wall = std::ssize(orders_)};
    for (const auto& [id, sources] : std::map(streams_)) {
      if (id.group() != order.id.group()) continue;
      const bool follows = std::ranges::find_first_of(sources, order.sources) != sources.end();
      if (order.step != Step::kEraseFollowUps) {
        if (follows) answer.follow_ups.push_back(id);
      } else if (follows || std::ranges::count(order.sources, id) > 0) {
        streams_.erase(id);
      }
    }
    return answer;
  }

  // As 0.9.0 saved them, in one group after the other.
  void add_old_chain() {
    for (uint64_t number = 2; number <= 5; ++number)
      streams_[turn((number + 1) % 2, number)] = {turn(number % 2, number - 1)};
  }

  std::map<StreamId, Ids> streams_{{kFirst, {}}};
  std::set<StreamId> erased_;
  std::vector<Erase> orders_;
  bool excuses_ = false;
  std::function<bool(const Erase&)> fails_ = [](const Erase&) { return false; };
};

TEST_F(Deleting, NamesEveryGenerationAndErasesNothing) {
  add_old_chain();
  EXPECT_THAT(run(FollowUps::kRefuse).value(), ElementsAre(turn(0, 3), turn(0, 5), turn(1, 2), turn(1, 4)));
  EXPECT_EQ(streams_.size(), 5);
}

TEST_F(Deleting, NeverRenewsItsDates) {
  for (const FollowUps follow_ups : {FollowUps::kRefuse, FollowUps::kErase, FollowUps::kKeep}) {
    streams_ = {{kFirst, {}}};
    orders_.clear();
    ASSERT_THAT(run(follow_ups).value(), IsEmpty());
    for (const Erase& order : orders_) {
      if (order.step == Step::kErase || order.step == Step::kTakeTicket) {
        EXPECT_EQ(order.valid_until_wall, 1);
      }
      if (order.step == Step::kEraseFollowUps) {
        EXPECT_EQ(order.covers_before_wall, kCoversBefore);
      }
    }
  }
}

TEST_F(Deleting, ThatFailsBeforeItOrdersTheErasureLeavesNoBar) {
  std::set<GroupId> barred;
  fails_ = [&](const Erase& order) {
    if (order.step == Step::kLiftBar) barred.erase(order.id.group());
    if (order.step != Step::kBarFollowUps) return false;
    barred.insert(order.id.group());
    return order.id.group() == 1;
  };
  EXPECT_FALSE(run(FollowUps::kRefuse));
  EXPECT_THAT(barred, IsEmpty());
}

TEST_F(Deleting, ThatFailsAtAnyOrderFinishesWhenSentAgain) {
  for (int failing = 0;; ++failing) {
    streams_ = {{kFirst, {}}};
    add_old_chain();
    int orders = 0;
    fails_ = [&](const Erase&) { return orders++ == failing; };
    const bool failed = !run(FollowUps::kErase);
    ASSERT_EQ(failed, failing < orders);
    if (failed) {
      EXPECT_THAT(run(FollowUps::kErase).value(), IsEmpty());
    }
    EXPECT_THAT(streams_, IsEmpty()) << failing;
    if (!failed) break;
  }
}

TEST_F(Deleting, ThatFailsAfterErasingSaysThatItsOutcomeIsUnknown) {
  excuses_ = true;
  for (const FollowUps follow_ups : {FollowUps::kRefuse, FollowUps::kErase}) {
    for (int failing = 0;; ++failing) {
      streams_ = {{kFirst, {}}};
      int orders = 0;
      fails_ = [&](const Erase& order) { return order.id.group() == 1 || orders++ == failing; };
      const ApiResult<Ids> outcome = run(follow_ups);
      if (outcome) break;
      EXPECT_EQ(outcome.error().code, streams_.empty() ? "outcome_unknown" : "unavailable") << failing;
    }
  }
}

TEST_F(Deleting, ErasesNothingWhileAGroupCannotBeAskedUnlessFollowUpsAreToStay) {
  fails_ = [](const Erase& order) { return order.id.group() == 1; };
  EXPECT_EQ(run(FollowUps::kRefuse).error().code, "unavailable");
  EXPECT_TRUE(streams_.contains(kFirst));
  EXPECT_THAT(run(FollowUps::kKeep).value(), IsEmpty());
  EXPECT_THAT(streams_, IsEmpty());
}

TEST_F(Deleting, KeepsOutTheUnsavedFollowUpsOfAStreamThatHasExpired) {
  streams_.clear();
  for (const FollowUps follow_ups : {FollowUps::kRefuse, FollowUps::kErase}) {
    std::set<GroupId> told;
    fails_ = [&](const Erase& order) {
      if (order.step == Step::kEraseFollowUps && order.sources == Ids{kFirst}) told.insert(order.id.group());
      return false;
    };
    EXPECT_EQ(run(follow_ups).error().status, 404);
    EXPECT_THAT(told, ElementsAre(0, 1));
  }
}

TEST_F(Deleting, ReachesTheFollowUpsOfAStreamThatHasExpired) {
  streams_ = {{turn(1, 3), {turn(0, 2), kFirst}}};
  EXPECT_THAT(run(FollowUps::kRefuse).value(), ElementsAre(turn(1, 3)));
  EXPECT_THAT(run(FollowUps::kErase).value(), IsEmpty());
  EXPECT_THAT(streams_, IsEmpty());
  EXPECT_EQ(run(FollowUps::kErase).error().status, 404);
}

// A follow-up that holds so many exchanges, and then a turn with that role.
Request holding(size_t exchanges, const std::string& last_role = "user") {
  std::vector<Turn> turns(exchanges, {"user", "Go."});
  turns.push_back({last_role, "1"});
  const Presentation saved{
      .shape = Shape::kResponse, .turns = turns, .echoed = R"({"previous_response_id":"a"})"};
  return {.presentation = saved.encode()};
}

// As 0.13.0 saved it, with no ages.
Request with_sources(uint64_t first, uint64_t count) {
  Request request = holding(0);
  for (uint64_t number = first; number < first + count; ++number) request.sources.push_back(turn(0, number));
  return request;
}

Request following(uint64_t number, const Request& previous, Request next) {
  Sources sources;
  sources.add({.stream = turn(1, number)}, previous);
  EXPECT_TRUE(sources.give_to(next));
  return next;
}

TEST(Sources, AreWhatIsCopiedAndWhatThatWasCopiedFrom) {
  Sources sources;
  sources.add({.stream = turn(0, 1)}, with_sources(10, 2));
  sources.add({.stream = turn(0, 2), .part = Mention::Part::kAnswer}, with_sources(20, 1));
  sources.add({.stream = turn(0, 3), .part = Mention::Part::kTurn}, with_sources(11, 1));
  Request request;
  ASSERT_TRUE(sources.give_to(request));
  EXPECT_THAT(request.sources,
              ElementsAre(turn(0, 1), turn(0, 2), turn(0, 3), turn(0, 11), turn(0, 20), turn(0, 10)));
}

TEST(Sources, HaveAnOldestDateInEachGroup) {
  Sources sources;
  for (const auto& [id, created_wall] : {std::pair(turn(0, 1), 30), {turn(1, 2), 10}, {turn(0, 3), 20}})
    sources.add({.stream = id, .part = Mention::Part::kTurn}, {.created_wall = created_wall},
                100 - created_wall);
  Request request;
  ASSERT_TRUE(sources.give_to(request));
  EXPECT_THAT(sources.read_for(request).oldest,
              ElementsAre(testing::FieldsAre(0, 20, 70), testing::FieldsAre(1, 10, 90)));
  EXPECT_EQ(request.created_wall, 10);
}

TEST(Sources, OfAnEndlessConversationGoBackAsFarAsItsPromptCan) {
  const Request last = following(1, with_sources(2, 8999), holding(0));
  ASSERT_EQ(last.sources.size(), 9000);
  for (const auto& [prompt, kept] : {std::pair(100, 4097 + 256), {10'000, 5001 + 256}, {100'000, 9001}}) {
    Request request = holding(0);
    request.generation.prompt.resize(prompt);
    request = following(2, last, request);
    EXPECT_EQ(request.sources.size(), kept);
    EXPECT_EQ(request.sources.back(), turn(0, 9000));
  }
}

TEST(Sources, OfAnEndlessLoopOfCallsGoBackToTheUsersTurn) {
  Request last = with_sources(2, 9000);
  for (uint64_t round = 1; round <= 5; ++round) last = following(round, last, holding(1, "tool"));
  EXPECT_EQ(last.sources.size(), 9005);
  last = following(6, last, holding(1));
  EXPECT_EQ(last.sources.size(), 9006);
  EXPECT_EQ(following(7, last, holding(0)).sources.size(), 4097 + 256);
}

TEST(Sources, BehindAnswersAreBoundedToo) {
  Sources sources;
  for (uint64_t answer = 1; answer <= 2; ++answer)
    sources.add({.stream = turn(0, answer), .part = Mention::Part::kAnswer},
                with_sources(answer * 10'000, 3000));
  Request request = holding(0);
  ASSERT_TRUE(sources.give_to(request));
  EXPECT_EQ(request.sources.size(), 2 + 4096);
}

// Each of 60 turns refers to the end of another conversation of 100.
size_t turns_unlisted_after_references_to(Mention::Part part) {
  Request last;
  for (uint64_t number = 1; number <= 60; ++number) {
    Sources sources;
    sources.add({.stream = turn(0, number)}, last);
    sources.add({.stream = turn(0, number * 1000), .part = part}, with_sources(number * 1000 + 1, 99));
    last = holding(number);
    EXPECT_TRUE(sources.give_to(last));
  }
  size_t unlisted = 0;
  for (uint64_t number = 1; number <= 60; ++number)
    unlisted += std::ranges::count(last.sources, turn(0, number)) == 0;
  return unlisted;
}

TEST(Sources, BehindAnswersPushOutNoTurn) {
  EXPECT_EQ(turns_unlisted_after_references_to(Mention::Part::kAnswer), 0);
}

TEST(Sources, BehindItemsPushOutNoTurn) {
  EXPECT_EQ(turns_unlisted_after_references_to(Mention::Part::kTurn), 0);
}

TEST(Sources, CoverTheStartAndEveryExchangeThatIsHandedOn) {
  constexpr uint64_t kHeld = 8;
  constexpr uint64_t kBehind = 1000;
  Request last;
  for (uint64_t number = 1; number <= 30; ++number) {
    Sources sources;
    if (number > 1) sources.add({.stream = turn(1, number - 1)}, last);
    sources.add({.stream = turn(0, number * kBehind), .part = Mention::Part::kTurn},
                with_sources(number * kBehind + 1, kBehind - 1));
    const Presentation saved{.turns = {{{"user", "Go."}}},
                             .echoed = number > 1 ? R"({"previous_response_id":"a"})" : "{}",
                             .handed_on = std::vector<Turn>(kHeld, {"user", "Go."})};
    last = {.presentation = saved.encode() + saved.encode_rest({})};
    ASSERT_TRUE(sources.give_to(last));
    const std::set listed(last.sources.begin(), last.sources.end());
    for (uint64_t held = 1; held <= number; ++held) {
      if (held > 1 && held + kHeld <= number) continue;
      ASSERT_TRUE(held == number || listed.contains(turn(1, held))) << number << " lacks " << held;
      for (uint64_t i = 0; i < kBehind; ++i)
        ASSERT_TRUE(listed.contains(turn(0, held * kBehind + i))) << number;
    }
    EXPECT_LT(listed.size(), (kHeld + 3) * kBehind);
  }
}

TEST(Sources, BehindTheItemsOfAllTurnsAreBounded) {
  const Request previous = with_sources(10, 70'000);
  EXPECT_EQ(following(1, previous, holding(1)).sources.size(), 70'001);
  Sources sources;
  sources.add({.stream = turn(1, 1)}, previous);
  sources.add({.stream = turn(0, 1), .part = Mention::Part::kTurn}, with_sources(2, 1));
  Request request = holding(1);
  EXPECT_FALSE(sources.give_to(request));
}

TEST(Sources, BehindTooManyItemsAreRefused) {
  Sources sources;
  sources.add({.stream = turn(0, 1), .part = Mention::Part::kTurn}, with_sources(2, 4097));
  Request request;
  EXPECT_EQ(sources.give_to(request).error().field, "input");
}

}  // namespace
}  // namespace moehub
