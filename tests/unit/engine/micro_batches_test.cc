// Rounds in one and two micro-batches, on a simulated network whose workers can time their jobs.

#include <ranges>

#include "engine/experts/ticks.h"
#include "engine_cluster.h"
#include "plan/planner.h"

namespace moehub {
namespace {

constexpr uint32_t kWorkers = 6;
constexpr Micros kAttentionUs = 600;
constexpr Micros kShortWire = 20;
constexpr Micros kLongWire = 2 * kMillisecond;

ModelConfig model_of(uint32_t layers) {
  ModelConfig model = *find_preset("tiny");
  model.layers = layers;
  model.vocabulary = 64;
  return model;
}

class TimedCluster : public EngineCluster {
 public:
  TimedCluster(Micros wire, uint64_t seed, uint32_t layers = 8, Cut cut = {LayoutKind::kMixed, 1, 3})
      : EngineCluster(in_step(cut, model_of(layers)), kWorkers, 2, seed, model_of(layers)) {
    let_draws_take(kAttentionUs, /*are_timed=*/true);
    if (cut.spans == 1) give_every_worker(0);
    set_wire(wire);
    network.on_send = [this](Address, const Envelope& envelope) {
      envelope.handle<ExpertCall>([&](const ExpertCall& call) {
        if (call.choices.empty()) return;
        callers[call.tick].insert(envelope.from);
        longest_lull = std::max(longest_lull, network.now() - std::exchange(called_at_, network.now()));
      });
    };
  }

  void set_wire(Micros wire) { network.set_delay({wire, 10}); }

  // From one token of every stream to their next. It leaves only that round's callers.
  Micros time_a_round(uint32_t token) {
    EXPECT_TRUE(run_to_token(token));
    callers.clear();
    const Micros began = network.now();
    EXPECT_TRUE(run_to_token(token + 1));
    return network.now() - began;
  }
  size_t layers_in_two_micro_batches() const {
    return std::ranges::count_if(callers | std::views::keys, [&](Tick tick) {
      return micro_batch_of(tick) == 1 && callers.contains(tick - 1);
    });
  }

  std::map<Tick, std::set<Address>> callers;
  Micros longest_lull = 0;  // between any two calls

 private:
  static Layout in_step(Cut cut, const ModelConfig& model) {
    Layout layout = make_layout(cut, model);
    layout.in_step = true;
    return layout;
  }

  Micros called_at_ = 0;
};

TEST(MicroBatches, TheirNumberFollowsTheWireAndChangesWithoutAGap) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TimedCluster cluster(kShortWire, seed, 24);
    cluster.start_many(4 * kWorkers, 2, 45);
    cluster.time_a_round(8);
    EXPECT_EQ(cluster.layers_in_two_micro_batches(), 0) << seed;

    cluster.set_wire(kLongWire);
    const Micros slow_round = cluster.time_a_round(20);
    EXPECT_GE(cluster.layers_in_two_micro_batches(), 22) << seed;
    // No runner calls twice in a layer.
    for (const auto& [tick, runners] : cluster.callers) {
      if (micro_batch_of(tick) == 0 || !cluster.callers.contains(tick - 1)) continue;
      for (const Address runner : runners) EXPECT_FALSE(cluster.callers[tick - 1].contains(runner)) << seed;
    }

    cluster.set_wire(kShortWire);
    cluster.time_a_round(40);
    EXPECT_EQ(cluster.layers_in_two_micro_batches(), 0) << seed;
    cluster.expect_reference_answers();
    EXPECT_LT(cluster.control().longest_pause, slow_round * 5 / 4) << seed;
  }
}

TEST(MicroBatches, APromptGetsASliceInEveryRoundAndCostsNoStreamOne) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    TimedCluster cluster(kLongWire, seed, 24);
    cluster.start_many(4 * kWorkers, 2, 24);
    const Micros round = cluster.time_a_round(6);
    cluster.control().longest_pause = 0;
    cluster.network.run_for(round * seed / 6);
    const Micros began = cluster.network.now();
    for (int prompt = 0; prompt < 2; ++prompt) cluster.start(cluster.random_generation(180, 6));
    ASSERT_TRUE(cluster.run_to_token(1));
    EXPECT_LT(cluster.network.now() - began, 5 * round) << "a wait and three slices; seed " << seed;
    cluster.expect_reference_answers();
    EXPECT_LT(cluster.control().longest_pause, round * 3 / 2) << seed;
  }
}

TEST(MicroBatches, NoPauseExceedsThreeRoundsWhicheverWorkerStopsAndWhen) {
  constexpr int kMoments = 12;
  for (int trial = 0; trial < 2 * kMoments; ++trial) {
    TimedCluster cluster(kLongWire, trial, 48);
    cluster.start_many(2 * kWorkers, 2, 14);
    const Micros round = cluster.time_a_round(4);
    ASSERT_GT(cluster.layers_in_two_micro_batches(), 0) << trial;
    cluster.start(cluster.random_generation(120, 2));
    cluster.network.run_for(round + round * (trial / 2) / kMoments);
    const NodeId victim = EngineCluster::kFirstWorker + trial / 2 % kWorkers;
    trial % 2 == 0 ? cluster.network.pause(victim) : cluster.kill(victim);
    ASSERT_TRUE(cluster.run_to_token(11));
    if (trial % 2 == 0) cluster.network.resume(victim);
    cluster.expect_reference_answers();
    EXPECT_LT(cluster.control().longest_pause, 3 * round) << trial;
  }
}

TEST(MicroBatches, StreamsThatMoveAwayDoNotLengthenTheWaitForTheNext) {
  constexpr uint32_t kLayers = 24;
  constexpr uint32_t kDrains = 4 * kWorkers;
  TimedCluster cluster(kLongWire, 1, kLayers);
  cluster.start_many(2 * kWorkers, 2, 10 + 4 * kDrains);
  const Micros layer = cluster.time_a_round(4) / kLayers;
  cluster.longest_lull = 0;
  for (uint32_t drain = 0; drain < kDrains; ++drain) {
    cluster.publish_roster(EngineCluster::kFirstWorker + drain % kWorkers);
    ASSERT_TRUE(cluster.run_to_token(9 + 4 * drain));
  }
  EXPECT_LT(cluster.longest_lull, 4 * layer);
  cluster.expect_reference_answers();
}

TEST(MicroBatches, ARunnerDoesNotWaitForAFewStreamsThatMoveAway) {
  struct Draw {
    Micros at = 0;
    size_t gone_on = 0;
    size_t left = 0;
  };
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TimedCluster cluster(kLongWire, seed, 24);
    cluster.publish_roster(EngineCluster::kFirstWorker + seed);
    cluster.start_many(8 * kWorkers, 2, 30);
    ASSERT_TRUE(cluster.run_to_token(8));
    std::map<Address, Draw> draws;
    size_t moves = 0;
    cluster.network.on_send = [&](Address, const Envelope& envelope) {
      Draw& draw = draws[envelope.from];
      envelope.handle<BatchDone>([&](const BatchDone& done) {
        draw.at = cluster.network.now();
        for (const DrawnToken& token : done.drawn) ++(token.goes_on ? draw.gone_on : draw.left);
      });
      if (envelope.kind != ExpertCall::kKind) return;
      if (const Draw last = std::exchange(draw, {}); last.left > 0 && last.left < last.gone_on) {
        ++moves;
        EXPECT_LT(cluster.network.now() - last.at, 2 * kLongWire) << "no trip to a hub; seed " << seed;
      }
    };
    // The others each give the absent one some streams.
    cluster.publish_roster();
    ASSERT_TRUE(cluster.run_to_token(20));
    cluster.network.on_send = nullptr;
    EXPECT_GT(moves, 0) << seed;
    cluster.expect_reference_answers();
  }
}

TEST(MicroBatches, RandomFaultsAndWiresChangeNoTokenInAnyNumberOfStages) {
  const std::array<Cut, 3> cuts{
      {{LayoutKind::kMixed, 1, 3}, {LayoutKind::kMixed, 2, 3}, {LayoutKind::kMixed, 4, 2}}};
  for (uint64_t seed = 0; seed < 9; ++seed) {
    TimedCluster cluster(kLongWire, seed, 8, cuts[seed % cuts.size()]);
    cluster.start_many(2 * kWorkers, 2, 60);
    std::mt19937 random(seed);
    for (int fault = 0; fault < 20; ++fault) {
      if (fault % 4 == 0) cluster.start(cluster.random_generation(200, 3));
      if (fault % 5 == 4) cluster.set_wire(fault % 2 == 0 ? kShortWire : kLongWire);
      cluster.network.run_for(random() % (100 * kMillisecond));
      const uint32_t index = random() % kWorkers;
      const NodeId worker = EngineCluster::kFirstWorker + index;
      const NodeId other = EngineCluster::kFirstWorker + (index + 1 + random() % (kWorkers - 1)) % kWorkers;
      const uint32_t kind = random() % 5;
      if (kind == 0) cluster.kill(worker);
      if (kind == 1) cluster.network.pause(worker);
      if (kind == 2) cluster.network.cut_one_way(worker, other);
      if (kind == 3) cluster.network.reset_links(worker, other);
      if (kind == 4) cluster.drop_buffers();
      cluster.network.run_for(random() % (50 * kMillisecond));
      if (kind == 0) cluster.boot(worker);
      cluster.network.resume(worker);
      cluster.network.heal();
      cluster.publish_roster();
    }
    cluster.expect_reference_answers();
    EXPECT_GT(cluster.layers_in_two_micro_batches(), 0) << seed;
  }
}

}  // namespace
}  // namespace moehub
