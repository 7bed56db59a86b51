// Service returns by itself after edits, cuts and workers that cannot load.

#include <gmock/gmock.h>

#include "unit/membership/simulated_group.h"

namespace moehub {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Ge;

// Each worker has the memory for `spans_each` spans.
ClusterConfig cluster_with_room(uint32_t workers, uint32_t spans, uint32_t spans_each) {
  ClusterConfig config = cluster_of(workers);
  config.cut = {LayoutKind::kSpans, spans};
  const ModelConfig model = find_preset("fernhollow").value();
  const uint64_t span_bytes = part_needs(make_layout(config.cut, model), model, config.settings)[0].bytes();
  for (NodeConfig& node : config.nodes) {
    if (node.role == Role::kWorker) node.memory = spans_each * span_bytes + span_bytes / 8;
  }
  return config;
}

ClusterConfig with_a_spare(ClusterConfig config) {
  const uint64_t memory = config.nodes.back().memory;
  NodeConfig& spare = add_node(config, "spare", Role::kWorker);
  spare.spare = true;
  spare.memory = memory;
  return config;
}

std::vector<std::string> worker_names(const SimulatedGroup& group) {
  std::vector<std::string> names;
  for (const NodeConfig* worker : group.config.workers(0)) names.push_back(worker->name);
  return names;
}

void restart(SimulatedGroup& group, const std::string& name) {
  group.crash(name);
  group.start(name);
}

TEST(Recovery, MoreMemoryInTheFileCountsOnlyOnceTheWorkerHasRestarted) {
  SimulatedGroup group(cluster_with_room(4, 2, 1));
  group.start_all();
  for (const std::string& name : worker_names(group)) node_named(group.config, name).memory *= 2;
  group.reconfigure();
  group.network.run_for(10 * kSecond);
  EXPECT_THAT(group.copies(), Each(2));
  restart(group, "w0");
  group.network.run_for(kSecond);
  EXPECT_THAT(group.host("w0").parts, ElementsAre(0, 1));
}

TEST(Recovery, WorkersShareOutThePartsWhenLargerCachesLeaveRoomForFewer) {
  SimulatedGroup group(cluster_with_room(4, 2, 2));
  group.start_all();
  ASSERT_THAT(group.copies(), Each(4));
  group.config.settings.planned_streams *= 2;
  for (const char* name : {"c0", "c1", "c2"}) restart(group, name);
  group.network.run_for(5 * kSecond);
  EXPECT_THAT(group.copies(), Each(2));
  EXPECT_EQ(group.status()["coverage"]["min_copies"], 2);
}

TEST(Recovery, AnOverfullWorkerKeepsWhatNoOtherCanTake) {
  SimulatedGroup group(cluster_with_room(2, 2, 2));
  group.start_all();
  group.config.settings.planned_streams *= 2;
  for (const char* name : {"c0", "c1", "c2"}) restart(group, name);
  group.network.run_for(5 * kSecond);
  EXPECT_EQ(group.status()["coverage"]["min_copies"], 2);
}

TEST(Recovery, ACoordinatorThatIsCutOffFromTheWorkersLeavesThePlacementToAnother) {
  SimulatedGroup group(cluster_with_room(4, 2, 1));
  group.start_all();
  for (const std::string& name : worker_names(group)) group.network.cut(node_id_of("c0"), node_id_of(name));
  for (const std::string& name : worker_names(group)) {
    restart(group, name);
    group.network.run_for(4 * kSecond);
    EXPECT_THAT(group.copies(), Each(2)) << name;
  }
}

TEST(Recovery, WorkersThatHaveOnlyTheirOwnFilesGetTheirOwnPartsBack) {
  SimulatedGroup group(cluster_with_room(6, 6, 2));
  group.start_all();
  std::map<std::string, std::set<PartId>> own;
  for (const std::string& name : worker_names(group)) {
    own[name] = group.host(name).parts;
    group.crash(name);
  }
  group.network.run_for(8 * kSecond);
  for (auto worker = own.rbegin(); worker != own.rend(); ++worker) {
    group.start(worker->first);
    for (PartId part = 0; part < 6; ++part) {
      if (!worker->second.contains(part)) group.host(worker->first).lacking.insert(part);
    }
    group.network.run_for(kSecond / 2);
  }
  for (const Micros wait : {10 * kSecond, 300 * kSecond}) {
    group.network.run_for(wait);
    for (const auto& [name, parts] : own) EXPECT_EQ(group.host(name).parts, parts) << name;
  }
}

TEST(Recovery, AFileThatComesLateIsLoadedByAWorkerThatIsFullOfOtherParts) {
  SimulatedGroup group(cluster_with_room(4, 2, 1));
  for (const NodeConfig& node : group.config.nodes) group.start(node.name);
  for (const std::string& name : worker_names(group)) group.host(name).lacking = {1};
  group.network.run_for(10 * kSecond);
  EXPECT_THAT(group.copies(), ElementsAre(4, 0));
  for (const std::string& name : worker_names(group)) group.host(name).lacking.clear();
  group.network.run_for(90 * kSecond);
  EXPECT_THAT(group.copies(), Each(2));
}

TEST(Recovery, ASpareStandsInForAWorkerThatKeepsDyingWhileItLoads) {
  SimulatedGroup group(with_a_spare(cluster_with_room(4, 2, 1)));
  group.start_all();
  for (int start = 0; start < 8; ++start) {
    group.crash("w0");
    group.network.run_for(kSecond);
    group.start("w0");
    group.host("w0").load_time = 2 * kSecond;
    group.network.run_for(kSecond);
  }
  EXPECT_EQ(group.host("spare").parts.size(), 1);
  EXPECT_THAT(group.copies(), Each(2));
  group.network.run_for(10 * kSecond);
  EXPECT_EQ(group.agent("spare").group(), std::nullopt);
  EXPECT_THAT(group.copies(), Each(2));
}

TEST(Recovery, ALoadThatHangsHoldsUpNoOtherMove) {
  SimulatedGroup group(fernhollow_cluster());
  group.start_all();
  const std::string hanging = group.holders_of(0)[0];
  restart(group, hanging);
  group.host(hanging).load_time = 3600 * kSecond;
  for (const std::string& name : group.holders_of(3)) group.crash(name);
  group.network.run_for(60 * kSecond);
  EXPECT_THAT(group.copies(), Each(Ge(2)));
}

TEST(Recovery, AReturningWorkerTakesOverFromItsSpare) {
  for (const char* name : {"w0", "w1", "w2", "w3"}) {
    SimulatedGroup group(with_a_spare(cluster_with_room(4, 6, 3)));
    group.start_all();
    group.crash(name);
    group.network.run_for(10 * kSecond);
    ASSERT_EQ(group.agent("spare").group(), 0);
    group.start(name);
    group.network.run_for(10 * kSecond);
    EXPECT_EQ(group.agent("spare").group(), std::nullopt) << name;
    EXPECT_THAT(group.copies(), Each(2)) << name;
  }
}

TEST(Recovery, AWorkerThatWasDismissedAsASpareGetsPartsOnceItIsNone) {
  SimulatedGroup group(cluster_with_room(6, 2, 1));
  group.start_all();
  node_named(group.config, "w0").spare = true;
  group.reconfigure();
  group.network.run_for(2 * kSecond);
  ASSERT_TRUE(group.host("w0").parts.empty());
  node_named(group.config, "w0").spare = false;
  group.reconfigure();
  restart(group, "w0");
  group.network.run_for(5 * kSecond);
  EXPECT_EQ(group.host("w0").parts.size(), 1);
}

TEST(Recovery, ASpareInAHoldersRackIsGivenBack) {
  for (const char* rack : {"left", "right"}) {
    ClusterConfig config = with_a_spare(cluster_with_room(4, 2, 1));
    for (const char* name : {"w0", "w1"}) node_named(config, name).machine = "left";
    for (const char* name : {"w2", "w3"}) node_named(config, name).machine = "right";
    node_named(config, "spare").machine = rack;
    SimulatedGroup group(config);
    group.start_all();
    group.crash("w0");
    group.network.run_for(10 * kSecond);
    ASSERT_EQ(group.agent("spare").group(), 0);
    group.start("w0");
    group.network.run_for(10 * kSecond);
    EXPECT_EQ(group.agent("spare").group(), std::nullopt) << rack;
    EXPECT_THAT(group.copies(), Each(2)) << rack;
  }
}

TEST(Recovery, ASpareThatTheProposerCannotReachStandsInAndIsGivenBack) {
  SimulatedGroup group(with_a_spare(cluster_with_room(4, 2, 1)));
  group.start_all();
  group.network.cut(node_id_of("c0"), node_id_of("spare"));
  const std::vector<std::string> holders = group.holders_of(0);
  for (const std::string& name : holders) group.crash(name);
  group.network.run_for(15 * kSecond);
  EXPECT_EQ(group.membership("c1").missing_coverage(), "");
  for (const std::string& name : holders) group.start(name);
  group.network.run_for(15 * kSecond);
  EXPECT_EQ(group.agent("spare").group(), std::nullopt);
  EXPECT_THAT(group.copies(), Each(2));
}

TEST(Recovery, AGroupWithFewMachinesGivesASpareBack) {
  for (const auto& [workers, racks] : {std::pair(4U, 2U), std::pair(4U, 1U), std::pair(1U, 1U)}) {
    SCOPED_TRACE(testing::Message() << workers << " workers in " << racks);
    ClusterConfig config = cluster_with_room(workers, 2, 2);
    config.settings.min_copies = 3;
    for (size_t i = 0; i < config.nodes.size(); ++i)
      config.nodes[i].machine = "rack" + std::to_string(i % racks);
    SimulatedGroup group(with_a_spare(config));
    group.copies_left_by_a_drop = std::min(workers, 2U);
    group.start_all();
    group.crash("w0");
    group.network.run_for(15 * kSecond);
    EXPECT_EQ(group.agent("spare").group(), 0);
    group.start("w0");
    group.network.run_for(15 * kSecond);
    EXPECT_EQ(group.agent("spare").group(), std::nullopt);
    EXPECT_THAT(group.copies(), Each(workers));
  }
}

TEST(Recovery, AGroupWithRoomForOneCopyGivesASpareBack) {
  ClusterConfig config = with_a_spare(cluster_with_room(2, 2, 1));
  config.settings.min_copies = 1;
  SimulatedGroup group(config);
  group.copies_left_by_a_drop = 1;
  group.start_all();
  group.crash("w0");
  group.network.run_for(15 * kSecond);
  EXPECT_EQ(group.agent("spare").group(), 0);
  group.start("w0");
  group.network.run_for(15 * kSecond);
  EXPECT_EQ(group.agent("spare").group(), std::nullopt);
  EXPECT_THAT(group.copies(), Each(1));
}

TEST(Recovery, AWorkerThatTheProposerCannotReachGetsPartsThoughEachCoordinatorMissesOne) {
  SimulatedGroup group(cluster_with_room(4, 2, 1));
  group.start_all();
  const std::vector<std::string> holders = group.holders_of(0);
  group.network.cut(node_id_of("c0"), node_id_of(holders[0]));
  for (const char* name : {"c1", "c2"}) group.network.cut(node_id_of(name), node_id_of(holders[1]));
  restart(group, holders[0]);
  group.network.run_for(15 * kSecond);
  for (const char* name : {"c0", "c1", "c2"})
    EXPECT_EQ(group.membership(name).missing_coverage(), "") << name;
}

TEST(Recovery, ACoordinatorThatJoinsTwoOthersIsNotSafeToStop) {
  SimulatedGroup group(cluster_with_room(4, 2, 1));
  group.start_all();
  group.network.cut(node_id_of("c1"), node_id_of("c2"));
  group.network.run_for(3 * kSecond);
  EXPECT_EQ(group.status_of("c0")["safe_to_stop"], false);
  EXPECT_EQ(group.status_of("c1")["safe_to_stop"], true);
  EXPECT_EQ(group.command(AdminAction::kDrain, "c0").outcome, AdminOutcome::kRefused);
  group.network.heal();
  group.network.run_for(kSecond);
  EXPECT_EQ(group.command(AdminAction::kDrain, "c0").outcome, AdminOutcome::kDone);
}

TEST(Recovery, APartWithNoCopyTakesAnothersSecondUntilItsHoldersReturn) {
  SimulatedGroup group(cluster_with_room(6, 3, 1));
  group.copies_left_by_a_drop = 1;
  group.start_all();
  const std::vector<std::string> lost = group.holders_of(1);
  group.crash(lost[0]);
  group.network.run_for(60 * kSecond);
  EXPECT_EQ(group.drops, 0);

  group.crash(lost[1]);
  group.network.run_for(20 * kSecond);
  EXPECT_EQ(group.drops, 0) << "a restart moves nothing";
  group.network.run_for(60 * kSecond);
  EXPECT_EQ(group.membership("c1").missing_coverage(), "");
  EXPECT_EQ(group.drops, 1);

  for (const std::string& name : lost) group.start(name);
  group.network.run_for(60 * kSecond);
  EXPECT_THAT(group.copies(), Each(2));
}

TEST(Recovery, WorkersThatReturnOneByOneLeaveNoPartInOneRack) {
  uint32_t drops = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    ClusterConfig config = cluster_with_room(6, 3, 1);
    for (size_t i = 0; i < config.nodes.size(); ++i) config.nodes[i].machine = "rack" + std::to_string(i % 3);
    SimulatedGroup group(config, seed);
    group.copies_left_by_a_drop = 1;
    for (const char* name : {"c0", "c1", "c2"}) group.start(name);
    std::vector<std::string> names = worker_names(group);
    std::ranges::shuffle(names, group.network.random());
    for (const std::string& name : names) {
      group.start(name);
      group.network.run_for(2 * kSecond);
    }
    group.network.run_for(60 * kSecond);
    EXPECT_EQ(group.status()["coverage"]["min_copies"], 2);
    drops += group.drops;
  }
  EXPECT_GT(drops, 0);
}

TEST(Recovery, NoLastCopyMakesWayAsAFullGroupLosesItsWorkers) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedGroup group(cluster_with_room(12, 6, 1), seed);
    group.copies_left_by_a_drop = 1;
    group.start_all();
    std::vector<std::string> names = worker_names(group);
    std::ranges::shuffle(names, group.network.random());
    for (; names.size() > 5; names.pop_back()) {
      group.network.run_for(group.network.random()() % (8 * kSecond));
      if (names.size() == 6) {
        group.network.run_for(60 * kSecond);
        EXPECT_THAT(group.copies(), Each(1));
      }
      group.crash(names.back());
    }
    const uint32_t drops = group.drops;
    group.network.run_for(60 * kSecond);
    EXPECT_EQ(group.drops, drops);
  }
}

// The group's own check makes sure that no drop leaves fewer than two copies.
TEST(Recovery, ServiceReturnsAfterRandomEditsRestartsAndCuts) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedGroup group(with_a_spare(cluster_with_room(6, 6, 4)), seed);
    const ClusterConfig planned = group.config;
    auto& random = group.network.random();
    const auto any = [&](size_t first, size_t count) { return planned.nodes[first + random() % count]; };
    group.start_all();
    for (int fault = 0; fault < 30; ++fault) {
      const NodeConfig worker = any(3, 6);
      switch (random() % 5) {
        case 0:
          node_named(group.config, worker.name).memory = worker.memory * (3 + random() % 4) / 4;
          group.reconfigure();
          break;
        case 1:
          group.network.cut(any(0, 1).id(), worker.id());
          break;
        case 2:
          restart(group, any(0, 3).name);
          break;
        case 3:
          restart(group, worker.name);
          group.host(worker.name).lacking = {static_cast<PartId>(worker.id() % 6)};
          break;
        default:
          group.crash(worker.name);
          group.network.run_for(random() % (8 * kSecond));
          group.start(worker.name);
      }
      group.network.run_for(random() % (3 * kSecond));
    }
    group.network.run_for(20 * kSecond);
    EXPECT_THAT(group.copies(), Each(Ge(2)));
    EXPECT_EQ(group.membership("c1").missing_coverage(), "");
  }
}

}  // namespace
}  // namespace moehub
