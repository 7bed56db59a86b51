#include <gmock/gmock.h>

#include <deque>

#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kOtherModel = 9;

// Coordinators 1 to 3 are group 0, 4 to 6 are group 1, and 7 to 9 are group 2, which has another model.
struct GuestsTest : testing::Test {
  GuestsTest() {
    for (NodeId first = 1; first <= 7; first += 3) {
      StreamOptions options{.model_fingerprint = first == 7 ? kOtherModel : 0,
                            .members = {first, first + 1, first + 2}};
      options.settings.hub_lanes = 1;
      options.settings.max_running_streams = 1;
      options.settings.max_queued_streams = 1;
      options.models[0] = options.models[kOtherModel] = options.models.begin()->second;
      for (const NodeId node : options.members) all.emplace_back(network, node, options);
    }
    gossip();
    network.run_for(2 * kSecond);
  }

  void gossip() {
    if (!news_is_stuck) table.groups.clear();
    for (NodeId node = 1; node <= all.size() && !news_is_stuck; ++node) {
      const Hosting hosting = at(node).service.state().hosting;
      if (node % 3 == 1)
        table.groups.push_back(
            {.group = group_of(node), .age = 0, .model_fingerprint = hosting.model_fingerprint});
      table.groups.back().coordinators.push_back({.node = node,
                                                  .lags = !at(node).lag.empty(),
                                                  .hosts = hosting.takes_guests,
                                                  .spare_streams = hosting.spare_streams});
    }
    for (NodeId node = 1; node <= all.size(); ++node) {
      table.home = group_of(node);
      at(node).service.set_workers(table, coverage[table.home]);
      at(node).control.wake();
    }
    network.after(100 * kMillisecond, [this] { gossip(); });
  }

  static GroupId group_of(NodeId node) { return (node - 1) / 3; }
  SimulatedCoordinator& at(NodeId node) { return all[node - 1]; }
  // Of the start with the highest number; 0 if none runs.
  NodeId host(StreamId id = kStream) {
    std::pair<uint64_t, NodeId> latest;
    for (NodeId node = 1; node <= all.size(); ++node) {
      if (const auto& running = at(node).hub.running; running.contains(id))
        latest = std::max(latest, {running.at(id).driver, node});
    }
    return latest.second;
  }
  bool comes_to(GroupId group, Micros limit, StreamId id = kStream) {
    return network.run_until([&] { return host(id) != 0 && group_of(host(id)) == group; }, limit);
  }
  void begin_as_a_guest() {
    at(1).submit(1);
    network.run_for(kSecond);
    ASSERT_EQ(host(), 1);
    coverage[0] = Coverage::kLacking;
    ASSERT_TRUE(comes_to(1, 110 * kMillisecond));
    network.run_for(kSecond);
  }
  void submit_for_other_model(ReaderId reader, StreamId id = kStream) {
    Request request{{.prompt = {1}, .max_tokens = kLength}, kOwner};
    request.model_fingerprint = kOtherModel;
    at(1).ask(Submit{reader, id, request});
  }
  void expect_nothing_left() {
    network.run_for(kRoomLife + kSecond);
    for (SimulatedCoordinator& one : all) {
      EXPECT_TRUE(one.service.idle());
      EXPECT_THAT(one.hub.running, IsEmpty());
      EXPECT_THAT(one.room.waiting, IsEmpty());
      EXPECT_EQ(one.service.state().hosting.guests + one.service.state().hosting.streams_away, 0);
      for (NodeId node = 1; node <= all.size(); ++node) EXPECT_FALSE(one.service.has_session_with(node));
    }
  }
  void expect_a_clean_end(NodeId reader = 1) {
    expect_whole_answer_at(at(reader), network);
    expect_nothing_left();
  }

  SimNetwork network;
  std::deque<SimulatedCoordinator> all;
  std::array<Coverage, 3> coverage{Coverage::kWhole, Coverage::kWhole, Coverage::kWhole};
  GroupTable table;
  bool news_is_stuck = false;
};

TEST_F(GuestsTest, AStreamGoesOnElsewhereAndStaysThereOnceItMakesTokens) {
  begin_as_a_guest();
  coverage[0] = Coverage::kWhole;
  expect_a_clean_end();
  EXPECT_EQ(at(1).hub.starts.size(), 1);
}

TEST_F(GuestsTest, AStreamTurnsBackIfItsWorkersReturnDuringItsReplay) {
  for (const NodeId node : {4, 5, 6}) at(node).hub.stuck = true;
  begin_as_a_guest();
  coverage[0] = Coverage::kWhole;
  expect_a_clean_end();
}

TEST_F(GuestsTest, AFlexRequestThatKeepsComingBackLearnsThatItsHostComputesNothing) {
  for (const NodeId node : {7, 8, 9}) at(node).room.is_full = true;
  Request request{{.prompt = {1}, .max_tokens = kLength}, kOwner, kOtherModel};
  request.precedence.flex = true;
  const Micros began = network.now();
  const Micros stalled_at = began + Settings().stall_timeout;
  Refusal why = Refusal::kOverloaded;
  for (ReaderId round = 1; why == Refusal::kOverloaded && network.now() < stalled_at + kSecond; ++round) {
    at(1).ask(
        Submit{.reader = round, .id = kStream, .request = request, .queued_for = network.now() - began});
    ASSERT_TRUE(network.run_until([&] { return at(1).mail.count<Refused>() == round; }, 20 * kSecond));
    why = at(1).refusals().back();
    // A search for its twin may keep it away for seconds.
    if (why == Refusal::kOverloaded) network.run_for(4 * kSecond);
  }
  EXPECT_EQ(why, Refusal::kUnavailable);
  EXPECT_GE(network.now(), stalled_at);
  expect_nothing_left();
}

TEST_F(GuestsTest, AFrozenHostIsLeftForItsPeer) {
  begin_as_a_guest();
  const NodeId frozen = host();
  network.pause(frozen);
  EXPECT_TRUE(network.run_until([&] { return host() != frozen; }, 250 * kMillisecond));
  network.run_for(kSecond);
  network.resume(frozen);
  expect_a_clean_end();
}

TEST_F(GuestsTest, ADrainingHostSendsItsGuestsToAPeer) {
  begin_as_a_guest();
  const NodeId leaving = host();
  at(leaving).draining = true;
  EXPECT_TRUE(network.run_until([&] { return host() != leaving; }, 60 * kMillisecond));
  EXPECT_EQ(at(leaving).hub.running.size(), 1) << "it must not free the caches yet";
  expect_a_clean_end();
}

TEST_F(GuestsTest, AGuestLeavesDrainingWorkersOnlyIfOthersHaveItsModel) {
  begin_as_a_guest();
  submit_for_other_model(2, {3, 4});
  ASSERT_TRUE(comes_to(2, kSecond, {3, 4}));
  coverage = {Coverage::kWhole, Coverage::kLeaving, Coverage::kLeaving};
  EXPECT_TRUE(comes_to(0, 300 * kMillisecond));
  ASSERT_TRUE(network.run_until([&] { return at(1).mail.count<Ended>() == 2; }, 11 * kSecond));
  expect_nothing_left();
}

TEST_F(GuestsTest, NoLostMessageStallsAGuest) {
  network.set_delay({5 * kMillisecond, 5 * kMillisecond});
  begin_as_a_guest();
  while (at(1).mail.count<Ended>() + at(1).mail.count<Refused>() == 0) {
    network.reset_links(1, 4 + network.random()() % 3);
    network.run_for(static_cast<Micros>(network.random()() % 200) * kMillisecond);
  }
  expect_a_clean_end();
}

TEST_F(GuestsTest, AHostFartherAwayThanTheKeepersPatienceIsUsedToo) {
  for (const NodeId node : {4, 5, 6}) {
    network.set_delay(1, node, {400 * kMillisecond});
    network.set_delay(node, 1, {400 * kMillisecond});
  }
  coverage[0] = Coverage::kLacking;
  at(1).submit(1);
  expect_a_clean_end();
}

TEST_F(GuestsTest, ANewKeeperFindsTheSameHostAndTheOldOneCannotStopIt) {
  begin_as_a_guest();
  const NodeId first_host = host();
  network.pause(1);
  at(2).ask(Attach{1, kStream, kOwner});
  network.run_for(kSecond);
  network.resume(1);
  expect_whole_answer_at(at(2), network);
  expect_a_clean_end(1);
  EXPECT_EQ(at(first_host).hub.starts.size(), 2);
}

TEST_F(GuestsTest, TheGuestsOfAKeeperThatIsGoneAreStopped) {
  begin_as_a_guest();
  network.pause(1);
  EXPECT_TRUE(network.run_until([&] { return host() == 0; }, 4 * kSecond));
}

TEST_F(GuestsTest, ATokenOfAnEarlierStartIsIgnored) {
  at(1).hub.stuck = true;
  at(1).submit(1);
  network.run_for(kSecond);
  const TokenMade stale{kStream, 0, 77, Finish::kNone, at(1).hub.starts.at(0).driver - 1};
  network.lane(Address::of(1, kFirstHubLane)).send(Address::of(1), TokensMade{{stale}});
  network.run_for(kSecond);
  at(1).hub.stuck = false;
  expect_a_clean_end();
}

TEST_F(GuestsTest, AStreamWithAnImpossibleTokenEndsInsteadOfMoving) {
  at(1).service.set_models({{0, {.vocabulary = 5, .context_limit = UINT32_MAX}}});
  at(1).submit(1);
  network.run_for(kSecond);
  coverage[0] = Coverage::kLacking;
  EXPECT_FALSE(comes_to(1, kSecond));
  ASSERT_EQ(at(1).mail.count<Ended>(), 1);
  EXPECT_EQ(at(1).mail.all<Ended>()[0].finish, Finish::kDiverged);
  expect_nothing_left();
}

TEST_F(GuestsTest, NoGroupSavesAnothersIdAndSoDisplacesItsStream) {
  at(1).submit(1);
  at(7).submit(1);
  expect_a_clean_end();
  EXPECT_THAT(at(7).refusals(), ElementsAre(Refusal::kUnavailable));
}

TEST_F(GuestsTest, AQueuedRequestMovesToSpareRoomAfterASecond) {
  at(1).submit(1);
  at(1).submit(2, {3, 4});
  EXPECT_FALSE(comes_to(1, 990 * kMillisecond, {3, 4}));
  EXPECT_TRUE(comes_to(1, 300 * kMillisecond, {3, 4}));
  ASSERT_TRUE(network.run_until([&] { return at(1).mail.count<Ended>() == 2; }, 20 * kSecond));
  expect_nothing_left();
}

TEST_F(GuestsTest, ARequestLeavesFullCaches) {
  at(1).room.is_full = true;
  at(1).submit(1);
  EXPECT_TRUE(comes_to(1, 1300 * kMillisecond));
  expect_a_clean_end();
}

TEST_F(GuestsTest, ARunningStreamLeavesFullCaches) {
  at(1).submit(1);
  network.run_for(kSecond);
  at(1).hub.stuck = true;
  const auto moves_when_in_line = [&](bool lacks_room) {
    network.lane(Address::of(1, kFirstHubLane)).send(Address::of(1), StreamsInLine{{kStream}, lacks_room});
    return comes_to(1, 1100 * kMillisecond);
  };
  EXPECT_FALSE(moves_when_in_line(true)) << "it has not waited yet";
  EXPECT_FALSE(moves_when_in_line(false));
  EXPECT_TRUE(moves_when_in_line(true));
  expect_a_clean_end();
}

TEST_F(GuestsTest, AHostQueuesGuestsWithinItsOwnLimits) {
  at(8).draining = at(9).draining = true;
  network.run_for(kSecond);
  for (const ReaderId reader : {1, 2, 3}) submit_for_other_model(reader, {reader, reader});
  network.run_for(2 * kSecond);
  EXPECT_EQ(at(7).hub.running.size(), 1);
  EXPECT_THAT(at(1).refusals(), ElementsAre(Refusal::kOverloaded));
  at(1).submit(4, {4, 4});
  EXPECT_TRUE(comes_to(0, 100 * kMillisecond, {4, 4})) << "streams that are away hold no slot at home";
  at(1).ask(Cancel{5, {1, 1}, kOwner});
  EXPECT_TRUE(comes_to(2, 100 * kMillisecond, {2, 2}));
}

TEST_F(GuestsTest, NoHostComputesAnotherModelWhateverTheNewsSay) {
  news_is_stuck = true;
  std::swap(table.groups[1].model_fingerprint, table.groups[2].model_fingerprint);
  network.run_for(kSecond);
  submit_for_other_model(1);
  EXPECT_FALSE(network.run_until([&] { return host() != 0; }, 2 * kSecond));
  news_is_stuck = false;
  EXPECT_TRUE(comes_to(2, kSecond));
  expect_a_clean_end();
}

TEST_F(GuestsTest, ARequestForAModelThatNobodyComputesIsRefusedAfterTheHoldTime) {
  coverage[2] = Coverage::kLacking;
  network.run_for(kSecond);
  submit_for_other_model(1);
  network.run_for(kHoldTime + 300 * kMillisecond);
  EXPECT_THAT(at(1).refusals(), ElementsAre(Refusal::kUnavailable));
  expect_nothing_left();
}

TEST_F(GuestsTest, OfTwoAttemptsForDifferentModelsTheSavedOneChoosesTheWorkers) {
  at(2).room.is_full = true;
  at(2).submit(1, kStream, false, /*idempotent=*/true);
  network.run_for(500 * kMillisecond);
  submit_for_other_model(1);
  ASSERT_TRUE(comes_to(2, 100 * kMillisecond));
  network.pause(1);
  at(2).ask(Attach{2, kStream, kOwner, false, /*failed=*/1});
  network.run_for(2 * kSecond);
  EXPECT_THAT(at(2).hub.starts, IsEmpty());
  EXPECT_EQ(at(host()).hub.starts.size(), 2);
}

TEST(HostCandidates, ShareStreamsBySpeedAndPutStandbyFullAndDistantGroupsLast) {
  GroupTable table{.distances = {{1, 100}, {2, 100}, {3, 50 * kMillisecond}}};
  for (const GroupId group : {1, 2, 3, 4, 5}) {
    table.groups.push_back({.group = group,
                            .age = 0,
                            .speed = group == 2 ? 300U : 100U,
                            .coordinators = {{.node = group, .hosts = true, .spare_streams = group != 4}},
                            .standby = group == 5});
  }
  const auto groups_for = [&](const HostWanted& wanted) {
    std::vector<GroupId> groups;
    for (const HostCandidate& one : host_candidates(table, wanted, [](NodeId) { return false; }))
      groups.push_back(one.group);
    return groups;
  };
  int at_the_quick_one = 0;
  for (uint64_t id = 0; id < 1000; ++id) {
    const std::vector<GroupId> groups = groups_for({.id = {id, id}, .is_saved = true});
    ASSERT_THAT(groups, ElementsAre(testing::_, testing::_, 3, 4, 5));
    at_the_quick_one += groups[0] == 2;
  }
  EXPECT_NEAR(at_the_quick_one, 750, 50);
  EXPECT_THAT(groups_for({}), testing::UnorderedElementsAre(1, 2, 3, 4));
  EXPECT_EQ(groups_for({.is_saved = true, .rows_at = 5})[0], 5);
}

TEST_F(GuestsTest, ALaggardIsAHostOnlyWhileNoOtherCanBeReached) {
  at(7).lag = at(8).lag = "far from the workers";
  network.cut(1, 9);
  network.run_for(kSecond);
  submit_for_other_model(1);
  ASSERT_TRUE(comes_to(2, 5 * kSecond));
  network.run_for(kSecond);
  EXPECT_EQ(at(7).hub.starts.size() + at(8).hub.starts.size(), 1);
  network.heal();
  EXPECT_TRUE(network.run_until([&] { return host() == 9; }, 5 * kSecond));
  expect_a_clean_end();
}

}  // namespace
}  // namespace moehub
