#include "admin/deployment.h"

#include <gtest/gtest.h>

#include "model/presets.h"
#include "plan/planner.h"

namespace moehub {
namespace {

const ModelConfig& full() {
  static const ModelConfig model = find_preset("full").value();
  return model;
}

ClusterConfig eleven_machines(uint32_t streams, const std::string& layout = "auto") {
  Deployment deployment{
      .model = "/model",
      .machine_memory = uint64_t{32} << 30,
      .threads = 8,
      .overrides = {"workers.speed=80", "coordinators.speed=80", "network_round_trip_us=2000",
                    "network_mbit_s=2600", "layout=" + layout, "planned_streams=" + std::to_string(streams)}};
  for (int i = 1; i <= 11; ++i) deployment.hosts.push_back("10.0.0." + std::to_string(i));
  return design_deployment(deployment, full()).value();
}

TEST(Deployment, ChoosesTheLayoutsThatWereFastestOnRealMachines) {
  EXPECT_EQ(eleven_machines(32).cut, (Cut{LayoutKind::kSpans, 5, 0}));
  EXPECT_EQ(eleven_machines(400).cut.kind, LayoutKind::kMixed);
}

// Five spans fit only if the coordinators leave their memory to the workers beside them.
TEST(Deployment, JudgesEachLayoutWithTheMemoryThatItWouldGet) {
  for (const uint32_t streams : {32, 36, 40, 48, 100}) {
    EXPECT_LE(planned_token_us(eleven_machines(streams), full()),
              planned_token_us(eleven_machines(streams, "spans"), full()))
        << streams;
  }
}

}  // namespace
}  // namespace moehub
