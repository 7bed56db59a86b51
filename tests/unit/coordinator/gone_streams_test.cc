// A reader or a DELETE that is held up or cut off, while its stream expires or gets a follow-up.

#include <gmock/gmock.h>

#include <deque>

#include "protocol/records.h"
#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

using Step = Erase::Step;
using testing::ElementsAre;
using testing::IsEmpty;

// Coordinators 1 to 3 are group 0, and 4 to 6 are group 1.
struct GoneStreams : testing::Test {
  static constexpr StreamId kFollowUp = StreamId{1, 3}.in_group(1);

  explicit GoneStreams(Micros stall_timeout = 200 * kSecond, KeyMark key = {}) {
    GroupTable table{.groups = {{.group = 0, .age = 0, .coordinators = {{1}, {2}, {3}}},
                                {.group = 1, .age = 0, .coordinators = {{4}, {5}, {6}}}}};
    for (const NodeId first : {1, 4}) {
      StreamOptions options{.members = {first, first + 1, first + 2}};
      options.settings.hub_lanes = 1;
      options.settings.deadline = 20 * kSecond;
      options.settings.retention = 100 * kSecond;
      options.settings.stall_timeout = stall_timeout;
      for (const NodeId node : options.members)
        all.emplace_back(network, node, options).service.set_workers(table, Coverage::kWhole);
      ++table.home;
    }
    network.run_for(2 * kSecond);
    at(1).ask(Submit{.reader = 1,
                     .id = kStream,
                     .request = {{.prompt = {1}, .max_tokens = kLength}, kOwner},
                     .idempotent = key.digest != 0,
                     .key = key});
    network.run_for(kSecond);
  }

  SimulatedCoordinator& at(NodeId node) { return all[node - 1]; }

  bool run_until_a_denial_begins() {
    bool asked = false;
    network.on_send = [&](Address, const Envelope& envelope) {
      asked |= envelope.kind == AskErasable::kKind;
    };
    const bool began = network.run_until([&] { return asked; });
    network.on_send = nullptr;
    return began;
  }

  DeleteTicket bar_everywhere() {
    at(2).ask(Erase{.reader = 1, .id = kStream, .owner = kOwner, .step = Step::kTakeTicket});
    network.run_for(kSecond / 10);
    const DeleteTicket ticket = at(2).mail.all<EraseAnswer>().at(0).ticket.value();
    for (const NodeId node : {2, 5})
      at(node).ask(
          Erase{.owner = kOwner, .step = Step::kBarFollowUps, .sources = {kStream}, .ticket = ticket});
    network.run_for(kSecond / 10);
    return ticket;
  }

  void erase(const DeleteTicket& ticket) {
    at(3).ask(Erase{.reader = 1, .id = kStream, .owner = kOwner, .ticket = ticket});
    network.run_for(10 * kSecond);
  }

  void follow_up() {
    Request request{{.prompt = {1}, .max_tokens = kLength}, kOwner};
    request.sources = {kStream};
    request.created_wall = at(1).mail.all<Opened>().at(0).request.created_wall;
    at(4).ask(Submit{.reader = 1,
                     .id = kFollowUp,
                     .request = request,
                     .sources_read = {.oldest = {{0, request.created_wall}}}});
    network.run_for(kSecond);
  }

  SimNetwork network;
  std::deque<SimulatedCoordinator> all;
};

TEST_F(GoneStreams, ACoordinatorThatIsAloneDoesNotTellItsReaderOfAnExpiry) {
  network.crash(2);
  network.crash(3);
  ASSERT_TRUE(network.run_until([&] { return !at(1).service.replica().holds(kStream); }, 150 * kSecond));
  ASSERT_THAT(at(1).refusals(), IsEmpty());
  network.run_for(5 * kSecond);
  EXPECT_THAT(at(1).refusals(), ElementsAre(Refusal::kUnavailable));
}

// Its stream expires about two seconds before its reader is due an error.
struct NearlyStalled : GoneStreams {
  static constexpr Micros kStallTimeout = 121 * kSecond;

  NearlyStalled()
      : GoneStreams(kStallTimeout, {.digest = 9, .epoch = 5}),
        error_by(network.now() + kStallTimeout + kSecond / 2) {}

  void SetUp() override {
    network.cut(1, 2);
    network.crash(3);
    ASSERT_TRUE(network.run_until([&] { return !at(1).service.replica().holds(kStream); }, kStallTimeout));
  }

  void expect_one_error_in_time() {
    ASSERT_THAT(at(1).refusals(), IsEmpty());
    network.run_for(error_by - network.now());
    EXPECT_THAT(at(1).refusals(), ElementsAre(Refusal::kUnavailable));
    network.run_for(10 * kSecond);
    EXPECT_THAT(at(1).refusals(), ElementsAre(Refusal::kUnavailable));
  }

  Micros error_by;
};

TEST_F(NearlyStalled, AnExpiryThatNobodyConfirmsDoesNotProlongTheWait) { expect_one_error_in_time(); }

TEST_F(NearlyStalled, ADenialThatNobodySavesDoesNotProlongTheWait) {
  network.heal();
  ASSERT_TRUE(run_until_a_denial_begins());
  network.crash(2);
  expect_one_error_in_time();
}

TEST_F(GoneStreams, ADenialIsNotSentToALaterReaderWithTheSameKey) {
  at(1).ask(Attach{2, StreamId{2, 2}, kOwner});
  ASSERT_TRUE(run_until_a_denial_begins());
  at(1).ask(Attach{2, kStream, kOwner});
  network.run_for(5 * kSecond);
  EXPECT_THAT(at(1).refusals(), IsEmpty());
  EXPECT_EQ(at(1).mail.count<Opened>(), 2);
}

TEST_F(GoneStreams, AnAttemptThatHasWaitedSinceBeforeA404NeverBeginsButALaterOneDoes) {
  constexpr StreamId kKeyed{2, 2};
  at(2).ask(Attach{1, kKeyed, kOwner});
  network.run_for(20 * kSecond);
  ASSERT_THAT(at(2).refusals(), ElementsAre(Refusal::kNotFound));
  for (const Micros waited : {21 * kSecond, 15 * kSecond}) {
    EXPECT_EQ(at(3).mail.count<Opened>(), 0);
    at(3).ask(Submit{.reader = 1,
                     .id = kKeyed,
                     .request = {{.prompt = {1}, .max_tokens = kLength}, kOwner},
                     .idempotent = true,
                     .sent_wall = at(3).service.replica().wall(),
                     .age = waited});
    network.run_for(4 * kSecond);
  }
  EXPECT_THAT(at(3).refusals(), ElementsAre(Refusal::kUnavailable));
  EXPECT_EQ(at(3).mail.count<Opened>(), 1);
}

TEST_F(GoneStreams, AnAttemptFromBeforeA404DoesNotHoldUpALaterOne) {
  constexpr StreamId kKeyed{2, 2};
  at(2).ask(Attach{1, kKeyed, kOwner});
  network.run_for(20 * kSecond);
  for (const ReaderId reader : {1, 2}) {
    at(3).ask(Submit{.reader = reader,
                     .id = kKeyed,
                     .request = {{.prompt = {1}, .max_tokens = kLength}, kOwner},
                     .idempotent = true,
                     .sent_wall = at(3).service.replica().wall(),
                     .age = reader == 1 ? 21 * kSecond : 0});
    network.run_for(kSecond);
  }
  EXPECT_THAT(at(3).refusals(), ElementsAre(Refusal::kUnavailable));
  ASSERT_EQ(at(3).mail.count<Opened>(), 1);
  EXPECT_EQ(at(3).mail.all<Opened>().at(0).reader, 2);
}

TEST_F(GoneStreams, AnErasureWaitsForTheLanesThatWereJustToldThatItsStreamIsKept) {
  const Micros created_wall = at(1).mail.all<Opened>().at(0).request.created_wall;
  for (const NodeId node : {1, 2})
    ASSERT_EQ(at(node).service.replica().answer_lane_about(kStream, kOwner, created_wall), Erased::kNo);
  at(3).ask(Erase{.id = {9, 9}, .owner = kOwner});
  network.run_for(kSecond / 10);
  EXPECT_THAT(at(3).refusals(), ElementsAre(Refusal::kNotFound));
  at(2).ask(Erase{.id = kStream, .owner = kOwner});
  at(3).ask(Erase{.owner = kOwner, .all = true, .cut_off_wall = at(3).service.replica().wall()});
  for (const size_t answers : {0, 1}) {
    network.run_for(3 * kSecond / 4);
    for (const NodeId node : {2, 3}) EXPECT_EQ(at(node).mail.count<EraseAnswer>(), answers);
  }
}

TEST_F(GoneStreams, AFollowUpNeedsNoMarkOnceItsCoordinatorHasCaughtUpWithAnEarlierOne) {
  Request request{{.prompt = {1}, .max_tokens = kLength}, kOwner};
  request.sources = {kFollowUp, kStream};
  network.isolate(6);
  follow_up();
  ASSERT_EQ(at(4).mail.count<Opened>(), 1);
  network.heal();
  for (const NodeId node : {1, 2, 3}) network.isolate(node);
  at(6).ask(Submit{.reader = 1, .id = StreamId{1, 4}.in_group(1), .request = request});
  network.run_for(4 * kSecond);
  EXPECT_EQ(at(6).mail.count<Opened>(), 1);
}

TEST_F(GoneStreams, HoweverManyIdsAKeyHasNamedEachGetsAFinal404) {
  constexpr uint64_t kMostSaved = 10'000;
  constexpr uint64_t kIds = kMostSaved + 200;
  at(1).ask(FindKeyed{2, {.owner = kOwner, .id = {3, kIds}, .digest = 7}});
  for (uint64_t number = 1; number <= kIds; ++number) {
    at(2).ask(Attach{number, {3, number}, kOwner});
    if (number % 100 == 50) network.run_for(50 * kMillisecond);
  }
  network.run_for(21 * kSecond);
  EXPECT_EQ(std::ranges::count(at(2).refusals(), Refusal::kNotFound), kIds);
  for (const uint64_t number : {uint64_t{1}, kIds}) {
    at(3).ask(Submit{.reader = number,
                     .id = {3, number},
                     .request = {{.prompt = {1}, .max_tokens = kLength}, kOwner},
                     .idempotent = true,
                     .sent_wall = at(3).service.replica().wall(),
                     .age = 28 * kSecond});
  }
  network.run_for(4 * kSecond);
  EXPECT_THAT(at(3).refusals(), ElementsAre(Refusal::kUnavailable, Refusal::kUnavailable));
}

TEST_F(GoneStreams, AFollowUpThatHasWaitedSinceBeforeItsOwnerWasErasedIsNotSaved) {
  Request request{{.prompt = {1}, .max_tokens = kLength}, kOwner};
  request.sources = {kStream};
  request.created_wall = at(1).mail.all<Opened>().at(0).request.created_wall;
  at(2).ask(Erase{.owner = kOwner, .all = true, .cut_off_wall = at(2).service.replica().wall()});
  network.run_for(kSecond);
  at(3).ask(
      Submit{.reader = 1, .id = {2, 2}, .request = request, .sent_wall = at(3).service.replica().wall()});
  network.run_for(4 * kSecond);
  EXPECT_THAT(at(3).refusals(), ElementsAre(Refusal::kUnavailable));
}

struct SkewedGroups : GoneStreams {
  // The follow-up's group has the erasure, and the parent's, whose clocks are `lead` ahead, not yet.
  bool saves_a_follow_up(Micros lead, bool parent_comes_first) {
    constexpr StreamId kParent{2, 2};
    for (const NodeId node : {1, 2, 3}) network.set_wall_skew(lead > 0 ? node : node + 3, std::abs(lead));
    network.run_for(20 * kSecond);
    for (const bool makes_the_parent : {parent_comes_first, !parent_comes_first}) {
      if (makes_the_parent) {
        at(2).ask(Submit{1, kParent, {{.prompt = {1}, .max_tokens = kLength}, kOwner}});
      } else {
        at(5).ask(Erase{.owner = kOwner, .all = true, .cut_off_wall = at(5).service.replica().wall()});
      }
      network.run_for(kSecond);
    }
    Submit submit{1, kFollowUp, {{.prompt = {1}, .max_tokens = kLength}, kOwner}};
    submit.request.sources = {kParent};
    submit.request.created_wall = at(2).mail.all<Opened>().at(0).request.created_wall;
    submit.sources_read.oldest = {{0, submit.request.created_wall}};
    submit.sent_wall = at(4).service.replica().wall();
    at(4).ask(submit);
    network.run_for(4 * kSecond);
    return at(4).mail.count<Opened>() == 1;
  }
};

TEST_F(SkewedGroups, AnOwnersErasureCoversAFollowUpWhoseParentOnlySeemsLater) {
  EXPECT_FALSE(saves_a_follow_up(12 * kSecond, /*parent_comes_first=*/true));
  EXPECT_EQ(at(4).refusals().size(), 1);
}

TEST_F(SkewedGroups, AnOwnersErasureSparesAFollowUpWhoseParentOnlySeemsEarlier) {
  EXPECT_TRUE(saves_a_follow_up(-12 * kSecond, /*parent_comes_first=*/false));
}

// How far the follow-up's group is ahead, whether each group's source is made before the owner's erasure, and
// whether that reaches the other group too.
struct SourcesInTwoGroups : GoneStreams, testing::WithParamInterface<std::tuple<Micros, bool, bool, bool>> {};

TEST_P(SourcesInTwoGroups, HaveAFollowUpUnlessOneIsOlderThanTheOwnersErasure) {
  const auto [lead, own_is_older, other_is_older, reaches_both] = GetParam();
  const std::vector<StreamId> sources{{2, 2}, kFollowUp};
  const Request plain{{.prompt = {1}, .max_tokens = kLength}, kOwner};
  const auto make_sources = [&](bool own, bool other) {
    if (own) at(2).ask(Submit{1, sources[0], plain});
    if (other) at(5).ask(Submit{1, sources[1], plain});
    network.run_for(kSecond);
  };
  const auto erase_owner_at = [&](NodeId node) {
    at(node).ask(Erase{.owner = kOwner, .all = true, .cut_off_wall = at(node).service.replica().wall()});
  };
  for (const NodeId node : {1, 2, 3}) network.set_wall_skew(lead > 0 ? node : node + 3, std::abs(lead));
  network.run_for(20 * kSecond);
  make_sources(own_is_older, other_is_older);
  erase_owner_at(3);
  if (reaches_both) erase_owner_at(6);
  network.run_for(kSecond);
  make_sources(!own_is_older, !other_is_older);

  const auto date_at = [&](NodeId node) { return at(node).mail.all<Opened>().at(0).request.created_wall; };
  Submit submit{2, {2, 3}, plain};
  submit.request.sources = sources;
  submit.request.created_wall = std::min(date_at(2), date_at(5));
  submit.sources_read = {.count = 2, .oldest = {{0, date_at(2)}, {1, date_at(5)}}};
  submit.sent_wall = at(1).service.replica().wall();
  const size_t opened_before = at(1).mail.count<Opened>();
  at(1).ask(submit);
  network.run_for(4 * kSecond);
  EXPECT_EQ(at(1).mail.count<Opened>() > opened_before, !own_is_older && !other_is_older);
}

INSTANTIATE_TEST_SUITE_P(AnyClocks, SourcesInTwoGroups,
                         testing::Combine(testing::Values(-12 * kSecond, 0, 12 * kSecond), testing::Bool(),
                                          testing::Bool(), testing::Bool()));

TEST_F(GoneStreams, ADeleteThatIsHeldUpUntilAFollowUpIsAcknowledgedErasesNothing) {
  const DeleteTicket ticket = bar_everywhere();
  network.run_for(8 * kSecond);
  follow_up();
  ASSERT_EQ(at(4).mail.count<Opened>(), 1);
  erase(ticket);
  EXPECT_THAT(at(3).refusals(), ElementsAre(Refusal::kUnavailable));
  EXPECT_TRUE(at(3).service.replica().holds(kStream));
  EXPECT_TRUE(at(4).service.replica().holds(kFollowUp));
}

TEST_F(GoneStreams, ADeleteThatStopsAfterItsErasureIsFinishedInEveryGroup) {
  erase(bar_everywhere());
  follow_up();
  EXPECT_EQ(at(4).mail.count<Opened>(), 0);
  EXPECT_THAT(at(4).refusals(), ElementsAre(Refusal::kNotFound));
}

TEST_F(GoneStreams, AGroupThatADeleteLeftOutCopiesNothingWhileTheBarStands) {
  const DeleteTicket ticket = at(2).service.replica().ticket_for(kOwner, kStream, 0).value().value();
  at(2).ask(Erase{.owner = kOwner, .step = Step::kBarFollowUps, .sources = {kStream}, .ticket = ticket});
  network.run_for(kSecond / 10);
  follow_up();
  EXPECT_FALSE(at(4).service.replica().holds(kFollowUp));
}

TEST_F(GoneStreams, AGroupThatIsAddedAfterAnErasureSavesNoWaitingFollowUp) {
  at(2).ask(Erase{.owner = kOwner, .step = Step::kEraseFollowUps, .sources = {kStream}});
  network.run_for(kSecond);
  follow_up();
  EXPECT_THAT(at(4).refusals(), ElementsAre(Refusal::kNotFound));
}

TEST_F(GoneStreams, NorDoesOneThatIsAddedAfterTheOwnerWasErased) {
  at(2).ask(Erase{.owner = kOwner, .all = true, .cut_off_wall = at(2).service.replica().wall()});
  network.run_for(kSecond);
  follow_up();
  network.run_for(3 * kSecond);
  EXPECT_THAT(at(4).refusals(), ElementsAre(Refusal::kUnavailable));
}

TEST_F(GoneStreams, AGroupThatCannotLearnTheVerdictAcknowledgesNoFollowUp) {
  const DeleteTicket ticket = bar_everywhere();
  for (const NodeId near : {1, 2, 3}) {
    for (const NodeId far : {4, 5, 6}) network.cut(near, far);
  }
  erase(ticket);
  follow_up();
  EXPECT_EQ(at(4).mail.count<Opened>(), 0);
}

TEST_F(GoneStreams, A404SaysWhetherTheKeyIsFree) {
  constexpr StreamId kDeleted{1, 4};
  constexpr StreamId kUnknown{1, 5};
  at(1).ask(Erase{2, kStream, kOwner});
  at(1).ask(Erase{3, kDeleted, kOwner});
  network.run_for(3 * kSecond);
  network.pause(3);
  for (const StreamId& id : {kStream, kDeleted, kUnknown}) {
    at(2).ask(Attach{id.low, id, kOwner});
    network.run_for(10 * kSecond);
    const Refused refused = at(2).mail.all<Refused>().back();
    EXPECT_EQ(refused.why, Refusal::kNotFound);
    EXPECT_EQ(refused.was_never_saved, id == kUnknown);
  }
}

}  // namespace
}  // namespace moehub
