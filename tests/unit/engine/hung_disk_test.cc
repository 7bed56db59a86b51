#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kWorker = EngineCluster::kFirstWorker;

// Either the restarted worker's disk hangs at once, or the other one's has hung unnoticed.
TEST(HungDisk, StreamsComputeTheRowsThatItWouldHaveRestored) {
  for (const Micros hung_for : {Micros{0}, 5 * kSecond}) {
    EngineCluster cluster(EngineCluster::spans_layout(), 2, 1);
    cluster.network.set_delay({10 * kMillisecond, 0});
    for (int stream = 0; stream < 4; ++stream) cluster.start(cluster.random_generation(1000, 500));
    ASSERT_TRUE(cluster.run_to_token(5));
    if (hung_for > 0) cluster.disk_thread(kWorker).set_hung(true);
    cluster.network.run_for(hung_for);
    cluster.kill(kWorker + 1);
    cluster.boot(kWorker + 1);
    cluster.disk_thread(kWorker + 1).set_hung(hung_for == 0);
    cluster.publish_roster();
    cluster.expect_reference_answers();
    EXPECT_LT(cluster.control().longest_pause, 4 * kSecond);

    for (const NodeId worker : {kWorker, kWorker + 1}) cluster.disk_thread(worker).set_hung(false);
    cluster.network.run_for(250 * kSecond);
    for (const NodeId worker : {kWorker, kWorker + 1}) EXPECT_TRUE(cluster.checkpoints(worker).empty());
  }
}

}  // namespace
}  // namespace moehub
