// With large experts a call is repeated only after seconds, so no fault may leave one to that.

#include "engine_cluster.h"
#include "plan/planner.h"

namespace moehub {
namespace {

constexpr uint32_t kWorkers = 5;
constexpr NodeId kWorker = EngineCluster::kFirstWorker;

ModelConfig large_experts() {
  ModelConfig model = *find_preset("tiny");
  model.layers = 2;
  model.experts = kWorkers;
  model.experts_per_token = 2;
  model.hidden = 256;
  model.expert_width = 1408;
  model.vocabulary = 64;
  return model;
}

size_t fewest_tokens(EngineCluster& cluster) {
  size_t fewest = SIZE_MAX;
  for (const auto& [id, made] : cluster.control().made) fewest = std::min(fewest, made.size());
  return fewest;
}

TEST(LargeExperts, StreamsGoOnSoonAfterCutsAndPausesEnd) {
  const ModelConfig model = large_experts();
  for (const LayoutKind kind : {LayoutKind::kMixed, LayoutKind::kPerLayer}) {
    const Layout layout = make_layout({kind, 1, kWorkers}, model);
    ASSERT_TRUE(layout.in_step);
    for (uint64_t seed = 1; seed <= 20; ++seed) {
      SCOPED_TRACE(testing::Message() << layout_name(kind) << " " << seed);
      EngineCluster cluster(layout, kWorkers, 2, seed, model);
      SimNetwork& network = cluster.network;
      auto& random = network.random();
      network.set_delay({5 * kMillisecond, kMillisecond});
      cluster.start_many(3, 3, 500);
      ASSERT_TRUE(cluster.run_to_token(2));
      const NodeId victim = kWorker + random() % kWorkers;
      const NodeId paused = kWorker + random() % kWorkers;
      network.run_for(random() % (30 * kMillisecond));
      network.pause(paused);
      network.isolate(victim);
      network.run_for(random() % (600 * kMillisecond));
      for (const NodeId peer : {NodeId{1}, kWorker, kWorker + 1, kWorker + 2, kWorker + 3, kWorker + 4}) {
        if (peer != victim && seed % 2 == 0) network.reset_links(victim, peer);
      }
      network.resume(paused);
      if (seed % 4 == 0) network.heal();
      const Micros began = network.now();
      ASSERT_TRUE(cluster.run_to_token(fewest_tokens(cluster) + 3));
      EXPECT_LT(network.now() - began, kSecond) << victim << " " << paused;
    }
  }
}

// As when they have restarted, and the roster does not say so yet.
TEST(LargeExperts, ACallThatEveryHolderRefusedIsSoonRepeated) {
  const ModelConfig model = large_experts();
  EngineCluster cluster(make_layout({LayoutKind::kMixed, 1, kWorkers}, model), kWorkers, 1, 1, model);
  cluster.start_many(3, 3, 500);
  ASSERT_TRUE(cluster.run_to_token(2));
  std::map<Holdings::Part*, std::shared_ptr<const PartWeights>> unloaded;
  for (NodeId worker = kWorker; worker < kWorker + kWorkers; ++worker) {
    for (Holdings::Part& shard : std::span(cluster.holdings(worker).parts).subspan(1))
      unloaded[&shard] = std::exchange(shard.weights, nullptr);
  }
  // The answer to a probe follows each refusal, so the holder seems sound.
  cluster.network.set_delay({10 * kMillisecond, 0});
  cluster.network.run_for(100 * kMillisecond);
  cluster.network.set_delay({100, 0});
  for (const auto& [shard, weights] : unloaded) shard->weights = weights;
  const Micros began = cluster.network.now();
  ASSERT_TRUE(cluster.run_to_token(fewest_tokens(cluster) + 3));
  EXPECT_LT(cluster.network.now() - began, kSecond);
}

}  // namespace
}  // namespace moehub
