#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

// As when `speed` is overstated, so that admission lets in more prompts than get a turn in time.
TEST(SlowWorkers, APromptBehindAnotherHubsPromptsIsSaidToBeInLineWhileTheyGetDone) {
  EngineCluster cluster(Layout{LayoutKind::kSpans, {{0, 8}}, {}}, 1, 1);
  cluster.network.turn_time = 100 * kMillisecond;
  for (int prompt = 0; prompt < 80; ++prompt)
    cluster.start(cluster.random_generation(128, 1), 0, EngineCluster::kOtherHub);
  cluster.network.run_for(kSecond);
  const StreamId last = cluster.start(cluster.random_generation(128, 1));
  const Micros began = cluster.network.now();
  Micros told_at = began;
  cluster.network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<StreamsInLine>([&](const StreamsInLine& in_line) {
      if (std::ranges::count(in_line.ids, last) > 0) told_at = cluster.network.now();
    });
  };
  ASSERT_TRUE(cluster.network.run_until([&] { return cluster.control().made.contains(last); }, 60 * kSecond));
  EXPECT_GT(cluster.network.now() - began, 5 * kSecond);
  EXPECT_LT(cluster.network.now() - told_at, 2 * kSecond);
}

}  // namespace
}  // namespace moehub
