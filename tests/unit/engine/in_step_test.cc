// Runners that keep in step, on a simulated network.

#include "engine_cluster.h"
#include "plan/planner.h"
#include "protocol/experts.h"

namespace moehub {
namespace {

constexpr uint32_t kWorkers = 5;

Layout in_step(uint32_t stages, const ModelConfig& model = *find_preset("tiny")) {
  Layout layout = make_layout({LayoutKind::kMixed, stages, kWorkers}, model);
  layout.in_step = true;
  return layout;
}

TEST(InStep, CallsForAnExpertMeetAtOneOwnerInOneTick) {
  EngineCluster cluster(in_step(1), kWorkers, 3);
  cluster.start_many(24, 4, 30);
  ASSERT_TRUE(cluster.run_to_token(5));
  std::map<std::pair<uint32_t, uint32_t>, std::set<Address>> owners;
  std::map<Tick, std::set<Address>> runners;
  cluster.network.on_send = [&](Address to, const Envelope& envelope) {
    envelope.handle<ExpertCall>([&](const ExpertCall& call) {
      for (const ExpertChoice& it : call.choices) owners[{call.layer, it.choice.expert}].insert(to);
      if (!call.choices.empty()) runners[call.tick].insert(envelope.from);
    });
  };
  ASSERT_TRUE(cluster.run_to_token(20));
  cluster.network.on_send = nullptr;
  for (const auto& [expert, servers] : owners) EXPECT_EQ(servers.size(), 1);
  ASSERT_GT(runners.size(), 100);
  const auto complete = std::ranges::count_if(runners, [](const auto& it) { return it.second.size() == 3; });
  EXPECT_GE(complete, runners.size() - 2);
  cluster.expect_reference_answers();
}

TEST(InStep, AFrozenWorkerCostsAMomentAndADeadOneNoAnswer) {
  for (const uint32_t stages : {1, 2}) {
    for (NodeId victim = EngineCluster::kFirstWorker; victim < EngineCluster::kFirstWorker + kWorkers;
         ++victim) {
      EngineCluster cluster(in_step(stages), kWorkers, 3);
      cluster.start_many(12, 4, 40);
      ASSERT_TRUE(cluster.run_to_token(5));
      cluster.network.pause(victim);
      ASSERT_TRUE(cluster.run_to_token(15));
      EXPECT_LT(cluster.control().longest_pause, 80 * kMillisecond);
      cluster.network.resume(victim);
      ASSERT_TRUE(cluster.run_to_token(25));
      cluster.kill(victim);
      cluster.expect_reference_answers();
    }
  }
}

TEST(InStep, WideRowsGoInSeveralCalls) {
  ModelConfig model = *find_preset("tiny");
  model.layers = 1;
  model.experts = model.experts_per_token = kWorkers;
  model.hidden = 8192;
  model.vocabulary = 64;
  EngineCluster cluster(in_step(1, model), kWorkers, 2, 1, model);
  size_t largest = 0;
  cluster.network.on_send = [&](Address, const Envelope& envelope) {
    if (envelope.kind == ExpertReply::kKind) largest = std::max(largest, envelope.body.size());
  };
  cluster.start(cluster.random_generation(130, 2));
  cluster.expect_reference_answers();
  EXPECT_NEAR(largest, 1 << 20, 100);
}

}  // namespace
}  // namespace moehub
