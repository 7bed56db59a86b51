// Speculative decoding on a simulated network, with a drafter that is sometimes right.

#include "engine/cache/cache_rows.h"
#include "plan/planner.h"
#include "support/value_or_call.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kWorker = EngineCluster::kFirstWorker;
constexpr uint32_t kWorkers = 3;

ModelConfig small_model() {
  ModelConfig model = *find_preset("tiny");
  model.layers = 2;
  model.full_attention_period = 2;
  model.window = 24;
  model.context_limit = 512;
  return model;
}

Layout layout_of(LayoutKind kind, uint32_t spans, bool in_step, bool splits_head) {
  Layout layout = make_layout({kind, spans, kWorkers}, small_model());
  layout.in_step = in_step;
  layout.splits_head = splits_head;
  return layout;
}

Extras schema(std::string_view text) {
  const Tokenizer& tokenizer = *Tokenizer::synthetic();
  const Demands demands{.text = Demands::Schema{"schema", jinja::from_json(std::string(text))}};
  return {.grammar = *answer_grammar(demands, {}, tokenizer, {.eos_token = tokenizer.eos_token()})};
}

class Rig : public EngineCluster {
 public:
  explicit Rig(const Layout& layout, uint64_t seed = 1, const Settings& settings = {})
      : EngineCluster(layout, kWorkers, kWorkers, seed, small_model(), settings) {
    network.set_delay({200, 50});
    let_draws_take(2 * kMillisecond);
  }

  void start_every_kind(uint32_t max_tokens) {
    const std::vector<std::optional<Extras>> kinds{
        std::nullopt,
        Extras{.presence_penalty = -400'000, .frequency_penalty = 90'000},
        Extras{.repetition_penalty = 30'000, .min_p = 3000},
        Extras{.biases = {{7, 500'000}}, .top_logprobs = 2},
        Extras{.biases = {{config().eos_token, 350'000}}},
        schema(R"({"type": "string", "minLength": 40})"),
        value_or_call(),
        Extras{.top_logprobs = 1, .echo = true},
        std::nullopt};
    for (uint32_t kind = 0; kind < kinds.size(); ++kind) {
      Generation generation = random_generation(1 + 15 * kind, max_tokens);
      if (const std::optional<Extras>& extras = kinds[kind]) generation.extras = *extras;
      generation.ignore_eos = kind < 4;
      if (kind + 1 == kinds.size()) generation.stop = {"ab", "ze"};
      start(generation);
    }
  }

  // Its answer is one token again and again.
  void start_a_loop(uint32_t max_tokens) {
    Generation generation = random_generation(5, max_tokens);
    generation.extras = Extras{.biases = {{7, 100 << 16}}};
    start(generation);
  }
};

class Guessing : public testing::TestWithParam<Layout> {};

INSTANTIATE_TEST_SUITE_P(Engine, Guessing,
                         testing::Values(layout_of(LayoutKind::kSpans, 1, false, false),
                                         layout_of(LayoutKind::kSpans, 2, false, true),
                                         layout_of(LayoutKind::kMixed, 2, false, false),
                                         layout_of(LayoutKind::kMixed, 1, true, true),
                                         layout_of(LayoutKind::kPerLayer, 1, false, false)));

// Nothing but the tokens decides, so no mix-up of steps can keep a wrong row.
TEST(GuessedRows, BecomeValidOnlyForTheTokensThatMadeThem) {
  const ModelConfig model = small_model();
  const Layout layout = layout_of(LayoutKind::kSpans, 1, false, false);
  BlockStore store(model, layout);
  const std::vector<Token> guessed{4, 5, 6};
  const auto length_after = [&](const std::vector<Token>& tokens, uint32_t end,
                                bool is_written_again = false) {
    CacheRows rows(model, layout.spans[0], store, 0, Rank::kPrimary);
    rows.lease().grow_to(300);
    rows.prepare_to_write(0, 10);
    rows.prepare_to_guess(10, guessed);
    rows.note_written(10);
    EXPECT_EQ(rows.room_to_guess(10), 0);
    EXPECT_EQ(rows.room_to_guess(120), 7);
    if (is_written_again) rows.prepare_to_write(9, 11);
    rows.confirm(tokens, end);
    return rows.length();
  };
  EXPECT_EQ(length_after({4, 5}, 12), 12);
  EXPECT_EQ(length_after({4, 5, 6}, 13), 13);
  EXPECT_EQ(length_after({4, 7}, 12), 10);
  EXPECT_EQ(length_after({4, 5}, 13), 10);
  EXPECT_EQ(length_after({4, 5, 6, 7}, 14), 10);
  EXPECT_EQ(length_after({4, 5}, 12, true), 10);
}

TEST_P(Guessing, ChangesNoAnswerOfAnyKind) {
  Rig rig(GetParam());
  rig.script_guesses();
  rig.start_every_kind(140);
  rig.expect_reference_answers();
  const HubReport& report = rig.control().report;
  EXPECT_GT(report.accepted_tokens, report.tokens / 4);
  EXPECT_GT(report.guessed_tokens, report.accepted_tokens);
  EXPECT_EQ(report.replays, 0);
}

TEST_P(Guessing, LeavesNoWrongRowForAMirrorOrANewDriver) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    Rig rig(GetParam(), seed);
    rig.script_guesses();
    rig.start_many(6, 140, 170);
    ASSERT_TRUE(rig.run_to_token(10));
    rig.kill(kWorker + seed);
    ASSERT_TRUE(rig.run_to_token(40));
    rig.take_over(10 * seed);
    rig.expect_reference_answers(EngineCluster::kOtherHub);
  }
}

TEST_P(Guessing, StopsAtTheLimitOfUnsavedTokens) {
  Rig rig(GetParam());
  rig.script_guesses();
  rig.control().saves = false;
  rig.start_many(8, 100, 200);
  rig.network.run_for(2 * kSecond);
  for (const auto& [id, made] : rig.control().made) EXPECT_EQ(made.size(), kRunAhead);
}

TEST_P(Guessing, FindsAStreamsOwnRepeatsUnlessItIsOff) {
  for (const Speculation speculation : {Speculation::kAuto, Speculation::kOff}) {
    Rig rig(GetParam(), 1, {.speculation = speculation});
    rig.start_a_loop(200);
    rig.expect_reference_answers();
    const HubReport& report = rig.control().report;
    EXPECT_EQ(report.accepted_tokens, report.guessed_tokens);
    EXPECT_EQ(report.accepted_tokens > report.tokens / 2, speculation == Speculation::kAuto)
        << report.accepted_tokens;
    EXPECT_EQ(report.guessed_tokens == 0, speculation == Speculation::kOff);
  }
}

}  // namespace
}  // namespace moehub
