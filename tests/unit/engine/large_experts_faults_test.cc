// With large experts a call is repeated only after seconds, so no fault may leave one to that.

#include "engine_cluster.h"
#include "plan/planner.h"
#include "protocol/experts.h"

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

// Each lands during the recovery from earlier ones.
void restart_freeze_and_cut_workers(EngineCluster& cluster, int blows) {
  SimNetwork& network = cluster.network;
  std::map<NodeId, std::function<void()>> cures;
  for (; blows > 0; --blows) {
    const NodeId worker = kWorker + network.random()() % kWorkers;
    const auto [cure, is_new] = cures.try_emplace(worker);
    if (const uint32_t kind = network.random()() % 4; is_new && kind == 0) {
      network.pause(worker);
      cure->second = [&network, worker] { network.resume(worker); };
    } else if (is_new && kind == 1) {
      network.isolate(worker);
      cure->second = [&network] { network.heal(); };
    } else if (is_new) {
      cluster.kill(worker);
      cure->second = [&cluster, worker] {
        cluster.boot(worker);
        cluster.publish_roster();
      };
    }
    network.run_for(network.random()() % (100 * kMillisecond));
    std::erase_if(cures, [&](const auto& it) {
      const bool ends = blows == 1 || network.random()() % 3 == 0;
      if (ends) it.second();
      return ends;
    });
  }
}

TEST(LargeExperts, StreamsGoOnSoonAfterManyRestarts) {
  const ModelConfig model = large_experts();
  const std::array layouts{make_layout({LayoutKind::kMixed, 1, kWorkers}, model),
                           make_layout({LayoutKind::kMixed, 2, kWorkers}, model),
                           make_layout({LayoutKind::kPerLayer, 1, kWorkers}, model)};
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    EngineCluster cluster(layouts[seed % layouts.size()], kWorkers, 2, seed, model);
    if (seed % layouts.size() == 0) cluster.give_every_worker(0);
    cluster.network.set_delay({2 * kMillisecond, kMillisecond});
    cluster.start_many(3, 100, 500);
    ASSERT_TRUE(cluster.run_to_token(2));
    restart_freeze_and_cut_workers(cluster, 16);
    const Micros began = cluster.network.now();
    const auto before = cluster.control().made;
    const auto goes_on = [&](const auto& it) {
      return cluster.control().made[it.first].size() >= it.second.size() + 3;
    };
    ASSERT_TRUE(
        cluster.network.run_until([&] { return std::ranges::all_of(before, goes_on); }, 60 * kSecond));
    EXPECT_LT(cluster.network.now() - began, 1500 * kMillisecond);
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

// The runner has no link of its own that would break.
TEST(LargeExperts, ACallThatIsLostBehindAHubIsSoonRepeated) {
  const ModelConfig model = large_experts();
  EngineCluster cluster(make_layout({LayoutKind::kMixed, 1, kWorkers}, model), kWorkers, 1, 1, model);
  constexpr NodeId kHolder = kWorker + 1;
  cluster.network.cut(kWorker, kHolder);
  cluster.start_many(3, 3, 500);
  ASSERT_TRUE(cluster.run_to_token(5));
  bool is_on_its_way = false;
  cluster.network.on_send = [&](Address to, const Envelope& envelope) {
    envelope.handle<PassedOn>([&](const PassedOn& letter) {
      ExpertCall call;
      is_on_its_way |= to.node() == kHolder && letter.opened().read(call) && !call.choices.empty();
    });
  };
  ASSERT_TRUE(cluster.network.run_until([&] { return is_on_its_way; }));
  cluster.network.on_send = nullptr;
  cluster.network.crash(kHolder);
  cluster.network.run_for(50 * kMillisecond);
  cluster.boot(kHolder);
  cluster.publish_roster();
  const Micros began = cluster.network.now();
  ASSERT_TRUE(cluster.run_to_token(fewest_tokens(cluster) + 3));
  EXPECT_LT(cluster.network.now() - began, kSecond);
}

}  // namespace
}  // namespace moehub
