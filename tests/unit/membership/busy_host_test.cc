#include <gtest/gtest-spi.h>

#include "unit/membership/simulated_group.h"

namespace moehub {
namespace {

struct BusyHost : testing::Test, SimulatedGroup {
  BusyHost() : SimulatedGroup(fernhollow_cluster()) { start_all(); }
};

// Expected to fail; see journal/bugs/busy-host-has-its-workers-taken-for-dead.md.
TEST_F(BusyHost, AWorkersFirstHoldUpShouldNotCountAsItsDeath) {
  ASSERT_EQ(membership().missing_coverage(), "");
  for (const NodeConfig* worker : config.workers(0)) network.pause(worker->id());
  network.run_for(3 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(membership().missing_coverage(), ""), "missing_coverage");
}

}  // namespace
}  // namespace moehub
