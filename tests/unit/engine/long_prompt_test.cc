#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

// Arithmetic takes no simulated time, so a stream's pace is also counted against the prompt's positions.
TEST(Engine, RunningStreamsKeepTheirPaceBesideALongPrompt) {
  constexpr uint32_t kRunning = 50;
  constexpr uint32_t kLongPrompt = 6000;
  constexpr uint32_t kMostPositionsForEachToken = 256;
  for (const Layout& layout : {EngineCluster::spans_layout(), EngineCluster::per_layer_layout()}) {
    EngineCluster cluster(layout, 6, 3);
    cluster.start_many(kRunning, 10, 2000);
    ASSERT_TRUE(cluster.run_to_token(20));
    auto& made = cluster.control().made;
    const auto before = made;
    const Micros usual_pause = cluster.control().longest_pause;

    const StreamId long_one = cluster.start(cluster.random_generation(kLongPrompt, 1));
    const StreamId short_one = cluster.start(cluster.random_generation(10, 1));
    ASSERT_TRUE(cluster.network.run_until([&] { return made.contains(short_one); }));
    EXPECT_FALSE(made.contains(long_one));
    ASSERT_TRUE(cluster.network.run_until([&] { return made.contains(long_one); }));

    for (const auto& [id, tokens] : before) {
      EXPECT_GE(made[id].size() - tokens.size(), kLongPrompt / kMostPositionsForEachToken);
    }
    EXPECT_LE(cluster.control().longest_pause, 2 * usual_pause);
  }
}

}  // namespace
}  // namespace moehub
