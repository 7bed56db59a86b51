#include "base/probe.h"
#include "engine/tuning/model_tuning.h"
#include "plan/planner.h"
#include "protocol/head.h"
#include "support/value_or_call.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kHub = EngineCluster::kHub;
constexpr NodeId kWorker = EngineCluster::kFirstWorker;

Layout split(Layout layout) {
  layout.splits_head = true;
  return layout;
}

// Streams that are drawn in every way, some with scored prompts.
void start_all_kinds(EngineCluster& cluster, uint32_t scored_prompt, uint32_t max_tokens) {
  for (int kind = 0; kind < 8; ++kind) {
    Generation generation = cluster.random_generation(kind == 7 ? scored_prompt : 3 + kind, max_tokens);
    generation.sampling.temperature = kind % 4 == 0 ? 0 : 52429;
    generation.sampling.top_p = kind % 4 == 1 ? Sampling::kOne : 62259;
    generation.sampling.top_k = kind % 4 == 2 ? 20 : 0;
    if (kind >= 4) {
      generation.extras = Extras{.presence_penalty = -90'000,
                                 .frequency_penalty = 20'000,
                                 .repetition_penalty = 80'000,
                                 .min_p = 3000,
                                 .biases = {{7, 500'000}, {4000, 450'000}},
                                 .top_logprobs = 2,
                                 .echo = kind >= 6};
    }
    cluster.start(generation);
  }
}

class SplitHeadTest : public testing::TestWithParam<Layout> {
 protected:
  // Calls `fault` once, as soon as the hub has put a question of that exchange to the first worker.
  void at_exchange(uint32_t exchange, const std::function<void()>& fault) {
    bool was_asked = false;
    cluster_.network.on_send = [&](Address to, const Envelope& envelope) {
      envelope.handle<HeadCall>([&](const HeadCall& call) {
        was_asked |= to.node() == kWorker && call.exchange == exchange && !call.questions.empty();
      });
    };
    EXPECT_TRUE(cluster_.network.run_until([&] { return was_asked; }));
    cluster_.network.on_send = nullptr;
    cluster_.control().longest_pause = 0;
    fault();
  }

  EngineCluster cluster_{split(GetParam()), 6, 3};
};

INSTANTIATE_TEST_SUITE_P(Engine, SplitHeadTest,
                         testing::Values(EngineCluster::spans_layout(), EngineCluster::mixed_layout()));

TEST_P(SplitHeadTest, ARefusedTokenIsDrawnAgainAsInTheReference) {
  const auto start_some = [](EngineCluster& cluster) {
    for (uint32_t kind = 0; kind < 24; ++kind) {
      Generation generation = cluster.random_generation(3 + kind, 1);
      generation.ignore_eos = false;
      generation.sampling.temperature = kind % 3 * Sampling::kOne;
      generation.extras = value_or_call();
      if (kind % 2 == 0) generation.extras->top_logprobs = 2;
      generation.extras->echo = kind % 4 == 0;
      cluster.start(generation);
    }
  };
  EngineCluster unsplit(GetParam(), 6, 3);
  for (EngineCluster* cluster : {&unsplit, &cluster_}) {
    start_some(*cluster);
    cluster->expect_reference_answers();
  }
  start_some(cluster_);
  at_exchange(1, [&] { cluster_.kill(kWorker); });
  cluster_.expect_reference_answers();
}

TEST_P(SplitHeadTest, AHolderFreezesInEachExchange) {
  for (uint32_t exchange = 0; exchange < 3; ++exchange) {
    start_all_kinds(cluster_, 20, 30);
    ASSERT_TRUE(cluster_.run_to_token(10));
    const uint64_t hedges = probe_counter("head.slice_hedged");
    at_exchange(exchange, [&] { cluster_.network.pause(kWorker); });
    cluster_.expect_reference_answers();
    EXPECT_GT(probe_counter("head.slice_hedged"), hedges);
    EXPECT_LT(cluster_.control().longest_pause, 50 * kMillisecond);
    cluster_.network.resume(kWorker);
    cluster_.network.run_for(2 * kSecond);
  }
}

TEST_P(SplitHeadTest, EveryHolderOfAShareDiesInMidDraw) {
  start_all_kinds(cluster_, 300, 30);
  at_exchange(1, [&] {
    for (NodeId worker = kWorker; worker < kWorker + 3; ++worker) cluster_.kill(worker);
  });
  cluster_.network.run_for(3 * kSecond);
  EXPECT_EQ(cluster_.control().report.waiting_streams, 8);
  cluster_.boot(kWorker + 1);
  cluster_.publish_roster();
  cluster_.expect_reference_answers();
}

TEST_P(SplitHeadTest, ADrainingWorkerGetsNoIds) {
  cluster_.publish_roster(/*leaving=*/kWorker);
  std::set<NodeId> asked;
  cluster_.network.on_send = [&](Address to, const Envelope& envelope) {
    if (envelope.kind == HeadCall::kKind) asked.insert(to.node());
  };
  start_all_kinds(cluster_, 20, 10);
  cluster_.expect_reference_answers();
  EXPECT_EQ(asked, (std::set<NodeId>{kWorker + 1, kWorker + 2, kWorker + 3, kWorker + 4, kWorker + 5}));
}

TEST_P(SplitHeadTest, ASlowHolderGetsFewerIds) {
  for (NodeId worker = kWorker; worker < kWorker + 3; ++worker) {
    cluster_.network.lane(Address::of(worker))
        .send(Address::of(kHub, kFirstHubLane), HeadReply{.logit_ps = worker == kWorker ? 4000U : 1000U});
  }
  std::map<NodeId, uint32_t> ids;
  cluster_.network.on_send = [&](Address to, const Envelope& envelope) {
    envelope.handle<HeadCall>([&](const HeadCall& call) { ids[to.node()] = call.ids.count; });
  };
  cluster_.start_many(1, 5, 1);
  cluster_.expect_reference_answers();
  EXPECT_NEAR(ids[kWorker], 2048 / 9.0, IdRange::kUnit);
  EXPECT_NEAR(ids[kWorker + 1], ids[kWorker + 2], IdRange::kUnit);
}

TEST_P(SplitHeadTest, HoldersThatHaveDroppedTheLogitsGetTheRowsAgain) {
  start_all_kinds(cluster_, 20, 10);
  const uint64_t before = probe_counter("head.logits_forgotten");
  at_exchange(0, [&] { cluster_.network.suspend(kHub); });
  cluster_.network.run_for(4 * kSecond);
  cluster_.network.resume(kHub);
  cluster_.expect_reference_answers();
  EXPECT_GT(probe_counter("head.logits_forgotten"), before);
}

TEST_P(SplitHeadTest, AScoredPromptWaitsForItsScores) {
  Generation generation = cluster_.random_generation(3000, 1);
  generation.extras = Extras{.top_logprobs = 0, .echo = true};
  const AnswerLayout layout(generation);
  cluster_.network.set_delay({kMillisecond, 0});
  const StreamId id = cluster_.start(generation);
  uint32_t most_unscored = 0;
  cluster_.network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<StepBatch>([&](const StepBatch& batch) {
      const uint32_t scored = layout.position_after(cluster_.control().made[id].size());
      most_unscored = std::max(most_unscored, batch.steps[0].position + batch.steps[0].count - scored);
    });
  };
  cluster_.expect_reference_answers();
  const Tuning tuning(cluster_.config(), GetParam());
  EXPECT_LE(most_unscored, 2 * tuning.prompt_window);
}

TEST_P(SplitHeadTest, RandomFaultsChangeNoTokenOrScore) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    EngineCluster cluster(split(GetParam()), 6, 3, seed);
    cluster.network.set_delay({100, 400});
    start_all_kinds(cluster, 700, 40);
    std::mt19937 random(seed);
    for (int fault = 0; fault < 30; ++fault) {
      cluster.network.run_for(random() % (8 * kMillisecond));
      const NodeId worker = kWorker + random() % 6;
      const uint32_t kind = random() % 5;
      if (kind == 0) cluster.kill(worker);
      if (kind == 1) cluster.network.pause(worker);
      if (kind == 2) cluster.network.cut_one_way(worker, kHub);
      if (kind == 3) cluster.network.reset_links(worker, kHub);
      if (kind == 4) cluster.drop_buffers();
      cluster.network.run_for(random() % (12 * kMillisecond));
      if (kind == 0) cluster.boot(worker);
      cluster.network.resume(worker);
      cluster.network.heal();
      cluster.publish_roster();
    }
    cluster.expect_reference_answers();
  }
}

TEST_P(SplitHeadTest, AWorkerRefusesCallsThatReachOutsideItsShareOrRows) {
  const Bytes inputs(head_input_bytes(cluster_.config()));
  const HeadCall sound{
      .ids = {64, 128}, .questions = {{0, {Opening()}}}, .inputs = inputs, .steerings = {Steering()}};
  std::vector<HeadCall> calls(10, sound);
  calls[1].ids = {1984, 128};
  calls[2].ids = {65, 64};
  calls[3].span = 1;
  calls[4].questions[0].row = 1;
  calls[5].inputs = ByteView(inputs).first(3);
  calls[6].steerings = {Steering{.biases = {{192, 1}}}};
  calls[7].steerings = {Steering{.repetition_penalty = 0, .penalized = {{64, 1}}}};
  calls[8].steerings = {Steering{.allowed = {1}}};
  calls[9].questions[0].question.survey = Survey{{0, 100}, {INT32_MIN, INT32_MAX}};
  std::map<uint64_t, size_t> answers;
  cluster_.network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<HeadReply>([&](const HeadReply& reply) { answers[reply.batch] = reply.answers.size(); });
  };
  for (uint64_t index = 0; HeadCall & call : calls) {
    call.batch = index++;
    cluster_.network.lane(Address::of(kHub)).send(Address::of(kWorker), call);
  }
  cluster_.network.run_for(kSecond);
  ASSERT_EQ(answers.size(), calls.size());
  for (const auto& [index, count] : answers) EXPECT_EQ(count, index == 0) << index;
}

TEST(SplitHead, KeepsTheBitsOfEveryArithmetic) {
  ModelConfig narrow = *find_preset("medium");
  narrow.layers = 2;
  narrow.experts = 4;
  narrow.vocabulary = 9001;
  ModelConfig wide = narrow;
  wide.arithmetic = Arithmetic::kWide;
  for (const ModelConfig& model : {narrow, wide, *with_four_bit_experts(narrow)}) {
    EngineCluster cluster(split({LayoutKind::kSpans, {{0, 1}, {1, 1}}}), 4, 2, 1, model);
    start_all_kinds(cluster, 20, 6);
    cluster.expect_reference_answers();
  }
}

TEST(SplitHead, ThePlanSplitsOnlyALargeHeadAndCountsItAtTheWorkers) {
  const Cut cut{LayoutKind::kSpans, 7};
  for (const char* name : {"fernhollow", "full"})
    EXPECT_FALSE(make_layout(cut, *find_preset(name)).splits_head);
  const ModelConfig model = *find_preset("scale");
  Layout layout = make_layout(cut, model);
  const auto weight_bytes = [&] {
    uint64_t bytes = 0;
    for (const PartNeed& need : part_needs(layout, model, {})) bytes += need.weight_bytes;
    return bytes;
  };
  const uint64_t with_head = weight_bytes();
  layout.splits_head = false;
  EXPECT_EQ(with_head - weight_bytes(), HeadShare::bytes_for(model, {0, model.vocabulary}));
}

}  // namespace
}  // namespace moehub
