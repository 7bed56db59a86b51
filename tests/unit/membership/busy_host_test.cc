#include <gtest/gtest-spi.h>

#include "unit/membership/simulated_group.h"

namespace moehub {
namespace {

struct BusyHost : testing::Test, SimulatedGroup {
  BusyHost() : SimulatedGroup(fernhollow_cluster()) { start_all(); }
};

// As behind a proxy, which keeps the calls for a process that is still starting.
TEST_F(BusyHost, RestartsDoNotPassForHoldUps) {
  for (int restart = 0; restart < 2; ++restart) {
    for (const NodeConfig* worker : config.workers(0)) {
      crash(worker->name);
      start(worker->name);
      network.pause(worker->id());
    }
    network.run_for(2 * kSecond);
    for (const NodeConfig* worker : config.workers(0)) network.resume(worker->id());
    ASSERT_TRUE(network.run_until([&] { return membership().missing_coverage().empty(); }, 20 * kSecond));
  }
  for (const NodeConfig* worker : config.workers(0)) network.pause(worker->id());
  network.run_for(2 * kSecond);
  EXPECT_NE(membership().missing_coverage(), "");
}

// Expected to fail; see journal/bugs/busy-host-has-its-workers-taken-for-dead.md.
TEST_F(BusyHost, AWorkersFirstHoldUpShouldNotCountAsItsDeath) {
  ASSERT_EQ(membership().missing_coverage(), "");
  for (const NodeConfig* worker : config.workers(0)) network.pause(worker->id());
  network.run_for(3 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(membership().missing_coverage(), ""), "missing_coverage");
}

}  // namespace
}  // namespace moehub
