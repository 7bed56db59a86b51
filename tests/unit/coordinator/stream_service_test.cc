#include "coordinator/serving/stream_service.h"

#include <gmock/gmock.h>

#include <numeric>

#include "protocol/records.h"
#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using Member = SimulatedCoordinator;

struct StreamServiceTest : testing::Test {
  static StreamOptions make_options() {
    StreamOptions options{.members = {1, 2, 3}};
    options.settings.hub_lanes = 1;
    options.settings.max_running_streams = 1;
    options.settings.max_queued_streams = 1;
    options.settings.drain_time = 3 * kSecond;
    options.settings.deadline = 200 * kSecond;
    options.settings.max_unfinished_mib = 1;
    return options;
  }

  void SetUp() override { network.run_for(2 * kSecond); }

  void begin_stream(bool background = false) {
    first.submit(1, kStream, background);
    network.run_for(kSecond);
    ASSERT_THAT(first.tokens(), testing::Not(IsEmpty()));
  }
  void expect_whole_answer(Member& member) { expect_whole_answer_at(member, network); }

  StreamOptions options = make_options();
  SimNetwork network;
  Member first{network, 1, options};
  Member second{network, 2, options};
  Member third{network, 3, options};
};

TEST_F(StreamServiceTest, DeliversAWholeAnswerAndThenHoldsNothing) {
  first.submit(1);
  expect_whole_answer(first);
  EXPECT_EQ(first.mail.count<Opened>(), 1);
  EXPECT_TRUE(first.hub.starts.at(0).fresh);
  EXPECT_TRUE(first.service.idle());
  EXPECT_GT(first.service.state().timed_saves, 0);

  second.missing_coverage = "a finished stream needs no workers";
  second.ask(Attach{1, kStream, kOwner});
  expect_whole_answer(second);
  EXPECT_THAT(second.hub.starts, IsEmpty());
}

TEST_F(StreamServiceTest, CopiesOfARandomIdThatFindDifferentPrefixesShowOneCount) {
  first.room.cached_tokens = 128;
  second.room.cached_tokens = 256;
  first.submit(1);
  second.submit(1, kStream, false, /*idempotent=*/true);
  expect_whole_answer(first);
  expect_whole_answer(second);
  third.ask(Attach{1, kStream, kOwner});
  expect_whole_answer(third);
  const std::optional<uint32_t> shown = first.mail.all<Opened>().at(0).request.cached_tokens;
  EXPECT_THAT(shown, testing::AnyOf(128, 256));
  for (Member* member : {&first, &second, &third}) {
    EXPECT_EQ(member->mail.all<Opened>().at(0).request.cached_tokens, shown);
    for (const StartStream& start : member->hub.starts) EXPECT_EQ(start.cached_tokens, shown);
  }
}

TEST_F(StreamServiceTest, AnUpToDateReaderSeesAnEndingThatAnotherMemberHasDelivered) {
  begin_stream();
  second.ask(Attach{1, kStream, kOwner});
  for (const NodeId peer : {2, 3}) network.set_delay(peer, 1, {20 * kMillisecond, 0});
  expect_whole_answer(second);
  ASSERT_EQ(first.mail.count<Ended>(), 0);
  first.ask(Attach{2, kStream, kOwner, true});
  ASSERT_TRUE(network.run_until([&] { return first.mail.count<Opened>() == 2; }));
  EXPECT_TRUE(first.mail.all<Opened>().back().ended);
}

TEST_F(StreamServiceTest, OnlyAMajorityCanSayThatAStreamIsStillRunning) {
  begin_stream();
  network.isolate(3);
  first.ask(Attach{2, kStream, kOwner, true});
  network.run_for(20 * kMillisecond);
  ASSERT_EQ(first.mail.count<Opened>(), 2);
  EXPECT_FALSE(first.mail.all<Opened>().back().ended);

  network.isolate(2);
  first.ask(Attach{3, kStream, kOwner, true});
  network.run_for(4 * kSecond);
  EXPECT_EQ(first.mail.count<Opened>(), 2);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kUnavailable));
}

TEST_F(StreamServiceTest, APollAtAMemberThatNeitherDrivesNorFollowsAsksEachPeerOnce) {
  begin_stream();
  network.set_delay({20 * kMillisecond, 0});
  size_t questions = 0;
  network.on_send = [&](Address, const Envelope& sent) { questions += sent.kind == AskIfRunning::kKind; };
  second.ask(Attach{1, kStream, kOwner, true});
  ASSERT_TRUE(network.run_until([&] { return second.mail.count<Opened>() == 1; }));
  EXPECT_EQ(questions, 2);
}

TEST_F(StreamServiceTest, APollWhoseQuestionIsLostAsksAgain) {
  begin_stream();
  network.set_delay({20 * kMillisecond, 0});
  bool asked = false;
  network.on_send = [&](Address, const Envelope& sent) { asked |= sent.kind == AskIfRunning::kKind; };
  second.ask(Attach{1, kStream, kOwner, true});
  ASSERT_TRUE(network.run_until([&] { return asked; }));
  for (const NodeId peer : {1, 3}) network.reset_links(2, peer);
  EXPECT_TRUE(network.run_until([&] { return second.mail.count<Opened>() == 1; }, kSecond));
}

TEST_F(StreamServiceTest, AnUnknownStreamIsUnknownBesideAPeerThatIsTooSlowToSaySo) {
  for (const NodeId peer : {1, 2}) {
    network.set_delay(peer, 3, {kHoldTime * 2 / 3});
    network.set_delay(3, peer, {kHoldTime * 2 / 3});
  }
  network.run_for(10 * kSecond);
  ASSERT_TRUE(first.service.replica().is_alive(3));
  first.ask(Attach{1, kStream, kOwner});
  network.run_for(kHoldTime + kSecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kNotFound));
}

TEST_F(StreamServiceTest, AnotherOwnersStreamIsUnknown) {
  begin_stream();
  second.ask(Attach{1, kStream, kOwner + 1});
  second.ask(Cancel{2, kStream, kOwner + 1});
  second.ask(Attach{3, {9, 9}, kOwner});
  expect_whole_answer(first);
  EXPECT_THAT(second.refusals(), ElementsAre(Refusal::kNotFound, Refusal::kNotFound, Refusal::kNotFound));
}

TEST_F(StreamServiceTest, PausesWithoutAMajorityAndThenSaysSo) {
  begin_stream();
  network.isolate(1);
  network.run_for(100 * kMillisecond);
  const size_t delivered = first.tokens().size();
  network.run_for(options.settings.stall_timeout - kSecond);
  EXPECT_THAT(first.refusals(), IsEmpty());
  network.run_for(2 * kSecond);
  EXPECT_EQ(first.tokens().size(), delivered);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kStalled));
}

TEST_F(StreamServiceTest, ALongPromptIsNoStallUnlessItKeepsStartingOver) {
  first.hub.stuck = true;
  first.submit(1);
  const auto compute_rows_up_to = [&](uint32_t last) {
    for (uint32_t end = 1; end <= last; ++end) {
      network.run_for(options.settings.stall_timeout / 2);
      network.lane(Address::of(1, kFirstHubLane)).send(first.control.self(), RowsComputed{kStream, end});
    }
  };
  compute_rows_up_to(4);
  EXPECT_THAT(first.refusals(), IsEmpty());
  compute_rows_up_to(3);
  EXPECT_EQ(first.mail.all<Delivered>().size(), 4) << "the reader hears of new rows, and only of those";
  EXPECT_THAT(first.tokens(), IsEmpty());
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kStalled));
}

TEST_F(StreamServiceTest, AReaderAtAnotherMemberHearsOfThePromptsProgressAndLeavesItsDriverAlone) {
  first.hub.stuck = second.hub.stuck = true;
  first.submit(1);
  network.run_for(kSecond);
  second.ask(Attach{1, kStream, kOwner});
  for (uint32_t end = 1; end <= 10; ++end) {
    network.run_for(options.settings.stall_timeout / 3);
    network.lane(Address::of(1, kFirstHubLane)).send(first.control.self(), RowsComputed{kStream, end});
  }
  EXPECT_THAT(first.refusals(), IsEmpty());
  EXPECT_THAT(second.refusals(), IsEmpty());
  EXPECT_GE(second.mail.count<Delivered>(), 9);
  EXPECT_THAT(second.hub.starts, IsEmpty());
}

TEST_F(StreamServiceTest, ARequestThatHasQueuedBeforeKeepsItsTurnAndItsTimeout) {
  const auto submit = [&](ReaderId reader, Micros queued_for) {
    first.ask(Submit{.reader = reader,
                     .id = {reader, reader},
                     .request = {{.prompt = {1}, .max_tokens = kLength}, kOwner},
                     .queued_for = queued_for});
  };
  begin_stream();
  submit(2, 0);
  network.run_for(kSecond);
  // The queue has one place, which the later of the two loses.
  submit(3, options.settings.queue_timeout - 3 * kSecond);
  network.run_for(2 * kSecond);
  EXPECT_THAT(first.mail.all<Refused>(), ElementsAre(testing::Field(&Refused::reader, 2)));
  network.run_for(2 * kSecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kOverloaded, Refusal::kOverloaded));
}

TEST(RareKeepAlives, StillTellOfAPromptsProgressWithinTheStallTimeout) {
  StreamOptions options = StreamServiceTest::make_options();
  options.members = {1};
  options.settings.keep_alive = 10 * options.settings.stall_timeout;
  SimNetwork network;
  Member only{network, 1, options};
  only.hub.stuck = true;
  network.run_for(2 * kSecond);
  only.submit(1);
  for (uint32_t end = 1; end <= 3; ++end) {
    network.run_for(options.settings.stall_timeout / 4);
    network.lane(Address::of(1, kFirstHubLane)).send(only.control.self(), RowsComputed{kStream, end});
  }
  network.run_for(kSecond);
  EXPECT_EQ(only.mail.count<Opened>(), 1);
  EXPECT_EQ(only.mail.count<Delivered>(), 1);
}

TEST_F(StreamServiceTest, ARequestWithoutCacheRoomWaitsUnsavedAndIsThenTurnedAway) {
  first.room.is_full = true;
  first.submit(1);
  network.run_for(options.settings.queue_timeout - kSecond);
  EXPECT_EQ(first.unfinished_records(), 0);
  EXPECT_THAT(first.refusals(), IsEmpty());
  network.run_for(2 * kSecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kOverloaded));
  EXPECT_THAT(first.room.waiting, IsEmpty());

  first.submit(2, {2, 2});
  network.run_for(kSecond);
  first.ask(Detach{2});
  first.submit(3, {3, 3});
  network.run_for(kSecond);
  EXPECT_THAT(first.room.waiting, ElementsAre(StreamId{3, 3}));
  first.room.is_full = false;
  expect_whole_answer(first);
}

TEST_F(StreamServiceTest, ARetryOfASavedRequestNeedsNoCacheRoom) {
  first.submit(1, kStream, false, true);
  expect_whole_answer(first);
  second.room.is_full = true;
  second.submit(1, kStream, false, true);
  network.run_for(kSecond);
  EXPECT_EQ(second.mail.count<Ended>(), 1);
  EXPECT_THAT(second.room.waiting, IsEmpty());
}

TEST_F(StreamServiceTest, AReaderIsNotToldOfAnErasureThatNoMajorityHasSaved) {
  begin_stream();
  network.isolate(first.control.self().node());
  first.ask(Erase{.reader = 2, .id = kStream, .owner = kOwner});
  network.run_for(5 * kSecond);
  EXPECT_THAT(first.refusals(),
              testing::UnorderedElementsAre(Refusal::kOutcomeUnknown, Refusal::kUnavailable));
}

TEST_F(StreamServiceTest, ASearchLearnsOfOneUnderAnotherEpochAtAnotherMember) {
  first.ask(FindKeyed{1, {.owner = kOwner, .id = kStream, .digest = 9, .epoch = 5}});
  network.run_for(kSecond / 10);
  for (const Micros wait : {kSecond / 10, 10 * kSecond, kSecond / 10}) {
    second.ask(FindKeyed{1, {.owner = kOwner, .id = kStream, .digest = 9, .epoch = 6}});
    network.run_for(wait);
  }
  EXPECT_FALSE(first.mail.all<KeyedFound>().at(0).epochs_differ);
  EXPECT_TRUE(second.mail.all<KeyedFound>().at(0).epochs_differ);
  EXPECT_FALSE(second.mail.all<KeyedFound>().at(2).epochs_differ);
}

TEST_F(StreamServiceTest, AChoiceInDoubtIsErasedIfItWasSavedAndLeavesNoErasureOtherwise) {
  constexpr StreamId kUnsaved{3, 3};
  begin_stream();
  for (const StreamId& id : {kStream, kUnsaved})
    first.ask(Erase{.reader = id.low + 10, .id = id, .owner = kOwner, .refused = true, .only_if_held = true});
  network.run_for(kSecond);
  EXPECT_EQ(first.mail.count<EraseAnswer>(), 2);
  EXPECT_TRUE(first.service.replica().is_erased(kStream));
  EXPECT_EQ(first.service.replica().how_far_erased(kUnsaved, kOwner, kNever), Erased::kNo);
}

TEST_F(StreamServiceTest, NorOfOneThatCameFromAPeer) {
  begin_stream();
  network.isolate(third.control.self().node());
  first.disk.hung = true;
  first.ask(Cancel{.reader = 3, .id = kStream, .owner = kOwner});
  second.ask(Erase{.reader = 2, .id = kStream, .owner = kOwner});
  network.run_for(kSecond);
  ASSERT_TRUE(first.service.replica().is_erased(kStream));
  network.run_for(10 * kSecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kUnavailable, Refusal::kUnavailable));
}

TEST_F(StreamServiceTest, AWaitAtAHubThatWorksIsAStallOnlyInAnOutage) {
  begin_stream();
  const auto wait_for_room = [&] {
    for (Micros waited = 0; waited <= options.settings.stall_timeout; waited += kSecond) {
      for (const bool lacks_room : {false, true})
        network.lane(Address::of(1, kFirstHubLane))
            .send(Address::of(1), StreamsInLine{{kStream}, lacks_room, /*hub_works=*/true});
      network.run_for(kSecond);
    }
  };
  for (Member* member : {&first, &second, &third}) member->hub.stuck = true;
  wait_for_room();
  EXPECT_THAT(first.refusals(), IsEmpty());
  for (Member* member : {&first, &second, &third}) member->missing_coverage = "no live worker";
  network.run_for(kSecond);
  wait_for_room();
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kStalled));
}

TEST_F(StreamServiceTest, AWaitForRoomIsAStallOnceNobodyInTheGroupComputes) {
  begin_stream();
  for (Member* member : {&first, &second, &third}) member->hub.stuck = true;
  uint64_t tokens = 0;
  const auto wait_for_room = [&](bool peer_computes) {
    for (Micros waited = 0; waited <= options.settings.stall_timeout + 4 * kSecond; waited += kSecond) {
      tokens += peer_computes;
      if (peer_computes) second.submit(tokens, {7, tokens});
      network.lane(Address::of(2, kFirstHubLane)).send(Address::of(2), HubReport{.tokens = tokens});
      network.lane(Address::of(1, kFirstHubLane)).send(Address::of(1), StreamsInLine{{kStream}, true});
      network.run_for(kSecond);
    }
  };
  wait_for_room(true);
  EXPECT_THAT(first.refusals(), IsEmpty());
  wait_for_room(false);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kStalled));
}

TEST_F(StreamServiceTest, ARetryOfAnExpiredRequestNeedsNoCacheRoomToBeToldSo) {
  first.submit(1, kStream, false, true);
  expect_whole_answer(first);
  network.run_for(options.settings.retention + kSecond);
  second.room.is_full = true;
  second.submit(1, kStream, false, true);
  network.run_for(kSecond);
  EXPECT_THAT(second.refusals(), ElementsAre(Refusal::kNotFound));
}

// The peers deny the id for the read, but no client is told so.
TEST_F(StreamServiceTest, AReadJustAheadOfAKeyedRequestDoesNotKeepItOut) {
  network.set_delay({6 * kMillisecond, 6 * kMillisecond});
  const Micros sent_wall = first.service.replica().wall() - 12 * kMillisecond;
  first.ask(Attach{1, kStream, kOwner});
  network.run_for(3 * kMillisecond);
  first.ask(Submit{.reader = 2,
                   .id = kStream,
                   .request = {{.prompt = {1}, .max_tokens = kLength}, kOwner},
                   .idempotent = true,
                   .sent_wall = sent_wall});
  network.run_for(kSecond);
  EXPECT_EQ(first.mail.count<Opened>(), 2);
}

TEST_F(StreamServiceTest, AMemberThatWakesWithAKeysFirstStreamOpenDoesNotDenyItsSecond) {
  first.submit(1, kStream, false, true);
  network.run_for(kSecond);
  network.isolate(1);
  network.suspend(1);
  for (const NodeId node : {2, 3}) network.jump_clocks(node, 3 * options.settings.retention);
  network.run_for(10 * kSecond);
  second.submit(1, kStream, false, true);
  network.run_for(kSecond);
  ASSERT_EQ(second.mail.count<Opened>(), 1);

  first.mail.clear();
  network.heal();
  network.resume(1);
  first.ask(Attach{2, kStream, kOwner});
  first.ask(Cancel{3, kStream, kOwner});
  network.run_for(5 * kSecond);
  for (const Refused& refused : first.mail.all<Refused>())
    EXPECT_TRUE(refused.reader == 1 || refused.why != Refusal::kNotFound) << refused.reader;
  ASSERT_EQ(first.mail.count<Opened>(), 1);
  EXPECT_EQ(first.mail.all<Opened>().at(0).request.created_wall,
            second.mail.all<Opened>().at(0).request.created_wall);
}

TEST_F(StreamServiceTest, AStreamThatHasExpiredCanStillBeErasedForItsSlowReaders) {
  constexpr StreamId kOther{3, 3};
  first.submit(1);
  expect_whole_answer(first);
  first.submit(2, kOther);
  network.run_for(options.settings.retention + 20 * kSecond);
  const auto erased = [&](const StreamId& id, size_t index) {
    const Micros created_wall = first.mail.all<Opened>().at(index).request.created_wall;
    return third.service.replica().how_far_erased(id, kOwner, created_wall) == Erased::kOnDisk;
  };
  EXPECT_FALSE(erased(kStream, 0));
  second.ask(Erase{.reader = 1, .id = kStream, .owner = kOwner});
  network.run_for(kSecond);
  EXPECT_THAT(second.refusals(), ElementsAre(Refusal::kNotFound));
  EXPECT_TRUE(erased(kStream, 0));
  EXPECT_FALSE(erased(kOther, 1));

  second.ask(Erase{.reader = 2, .owner = kOwner, .all = true});
  network.run_for(kSecond);
  const Micros cut_off = second.mail.all<CutOff>().at(0).wall;
  second.ask(Erase{.reader = 2, .owner = kOwner, .all = true, .cut_off_wall = cut_off});
  network.run_for(kSecond);
  EXPECT_TRUE(erased(kOther, 1));
  EXPECT_EQ(third.service.replica().how_far_erased({4, 4}, kOwner, cut_off), Erased::kNo);
}

TEST_F(StreamServiceTest, ARetryOfAnErasedRequestNeedsNoCacheRoomToBeToldSo) {
  first.submit(1, kStream, false, true);
  expect_whole_answer(first);
  first.ask(Erase{.reader = 2, .id = kStream, .owner = kOwner});
  network.run_for(kSecond);
  second.room.is_full = true;
  second.submit(1, kStream, false, true);
  network.run_for(kSecond);
  EXPECT_THAT(second.refusals(), ElementsAre(Refusal::kNotFound));
}

TEST(StreamService, StartsNoMoreLongPromptsThanItsBoundOnTheirPositions) {
  StreamOptions options{.members = {1}, .max_prompt_positions = 10'000};
  options.settings.hub_lanes = 1;
  SimNetwork network;
  Member member(network, 1, options);
  network.run_for(2 * kSecond);
  member.hub.stuck = true;
  const Generation generation{.prompt = std::vector<Token>(4000, 1), .max_tokens = 1};
  for (ReaderId reader = 1; reader <= 10; ++reader)
    member.ask(Submit{reader, {reader, reader}, {generation, kOwner}});
  network.run_for(options.settings.queue_timeout + kSecond);
  EXPECT_EQ(member.hub.starts.size(), 3);
  EXPECT_EQ(member.refusals(), std::vector(7, Refusal::kOverloaded));
}

TEST(StreamService, APromptHoldsBackTheNextUntilItHasATokenOrEnds) {
  StreamOptions options{.members = {1}, .max_prompt_positions = 0};
  options.settings.hub_lanes = 1;
  SimNetwork network;
  Member member(network, 1, options);
  network.run_for(2 * kSecond);
  member.hub.stuck = true;
  for (const ReaderId reader : {1, 2, 3}) member.submit(reader, {reader, reader});
  network.run_for(kSecond);
  EXPECT_EQ(member.hub.starts.size(), 1);
  member.ask(Cancel{4, {1, 1}, kOwner});
  network.run_for(kSecond);
  EXPECT_EQ(member.hub.starts.size(), 2);
  member.hub.stuck = false;
  network.run_for(kSecond);
  EXPECT_EQ(member.hub.running.size(), 2);
}

TEST(StreamService, EndsAStreamWhoseSavedAnswerIsNotTheModels) {
  StreamOptions options{.members = {1}};
  options.settings.hub_lanes = 1;
  options.models[0].vocabulary = 5;
  SimNetwork network;
  Member member(network, 1, options);
  network.run_for(2 * kSecond);
  member.submit(1);
  network.run_for(kSecond);
  member.ask(Detach{1});
  network.run_for(options.settings.reader_grace + kSecond);
  member.ask(Attach{2, kStream, kOwner});
  network.run_for(kSecond);
  ASSERT_EQ(member.hub.starts.size(), 1);
  EXPECT_EQ(member.mail.all<Ended>().at(0).finish, Finish::kDiverged);
}

TEST(StreamService, ARequestsWaitsDoNotAddUpPastOneBound) {
  StreamOptions options = StreamServiceTest::make_options();
  options.settings.queue_timeout = kSecond;
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    SimNetwork network(seed);
    std::deque<Member> members;
    for (const NodeId id : options.members) members.emplace_back(network, id, options);
    Member& first = members.front();
    network.run_for(2 * kSecond);
    first.submit(1, {9, 9});
    network.run_for(kSecond);

    // On slow links it looks for its twin, queues behind the first, and is then saved against a rival.
    const auto within = [&](Micros time) { return static_cast<Micros>(network.random()() % time); };
    network.set_delay({within(1500 * kMillisecond), 0});
    const auto attempt = [](Token token) {
      return Submit{2, kStream, {{.prompt = {token}, .max_tokens = kLength}, kOwner}, /*idempotent=*/true};
    };
    first.ask(attempt(1));
    network.after(within(4 * kSecond), [&] { members.back().ask(attempt(2)); });
    network.after(within(4 * kSecond), [&] { first.ask(Detach{1, /*with_grace=*/false}); });
    network.run_for(options.settings.queue_timeout + 2 * kHoldTime + kSecond / 2);
    EXPECT_TRUE(std::ranges::count(first.mail.all<Opened>(), 2, &Opened::reader) > 0 ||
                std::ranges::count(first.mail.all<Refused>(), 2, &Refused::reader) > 0)
        << seed;
  }
}

TEST_F(StreamServiceTest, TakesOverAtOnceFromADeadDriver) {
  begin_stream();
  network.crash(1);
  second.ask(Attach{1, kStream, kOwner});
  ASSERT_TRUE(network.run_until([&] { return !second.hub.starts.empty(); }, 10 * kMillisecond));
  EXPECT_GT(second.hub.starts[0].driver, first.hub.starts[0].driver);
  EXPECT_FALSE(second.hub.starts[0].fresh);
  expect_whole_answer(second);
}

TEST_F(StreamServiceTest, TakesOverFromAFrozenDriver) {
  begin_stream();
  network.pause(1);
  second.ask(Attach{1, kStream, kOwner});
  EXPECT_TRUE(network.run_until([&] { return !second.hub.starts.empty(); }, 150 * kMillisecond));
  network.resume(1);
  expect_whole_answer(second);
  expect_whole_answer(first);
}

TEST_F(StreamServiceTest, FollowsADriverUntilItsReaderLeaves) {
  begin_stream();
  second.ask(Attach{1, kStream, kOwner});
  first.hub.stuck = true;
  network.run_for(3 * kSecond);
  first.hub.stuck = false;
  network.run_for(kSecond);
  EXPECT_THAT(second.hub.starts, IsEmpty());
  first.ask(Detach{1});
  EXPECT_TRUE(network.run_until([&] { return !second.hub.starts.empty(); }, 10 * kMillisecond));
  expect_whole_answer(second);
  EXPECT_TRUE(first.service.idle());
}

TEST_F(StreamServiceTest, TakesOverFromADriverThatAnswersButMakesNothing) {
  begin_stream();
  first.hub.stuck = true;
  second.ask(Attach{1, kStream, kOwner});
  expect_whole_answer(second);
}

TEST_F(StreamServiceTest, ANewDriverSkipsTokensOfTheOldOneThatAreSavedAfterItsStart) {
  begin_stream();
  for (const NodeId peer : {2, 3}) network.set_delay(1, peer, {.least = 500 * kMillisecond});
  network.run_for(100 * kMillisecond);
  second.hub.stuck = true;
  second.ask(Attach{1, kStream, kOwner});
  ASSERT_TRUE(network.run_until([&] { return !second.hub.starts.empty(); }));
  network.pause(1);
  network.run_for(kSecond);
  const size_t saved = second.tokens().size();
  ASSERT_GT(saved, second.hub.starts.back().tokens.size() + 10);

  second.hub.stuck = false;
  network.run_for(5 * kTokenTime);
  EXPECT_GT(second.tokens().size(), saved);
  expect_whole_answer(second);
}

TEST_F(StreamServiceTest, ClaimsAboveANumberThatOnlyARunnerRemembers) {
  begin_stream();
  const uint64_t remembered = first.hub.starts[0].driver + (uint64_t{1} << 40);
  first.hub.running.clear();
  network.lane(Address::of(1, kFirstHubLane)).send(first.control.self(), Superseded{kStream, remembered});
  expect_whole_answer(first);
  EXPECT_GT(first.hub.starts.back().driver, remembered);
}

TEST_F(StreamServiceTest, DrivesLostLongAgoDoNotDelayATakeover) {
  begin_stream();
  first.hub.stuck = true;
  const auto lose_drive = [&] {
    const size_t starts = first.hub.starts.size();
    const Superseded superseded{kStream, first.hub.starts.back().driver + 1};
    const Micros began = network.now();
    network.lane(Address::of(1, kFirstHubLane)).send(first.control.self(), superseded);
    EXPECT_TRUE(network.run_until([&] { return first.hub.starts.size() > starts; }));
    return network.now() - began;
  };
  for (int loss = 0; loss < 4; ++loss) lose_drive();
  EXPECT_GT(lose_drive(), 3 * kSecond);
  for (int turn = 0; turn < 4; ++turn) {
    first.hub.stuck = false;
    network.run_for(100 * kMillisecond);
    first.hub.stuck = true;
    network.run_for(10 * kSecond);
  }
  EXPECT_LT(lose_drive(), 300 * kMillisecond);
  first.hub.stuck = false;
  expect_whole_answer(first);
}

TEST_F(StreamServiceTest, ParksAStreamWithoutReadersAndResumesIt) {
  begin_stream();
  first.ask(Detach{1});
  network.run_for(options.settings.reader_grace - 100 * kMillisecond);
  EXPECT_EQ(first.hub.running.size(), 1);
  network.run_for(200 * kMillisecond);
  EXPECT_EQ(first.hub.running.size(), 0);
  EXPECT_TRUE(first.service.idle());
  third.ask(Attach{1, kStream, kOwner});
  expect_whole_answer(third);
}

TEST_F(StreamServiceTest, OnePeerAdoptsADeadDriversBackgroundStream) {
  begin_stream(true);
  network.crash(1);
  network.run_for(kLength * kTokenTime + 3 * kSecond);
  EXPECT_EQ(second.hub.starts.size() + third.hub.starts.size(), 1);
  second.ask(Attach{1, kStream, kOwner});
  expect_whole_answer(second);
  EXPECT_EQ(second.mail.all<Opened>().at(0).saved_tokens, kLength);
}

TEST_F(StreamServiceTest, ACancelElsewhereEndsEveryReaderAlike) {
  begin_stream();
  second.ask(Cancel{1, kStream, kOwner});
  network.run_for(kSecond);
  for (Member* member : {&first, &second}) {
    const Ended ended = member->mail.all<Ended>().at(0);
    EXPECT_EQ(ended.finish, Finish::kCancelled);
    EXPECT_EQ(ended.length, first.tokens().size());
  }
  EXPECT_EQ(first.hub.running.size(), 0);
}

TEST_F(StreamServiceTest, AParkedStreamFailsAtItsDeadline) {
  begin_stream();
  first.ask(Detach{1});
  network.run_for(options.settings.deadline + 3 * kSecond);
  EXPECT_EQ(second.unfinished_records(), 0);
  second.ask(Attach{1, kStream, kOwner});
  network.run_for(kSecond);
  EXPECT_EQ(second.mail.all<Ended>().at(0).finish, Finish::kDeadline);
}

TEST_F(StreamServiceTest, AnUnknownStreamIsLookedUpAgainForALaterReader) {
  second.ask(Attach{1, kStream, kOwner});
  network.run_for(100);
  network.pause(2);
  network.run_for(kMillisecond);
  network.isolate(2);
  begin_stream();
  second.ask(Attach{2, kStream, kOwner});
  network.resume(2);
  network.run_for(kMillisecond);
  network.heal();
  expect_whole_answer(second);
  EXPECT_EQ(second.mail.all<Refused>().at(0).reader, 1);
  EXPECT_EQ(second.mail.all<Ended>().at(0).reader, 2);
}

TEST_F(StreamServiceTest, ItsOwnFreezeIsNoStall) {
  begin_stream();
  // The first to freeze wakes to heartbeats that are a minute old.
  network.pause(1);
  network.run_for(200 * kMillisecond);
  for (const NodeId node : {2, 3}) network.pause(node);
  network.run_for(2 * options.settings.stall_timeout);
  for (const NodeId node : {1, 2, 3}) network.resume(node);
  expect_whole_answer(first);
}

TEST_F(StreamServiceTest, HoldsARequestThroughAShortOutageOnly) {
  first.missing_coverage = second.missing_coverage = "no holder";
  network.run_for(100 * kMillisecond);
  first.submit(1);
  second.submit(1, {3, 4});
  network.run_for(2 * kSecond);
  EXPECT_EQ(first.mail.count<Opened>(), 0);
  first.missing_coverage.clear();
  expect_whole_answer(first);
  EXPECT_EQ(second.mail.all<Refused>().at(0).message, "no holder");
}

struct AfterAnOutage : StreamServiceTest, testing::WithParamInterface<int> {
  void lose_the_workers() {
    begin_stream();
    for (Member* member : {&first, &second, &third}) {
      member->hub.stuck = true;
      member->missing_coverage = "no holder";
    }
    network.run_for(5 * kSecond + GetParam() * 70 * kMillisecond);
  }
  static void regain_the_workers(Member& member) {
    member.hub.stuck = false;
    member.missing_coverage.clear();
  }
};
INSTANTIATE_TEST_SUITE_P(Phases, AfterAnOutage, testing::Range(0, 8));

TEST_P(AfterAnOutage, APeerThatRecoversAMomentSoonerTakesNoReader) {
  lose_the_workers();
  regain_the_workers(second);
  network.run_for(GetParam() * 100 * kMillisecond);
  regain_the_workers(first);
  expect_whole_answer(first);
  EXPECT_THAT(first.refusals(), IsEmpty());
}

TEST_P(AfterAnOutage, ACoordinatorThatStaysBehindSendsItsReadersAway) {
  lose_the_workers();
  regain_the_workers(second);
  network.run_for(2 * kSecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kUnavailable));
}

TEST_F(StreamServiceTest, SendsReadersToAPeerThatCanReachTheWorkers) {
  begin_stream();
  first.hub.stuck = true;
  first.missing_coverage = "no holder";
  network.run_for(4 * kSecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kUnavailable));
}

TEST_F(StreamServiceTest, SendsReadersAwayWhenItCanReachNeitherPeersNorWorkers) {
  begin_stream();
  network.isolate(1);
  first.missing_coverage = "no holder";
  network.run_for(4 * kSecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kUnavailable));
}

TEST_F(StreamServiceTest, AKeyThatHoldsItsShareOfMemoryBlocksOnlyItsOwnNewStreams) {
  Request large{{.prompt = {1}, .max_tokens = kLength}, kOwner};
  large.presentation.assign(700'000, 'x');
  first.ask(Submit{1, kStream, large, true});
  network.run_for(kSecond);
  second.ask(Submit{1, {3, 4}, large});
  second.ask(Submit{2, kStream, large, true});
  second.ask(Submit{3, {5, 6}, {large.generation, kOwner + 1}});
  network.run_for(100 * kMillisecond);
  EXPECT_THAT(second.refusals(), ElementsAre(Refusal::kOverloaded));
  EXPECT_EQ(second.mail.all<Refused>().at(0).reader, 1);
  EXPECT_EQ(second.mail.count<Opened>(), 2);
}

TEST_F(StreamServiceTest, WhenFullRefusesNewStreamsButNotARetry) {
  second.submit(1, {5, 6}, false, true);
  begin_stream();
  first.submit(2, {7, 8});
  first.submit(3, {9, 10}, false, true);
  first.submit(4, {5, 6}, false, true);
  network.run_for(100 * kMillisecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kOverloaded));
  EXPECT_EQ(first.mail.all<Refused>().at(0).reader, 3);
  EXPECT_EQ(first.mail.all<Opened>().back().reader, 4);
  network.run_for(options.settings.queue_timeout);
  EXPECT_EQ(first.mail.all<Opened>().back().reader, 2);
}

TEST_F(StreamServiceTest, AQueuedRequestJoinsItsTwinThatAnotherMemberAcknowledged) {
  begin_stream();
  first.submit(2, {5, 6}, false, true);
  network.run_for(kSecond);
  ASSERT_EQ(first.service.queued_requests(), 1);
  second.submit(1, {5, 6}, false, true);
  network.run_for(300 * kMillisecond);
  EXPECT_EQ(first.service.queued_requests(), 0);
  EXPECT_EQ(first.mail.all<Opened>().back().reader, 2);
  EXPECT_EQ(first.hub.starts.size(), 1);
}

TEST_F(StreamServiceTest, AQueuedRequestJoinsItsTwinThatHasAlreadyEnded) {
  begin_stream();
  first.submit(2, {5, 6}, false, true);
  network.run_for(kSecond);
  second.submit(1, {5, 6}, false, true);
  second.ask(Cancel{2, {5, 6}, kOwner});
  network.run_for(300 * kMillisecond);
  ASSERT_EQ(first.mail.count<Ended>(), 1);
  EXPECT_EQ(first.mail.all<Ended>()[0].finish, Finish::kCancelled);
}

TEST(StreamService, TwinsInOneQueueTakeOnePlace) {
  StreamOptions options{.members = {1}};
  options.settings.hub_lanes = 1;
  options.settings.max_running_streams = 1;
  SimNetwork network;
  Member member(network, 1, options);
  network.run_for(2 * kSecond);
  member.submit(1);
  for (const ReaderId reader : {2, 3}) member.submit(reader, {5, 6}, false, true);
  network.run_for(kSecond);
  ASSERT_EQ(member.service.queued_requests(), 2);
  member.ask(Cancel{4, kStream, kOwner});
  network.run_for(300 * kMillisecond);
  EXPECT_EQ(member.mail.count<Opened>(), 3);
  EXPECT_EQ(member.hub.starts.size(), 2);
}

TEST_F(StreamServiceTest, ALowDiskRefusesNewStreamsAndFinishesOldOnes) {
  begin_stream();
  first.disk.low = true;
  network.run_for(kSecond);
  first.submit(2, {7, 8});
  expect_whole_answer(first);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kUnavailable));
}

TEST_F(StreamServiceTest, ADrainLetsReadersGoOnForAWhileAndHandsOverBackgroundStreams) {
  begin_stream(true);
  first.draining = true;
  first.submit(2, {7, 8});
  network.run_for(kSecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kUnavailable));
  network.run_for(options.settings.drain_time - kSecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kUnavailable, Refusal::kUnavailable));
  EXPECT_EQ(second.hub.running.size() + third.hub.running.size(), 1);
  EXPECT_EQ(first.service.state().streams, 0);
}

TEST_F(StreamServiceTest, DropsTheReadersOfARemoteLaneWhoseLinkBreaks) {
  SimLane& remote = network.lane(Address::of(9, kFirstApiLane));
  Mailbox mail(remote);
  remote.send(first.control.self(), Submit{1, kStream, {{.prompt = {1}, .max_tokens = kLength}, kOwner}});
  network.run_for(kSecond);
  EXPECT_GT(mail.count<Delivered>(), 0);
  network.crash(9);
  network.run_for(options.settings.reader_grace + kSecond);
  EXPECT_TRUE(first.service.idle());
  EXPECT_EQ(second.unfinished_records(), 1);
}

}  // namespace
}  // namespace moehub
