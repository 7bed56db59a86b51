#include "coordinator/upkeep/closure.h"

#include <gmock/gmock.h>

#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

using enum ClosureState;
using testing::ElementsAre;

struct ClosureTest : testing::Test {
  void SetUp() override { network.run_for(2 * kSecond); }

  ClosureReply order(SimulatedCoordinator& member, ClosureOrder wanted = {}) {
    member.ask(ClosureQuery{1, wanted});
    network.run_for(kSecond);
    return member.mail.all<ClosureReply>().back();
  }

  static StreamOptions with_short_lives() {
    StreamOptions options{.settings = {.hub_lanes = 1}, .members = {1, 2, 3}};
    options.settings.deadline = options.settings.retention = 100 * kSecond;
    return options;
  }

  StreamOptions options = with_short_lives();
  SimNetwork network;
  SimulatedCoordinator first{network, 1, options};
  SimulatedCoordinator second{network, 2, options};
  SimulatedCoordinator third{network, 3, options};
};

TEST_F(ClosureTest, AClosedGroupBeginsNoStreamButLetsARetryJoin) {
  first.submit(1, kStream, false, /*idempotent=*/true);
  network.run_for(kSecond);
  EXPECT_EQ(order(first, {1, kClosed}).obligations.unfinished.at(0).count, 1);
  third.submit(1, {3, 4});
  third.submit(2, {5, 6}, false, /*idempotent=*/true);
  second.submit(1, kStream, false, /*idempotent=*/true);
  expect_whole_answer_at(second, network);
  EXPECT_THAT(third.refusals(), ElementsAre(Refusal::kUnavailable, Refusal::kUnavailable));
  EXPECT_EQ(order(third).obligations.saved_streams, 1);
}

TEST_F(ClosureTest, NamesTheModelOfEachStreamUntilItExpires) {
  first.submit(1);
  network.run_for(kSecond / 10);
  first.ask(Cancel{2, kStream, kOwner});
  network.run_for(options.settings.retention - 5 * kSecond);
  for (SimulatedCoordinator* member : {&first, &second, &third})
    EXPECT_EQ(order(*member).kept_models, std::vector{options.model_fingerprint});
  network.run_for(10 * kSecond);
  EXPECT_EQ(order(third).kept_models, std::vector<uint64_t>());
}

TEST_F(ClosureTest, AKeyedListCountsUntilItIsWholeOrHasGone) {
  const auto begin_list = [&] {
    first.ask(Submit{.reader = 1,
                     .id = kStream,
                     .request = {{.prompt = {1}, .max_tokens = kLength}, kOwner},
                     .idempotent = true,
                     .begins_keyed_list = true});
    network.run_for(15 * kSecond);
  };
  const auto models = [&] { return order(third).obligations.half_begun_lists.size(); };
  begin_list();
  EXPECT_EQ(models(), 1);
  second.ask(ListBegan{1, kStream, kOwner, /*is_keyed=*/true});
  network.run_for(kSecond);
  EXPECT_EQ(models(), 0);
  network.run_for(2 * (options.settings.deadline + options.settings.retention));
  begin_list();
  EXPECT_EQ(models(), 1);
  network.run_for(options.settings.retention);
  EXPECT_EQ(models(), 0);
}

TEST_F(ClosureTest, AMemberThatWakesUnawareBeginsNone) {
  network.pause(3);
  EXPECT_FALSE(order(first, {1, kClosed}).binds_all);
  network.run_for(15 * kSecond);
  EXPECT_TRUE(order(first).binds_all);
  EXPECT_TRUE(third.service.closure().is_open());
  third.submit(1);
  network.resume(3);
  network.run_for(10 * kSecond);
  EXPECT_THAT(third.refusals(), ElementsAre(Refusal::kUnavailable));
  EXPECT_EQ(third.unfinished_records(), 0);
}

TEST_F(ClosureTest, AClosingThatWasHeldUpDoesNotUndoAnOpening) {
  order(first, {1, kOpen});
  EXPECT_EQ(order(second, {1, kClosed}).order.state, kOpen);
  second.submit(1);
  expect_whole_answer_at(second, network);
}

TEST_F(ClosureTest, AStoppedGroupComputesNothingUntilItIsOpened) {
  first.submit(1, kStream, /*background=*/true);
  network.run_for(kSecond);
  order(second, {1, kStopped});
  third.ask(Attach{1, kStream, kOwner});
  network.run_for(3 * kSecond);
  for (SimulatedCoordinator* member : {&first, &second, &third}) {
    EXPECT_TRUE(member->hub.running.empty());
    EXPECT_EQ(order(*member).obligations.streams_in_use, 0);
  }
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kUnavailable));
  EXPECT_THAT(third.refusals(), ElementsAre(Refusal::kUnavailable));
  order(second, {2, kOpen});
  second.ask(Attach{1, kStream, kOwner});
  expect_whole_answer_at(second, network);
}

}  // namespace
}  // namespace moehub
