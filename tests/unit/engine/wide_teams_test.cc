// A layer's messages must grow only as the team does, however late its workers are.

#include <fmt/ranges.h>

#include "engine/experts/ticks.h"
#include "engine_cluster.h"
#include "plan/planner.h"
#include "protocol/experts.h"

namespace moehub {
namespace {

constexpr NodeId kFirst = EngineCluster::kFirstWorker;
constexpr uint32_t kStreams = 128;

ModelConfig many_experts(uint32_t layers) {
  ModelConfig model = *find_preset("tiny");
  model.layers = layers;
  model.experts = 128;
  model.experts_per_token = 4;
  model.vocabulary = 64;
  return model;
}

Layout one_stage(const ModelConfig& model, uint32_t workers) {
  Layout layout = make_layout({LayoutKind::kMixed, 1, workers}, model);
  layout.in_step = true;
  return layout;
}

class WideTeam {
 public:
  WideTeam(uint32_t workers, uint32_t layers, uint64_t seed = 1)
      : workers_(workers),
        model_(many_experts(layers)),
        cluster(one_stage(model_, workers), workers, 3, seed, model_) {
    cluster.give_every_worker(0);
  }

  // As if it shared a core: it runs for a moment, and then waits for up to `longest`.
  void starve(NodeId worker, Micros longest) {
    SimNetwork& network = cluster.network;
    network.pause(worker);
    network.after(network.random()() % longest, [=, this] {
      cluster.network.resume(worker);
      cluster.network.after(kMillisecond, [=, this] { starve(worker, longest); });
    });
  }

  // By kind, with their sum under 0.
  std::map<MessageKind, size_t> messages_of_a_layer() {
    std::map<MessageKind, size_t> messages;
    size_t tokens = 0;
    cluster.network.on_send = [&](Address to, const Envelope& envelope) {
      if (envelope.from.node() >= kFirst && to.node() != envelope.from.node())
        ++messages[envelope.kind], ++messages[0];
      envelope.handle<TokensMade>([&](const TokensMade& made) { tokens += made.tokens.size(); });
    };
    EXPECT_TRUE(cluster.network.run_until([&] { return tokens >= 4 * kStreams; }, 60 * kSecond));
    cluster.network.on_send = nullptr;
    for (auto& [kind, count] : messages)
      count = count * kStreams / std::max<size_t>(tokens, 1) / model_.layers;
    return messages;
  }

 private:
  uint32_t workers_;
  ModelConfig model_;

 public:
  EngineCluster cluster;
};

struct Case {
  uint32_t workers;
  Micros longest_wait;
  size_t most_messages;
};

using WideTeams = testing::TestWithParam<Case>;

TEST_P(WideTeams, SendFewMessages) {
  const auto [workers, longest_wait, most_messages] = GetParam();
  WideTeam team(workers, 4);
  for (NodeId worker = kFirst; worker < kFirst + workers && longest_wait > 0; ++worker)
    team.starve(worker, longest_wait);
  team.cluster.start_many(kStreams, 2, 1000);
  ASSERT_TRUE(team.cluster.run_to_token(6));
  auto messages = team.messages_of_a_layer();
  EXPECT_LE(messages[0], most_messages) << fmt::to_string(messages);
}

INSTANTIATE_TEST_SUITE_P(Engine, WideTeams,
                         testing::Values(Case{32, 0, 1400}, Case{32, 30 * kMillisecond, 1400},
                                         Case{64, 0, 2000}, Case{64, 100 * kMillisecond, 2000},
                                         Case{128, 0, 3000}, Case{128, 100 * kMillisecond, 3000}));

TEST(WideTeams, KeepInStepAndGoOnWhicheverWorkerStopsOrDies) {
  constexpr uint32_t kWorkers = 24;
  for (uint32_t trial = 0; trial < 6; ++trial) {
    WideTeam team(kWorkers, 8, trial);
    EngineCluster& cluster = team.cluster;
    cluster.start_many(2 * kWorkers, 2, 24);
    ASSERT_TRUE(cluster.run_to_token(4));
    // The first is the spokesman, and the second its successor.
    const NodeId victim = kFirst + trial / 2;
    cluster.network.run_for(trial * 300);
    trial % 2 == 0 ? cluster.network.pause(victim) : cluster.kill(victim);
    ASSERT_TRUE(cluster.run_to_token(12));
    EXPECT_LT(cluster.control().longest_pause, 80 * kMillisecond) << trial;

    std::set<Tick> ticks;
    size_t tokens = 0;
    cluster.network.on_send = [&](Address, const Envelope& envelope) {
      envelope.handle<ExpertCall>([&](const ExpertCall& call) { ticks.insert(layers_until(call.tick)); });
      envelope.handle<TokensMade>([&](const TokensMade& made) { tokens += made.tokens.size(); });
    };
    ASSERT_TRUE(cluster.network.run_until([&] { return tokens >= 4 * 2 * kWorkers; }));
    cluster.network.on_send = nullptr;
    EXPECT_LE(ticks.size(), 5 * cluster.config().layers) << "every round has all streams, " << trial;
    if (trial % 2 == 0) cluster.network.resume(victim);
    cluster.expect_reference_answers();
  }
}

}  // namespace
}  // namespace moehub
