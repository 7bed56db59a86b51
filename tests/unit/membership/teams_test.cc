// Where runners keep in step, a worker that does not run its team's span idles for most of a round.

#include <random>

#include <gmock/gmock.h>

#include "unit/membership/simulated_group.h"

namespace moehub {
namespace {

// As 32 GiB are to all 48.
constexpr uint64_t kMemoryOfEightLayers = (uint64_t{32} << 30) / 6;

ModelConfig full_model(uint32_t layers) {
  ModelConfig model = find_preset("full").value();
  model.layers = layers;
  return model;
}

ClusterConfig team_of(uint32_t workers, uint64_t memory, uint32_t spans = 1) {
  ClusterConfig config = cluster_of(workers);
  config.cut = {LayoutKind::kMixed, spans};
  for (NodeConfig& node : config.nodes) node.memory = memory;
  return config;
}

size_t runners(SimulatedGroup& group) {
  return std::ranges::count_if(group.config.workers(0), [&](const NodeConfig* worker) {
    if (!group.running(worker->name)) return false;
    const std::set<PartId>& parts = group.host(worker->name).parts;
    return !parts.empty() && group.layout.is_span(*parts.begin());
  });
}

void start_what_is_down(SimulatedGroup& group) {
  for (const NodeConfig& node : group.config.nodes) {
    if (!group.running(node.name)) group.start(node.name);
  }
}

TEST(Teams, EveryWorkerRunsThoughHalfStartedLate) {
  SimulatedGroup group(team_of(15, kMemoryOfEightLayers), 1, full_model(8));
  for (size_t index = 0; index < 3 + 8; ++index) group.start(group.config.nodes[index].name);
  group.network.run_for(20 * kSecond);
  start_what_is_down(group);
  group.network.run_for(20 * kSecond);
  EXPECT_EQ(runners(group), 15);
}

TEST(Teams, EveryWorkerRunsThoughNoneHasRoomForAllTheCaches) {
  const ModelConfig model = full_model(8);
  ClusterConfig config = team_of(15, kMemoryOfEightLayers);
  config.settings.planned_streams = 2000;
  ASSERT_GT(part_needs(make_layout({LayoutKind::kMixed, 1, 15}, model), model, config.settings)[0].bytes(),
            kMemoryOfEightLayers);
  SimulatedGroup group(config, 1, model);
  start_what_is_down(group);
  group.network.run_for(20 * kSecond);
  EXPECT_EQ(runners(group), 15);
  group.crash("w3");
  group.network.run_for(60 * kSecond);
  EXPECT_EQ(runners(group), 14);
  EXPECT_THAT(group.copies(), testing::Each(testing::Ge(2)));
}

TEST(Teams, EveryWorkerRunsAgainAfterRandomAbsences) {
  const ModelConfig model = full_model(4);
  for (uint32_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const uint32_t workers = 4 + random() % 9;
    ClusterConfig config = team_of(workers, uint64_t{1} << 40, 1 + random() % 2);
    // A span each, and room for 2.3 to 3.5 copies of the experts.
    const std::vector<PartNeed> needs =
        part_needs(settle_layout(config, model).value(), model, config.settings);
    const double copies = 2.3 + random() % 13 / 10.0;
    const double expert_bytes = 1.0 * model.expert_weights() * model.experts * model.layers;
    const uint64_t spare_shard = needs.back().bytes();
    for (NodeConfig& node : config.nodes)
      node.memory = std::ranges::max(needs, {}, &PartNeed::cache_bytes).bytes() +
                    copies * expert_bytes / workers + spare_shard;

    config.settings.rebalance_interval = kSecond;
    SimulatedGroup group(config, seed, model);
    for (const NodeConfig* node : config.coordinators(0)) group.start(node->name);
    for (int change = 0; change < 12; ++change) {
      for (const NodeConfig* node : config.workers(0)) {
        if (random() % 3 == 0) group.running(node->name) ? group.crash(node->name) : group.start(node->name);
      }
      group.network.run_for(random() % 10 * kSecond);
    }
    start_what_is_down(group);
    group.network.run_for(30 * kSecond);
    EXPECT_EQ(runners(group), workers);
    EXPECT_THAT(group.copies(), testing::Each(testing::Ge(2)));
    group.network.run_for(30 * kSecond);
    const uint32_t drops = group.drops;
    group.network.run_for(10 * kSecond);
    EXPECT_EQ(group.drops, drops);
  }
}

TEST(Teams, NoWorkerIsSafeToStopWhileLayersAreMissing) {
  SimulatedGroup group(team_of(15, kMemoryOfEightLayers), 1, full_model(8));
  start_what_is_down(group);
  for (const NodeConfig* worker : group.config.workers(0)) group.host(worker->name).load_time = 60 * kSecond;
  group.network.run_for(2 * kSecond);
  EXPECT_EQ(group.status()["safe_to_stop"], nlohmann::json({"c0", "c1", "c2"}));
  EXPECT_EQ(group.command(AdminAction::kDrain, "w0").outcome, AdminOutcome::kDone);
  group.network.run_for(kSecond);
  EXPECT_EQ(group.status_of("w0")["safe_to_stop"], true);
}

}  // namespace
}  // namespace moehub
