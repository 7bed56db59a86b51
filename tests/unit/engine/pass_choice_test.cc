#include "engine/runner/pass_choice.h"

#include <gtest/gtest.h>

#include "engine/tuning/model_tuning.h"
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

}  // namespace
}  // namespace moehub
