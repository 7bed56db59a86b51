// Runners that draw their own tokens, on a simulated network.

#include "protocol/permits.h"

#include "base/probe.h"
#include "plan/planner.h"
#include "protocol/scheduling.h"
#include "support/cold_rows.h"
#include "support/value_or_call.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kHub = EngineCluster::kHub;
constexpr NodeId kWorker = EngineCluster::kFirstWorker;
constexpr uint32_t kWorkers = 3;
constexpr Micros kDraw = 2 * kMillisecond;

// Its answers outgrow their room every 32 tokens.
ModelConfig small_model() {
  ModelConfig model = *find_preset("tiny");
  model.layers = 2;
  model.context_limit = 512;
  return model;
}

Layout one_stage(LayoutKind kind, bool in_step, bool splits_head) {
  Layout layout = make_layout({kind, 1, kWorkers}, small_model());
  layout.in_step = in_step;
  layout.splits_head = splits_head;
  return layout;
}

Extras long_string() {
  const Tokenizer& tokenizer = *Tokenizer::synthetic();
  const Demands demands{
      .text = Demands::Schema{"schema", jinja::from_json(R"({"type": "string", "minLength": 40})")}};
  return {.grammar = *answer_grammar(demands, {}, tokenizer, {.eos_token = tokenizer.eos_token()})};
}

class Rig : public EngineCluster {
 public:
  explicit Rig(const Layout& layout, uint64_t seed = 1, const Settings& settings = {})
      : EngineCluster(layout, kWorkers, kWorkers, seed, small_model(), settings), layout_(layout) {
    network.set_delay({200, 50});
    let_draws_take(kDraw);
    network.on_send = [this](Address, const Envelope& envelope) {
      envelope.handle<StepBatch>([&](const StepBatch& batch) {
        steps_from_hub += batch.decoding && envelope.from.node() < kWorker ? batch.steps.size() : 0;
      });
      envelope.handle<BatchDone>([&](const BatchDone& done) {
        steps_done += done.steps.size();
        for (const DrawnToken& token : done.drawn) drawn_by_runners += !token.entry.empty();
      });
    };
  }

  void tell_hub(const auto& message) {
    network.lane(Address::of(kHub)).send(Address::of(kHub, kFirstHubLane), message);
  }
  uint32_t caches() {
    uint32_t caches = 0;
    for (NodeId id = kWorker; id < kWorker + kWorkers; ++id) caches += holdings(id).parts[0].streams;
    return caches;
  }
  void change_weights(NodeId worker, const std::function<void(PartWeights&)>& change) {
    PartWeights weights = *holdings(worker).parts[0].weights;
    change(weights);
    holdings(worker).parts[0].weights = std::make_shared<PartWeights>(weights);
  }
  void cool_rows(NodeId worker) {
    const auto cold = *load_part(ColdRows(SyntheticWeights(config()), 8), layout_, 0);
    change_weights(worker, [&](PartWeights& weights) { weights.drawing = cold->drawing; });
  }

  void start_of_kind(uint32_t kind, uint32_t prompt_length, uint32_t max_tokens) {
    Generation generation = random_generation(prompt_length, max_tokens);
    generation.sampling.top_p = 62259;
    const Token eos = config().eos_token;
    const std::vector<std::optional<Extras>> all{
        std::nullopt,
        Extras{.presence_penalty = -400'000, .frequency_penalty = 90'000},
        Extras{.repetition_penalty = 30'000, .min_p = 3000},
        Extras{.biases = {{7, 500'000}}, .top_logprobs = 2},
        Extras{.biases = {{eos, 450'000}}},
        long_string(),
        value_or_call(),
        Extras{.top_logprobs = 1, .echo = true},
        std::nullopt};
    if (const std::optional<Extras>& extras = all[kind]) generation.extras = *extras;
    generation.ignore_eos = kind < 4;
    if (kind + 1 == kKinds) generation.stop = {"ab", "ze"};
    start(generation);
  }

  static constexpr uint32_t kKinds = 9;
  size_t steps_from_hub = 0;
  size_t steps_done = 0;
  size_t drawn_by_runners = 0;

 private:
  Layout layout_;
};

class Permits : public testing::TestWithParam<Layout> {};

INSTANTIATE_TEST_SUITE_P(Engine, Permits,
                         testing::Values(one_stage(LayoutKind::kSpans, false, false),
                                         one_stage(LayoutKind::kMixed, false, true),
                                         one_stage(LayoutKind::kMixed, true, true)));

TEST_P(Permits, TheHubSendsNoStepAndDrawsNoToken) {
  Rig rig(GetParam(), 1, {.speculation = Speculation::kOff});  // so that each step gives one token
  for (uint32_t kind = 0; kind < 5; ++kind) rig.start_of_kind(kind, 1 + 21 * kind, 150);
  rig.expect_reference_answers();
  EXPECT_EQ(rig.steps_from_hub, 0);
  EXPECT_EQ(rig.drawn_by_runners, rig.control().report.tokens);
  // No row was computed after an answer's end.
  EXPECT_EQ(rig.steps_done, rig.drawn_by_runners);
  EXPECT_EQ(rig.caches(), 0);
}

// Two long guesses can use up a permit before it is extended.
TEST_P(Permits, TheHubSeldomSendsAStepAmongGuesses) {
  Rig rig(GetParam());
  for (uint32_t kind = 0; kind < 5; ++kind) rig.start_of_kind(kind, 1 + 21 * kind, 150);
  rig.expect_reference_answers();
  EXPECT_GT(rig.control().report.accepted_tokens, 0);
  EXPECT_LT(rig.steps_from_hub, rig.steps_done / 50);
  EXPECT_EQ(rig.caches(), 0);
}

TEST(PermitsWithMasks, MasksComeInTimeForStepsThatTakeLonger) {
  Rig rig(one_stage(LayoutKind::kMixed, true, true));
  for (NodeId id = kWorker; id < kWorker + kWorkers; ++id) rig.network.set_slowness(id, 20 * kMillisecond);
  for (uint32_t stream = 0; stream < 6; ++stream) rig.start_of_kind(5, 3, 40);
  rig.expect_reference_answers();
  EXPECT_EQ(rig.drawn_by_runners, rig.control().report.tokens);
}

TEST_P(Permits, AnswersOfEveryKindAreTheReferencesWhateverFails) {
  const std::array probes{"draw.embedding_missed", "draw.mask_sent", "draw.permit_ended",
                          "engine.runner_lost", "engine.step_hedged"};
  std::map<const char*, uint64_t> before;
  for (const char* probe : probes) before[probe] = probe_counter(probe);
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Rig rig(GetParam(), seed);
    std::mt19937 random(seed);
    rig.network.set_delay({seed % 2 == 0 ? 200 : 3000, 300});
    for (uint32_t kind = 0; kind < Rig::kKinds; ++kind) rig.start_of_kind(kind, 1 + random() % 70, 120);
    for (uint32_t token = 3; token < 120; token += 1 + random() % 12) {
      rig.network.run_for(random() % (10 * kDraw));
      const NodeId worker = kWorker + random() % kWorkers;
      const std::array<std::function<void()>, 7> faults{
          [&] { rig.network.reset_links(kHub, worker); },
          [&] { rig.publish_roster(/*leaving=*/worker); },
          [&] { rig.cool_rows(worker); },
          [&] { rig.change_weights(worker, [](PartWeights& weights) { weights.drawing.reset(); }); },
          [&] { rig.tell_hub(Allowance{.period_us = random() % 2 == 0 ? 0 : uint32_t{20 * kDraw}}); },
          [&] {
            rig.network.pause(worker);
            rig.network.run_for(20 * kDraw);
            rig.network.resume(worker);
          },
          [&] {
            rig.kill(worker);
            rig.boot(worker);
            rig.network.run_for(kDraw);
            rig.publish_roster();
          }};
      faults[random() % faults.size()]();
    }
    rig.expect_reference_answers();
  }
  for (const auto& [probe, count] : before) EXPECT_GT(probe_counter(probe), count) << probe;
}

TEST_P(Permits, ARunnerThatHearsNothingOfItsHubSoonStops) {
  Rig rig(GetParam());
  rig.start_many(1, 5, 300);
  ASSERT_TRUE(rig.run_to_token(100));
  rig.network.pause(kHub);
  rig.network.run_for(kSecond);
  const size_t ahead = rig.drawn_by_runners - rig.control().made.begin()->second.size();
  EXPECT_GE(ahead, kMostPermittedSteps / 2 - 1);
  EXPECT_LE(ahead, kMostPermittedSteps + 1);
  rig.take_over(/*unsaved=*/kRunAhead - kMostPermittedSteps - 1);
  rig.expect_reference_answers(EngineCluster::kOtherHub);
  EXPECT_EQ(rig.control(EngineCluster::kOtherHub).report.replays, 0);
}

TEST_P(Permits, NoTokenIsDrawnPastTheBoundOnUnsavedOnes) {
  Rig rig(GetParam());
  rig.control().saves = false;
  rig.start_many(1, 5, 300);
  rig.network.run_for(3 * kSecond);
  EXPECT_EQ(rig.drawn_by_runners, kRunAhead);
  rig.control().saves = true;
  rig.tell_hub(TokensSaved{{{rig.control().made.begin()->first, kRunAhead}}});
  rig.expect_reference_answers();
}

TEST_P(Permits, AStopEndsTheStepsAndFreesTheCachesHoweverFarTheRunnerIsAhead) {
  Rig rig(GetParam());
  rig.network.set_delay({3 * kDraw, 0});
  const StreamId id = rig.start(rig.random_generation(5, 400));
  ASSERT_TRUE(rig.run_to_token(40));
  rig.tell_hub(StopStream{id});
  rig.network.run_for(8 * kDraw);
  const size_t drawn = rig.drawn_by_runners;
  EXPECT_EQ(rig.caches(), 0);
  rig.network.run_for(kSecond);
  EXPECT_EQ(rig.drawn_by_runners, drawn);
}

TEST_P(Permits, AFollowUpStartsFromTheBlocksThatTheRunnerHasNamed) {
  Rig rig(GetParam());
  Generation generation = rig.random_generation(5, 200);
  const StreamId id = rig.start(generation);
  rig.expect_reference_answers();
  for (const TokenMade& made : rig.control().made[id]) generation.prompt.push_back(made.token);
  rig.start(generation);
  rig.expect_reference_answers();
  EXPECT_EQ(rig.control().report.reused_prompt_tokens, 204 / kBlockRows * kBlockRows);
}

TEST_P(Permits, StreamsKeepToTheBudgetsClockAndThenRunFreeAgain) {
  constexpr uint32_t kPeriod = 100 * kMillisecond;
  Rig rig(GetParam());
  const StreamId id = rig.start(rig.random_generation(5, 300));
  ASSERT_TRUE(rig.run_to_token(20));
  rig.tell_hub(Allowance{.period_us = kPeriod});
  rig.network.run_for(20 * kPeriod);
  EXPECT_NEAR(rig.control().made[id].size(), 20 + 20, 4);
  rig.tell_hub(Allowance{});
  rig.steps_from_hub = 0;
  rig.expect_reference_answers();
  EXPECT_EQ(rig.steps_from_hub, 1);
}

TEST_P(Permits, AFlexStreamPausesWithinAFewSteps) {
  Rig rig(GetParam());
  rig.while_saving = [](StartStream& start) { start.precedence.flex = true; };
  const StreamId id = rig.request(rig.random_generation(5, 300));
  ASSERT_TRUE(rig.network.run_until([&] { return rig.control().made[id].size() >= 20; }));
  rig.tell_hub(Allowance{.flex_decoding = 0});
  rig.network.run_for(kSecond);
  EXPECT_LE(rig.control().made[id].size(), 20 + 3);
  rig.tell_hub(Allowance{});
  rig.expect_reference_answers();
}

}  // namespace
}  // namespace moehub
