#include "coordinator/admitting/scheduler.h"

#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

TEST(Scheduler, RestsForAsLongAsTheFirstMemberDoes) {
  SimNetwork network;
  Mailbox first(network.lane(Address::of(1)));
  SimulatedCoordinator second(network, 2, {.settings = {.hub_lanes = 1}, .members = {1, 2, 3}});
  Mailbox hub(network.lane(Address::of(2, kFirstHubLane)));
  // One more quiet period will end the rest.
  LoadNews news{{{.decoding = 100, .step_us = 15'000}, {.running = 100}},
                {.bare = {.quiet_us = kSchedulingPeriod, .resting_us = 3 * kSchedulingPeriod}}};
  const auto rows_allowed = [&] {
    network.lane(Address::of(1)).send(Address::of(2), news);
    network.run_for(2 * kSchedulingPeriod);
    return hub.all<Allowance>().back().rows_away[kLongPrompts];
  };
  EXPECT_EQ(rows_allowed(), 0);
  news.budget.bare.resting_us = 0;
  EXPECT_GT(rows_allowed(), 0);
}

}  // namespace
}  // namespace moehub
