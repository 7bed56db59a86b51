#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "groups/gossiper.h"
#include "unit/membership/simulated_group.h"

namespace moehub {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Ge;

const testing::Environment* const kQuiet = [] {
  spdlog::set_level(spdlog::level::off);
  return nullptr;
}();

void lose_copies_while_streams_stay(SimulatedGroup& group, int copies) {
  for (const NodeConfig* worker : group.config.workers(0)) group.host(worker->name).streams = 1;
  while (copies-- > 0) group.crash(group.holders_of(3)[0]);
}

TEST(Proposer, NodesStartInAnyOrder) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SimulatedGroup group(fernhollow_cluster(seed % 2 ? LayoutKind::kSpans : LayoutKind::kPerLayer), seed);
    std::vector<NodeConfig> nodes = group.config.nodes;
    std::ranges::shuffle(nodes, group.network.random());
    for (const NodeConfig& node : nodes) {
      group.start(node.name);
      group.network.run_for(group.network.random()() % (seed * 200 * kMillisecond));
    }
    group.network.run_for(100 * kSecond);
    EXPECT_THAT(group.copies(), Each(Ge(seed % 2 ? 3 : 2))) << "seed " << seed;
  }
}

// Whichever coordinator hears everyone first proposes, and c0 takes over while that plan is on its way.
TEST(Proposer, AStartMovesNothingWhoeverProposesFirst) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SimulatedGroup group(fernhollow_cluster(seed % 2 ? LayoutKind::kSpans : LayoutKind::kPerLayer), seed);
    group.network.set_delay({kMillisecond, 30 * kMillisecond});
    std::map<NodeId, std::set<std::vector<PartId>>> assigned;
    group.network.on_send = [&](Address to, const Envelope& sent) {
      sent.handle<Assignment>([&](const Assignment& one) { assigned[to.node()].insert(one.parts); });
    };
    for (const NodeConfig& node : group.config.nodes) {
      group.network.after(group.network.random()() % (200 * kMillisecond), [&] { group.start(node.name); });
    }
    group.network.run_for(3 * kSecond);
    EXPECT_EQ(group.drops, 0) << "seed " << seed;
    EXPECT_EQ(std::ranges::count(assigned, 1, [](const auto& entry) { return entry.second.size(); }), 15)
        << "seed " << seed;
  }
}

TEST(Proposer, NothingIsAssignedWithoutAMajority) {
  SimulatedGroup group(fernhollow_cluster());
  group.start("c0");
  group.start("w0");
  group.network.run_for(3 * kSecond);
  EXPECT_THAT(group.copies(), Each(0));
  group.start("c2");
  group.network.run_for(kSecond);
  EXPECT_EQ(group.host("w0").parts.size(), 1);
}

TEST(Proposer, LostCopiesAreRestoredFromExtraOnesAfterTheGrace) {
  SimulatedGroup group(fernhollow_cluster());
  group.start_all();
  // Paused streams cannot move, so the parts that make way do not wait for them.
  lose_copies_while_streams_stay(group, 3);
  group.network.run_for(4 * kSecond);
  EXPECT_THAT(group.copies(), ElementsAre(3, 3, 3, 0, 3));
  group.network.run_for(3 * kSecond);
  EXPECT_EQ(group.copies_of(3), 2);
  EXPECT_THAT(group.copies(), Each(Ge(2)));
  EXPECT_EQ(group.membership("c2").missing_coverage(), "");
}

TEST(Proposer, APartLeavesOnlyWhenItsStreamsHaveOrAfterTheDrainTime) {
  SimulatedGroup group(fernhollow_cluster());
  group.start_all();
  lose_copies_while_streams_stay(group, 2);
  group.network.run_for(12 * kSecond);
  EXPECT_EQ(group.drops, 0);
  EXPECT_EQ(
      std::ranges::count(group.hub_roster().holders, 1, [](const Holder& h) { return h.leaving.size(); }), 1);
  group.network.run_for(5 * kSecond);
  EXPECT_EQ(group.drops, 1);
  EXPECT_EQ(group.copies_of(3), 2);
}

TEST(Proposer, AMoveIsUndoneWhenTheCopiesThatAllowedItDie) {
  SimulatedGroup group(fernhollow_cluster());
  group.start_all();
  lose_copies_while_streams_stay(group, 2);
  group.network.run_for(7 * kSecond);
  const Roster roster = group.hub_roster();
  const Holder mover =
      *std::ranges::find(roster.holders, 1, [](const Holder& h) { return h.leaving.size(); });
  for (const std::string& name : group.holders_of(mover.leaving[0])) {
    if (node_id_of(name) != mover.node) group.crash(name);
  }
  group.network.run_for(60 * kSecond);
  EXPECT_THAT(group.host(group.config.find(mover.node)->name).parts, ElementsAre(mover.leaving[0]));
  EXPECT_THAT(group.copies(), Each(Ge(2)));
}

TEST(Proposer, AnAddedWorkerTakesTheNeediestPart) {
  SimulatedGroup group(fernhollow_cluster(LayoutKind::kSpans, 14));
  group.start_all();
  add_node(group.config, "newcomer", Role::kWorker).max_expert_share = {10, 48};
  group.reconfigure();
  group.start("newcomer");
  group.network.run_for(kSecond);
  EXPECT_THAT(group.copies(), Each(3));
  EXPECT_EQ(group.drops, 0);
}

TEST(Proposer, ANewProposerKeepsThePlacement) {
  SimulatedGroup group(fernhollow_cluster(LayoutKind::kPerLayer));
  group.start_all();
  for (const char* name : {"c0", "c1", "c2", "c0"}) {
    group.crash(name);
    group.network.run_for(8 * kSecond);
    group.start(name);
    group.network.run_for(8 * kSecond);
  }
  EXPECT_EQ(group.drops, 0);
  EXPECT_THAT(group.copies(), Each(Ge(3)));
}

TEST(Proposer, AWorkerRefusesAnOlderPlanAndAnUnreleasedDrop) {
  SimulatedGroup group(fernhollow_cluster());
  group.start_all();
  for (const char* name : {"c0", "c1", "c2"}) group.network.pause(node_id_of(name));
  SimLane& sender = group.network.lane(Address::of(node_id_of("c0")));
  sender.send(Address::of(node_id_of("w0")), Assignment{.plan = 1, .parts = {4}, .released = {0}});
  sender.send(Address::of(node_id_of("w1")), Assignment{.plan = ~uint64_t{0}, .parts = {4}});
  group.network.run_for(60 * kSecond);
  EXPECT_THAT(group.copies(), Each(3));
  EXPECT_EQ(group.drops, 0);
}

// Two proposers that count different workers can hand out different first plans.
TEST(Proposer, WorkersThatWaitForEachOthersPartsKeepTheirOwn) {
  SimulatedGroup group(fernhollow_cluster(LayoutKind::kSpans, 10));
  group.start_all();
  SimLane& rival = group.network.lane(Address::of(node_id_of("c1")));
  for (const NodeConfig* worker : group.config.workers(0)) {
    const PartId next = (*group.host(worker->name).parts.begin() + 1) % 5;
    rival.send(Address::of(worker->id()), Assignment{.plan = uint64_t{1} << 60, .parts = {next}});
  }
  group.network.run_for(2 * kSecond);
  for (const NodeConfig* worker : group.config.workers(0))
    EXPECT_EQ(group.status_of(worker->name)["state"], "up");
  EXPECT_THAT(group.copies(), Each(2));
}

TEST(Proposer, EveryWorkerSettlesAfterARaggedStart) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SimulatedGroup group(fernhollow_cluster(LayoutKind::kSpans, 10), seed);
    auto& random = group.network.random();
    group.config.settings.restore_after = kSecond;
    group.network.set_delay({kMillisecond, 700 * kMillisecond});
    for (const NodeConfig& node : group.config.nodes) {
      group.network.after(random() % (4 * kSecond), [&] { group.start(node.name); });
      group.network.after(random() % (4 * kSecond), [&] { group.network.pause(node.id()); });
      group.network.after(4 * kSecond + random() % (2 * kSecond), [&] { group.network.resume(node.id()); });
    }
    group.network.run_for(10 * kSecond);
    group.network.set_delay({});
    group.network.run_for(5 * kSecond);
    const nlohmann::json status = group.status();
    for (const auto& node : status["nodes"]) EXPECT_EQ(node["state"], "up") << "seed " << seed;
    EXPECT_THAT(group.copies(), Each(2)) << "seed " << seed;
  }
}

TEST(Proposer, TwoHundredWorkersSettleAfterARaggedStart) {
  for (const uint64_t seed : {1, 6}) {
    SimulatedGroup group(cluster_of(200, {1, 80}), seed);
    auto& random = group.network.random();
    group.network.set_delay({kMillisecond, 300 * kMillisecond});
    for (const NodeConfig& node : group.config.nodes) {
      group.network.after(random() % (seed * 1500 * kMillisecond), [&] { group.start(node.name); });
    }
    group.network.run_for(10 * kSecond);
    group.network.set_delay({});
    group.network.run_for(4 * kSecond);
    const nlohmann::json status = group.status();
    for (const auto& node : status["nodes"]) EXPECT_EQ(node["state"], "up") << "seed " << seed << node;
    EXPECT_THAT(group.copies(), Each(Ge(2))) << "seed " << seed;
  }
}

TEST(Proposer, AHotPartGetsAnotherCopyOnceAndKeepsIt) {
  SimulatedGroup group(fernhollow_cluster());
  group.start_all();
  const std::vector<double> busy_workers{0.6, 0.6, 2.7, 0.6, 0.6};
  for (int second = 0; second < 50; ++second) {
    for (PartId part = 0; part < 5; ++part) {
      for (const std::string& name : group.holders_of(part)) {
        group.host(name).busy_us[part] += busy_workers[part] * kSecond / group.copies_of(part);
      }
    }
    group.network.run_for(kSecond);
  }
  EXPECT_EQ(group.copies_of(2), 4);
  group.network.run_for(300 * kSecond);
  EXPECT_GE(group.copies_of(2), 4);
  EXPECT_EQ(group.drops, group.copies_of(2) - 3);
  EXPECT_THAT(group.copies(), Each(Ge(2)));
}

ClusterConfig two_groups_and_a_spare() {
  ClusterConfig config = fernhollow_cluster(LayoutKind::kSpans, 10);
  add_node(config, "d0", Role::kCoordinator, 1);
  for (int i = 0; i < 10; ++i)
    add_node(config, "x" + std::to_string(i), Role::kWorker, 1).max_expert_share = {10, 48};
  NodeConfig& spare = add_node(config, "spare", Role::kWorker);
  spare.spare = true;
  spare.max_expert_share = {10, 48};
  return config;
}

TEST(Proposer, ASpareGoesToTheFirstGroupThatNeedsOneAndReturnsAfterwards) {
  SimulatedGroup group(two_groups_and_a_spare());
  std::set<NodeId> talkers;
  group.network.on_send = [&](Address to, const Envelope& sent) {
    talkers.insert({to.node(), sent.from.node()});
  };
  group.start_all();
  EXPECT_FALSE(talkers.contains(node_id_of("spare")));

  const auto parts = group.host("x3").parts;
  group.crash("x3");
  group.network.run_for(2 * kSecond);
  group.crash("w6");
  group.network.run_for(8 * kSecond);
  EXPECT_EQ(group.agent("spare").group(), 1);
  EXPECT_EQ(group.host("spare").parts, parts);
  EXPECT_EQ(group.status("d0")["coverage"]["min_copies"], 2);
  EXPECT_EQ(group.status("c0")["coverage"]["min_copies"], 1);

  // Group 1's own worker returns, and makes a third copy of the same span.
  group.start("x3");
  group.network.run_for(120 * kSecond);
  EXPECT_EQ(group.agent("spare").group(), 0);
  EXPECT_EQ(group.status("d0")["coverage"]["min_copies"], 2);
  EXPECT_EQ(group.status("c0")["coverage"]["min_copies"], 2);
}

TEST(Proposer, ASpareIsFreeAgainWhenItsGroupIsRemoved) {
  SimulatedGroup group(two_groups_and_a_spare());
  group.start_all();
  group.crash("x3");
  group.network.run_for(10 * kSecond);
  ASSERT_EQ(group.agent("spare").group(), 1);

  const auto in_group_1 = [](const NodeConfig& node) { return node.group == 1; };
  for (const NodeConfig& node : group.config.nodes) {
    if (in_group_1(node) && node.name != "x3") group.crash(node.name);
  }
  std::erase_if(group.config.nodes, in_group_1);
  group.membership("c0").gossiper().census().remove(1, 0);
  group.reconfigure();
  group.crash("w6");
  group.network.run_for(10 * kSecond);
  EXPECT_EQ(group.agent("spare").group(), 0);
  EXPECT_EQ(group.status()["groups"].size(), 1);
}

TEST(Proposer, TheMixedLayoutCoversTwoHundredSmallWorkersAndTellsItsRunners) {
  ClusterConfig config = cluster_of(200, {1, 80});
  config.cut.kind = LayoutKind::kMixed;
  SimulatedGroup group(config);
  std::set<NodeId> told;
  group.network.on_send = [&](Address to, const Envelope& sent) {
    if (sent.kind == Roster::kKind && to.node() != sent.from.node()) told.insert(to.node());
  };
  group.start_all();
  EXPECT_THAT(group.copies(), Each(Ge(2)));
  std::set<NodeId> runners;
  for (PartId span = 0; span < group.layout.spans.size(); ++span) {
    for (const std::string& name : group.holders_of(span)) runners.insert(node_id_of(name));
  }
  EXPECT_EQ(told, runners);
}

struct Outages {
  std::set<std::string> paused;
  std::map<std::string, Micros> covered_at;
  Micros excused_until = 0;
};

void inflict_a_fault(SimulatedGroup& group, std::set<std::string>& paused) {
  auto& random = group.network.random();
  const NodeConfig& node = group.config.nodes[random() % group.config.nodes.size()];
  switch (random() % 6) {
    case 0:
    case 1:
      if (group.running(node.name)) paused.erase(node.name);
      return group.running(node.name) ? group.crash(node.name) : group.start(node.name);
    case 2:
      paused.insert(node.name);
      return group.network.pause(node.id());
    case 3:
      paused.erase(node.name);
      return group.network.resume(node.id());
    case 4:
      return group.network.cut_one_way(group.config.nodes[random() % 3].id(), node.id());
    default:
      if (random() % 3 == 0) group.network.heal();
  }
}

// A second copy may make way only just after a coordinator that is awake has lacked a part for 25 s.
void run_and_time_outages(SimulatedGroup& group, Micros duration, Outages& outages) {
  for (; duration > 0; duration -= kSecond / 10) {
    group.network.run_for(std::min(duration, kSecond / 10));
    for (const char* name : {"c0", "c1", "c2"}) {
      const Micros now = group.network.now();
      Micros& since = outages.covered_at.try_emplace(name, now).first->second;
      if (!group.running(name) || outages.paused.contains(name) ||
          group.membership(name).missing_coverage().empty())
        since = now;
      if (now - since >= 25 * kSecond - kSecond / 10) outages.excused_until = now + 5 * kSecond;
    }
    group.copies_left_by_a_drop = group.network.now() < outages.excused_until ? 1 : 2;
  }
}

TEST(Proposer, RandomFaultsNeverOverfillAWorkerAndEndInAStablePlacement) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    const bool spans = seed % 2 == 1;
    SimulatedGroup group(fernhollow_cluster(spans ? LayoutKind::kSpans : LayoutKind::kPerLayer), seed);
    group.start_all();
    Outages outages;
    for (int fault = 0; fault < 40; ++fault) {
      inflict_a_fault(group, outages.paused);
      run_and_time_outages(group, group.network.random()() % (4 * kSecond), outages);
    }
    group.network.heal();
    for (const NodeConfig& node : group.config.nodes) {
      if (!group.running(node.name)) group.start(node.name);
      group.network.resume(node.id());
    }
    outages.paused.clear();
    run_and_time_outages(group, 10 * kSecond, outages);
    group.copies_left_by_a_drop = 2;
    EXPECT_THAT(group.copies(), Each(Ge(2)));
    EXPECT_EQ(group.hub_roster("c1").holders, group.hub_roster("c0").holders);
    for (const NodeConfig* worker : group.config.workers(0)) {
      EXPECT_LE(group.host(worker->name).most_parts, spans ? 1 : 10);
    }
    if (!spans) continue;
    group.network.run_for(150 * kSecond);
    EXPECT_THAT(group.copies(), Each(3));
  }
}

}  // namespace
}  // namespace moehub
