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
    return Slicing{model, load, share}.rows(1);
  };
  EXPECT_EQ(rows(240, 0), 80);
  EXPECT_EQ(rows(240, 0, 16), 40);
  EXPECT_EQ(rows(2400, 0), 256);
  EXPECT_EQ(rows(240, 128'000), 30);
}

}  // namespace
}  // namespace moehub
