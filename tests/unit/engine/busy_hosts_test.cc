// On an overloaded host every message is late, by a time that varies widely.

#include "engine_cluster.h"
#include "plan/planner.h"

namespace moehub {
namespace {

TEST(BusyHosts, BatchesThatAreMerelyLateAreNotGivenUp) {
  const Layout layout = make_layout({LayoutKind::kSpans, 5, 0}, *find_preset("tiny"));
  for (const Micros jitter : {300 * kMillisecond, 600 * kMillisecond, kSecond}) {
    for (uint64_t seed = 1; seed <= 3; ++seed) {
      EngineCluster cluster(layout, 15, 3, seed);
      cluster.network.set_delay({10 * kMillisecond, jitter});
      for (int request = 0; request < 8; ++request) cluster.request(cluster.random_generation(500, 12));
      const Micros began = cluster.network.now();
      ASSERT_TRUE(cluster.network.run_until([&] { return cluster.unsaved() == 0; }));
      ASSERT_TRUE(cluster.run_to_token(1));
      // Finding room and the rows takes four crossings, and the prompt six.
      EXPECT_LT(cluster.network.now() - began, 10 * jitter) << seed;
      cluster.expect_reference_answers();
    }
  }
}

}  // namespace
}  // namespace moehub
