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
  std::map<std::pair<Tick, uint32_t>, std::set<Address>> owners;
  std::map<Tick, std::set<Address>> runners;
  cluster.network.on_send = [&](Address to, const Envelope& envelope) {
    envelope.handle<ExpertCall>([&](const ExpertCall& call) {
      for (const ExpertChoice& it : call.choices) owners[{call.tick, it.choice.expert}].insert(to);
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

TEST(InStep, AHotExpertsHoldersShareItsRows) {
  ModelConfig model = *find_preset("tiny");
  model.experts = model.experts_per_token = 2;
  model.vocabulary = 64;
  Layout layout = make_layout({LayoutKind::kMixed, 1, 1}, model);
  layout.in_step = true;
  // No runner holds the experts, or it would go alone.
  EngineCluster cluster(layout, 6, 3, 1, model);
  cluster.start_many(60, 2, 12);
  ASSERT_TRUE(cluster.run_to_token(5));
  std::map<std::pair<Tick, uint32_t>, std::set<Address>> owners;
  cluster.network.on_send = [&](Address to, const Envelope& envelope) {
    envelope.handle<ExpertCall>([&](const ExpertCall& call) {
      for (const ExpertChoice& it : call.choices) owners[{call.tick, it.choice.expert}].insert(to);
    });
  };
  ASSERT_TRUE(cluster.run_to_token(8));
  cluster.network.on_send = nullptr;
  ASSERT_GT(owners.size(), 40);
  for (const auto& [expert, servers] : owners) EXPECT_GT(servers.size(), 1);
  cluster.kill(EngineCluster::kFirstWorker + 3);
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

TEST(InStep, NoPauseExceedsThreeRoundsWheneverInARoundAWorkerStops) {
  constexpr int kMoments = 16;
  ModelConfig model = *find_preset("tiny");
  model.layers = 48;
  model.vocabulary = 64;
  for (int trial = 0; trial < 2 * kMoments; ++trial) {
    EngineCluster cluster(in_step(1, model), kWorkers, 3, trial, model);
    cluster.network.set_delay({3 * kMillisecond, 100});
    cluster.start_many(6, 2, 12);
    ASSERT_TRUE(cluster.run_to_token(3));
    const Micros began = cluster.network.now();
    ASSERT_TRUE(cluster.run_to_token(4));
    const Micros round = cluster.network.now() - began;
    cluster.network.run_for(round * (trial / 2) / kMoments);
    const NodeId victim = EngineCluster::kFirstWorker + trial % 3;
    trial % 2 == 0 ? cluster.network.pause(victim) : cluster.kill(victim);
    ASSERT_TRUE(cluster.run_to_token(8));
    if (trial % 2 == 0) cluster.network.resume(victim);
    cluster.expect_reference_answers();
    EXPECT_LT(cluster.control().longest_pause, 3 * round) << trial;
  }
}

// The most rows that any runner has sent in one tick.
size_t most_rows_until_first_tokens(EngineCluster& cluster) {
  std::map<std::pair<Address, Tick>, size_t> visits;
  size_t most = 0;
  cluster.network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<ExpertCall>([&](const ExpertCall& call) {
      most = std::max(most, visits[{envelope.from, call.tick}] += call.choices.size());
    });
  };
  EXPECT_TRUE(cluster.run_to_token(1));
  cluster.network.on_send = nullptr;
  return most / cluster.config().experts_per_token;
}

TEST(InStep, APromptGoesInSlicesOnlyWhileOthersDecode) {
  // Guessed rows would count too.
  EngineCluster cluster(in_step(1), kWorkers, 3, 1, *find_preset("tiny"), {.speculation = Speculation::kOff});
  const uint32_t piece = prompt_rows_in_a_pass(cluster.config());
  const auto third = [](uint32_t rows) { return (rows + 2) / 3; };
  cluster.start(cluster.random_generation(3 * piece, 100));
  EXPECT_EQ(most_rows_until_first_tokens(cluster), third(piece));
  for (int prompt = 0; prompt < 3; ++prompt) {
    cluster.start(cluster.random_generation(3 * piece, 2));
    // One runner also has the decoding row.
    EXPECT_NEAR(most_rows_until_first_tokens(cluster), third(piece / 2), 1);
  }
  cluster.expect_reference_answers();
}

TEST(InStep, APieceIsNotStarvedByTheDecodingOfAnotherSpan) {
  EngineCluster cluster(in_step(2), 1, 1);
  const Address worker = Address::of(EngineCluster::kFirstWorker);
  SimLane& hub = cluster.network.lane(Address::of(EngineCluster::kHub));
  uint64_t serial = 0;
  const auto send = [&](PartId span, bool decoding) {
    ++serial;
    hub.send(worker, StepBatch{.hub = hub.self(),
                               .serial = serial,
                               .span = span,
                               .decoding = decoding,
                               .route = {{worker}, {worker}},
                               .times = std::vector<HopTime>(span),
                               .steps = {{.id = {serial}, .stamp = {1, 1}, .count = 1, .capacity = 1}},
                               .hidden = Bytes(hidden_bytes(cluster.config()))});
  };
  std::vector<uint64_t> done;
  cluster.network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<BatchDone>([&](const BatchDone& batch) { done.push_back(batch.serial); });
  };
  // A step arrives in every turn of the lane.
  cluster.network.set_delay({100, 0});
  constexpr uint64_t kPiece = 20;
  while (serial < 500) {
    serial + 1 == kPiece ? send(0, false) : send(1, true);
    cluster.network.run_for(cluster.network.turn_time);
  }
  cluster.network.on_send = nullptr;
  EXPECT_EQ(std::ranges::count(done, kPiece), 1);
}

// A late stream gets a pass of its own. If the runner reads its experts alone, no tick joins the two again.
TEST(InStep, APromptBeginsWithinAFewRoundsWhateverPassesOverlap) {
  constexpr Micros kLayerTime = 2 * kMillisecond;
  constexpr uint32_t kMostRounds = 10;
  ModelConfig model = *find_preset("tiny");
  model.layers = 48;
  for (uint32_t lag = 0; lag < model.layers; ++lag) {
    EngineCluster cluster(in_step(1, model), 2, 2, lag, model);
    cluster.network.set_delay({kLayerTime, 0});
    cluster.let_draws_take(kLayerTime);
    const Address worker = Address::of(EngineCluster::kFirstWorker);
    SimLane& hub = cluster.network.lane(Address::of(EngineCluster::kHub));
    constexpr uint64_t kPrompt = 3;
    std::map<uint64_t, uint32_t> steps_done;
    uint64_t serial = 0;
    std::map<uint64_t, uint64_t> stream_of;
    const auto send = [&](uint64_t stream) {
      const uint32_t position = steps_done[stream];
      const Step step{{stream}, 0, {1, position + 1}, position, 1, kBlockRows - 1};
      stream_of[++serial] = stream;
      hub.send(worker, StepBatch{.hub = hub.self(),
                                 .serial = serial,
                                 .decoding = stream != kPrompt,
                                 .route = {{worker}},
                                 .steps = {step},
                                 .hidden = Bytes(hidden_bytes(model))});
    };
    std::vector<uint64_t> back;
    cluster.network.on_send = [&](Address, const Envelope& envelope) {
      envelope.handle<BatchDone>([&](const BatchDone& batch) { back.push_back(stream_of[batch.serial]); });
    };
    const auto run_until = [&](const auto& is_reached) {
      while (!is_reached()) {
        cluster.network.run_for(kLayerTime / 4);
        for (const uint64_t stream : std::exchange(back, {})) {
          ++steps_done[stream];
          if (stream != kPrompt) send(stream);
        }
      }
    };
    send(1);
    cluster.network.run_for(lag * kLayerTime);
    send(2);
    run_until([&] { return steps_done[1] == 3; });
    send(kPrompt);
    run_until([&] { return steps_done[kPrompt] > 0 || steps_done[1] > 3 + kMostRounds; });
    EXPECT_EQ(steps_done[kPrompt], 1) << lag;
    cluster.network.on_send = nullptr;
  }
}

TEST(InStep, ARunnerMayDieBetweenAnyTwoSlices) {
  for (uint32_t seed = 1; seed <= 12; ++seed) {
    EngineCluster cluster(in_step(1), kWorkers, 3, seed);
    cluster.start_many(3, 4, 20);
    ASSERT_TRUE(cluster.run_to_token(2));
    cluster.start_many(3, 300, 3);
    cluster.network.run_for(seed * kMillisecond);
    cluster.kill(EngineCluster::kFirstWorker + seed % 3);
    cluster.expect_reference_answers();
  }
}

TEST(InStep, SlowLayersNeedOneCallAndNoProbeForEachServer) {
  EngineCluster cluster(in_step(1), kWorkers, 3);
  cluster.network.set_delay({4 * kMillisecond, 100});
  cluster.start_many(24, 4, 30);
  ASSERT_TRUE(cluster.run_to_token(10));
  std::set<std::tuple<Address, Address, Tick>> calls;
  cluster.network.on_send = [&](Address to, const Envelope& envelope) {
    EXPECT_NE(envelope.kind, AskNextCalls::kKind);
    envelope.handle<ExpertCall>([&](const ExpertCall& call) {
      EXPECT_TRUE(!call.choices.empty() && calls.emplace(envelope.from, to, call.tick).second);
    });
  };
  ASSERT_TRUE(cluster.run_to_token(20));
  cluster.network.on_send = nullptr;
  EXPECT_GT(calls.size(), 500);
}

TEST(InStep, RepliesOfVersionFourTakeLittleMoreThanHalfOfSums) {
  ModelConfig model = *find_preset("medium");
  model.layers = 2;
  model.experts = 16;
  model.experts_per_token = 2;
  model.vocabulary = 64;
  model = with_four_bit_experts(model).value();
  EngineCluster cluster(in_step(1, model), kWorkers, 1, 1, model);
  size_t sums_bytes = 0;
  size_t reply_bytes = 0;
  cluster.network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<ExpertCall>([&](const ExpertCall& call) {
      sums_bytes += call.inputs.size() / expert_input_bytes(model) * partial_bytes(model);
    });
    envelope.handle<ExpertReply>([&](const ExpertReply& reply) { reply_bytes += reply.partials.size(); });
  };
  for (int stream = 0; stream < 4; ++stream) cluster.start(cluster.random_generation(20, 10));
  cluster.expect_reference_answers();
  cluster.network.on_send = nullptr;
  EXPECT_GT(reply_bytes, 0.52 * sums_bytes) << "some rows have both experts at one server";
  EXPECT_LT(reply_bytes, 0.7 * sums_bytes);
}

TEST(InStep, WideRowsGoInSeveralCalls) {
  ModelConfig model = *find_preset("tiny");
  model.layers = 1;
  model.experts = model.experts_per_token = kWorkers;
  model.hidden = 8192;
  model.vocabulary = 64;
  EngineCluster cluster(in_step(1, model), kWorkers, 1, 1, model);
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
