#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/ballast.h"
#include "unit/membership/simulated_group.h"

namespace moehub {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

class Liveness : public testing::Test, public SimulatedGroup {
 protected:
  Liveness() : SimulatedGroup(fernhollow_cluster()) { start_all(); }

  bool live(const std::string& name, const std::string& at = "c0") {
    return status_of(name, at)["state"] != "down";
  }
  static std::vector<std::string> strings(const nlohmann::json& list) { return list; }
};

TEST_F(Liveness, EveryHubGetsTheSameFullRoster) {
  EXPECT_EQ(hub_roster().holders.size(), 15);
  EXPECT_EQ(hub_roster("c2").holders, hub_roster().holders);
  EXPECT_EQ(membership().missing_coverage(), "");
  EXPECT_EQ(status()["round_trips_per_token"], 3);
  EXPECT_EQ(status()["coverage"]["min_copies"], 3);
  EXPECT_NEAR(status_of("w3")["round_trip_us"].get<double>(), 350, 60);
  EXPECT_THAT(status()["at_risk"], IsEmpty());
  EXPECT_EQ(status()["safe_to_stop"].size(), 18);
}

TEST_F(Liveness, AWorkerThatOnlySmallPacketsReachCountsAsNoCopy) {
  for (const char* name : {"w2", "w9"}) {
    network.run_for(network.random()() % kBallastPeriod);
    network.drop_large_packets(node_id_of(name));
    network.run_for(kBallastPeriod + 2 * config.settings.silence_timeout);
    for (const char* at : {"c0", "c1", "c2"}) {
      EXPECT_FALSE(live(name, at));
      EXPECT_EQ(hub_roster(at).holders.size(), 14);
    }
    network.heal();
    network.run_for(kSecond);
    EXPECT_TRUE(live(name));
  }
}

TEST_F(Liveness, ADrainCountsOnNoHolderThatOnlySmallPacketsReach) {
  const auto holders = holders_of(2);
  for (const std::string& name : {holders[0], holders[1]}) network.drop_large_packets(node_id_of(name));
  network.run_for(2 * config.settings.silence_timeout);
  // See journal/bugs/port-that-drops-large-packets-is-found-late.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status_of(holders[2])["safe_to_stop"], false), "safe_to_stop");
  network.run_for(kBallastPeriod);
  EXPECT_EQ(status_of(holders[2])["safe_to_stop"], false);
}

TEST_F(Liveness, ACrashedWorkerIsGoneAtOnceAndBackAsSoonAsItHasLoaded) {
  const auto parts = host("w4").parts;
  crash("w4");
  network.run_for(kMillisecond);
  EXPECT_EQ(hub_roster().holders.size(), 14);
  EXPECT_THAT(strings(status()["at_risk"]), Contains("w4 is down"));
  start("w4");
  network.run_for(30 * kMillisecond);
  EXPECT_EQ(hub_roster("c1").holders.size(), 15);
  EXPECT_EQ(host("w4").parts, parts);
}

TEST_F(Liveness, WorkersTellACoordinatorThatIsCutOffFromItsPeersWhetherOneOfThemServes) {
  for (const char* peer : {"c1", "c2"}) network.cut(node_id_of("c0"), node_id_of(peer));
  membership("c0").set_health({true, ""});
  network.run_for(kSecond);
  EXPECT_FALSE(membership("c0").peers_seem_to_serve());
  membership("c1").set_health({true, ""});
  network.run_for(kSecond);
  EXPECT_TRUE(membership("c0").peers_seem_to_serve());
  crash("c1");
  network.run_for(2 * kSecond);
  EXPECT_FALSE(membership("c0").peers_seem_to_serve());
}

TEST_F(Liveness, ACoordinatorThatIsCutOffWithItsSiteTakesTheOthersToServe) {
  std::vector<std::string> site{"c0"};
  std::vector<std::string> others{"c1", "c2"};
  for (int worker = 0; worker < 15; ++worker)
    (worker < 5 ? site : others).push_back("w" + std::to_string(worker));
  for (const std::string& one : site) {
    for (const std::string& other : others) network.cut(node_id_of(one), node_id_of(other));
  }
  network.run_for(2 * kSecond);
  EXPECT_EQ(membership("c0").missing_coverage(), "");
  EXPECT_TRUE(membership("c0").peers_seem_to_serve());
  EXPECT_FALSE(membership("c1").peers_seem_to_serve());
}

TEST(Sites, ACutOffSiteWithMostWorkersIsNotTakenForTwoDeadCoordinators) {
  ClusterConfig config = fernhollow_cluster();
  for (NodeConfig& node : config.nodes)
    node.site = node.name == "c1" || node.name == "w0" ? "south" : node.name == "c2" ? "east" : "north";
  SimulatedGroup group(config);
  group.start_all();
  for (const char* name : {"c1", "c2"}) group.network.pause(node_id_of(name));
  group.network.run_for(3 * kSecond);
  EXPECT_FALSE(group.membership().peers_seem_to_serve()) << "w0 would hear c1";

  for (const char* name : {"c1", "c2"}) group.network.resume(node_id_of(name));
  for (const NodeConfig& one : config.nodes) {
    for (const NodeConfig& other : config.nodes) {
      if (one.site == "north" && other.site != "north") group.network.cut(one.id(), other.id());
    }
  }
  group.network.run_for(3 * kSecond);
  EXPECT_EQ(group.membership().missing_coverage(), "");
  EXPECT_TRUE(group.membership().peers_seem_to_serve());
}

TEST_F(Liveness, CoverageLacksBeforeSilentHoldersAreTakenForDead) {
  const auto is = [&](Coverage coverage) {
    return [this, coverage] { return membership().coverage() == coverage; };
  };
  std::vector<std::string> holders = holders_of(0);
  for (const std::string& name : std::span(holders).subspan(1)) network.pause(node_id_of(name));
  EXPECT_FALSE(network.run_until(is(Coverage::kLacking), 2 * kSecond));
  network.pause(node_id_of(holders[0]));
  EXPECT_TRUE(network.run_until(is(Coverage::kLacking), 510 * kMillisecond));
  EXPECT_EQ(membership().missing_coverage(), "");
  network.resume(node_id_of(holders[0]));
  EXPECT_TRUE(network.run_until(is(Coverage::kWhole), 30 * kMillisecond));

  network.pause(node_id_of("c0"));
  network.run_for(800 * kMillisecond);
  network.resume(node_id_of("c0"));
  EXPECT_FALSE(network.run_until(is(Coverage::kLacking), kSecond)) << "its own pause is nobody's silence";
  agent(holders[0]).drain();
  EXPECT_TRUE(network.run_until(is(Coverage::kLeaving), 30 * kMillisecond));
}

TEST_F(Liveness, ACoordinatorThatIsFarFromOnePartsHoldersLags) {
  for (const char* name : {"c0", "c1", "c2"}) membership(name).set_health({true, ""});
  for (const std::string& holder : holders_of(0))
    network.set_delay(node_id_of("c1"), node_id_of(holder), {300 * kMillisecond});
  network.run_for(10 * kSecond);
  EXPECT_NE(membership("c1").lag(), "");
  const auto lags = [&] { return membership("c0").lag() + membership("c1").lag() + membership("c2").lag(); };
  EXPECT_EQ(lags(), membership("c1").lag());
  for (const Micros shared : {300 * kMillisecond, Micros{0}, 300 * kMillisecond}) {
    for (const std::string& holder : holders_of(0)) {
      for (const char* name : {"c0", "c1", "c2"})
        network.set_delay(node_id_of(name), node_id_of(holder), {shared});
    }
    EXPECT_TRUE(network.run_until([&] { return lags().empty(); }, 10 * kSecond));
    EXPECT_FALSE(network.run_until([&] { return !lags().empty(); }, 10 * kSecond)) << shared;
  }
}

TEST_F(Liveness, APartsLastHolderIsWaitedForWhileItsHostIsBusy) {
  const auto is_lost_in_a_pause_of = [&](Micros length) {
    for (const NodeConfig* worker : config.workers(0)) network.pause(worker->id());
    const bool lost = network.run_until([&] { return !membership().missing_coverage().empty(); }, length);
    if (lost) network.run_for(kSecond);
    for (const NodeConfig* worker : config.workers(0)) network.resume(worker->id());
    network.run_for(kSecond / 10);
    return lost;
  };
  for (int turn = 0; turn < 30; ++turn) EXPECT_EQ(is_lost_in_a_pause_of(3 * kSecond), turn < 2) << turn;
  EXPECT_TRUE(is_lost_in_a_pause_of(11 * kSecond));
  network.run_for(31 * kSecond);
  EXPECT_TRUE(is_lost_in_a_pause_of(3 * kSecond / 2));
}

TEST_F(Liveness, ACopyOnASilentWorkerThatIsWaitedForMakesNoOtherSafeToStop) {
  const auto hold_up_all_but = [&](std::string_view awake) {
    for (const NodeConfig* worker : config.workers(0)) {
      if (worker->name != awake) network.pause(worker->id());
    }
    network.run_for(3 * kSecond);
  };
  const auto resume_all = [&] {
    for (const NodeConfig* worker : config.workers(0)) network.resume(worker->id());
    network.run_for(kSecond / 2);
  };
  for (int turn = 0; turn < 2; ++turn) {
    hold_up_all_but("");
    resume_all();
  }
  hold_up_all_but("w1");
  ASSERT_EQ(membership().missing_coverage(), "");
  EXPECT_EQ(status_of("w1")["safe_to_stop"], false);
  resume_all();
  EXPECT_EQ(status_of("w1")["safe_to_stop"], true);
}

// This is open: journal/bugs/busy-host-has-its-workers-taken-for-dead.md.
TEST_F(Liveness, ABusyHolderThatFreezesForGoodShouldBeDownAfterTheUsualSilence) {
  for (int turn = 0; turn < 3; ++turn) {
    for (const NodeConfig* worker : config.workers(0)) network.resume(worker->id());
    network.run_for(kSecond / 10);
    for (const NodeConfig* worker : config.workers(0)) network.pause(worker->id());
    network.run_for(2 * kSecond);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(membership().missing_coverage(), ""), "coverage");
}

// This is open: journal/bugs/coordinator-nearest-most-workers-can-lag.md.
TEST_F(Liveness, TheCoordinatorThatIsNearestMostWorkersShouldNeverLag) {
  for (const char* name : {"c0", "c1", "c2"}) membership(name).set_health({true, ""});
  for (const NodeConfig* worker : config.workers(0)) {
    for (const char* name : {"c0", "c2"})
      network.set_delay(node_id_of(name), worker->id(), {kMillisecond / 2});
  }
  for (const std::string& holder : holders_of(0))
    network.set_delay(node_id_of("c1"), node_id_of(holder), {20 * kMillisecond});
  network.run_for(10 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(membership("c1").lag(), ""), "lag");
}

TEST_F(Liveness, ACoordinatorLagsOnlyWhileAPeerThatServesIsFarQuicker) {
  const auto laggards = [&] {
    return std::ranges::count_if(std::array{"c0", "c1", "c2"},
                                 [&](auto it) { return !membership(it).lag().empty(); });
  };
  for (const char* name : {"c0", "c1", "c2"}) membership(name).set_health({true, ""});
  for (const LinkDelay shared : {LinkDelay{}, {50 * kMillisecond, 20 * kMillisecond}, {}}) {
    network.set_delay(shared);
    EXPECT_FALSE(network.run_until([&] { return laggards() > 0; }, 5 * kSecond));
  }
  for (int worker = 0; worker < 15; ++worker)
    network.set_delay(node_id_of("c1"), node_id_of("w" + std::to_string(worker)), {15 * kMillisecond});
  network.run_for(3 * kSecond);
  EXPECT_EQ(laggards(), 1);
  EXPECT_EQ(status_of("c1")["slow"], true);
  for (const char* name : {"c0", "c2"}) membership(name).set_health({false, "no disk"});
  network.run_for(kSecond);
  EXPECT_EQ(laggards(), 0);
}

TEST_F(Liveness, AFrozenWorkerIsGoneAfterASecond) {
  network.pause(node_id_of("w4"));
  network.run_for(700 * kMillisecond);
  EXPECT_TRUE(live("w4"));
  network.run_for(700 * kMillisecond);
  EXPECT_FALSE(live("w4"));
  network.resume(node_id_of("w4"));
  network.run_for(10 * kMillisecond);
  EXPECT_TRUE(live("w4"));
}

TEST_F(Liveness, AWorkerThatCannotHearUsIsGone) {
  network.cut_one_way(node_id_of("c0"), node_id_of("w4"));
  network.run_for(1500 * kMillisecond);
  EXPECT_FALSE(live("w4"));
  EXPECT_TRUE(live("w4", "c1"));
}

TEST_F(Liveness, ACoordinatorThatWasPausedLosesNobody) {
  uint32_t rosters = 0;
  network.on_send = [&](Address, const Envelope& sent) { rosters += sent.kind == Roster::kKind; };
  network.pause(node_id_of("c0"));
  network.run_for(30 * kSecond);
  EXPECT_EQ(status("c1")["proposer"], "c1");
  network.resume(node_id_of("c0"));
  network.run_for(3 * kSecond);
  EXPECT_EQ(rosters, 0);
  EXPECT_EQ(drops, 0);
  EXPECT_EQ(status("c1")["proposer"], "c0");
}

TEST_F(Liveness, CoverageNamesTheLostLayers) {
  for (const std::string& name : holders_of(1)) crash(name);
  network.run_for(kMillisecond);
  EXPECT_THAT(membership().missing_coverage(), HasSubstr("layers 10-19"));
  EXPECT_EQ(status()["coverage"]["complete"], false);
}

TEST_F(Liveness, AWorkerWithDamagedWeightsStaysOutUntilTheyAreMended) {
  crash("w2");
  start("w2");
  host("w2").fault = "layer-20.safetensors is cut short";
  network.run_for(8 * kSecond);
  EXPECT_EQ(hub_roster().holders.size(), 14);
  EXPECT_EQ(status_of("w2")["state"], "failed");
  EXPECT_EQ(status_of("w2")["detail"], host("w2").fault);
  host("w2").fault.clear();
  network.run_for(6 * kSecond);
  EXPECT_THAT(copies(), Each(3));
}

TEST_F(Liveness, AWrongClockIsARisk) {
  network.set_wall_skew(node_id_of("c1"), 100 * kSecond);
  network.run_for(3 * kSecond);
  EXPECT_NEAR(status_of("c1")["clock_offset_us"].get<double>(), 100 * kSecond, 100);
  EXPECT_THAT(strings(status()["at_risk"]), Contains(HasSubstr("the clocks of c1 and c0 differ")));
}

TEST_F(Liveness, ADrainedWorkerKeepsItsWeightsAndListsThemAsLeaving) {
  host("w0").streams = 5;
  EXPECT_EQ(command(AdminAction::kDrain, "w0", "c1").outcome, AdminOutcome::kDone);
  network.run_for(kSecond);
  EXPECT_EQ(status_of("w0")["state"], "draining");
  EXPECT_EQ(status_of("w0")["leaving"], "[0]"_json);
  host("w0").streams = 0;
  network.run_for(20 * kSecond);
  EXPECT_EQ(status_of("w0")["state"], "drained");
  EXPECT_EQ(command(AdminAction::kUndrain, "w0").outcome, AdminOutcome::kDone);
  EXPECT_EQ(status_of("w0")["parts"], "[0]"_json);
  EXPECT_EQ(drops, 0);
}

TEST_F(Liveness, ADrainRefusesTheLastCopyAndTheMajority) {
  const auto holders = holders_of(2);
  EXPECT_EQ(command(AdminAction::kDrain, holders[0]).outcome, AdminOutcome::kDone);
  EXPECT_EQ(command(AdminAction::kDrain, holders[1], "c2").outcome, AdminOutcome::kDone);
  network.run_for(kMillisecond);
  EXPECT_EQ(command(AdminAction::kDrain, holders[2]).message,
            holders[2] + " holds the last copy of layers 20-29");
  EXPECT_EQ(status_of(holders[2])["safe_to_stop"], false);

  EXPECT_EQ(command(AdminAction::kDrain, "c0").outcome, AdminOutcome::kDone);
  EXPECT_TRUE(membership("c0").draining());
  EXPECT_EQ(command(AdminAction::kDrain, "c0").outcome, AdminOutcome::kDone);
  network.run_for(kMillisecond);
  EXPECT_THAT(command(AdminAction::kDrain, "c2", "c1").message, HasSubstr("needed for a majority"));
  EXPECT_EQ(command(AdminAction::kDrain, "nobody").outcome, AdminOutcome::kUnknownNode);
}

TEST_F(Liveness, ADrainThatIsNotConfirmedSaysSo) {
  network.pause(node_id_of("w0"));
  EXPECT_EQ(command(AdminAction::kDrain, "w0").outcome, AdminOutcome::kUnavailable);
}

TEST_F(Liveness, ACoordinatorThatTakesNoNewStreamsDoesNotStandInForAnother) {
  const auto hinder = [&](const char* name) {
    membership(name).set_state({.caught_up = true, .hindrance = "its disk is low"});
    network.run_for(kSecond);
  };
  hinder("c2");
  EXPECT_THAT(strings(status()["at_risk"]), Contains("c2 takes no new streams: its disk is low"));
  EXPECT_EQ(status_of("c0")["safe_to_stop"], false);
  EXPECT_EQ(status_of("c2")["safe_to_stop"], true);
  EXPECT_EQ(command(AdminAction::kDrain, "c1").outcome, AdminOutcome::kRefused);
  hinder("c1");
  EXPECT_EQ(command(AdminAction::kDrain, "c1").outcome, AdminOutcome::kDone) << "nothing is left to lose";
}

TEST_F(Liveness, AStoppingWorkerCannotBeUndrained) {
  agent("w0").drain();
  EXPECT_FALSE(agent("w0").drained());
  network.run_for(kSecond);
  EXPECT_TRUE(agent("w0").drained());
  EXPECT_NE(command(AdminAction::kUndrain, "w0").outcome, AdminOutcome::kDone);
}

HubReport report_of(uint64_t steps_each, const std::string& slow) {
  HubReport report{.tokens = 3 * steps_each, .timed_steps = 3 * steps_each};
  for (int i = 0; i < 15; ++i) {
    const std::string name = "w" + std::to_string(i);
    const uint64_t queue_us = name == slow ? 5000 : 100;
    report.runners.push_back({node_id_of(name), steps_each, 0, steps_each * queue_us, steps_each * 200});
    report.step_us += steps_each * (queue_us + 200 + 160);
  }
  return report;
}

TEST_F(Liveness, StatusNamesTheStragglerAndSplitsATokensTime) {
  send_to("c1", kFirstHubLane, report_of(100, "w7"));
  send_to("c1", kFirstHubLane + 1, report_of(100, "w7"));
  network.run_for(kSecond);
  const nlohmann::json now = status();
  ASSERT_EQ(now["slow"].size(), 1);
  EXPECT_EQ(now["slow"][0]["node"], "w7");
  EXPECT_EQ(now["counters"]["tokens"], 600);
  EXPECT_EQ(now["counters"]["wire_us"], 600 * 5 * 160);
  EXPECT_EQ(now["counters"]["spans"][0]["compute_us"], 600 * 200);
  network.run_for(20 * kSecond);
  EXPECT_THAT(status()["slow"], IsEmpty());
}

TEST_F(Liveness, AWideSpreadHasNoStragglersButAnOutlierFromItIsOne) {
  HubReport report = report_of(100, "");
  for (int i = 0; i < 6; ++i) {
    report.runners[i].queue_us = uint64_t{100} * (2000 + 400 * i);
    report.runners[i].hedged_steps = 5 + i;
    report.runners[i].avoided = true;
  }
  send_to("c1", kFirstHubLane, report);
  network.run_for(kSecond);
  EXPECT_THAT(status()["slow"], IsEmpty());
  send_to("c1", kFirstHubLane + 1, HubReport{.runners = {{node_id_of("w2"), 100, 0, 3'000'000, 0}}});
  network.run_for(kSecond);
  ASSERT_EQ(status()["slow"].size(), 1);
  EXPECT_EQ(status()["slow"][0]["node"], "w2");
}

TEST_F(Liveness, ADelayThatIsSmallBesideTheGapIsNotNamed) {
  HubReport report = report_of(100, "w7");
  report.step_us = report.timed_steps * 100 * kMillisecond;
  send_to("c1", kFirstHubLane, report);
  network.run_for(kSecond);
  EXPECT_THAT(status()["slow"], IsEmpty());
}

double sum_of_parts(const nlohmann::json& time) {
  double sum = time.value("wire_us", 0) + time.value("sample_us", 0) + time.value("paced_us", 0);
  for (const auto& span : time["spans"]) sum += span.value("queue_us", 0) + span.value("compute_us", 0);
  return sum;
}

TEST_F(Liveness, ATokensTimeIsThatOfTheLastSecondsAndAddsUp) {
  send_to("c1", kFirstHubLane, report_of(1'000'000, ""));
  network.run_for(kSecond);
  EXPECT_EQ(status()["token_time"]["gap_us"], 5 * 460);
  network.run_for(6 * kSecond);
  EXPECT_TRUE(status()["token_time"].is_null());

  HubReport few = report_of(10, "w7");
  few.sample_us = few.timed_steps * 50;
  few.paced_us = few.timed_steps * 7000;
  // Not even a runner whose account is wrong makes the parts exceed the whole.
  few.runners.back().compute_us = UINT32_MAX;
  send_to("c1", kFirstHubLane + 1, few);
  network.run_for(kSecond);
  const nlohmann::json time = status()["token_time"];
  EXPECT_EQ(time["gap_us"], 5 * 460 + 4900 / 3 + 50 + 7000);
  EXPECT_NEAR(sum_of_parts(time), time["gap_us"].get<double>(), 12);
}

TEST_F(Liveness, StatusSaysWhichNodesAChangeHasNotReached) {
  const NodeFacts usual{.version = "1.0"};
  for (const NodeConfig& node : config.nodes) send_to(node.name, kControlLane, usual);
  network.run_for(kSecond);
  EXPECT_THAT(status()["pending_changes"], IsEmpty());
  send_to("w3", kControlLane, NodeFacts{.version = "1.1", .file_digest = 7});
  network.run_for(kSecond);
  EXPECT_EQ(status_of("w3")["version"], "1.1");
  EXPECT_THAT(strings(status()["pending_changes"]),
              testing::ElementsAre("the cluster file of w3 differs from that of c0",
                                   "version 1.1 is on w3, and 1.0 on c0"));
}

TEST_F(Liveness, OnlyAWorkerThatMostHubsKeepAvoidingIsSlow) {
  HubReport report = report_of(100, "");
  report.runners[3].avoided = true;
  send_to("c0", kFirstHubLane, report);
  report.runners[5].avoided = true;
  send_to("c1", kFirstHubLane, report);
  send_to("c2", kFirstHubLane, report_of(100, ""));
  network.run_for(2 * kSecond);
  ASSERT_EQ(status()["slow"].size(), 1);
  EXPECT_EQ(status()["slow"][0]["node"], "w3");
}

TEST_F(Liveness, AWorkerThatEveryStreamHasLeftIsStillSlow) {
  HubReport report = report_of(100, "");
  report.runners[3] = {.node = report.runners[3].node, .avoided = true};
  for (const char* coordinator : {"c0", "c1"}) send_to(coordinator, kFirstHubLane, report);
  network.run_for(2 * kSecond);
  ASSERT_EQ(status()["slow"].size(), 1);
  EXPECT_EQ(status()["slow"][0]["node"], "w3");
}

TEST_F(Liveness, StatusNamesAWorkerBehindASlowLink) {
  network.set_delay(node_id_of("w9"), node_id_of("c0"), {20 * kMillisecond, 0});
  network.run_for(2 * kSecond);
  EXPECT_EQ(status()["slow"][0]["node"], "w9");
}

TEST_F(Liveness, ASlowFirstAnswerDoesNotMakeAWorkerSlow) {
  crash("w9");
  network.run_for(kSecond);
  network.set_delay(node_id_of("w9"), node_id_of("c0"), {20 * kMillisecond, 0});
  start("w9");
  ASSERT_TRUE(network.run_until([&] { return live("w9"); }));
  network.set_delay({});
  for (int look = 0; look < 30; ++look) {
    EXPECT_THAT(status()["slow"], IsEmpty());
    network.run_for(100 * kMillisecond);
  }
}

TEST_F(Liveness, CountersKeepRisingWhenAPeerRestarts) {
  send_to("c1", kFirstHubLane, report_of(100, ""));
  network.run_for(kSecond);
  crash("c1");
  start("c1");
  send_to("c1", kFirstHubLane, report_of(10, ""));
  network.run_for(kSecond);
  EXPECT_EQ(status()["counters"]["tokens"], 330);
}

TEST(PerLayerRoster, TheLiveCoordinatorsHoldTheSpan) {
  SimulatedGroup group(fernhollow_cluster(LayoutKind::kPerLayer));
  group.start_all();
  EXPECT_EQ(group.status()["parts"][0]["holders"], nlohmann::json({"c0", "c1", "c2"}));
  group.crash("c1");
  group.network.run_for(kMillisecond);
  EXPECT_EQ(group.status()["parts"][0]["holders"], nlohmann::json({"c0", "c2"}));
}

}  // namespace
}  // namespace moehub
