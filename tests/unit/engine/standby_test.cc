#include "engine/standby.h"

#include <gtest/gtest.h>

#include "engine_cluster.h"
#include "model/presets.h"
#include "plan/settings.h"

namespace moehub {
namespace {

// When a standby takes over a step that it has held since time 0, with no word from the primary.
Micros takeover_time(const char* preset) {
  bool taken = false;
  Standby standby(Tuning(*find_preset(preset, 0)), [&](const CachePtr&) { taken = true; });
  const auto cache = boost::make_local_shared<StreamCache>();
  const Step step{.stamp = {1, 1}, .decoding = true, .route = {{Address::of(1), Address::of(2)}}};
  cache->waiting.push_back({.step = step, .held = true});
  standby.hold(cache, step, 0);
  const Micros due = standby.poll(0);
  standby.poll(due - 1);
  EXPECT_FALSE(taken);
  standby.poll(due);
  EXPECT_TRUE(taken);
  return due;
}

TEST(Standby, WaitsOutOneLayerOfALargeModel) {
  EXPECT_LT(takeover_time("fernhollow"), 10 * kMillisecond);
  EXPECT_GT(takeover_time("full"), 200 * kMillisecond);
  EXPECT_LT(takeover_time("full"), 500 * kMillisecond);
}

TEST(Standby, AWorkerThatJoinsTakesOverRunningStreams) {
  EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
  const NodeId newcomer = EngineCluster::kFirstWorker;
  cluster.kill(newcomer);
  cluster.start_many(30, 10, 150);
  ASSERT_TRUE(cluster.run_to_token(10));
  cluster.boot(newcomer);
  cluster.publish_roster();
  cluster.expect_reference_answers();
  const HubReport& report = cluster.control().report;
  const auto times = std::ranges::find(report.runners, newcomer, &RunnerTimes::node);
  ASSERT_NE(times, report.runners.end());
  EXPECT_GT(times->steps, 30 * 150 / 20);
  EXPECT_EQ(report.replays, 0);
}

TEST(Tuning, ALostStepIsSentAgainBeforeItsReaderIsToldOfAStall) {
  for (const std::string& name : preset_names())
    EXPECT_LT(2 * Tuning(*find_preset(name, 0)).patience_us, Settings().stall_timeout) << name;
}

}  // namespace
}  // namespace moehub
