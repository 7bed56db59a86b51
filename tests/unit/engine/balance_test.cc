#include <gtest/gtest.h>

#include "engine_cluster.h"
#include "model/presets.h"
#include "plan/settings.h"

namespace moehub {
namespace {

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

}  // namespace
}  // namespace moehub
