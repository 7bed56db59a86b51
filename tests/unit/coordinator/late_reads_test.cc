// No read opens a stream that had expired when the read began, whoever was frozen and whoever still reads it.

#include <deque>
#include <random>

#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

constexpr Micros kDeadline = 4 * kSecond;
constexpr Micros kRetention = 2 * kSecond;
constexpr ReaderId kFirstLateReader = 100;

// Returns how many of the late reads opened the stream.
size_t read_as_members_wake(uint64_t seed) {
  SimNetwork network(seed);
  const auto below = [&](Micros limit) { return static_cast<Micros>(network.random()() % limit); };
  network.set_delay({100 + below(20 * kMillisecond)});
  StreamOptions options{.members = {1, 2, 3}};
  options.settings.hub_lanes = 1;
  options.settings.deadline = kDeadline;
  options.settings.retention = kRetention;
  options.settings.max_clock_skew = 5 * kSecond;
  std::deque<SimulatedCoordinator> members;
  for (const NodeId node : options.members) members.emplace_back(network, node, options);
  network.run_for(2 * kSecond);
  members[0].submit(1, kStream, /*background=*/true, /*idempotent=*/below(2) == 0);
  network.run_for(kSecond / 2);
  for (SimulatedCoordinator& member : members) {
    if (below(2) == 0) member.ask(Attach{2, kStream, kOwner});
  }
  network.run_for(kSecond / 2);
  EXPECT_GT(members[0].mail.count<Opened>(), 0);

  const NodeId awake = below(4);  // or nobody
  for (const NodeId node : options.members) {
    if (node == awake) continue;
    network.pause(node);
    network.after(kDeadline + kRetention + 10 * kSecond + below(kSecond / 5),
                  [&, node] { network.resume(node); });
  }
  // A frozen lane sends nothing, so the reads come from a gateway.
  SimLane& gateway = network.lane(Address::of(9, kFirstApiLane));
  Mailbox answers(gateway);
  network.run_for(kDeadline + kRetention + 10 * kSecond - kSecond / 2);
  for (ReaderId reader = kFirstLateReader; reader < kFirstLateReader + 30; ++reader) {
    gateway.send(Address::of(1 + below(3)), Attach{reader, kStream, kOwner, below(2) == 0});
    network.run_for(below(kSecond / 15));
  }
  network.run_for(20 * kSecond);
  EXPECT_GT(answers.count<Refused>(), 0);
  return answers.count<Opened>();
}

TEST(LateReads, NoneOpensAnExpiredStreamAsAFrozenMajorityWakes) {
  for (uint64_t seed = 1; seed <= 60; ++seed) EXPECT_EQ(read_as_members_wake(seed), 0) << "seed " << seed;
}

}  // namespace
}  // namespace moehub
