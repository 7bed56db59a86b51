#include "engine/runner/pass_choice.h"

#include <gtest/gtest.h>

#include "engine/runner/slicing.h"
#include "model/presets.h"
#include "plan/planner.h"

namespace moehub {
namespace {

TEST(PassChoice, AFreedPlaceIsKeptForTheStreamsThatAreComingBack) {
  const ModelConfig model = *find_preset("fernhollow");
  const Tuning tuning(model, make_layout({LayoutKind::kPerLayer, 0, 1}, model));
  RunnerLoad load{.decoding = {.ready_rows = 1, .passes = 1}};
  EXPECT_TRUE(choose_pass(load, tuning));
  load.streams_are_returning = true;
  EXPECT_FALSE(choose_pass(load, tuning));
}

TEST(PassChoice, SlicesAreEqualAndFollowTheShareTheBacklogAndTheContext) {
  const auto rows = [model = *find_preset("full")](uint32_t waiting, uint32_t position, uint32_t share = 33) {
    const RunnerLoad load{
        .decoding = {27}, .pieces = {waiting}, .piece_position = position, .piece_rows = 240};
    return Slicing{model, load, share, {400, 1}}.rows(1);
  };
  EXPECT_EQ(rows(240, 0), 80);
  EXPECT_EQ(rows(240, 0, 16), 40);
  EXPECT_EQ(rows(2400, 0), 256);
  EXPECT_EQ(rows(240, 128'000), 30);
}

TEST(PassChoice, CrewsGrowWithTheContextAndPromptsShareARound) {
  const ModelConfig model = *find_preset("full");
  RunnerLoad load{.pieces = {256}, .piece_rows = 256};
  Slicing slicing{model, load, 33, {400, 1}, 400, 300};
  EXPECT_EQ(slicing.runners_wanted(), 8);
  EXPECT_EQ(slicing.rows(4), 128);
  load.rows_after_piece = 10'000;
  EXPECT_EQ(slicing.rows(slicing.runners_wanted()), 256);
  slicing.team.prompts = 4;
  EXPECT_EQ(slicing.runners_wanted(), 4);
  EXPECT_EQ(slicing.rows(3), 64);
  slicing.team = {20, 4};
  EXPECT_EQ(slicing.rows(4), 128);
  load.piece_position = 128'000;
  EXPECT_EQ(slicing.runners_wanted(), kLargestCrew);
  EXPECT_EQ(slicing.rows(15), 128);
}

TEST(PassChoice, NoCrewIsWantedIfItsLinksCostMoreThanItSaves) {
  const ModelConfig model = *find_preset("full");
  const RunnerLoad load{.pieces = {256}, .layer_row_us = 5, .piece_rows = 256};
  EXPECT_GT((Slicing{model, load, 33, {400, 1}, 400, 300}.runners_wanted()), 1);
  EXPECT_EQ((Slicing{model, load, 33, {400, 1}, 400, 2000}.runners_wanted()), 1);
}

}  // namespace
}  // namespace moehub
