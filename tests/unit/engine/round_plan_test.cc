#include "engine/runner/round_plan.h"

#include <random>

#include <gtest/gtest.h>

#include "engine/tuning/costs.h"
#include "engine/tuning/rounds.h"
#include "model/presets.h"
#include "plan/stage_costs.h"

namespace moehub {
namespace {

ModelConfig with_long_contexts(ModelConfig model) {
  model.context_limit = 1 << 20;
  return model;
}

class RoundPlans : public testing::Test {
 protected:
  RoundPlan plan(uint32_t largest_crew = 1) const { return plan_round(facts_, largest_crew); }

  uint32_t runners_in_second_micro_batch() {
    uint32_t runners = 0;
    for (facts_.place = 0; facts_.place < facts_.runners; ++facts_.place)
      runners += plan().micro_batch_of_streams;
    return runners;
  }

  // Of a layer of `scale` on two cores.
  static constexpr RoundCosts kMeasured{300, 10, {60'000, 7'000}};
  const ModelConfig model_ = with_long_contexts(*find_preset("full"));
  RoundFacts facts_{.model = model_,
                    .piece = {.rows = 256, .ready_rows = 256, .share = 33},
                    .team = {400, 1},
                    .runners = 15,
                    .servers = 15};
};

TEST_F(RoundPlans, SlicesAreEqualAndFollowTheShareTheBacklogAndTheContext) {
  const auto rows = [&](uint32_t waiting, uint32_t position, uint32_t share = 33) {
    facts_.piece = {position, 240, 0, waiting, share};
    return plan().slice_rows;
  };
  EXPECT_EQ(rows(240, 0), 60);
  EXPECT_EQ(rows(240, 0, 16), 30);
  EXPECT_EQ(rows(2400, 0), 256);
  EXPECT_EQ(rows(240, 128'000), 24);
}

TEST_F(RoundPlans, CrewsGrowWithTheContextAndPromptsShareARound) {
  facts_.planned_streams = 400;
  facts_.costs.round_trip_us = 300;
  EXPECT_EQ(plan(kLargestCrew).crew, 8);
  EXPECT_EQ(plan(4).slice_rows, 128);
  facts_.piece.rows_after = 10'000;
  EXPECT_EQ(plan(kLargestCrew).slice_rows, 256);
  facts_.team.prompts = 5;
  EXPECT_EQ(plan(kLargestCrew).crew, 4);
  EXPECT_EQ(plan(3).slice_rows, 64);
  facts_.team = {20, 4};
  EXPECT_EQ(plan(4).slice_rows, 128);
  facts_.piece.position = 128'000;
  EXPECT_EQ(plan(kLargestCrew).crew, kLargestCrew);
  EXPECT_EQ(plan(15).slice_rows, 128);
}

// Times are those of a layer, with attention at the multiply-adds' rate of the projections.
TEST_F(RoundPlans, ALongPromptTakesAboutItsShareOfARoundAtAnyPositionAndBesideAnyTeam) {
  facts_.costs = {300, 10, {10'000, 14'000}};
  facts_.piece.rows_after = 10'000;
  const auto layer_us = [&](double prompt_rows, uint32_t crew) {
    const double rows = facts_.team.streams + prompt_rows;
    const double experts_ns =
        facts_.costs.experts.ns(experts_reached(model_, rows), rows * model_.experts_per_token);
    const double dense_rows = 1.0 * facts_.team.streams / facts_.runners + 16 + prompt_rows / crew;
    const double attention = attention_at(model_, facts_.piece.position) * prompt_rows / crew;
    return 300 + experts_ns / 1000 / facts_.servers + 10 * (2 * dense_rows + 0.7 * attention);
  };
  for (const uint32_t streams : {30, 100, 400}) {
    for (const uint32_t position : {0, 8'000, 32'000, 128'000}) {
      facts_.team.streams = facts_.planned_streams = streams;
      facts_.piece.position = position;
      const RoundPlan made = plan(facts_.runners);
      const double stretch = layer_us(made.slice_rows, made.crew) / layer_us(0, 1);
      EXPECT_GT(stretch, 1.25) << streams << " streams, position " << position;
      EXPECT_LT(stretch, 1.65) << streams << " streams, position " << position;
    }
  }
}

TEST_F(RoundPlans, OverASlowWireOnlyLongOrLonePromptsGetCrews) {
  facts_.streams = 27;
  facts_.costs = kMeasured;
  EXPECT_GT(plan(kLargestCrew).crew, 1);
  facts_.costs.round_trip_us = 2400;
  EXPECT_GT(plan(kLargestCrew).crew, 1) << "the workers are only busy";
  facts_.costs.idle_round_trip_us = 2400;
  EXPECT_EQ(plan(kLargestCrew).crew, 1);
  facts_.piece.rows_after = 10'000;
  EXPECT_GT(plan(kLargestCrew).crew, 1);
  facts_.piece.rows_after = facts_.streams = facts_.team.streams = 0;
  EXPECT_GT(plan(kLargestCrew).crew, 1);
  facts_.costs.attention_row_us = 1;
  EXPECT_EQ(plan(kLargestCrew).crew, 1);
}

TEST_F(RoundPlans, ASecondMicroBatchMustBePaidForByTheWire) {
  facts_.piece = {};
  facts_.team.prompts = 0;
  facts_.costs = kMeasured;
  EXPECT_EQ(runners_in_second_micro_batch(), 0);
  facts_.costs.round_trip_us = 2400;
  EXPECT_EQ(runners_in_second_micro_batch(), 0) << "the workers are only busy";
  facts_.costs.idle_round_trip_us = 2400;
  EXPECT_EQ(runners_in_second_micro_batch(), 8);
  // The prompts are in the first.
  facts_.team.prompts = 3;
  EXPECT_EQ(runners_in_second_micro_batch(), 12);
  facts_.costs.experts.read_ns *= 10;
  EXPECT_EQ(runners_in_second_micro_batch(), 0);
}

// Where arithmetic is the limit, a read is measured to cost next to nothing.
TEST_F(RoundPlans, OnlyARunnerWithLittleWorkOfEitherKindIsQuickerAlone) {
  const ModelConfig model = *find_preset("slice");
  for (const uint32_t rows : {1, 27}) {
    const RoundFacts facts{
        .model = model, .streams = rows, .servers = 2, .costs = {500, {}, {30'000, 30'000}}};
    EXPECT_EQ(plan_round(facts).is_quicker_alone, rows == 1);
  }
}

TEST_F(RoundPlans, WhateverIsMeasuredAWaitingPieceGetsOnAndFitsAMessage) {
  std::mt19937 random(1);
  const auto up_to = [&](uint32_t bits) { return static_cast<uint32_t>(random() % (1U << random() % bits)); };
  for (int trial = 0; trial < 20'000; ++trial) {
    const uint32_t rows = 1 + random() % 384;
    facts_.streams = up_to(10);
    facts_.piece = {up_to(20), rows, up_to(20), rows + up_to(14), 1 + static_cast<uint32_t>(random() % 99)};
    facts_.team = {facts_.streams + up_to(12), 1 + up_to(7)};
    facts_.planned_streams = up_to(12);
    facts_.runners = 1 + up_to(7);
    facts_.place = random() % facts_.runners;
    facts_.servers = 1 + up_to(7);
    facts_.costs = {up_to(22), up_to(14) / 10.0, {up_to(30), up_to(30)}};
    const uint32_t largest_crew = 1 + random() % kLargestCrew;
    const RoundPlan made = plan(largest_crew);
    ASSERT_TRUE(made.crew >= 1 && made.crew <= largest_crew) << trial;
    ASSERT_TRUE(made.slice_rows >= 1 && made.slice_rows <= 6 * prompt_rows_in_a_pass(model_)) << trial;
  }
}

}  // namespace
}  // namespace moehub
