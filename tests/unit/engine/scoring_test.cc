#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

class Scoring : public testing::TestWithParam<Layout> {
 protected:
  static constexpr uint32_t kEntryWords = 6;

  Generation steered(uint32_t prompt_length, bool echo) {
    Generation generation = cluster_.random_generation(prompt_length, 60);
    generation.extras = Extras{.presence_penalty = -90'000,
                               .frequency_penalty = 20'000,
                               .repetition_penalty = 80'000,
                               .min_p = 3000,
                               .biases = {{7, 500'000}},
                               .top_logprobs = 2,
                               .echo = echo};
    return generation;
  }

  EngineCluster cluster_{GetParam(), 6, 3};
};

INSTANTIATE_TEST_SUITE_P(Engine, Scoring,
                         testing::Values(EngineCluster::spans_layout(), EngineCluster::per_layer_layout(),
                                         EngineCluster::mixed_layout()));

TEST_P(Scoring, ScoresEveryRowOfAPromptWhoseRowsAreKept) {
  Generation generation = steered(300, false);
  cluster_.start(generation);
  cluster_.start(steered(1, true));
  cluster_.start_many(2, 200, 30);
  cluster_.expect_reference_answers();
  generation.extras.value().echo = true;
  cluster_.start(generation);
  cluster_.expect_reference_answers();
}

TEST_P(Scoring, AWorkerDiesInMidPrompt) {
  for (int i = 0; i < 3; ++i) cluster_.start(steered(900, true));
  ASSERT_TRUE(cluster_.run_to_token(1));
  cluster_.kill(EngineCluster::kFirstWorker + 1);
  cluster_.expect_reference_answers();
}

TEST_P(Scoring, ANewDriverGoesOnInMidEntry) {
  cluster_.start(steered(2000, true));
  ASSERT_TRUE(cluster_.run_to_token(400 * kEntryWords));
  cluster_.start(steered(5, false));
  ASSERT_TRUE(cluster_.run_to_token(4 * kEntryWords));
  cluster_.take_over(kEntryWords + 2);
  cluster_.kill(EngineCluster::kHub);
  cluster_.expect_reference_answers(EngineCluster::kOtherHub);
}

}  // namespace
}  // namespace moehub
