#include "admin/deployment.h"

#include <sstream>

#include <gtest/gtest.h>

#include "admin/measured_plan.h"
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
  for (int i = 1; i <= 11; ++i) deployment.hosts.push_back({"10.0.0." + std::to_string(i)});
  return design_deployment(deployment, full()).value();
}

// What `init` writes for the machines of docs/operating/operations.md, with the settings that preflight then
// advises.
ClusterConfig advised_on_sixteen_machines(uint32_t streams, const std::string& layout = "auto") {
  Deployment deployment{.model = "/model",
                        .machine_memory = uint64_t{32} << 30,
                        .threads = 8,
                        .overrides = {"layout=" + layout, "planned_streams=" + std::to_string(streams)}};
  for (int i = 1; i <= 16; ++i) deployment.hosts.push_back({"10.0.0." + std::to_string(i)});
  ClusterConfig config = design_deployment(deployment, full()).value();
  const std::vector<uint32_t> speeds{137, 67, 96, 167, 125, 110, 71, 139, 100, 57, 81, 116, 97, 76, 115};
  std::map<NodeId, WorkerRates> workers;
  for (const NodeConfig* worker : config.workers(0))
    workers.emplace(worker->id(), WorkerRates{{116 * speeds[workers.size()], 200'677}, {2307, 1410, 1414}});

  std::vector<std::string> advice;
  std::string file;
  std::istringstream words(judge_cut(config, full(), workers, "its/file.toml").detail);
  for (std::string word; words >> word;) {
    if (word == "--set") words >> advice.emplace_back();
    if (word == "--config") words >> file;
  }
  EXPECT_EQ(file, advice.empty() ? "" : "its/file.toml");
  EXPECT_TRUE(apply_overrides(config, advice));
  EXPECT_EQ(judge_cut(config, full(), workers, "its/file.toml").level, Finding::Level::kOk);
  return config;
}

// With few streams `spans` was much quicker than the next layout. At 400 it made 0.79 to 1.06 of one stage,
// whose gaps are far more even.
TEST(Deployment, PreflightLeadsToSpansOnTheMeasuredMachinesOnlyForFewStreams) {
  EXPECT_EQ(eleven_machines(2).cut, (Cut{LayoutKind::kSpans, 5, 0}));
  EXPECT_EQ(advised_on_sixteen_machines(2).cut, (Cut{LayoutKind::kSpans, 5, 0}));
  EXPECT_EQ(advised_on_sixteen_machines(400).cut, (Cut{LayoutKind::kMixed, 1, 30}));
}

TEST(Deployment, PreflightsAdviceGivesEverySpanQuickAndSlowWorkers) {
  ClusterConfig config = advised_on_sixteen_machines(2, "mixed");
  ASSERT_EQ(config.cut, (Cut{LayoutKind::kSpans, 5, 0}));
  config.settings.planned_streams = 400;
  const Layout layout = make_layout(config.cut, full());
  std::vector<double> speed_for_a_layer(layout.spans.size());
  const std::vector<WorkerSeat> seats = place_group(config, 0, full(), layout).value();
  for (const WorkerSeat& seat : seats)
    speed_for_a_layer[seat.parts.at(0)] += 1.0 * seat.speed / layout.spans[seat.parts[0]].layer_count;
  EXPECT_EQ(config.find("w9")->speed, 57);
  EXPECT_LT(std::ranges::max(speed_for_a_layer), 1.15 * std::ranges::min(speed_for_a_layer));
}

// Five spans fit only if the coordinators leave their memory to the workers beside them.
TEST(Deployment, JudgesEachLayoutWithTheMemoryThatItWouldGet) {
  for (const uint32_t streams : {32, 36, 40, 48, 100}) {
    EXPECT_GE(planned_gain(eleven_machines(streams, "spans"), eleven_machines(streams), full()), 1)
        << streams;
  }
}

}  // namespace
}  // namespace moehub
