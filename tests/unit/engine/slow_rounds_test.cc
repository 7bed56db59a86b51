// Prompts and replays that queue at one runner, whose rounds are slow.

#include "engine_cluster.h"
#include "plan/planner.h"

namespace moehub {
namespace {

constexpr uint32_t kWorkers = 3;

ModelConfig model_of(uint32_t layers) {
  ModelConfig model = *find_preset("tiny");
  model.layers = layers;
  model.vocabulary = 64;
  return model;
}

Layout in_step_at_hubs(const ModelConfig& model) {
  Layout layout = make_layout({LayoutKind::kPerLayer, 1, kWorkers}, model);
  layout.in_step = true;
  return layout;
}

TEST(SlowRounds, PromptsAreSaidToBeInLineWhileLayersEndAndNotAfter) {
  const ModelConfig model = model_of(48);
  Settings settings;
  settings.stall_timeout = 2 * kSecond;
  EngineCluster cluster(in_step_at_hubs(model), kWorkers, 2, 1, model, settings);
  SimNetwork& network = cluster.network;
  network.set_delay({40 * kMillisecond, 0});
  std::map<StreamId, Micros> told_at;
  for (int prompt = 0; prompt < 3; ++prompt)
    told_at[cluster.start(cluster.random_generation(500, 1))] = network.now();
  network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<RowsComputed>([&](const RowsComputed& rows) { told_at[rows.id] = network.now(); });
    envelope.handle<StreamsInLine>([&](const StreamsInLine& in_line) {
      for (const StreamId& id : in_line.ids) told_at[id] = network.now();
    });
  };
  const auto silent = [&] {
    return std::ranges::count_if(
        told_at, [&](const auto& it) { return network.now() - it.second >= settings.stall_timeout / 2; });
  };
  EXPECT_FALSE(network.run_until([&] { return silent() > 0; }, 10 * kSecond));
  ASSERT_TRUE(cluster.control().made.empty());

  for (NodeId worker = 0; worker < kWorkers; ++worker) network.pause(EngineCluster::kFirstWorker + worker);
  EXPECT_TRUE(network.run_until([&] { return silent() == 3; }, 4 * kSecond));
  network.on_send = nullptr;
}

TEST(SlowRounds, ReplaysShareARoundThatIsMostlyWire) {
  const ModelConfig model = model_of(8);
  EngineCluster cluster(in_step_at_hubs(model), kWorkers, 2, 1, model);
  // So it has no mirrors.
  cluster.holdings(EngineCluster::kOtherHub).cache_capacity_bytes = 0;
  for (int stream = 0; stream < 5; ++stream) cluster.start(cluster.random_generation(370, 12));
  ASSERT_TRUE(cluster.run_to_token(2));
  constexpr Micros kDelay = 12 * kMillisecond;
  const Micros round = 2 * kDelay * model.layers;
  cluster.network.set_delay({kDelay, 0});
  cluster.holdings(EngineCluster::kOtherHub).cache_capacity_bytes = 1 << 30;
  for (auto& [id, made] : cluster.control().made) made.resize(2);
  cluster.take_over(0);
  cluster.kill(EngineCluster::kHub);
  const Micros began = cluster.network.now();
  ASSERT_TRUE(cluster.run_to_token(3, EngineCluster::kOtherHub));
  EXPECT_LT(cluster.network.now() - began, 6 * round) << "each of them has three pieces";
  EXPECT_EQ(cluster.control(EngineCluster::kOtherHub).report.replays, 5);
  cluster.expect_reference_answers(EngineCluster::kOtherHub);
}

}  // namespace
}  // namespace moehub
