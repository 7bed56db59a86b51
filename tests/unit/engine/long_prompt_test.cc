#include "protocol/steps.h"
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

// Kills the last span's primary once `position` has been sent and the first span has run as far ahead as it
// may. Returns the earliest position that is sent afterwards.
uint32_t position_after_a_death_at(uint32_t position, Micros one_way_delay = 150) {
  EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
  SimNetwork& network = cluster.network;
  network.set_delay({.least = one_way_delay});
  Step latest;
  uint32_t earliest = UINT32_MAX;
  network.on_send = [&](Address, const Envelope& envelope) {
    if (envelope.from.node() == EngineCluster::kHub && envelope.read(latest))
      earliest = std::min(earliest, latest.position);
  };
  cluster.start(cluster.random_generation(position + 400, 4));
  EXPECT_TRUE(network.run_until([&] { return latest.position >= position; }));
  const Hop last = latest.route.back();
  for (const Address runner : {last.primary, last.standby}) network.pause(runner.node());
  network.run_for(3 * one_way_delay + 5 * kMillisecond);
  earliest = UINT32_MAX;
  cluster.kill(last.primary.node());
  network.resume(last.standby.node());
  cluster.expect_reference_answers();
  return earliest;
}

TEST(Engine, ADeathEarlyInAPromptStartsItAgain) { EXPECT_EQ(position_after_a_death_at(600), 0); }

TEST(Engine, ADeathLateInAPromptRepeatsLittleOfIt) {
  constexpr uint32_t kPosition = 2300;
  EXPECT_NEAR(position_after_a_death_at(kPosition), kPosition, kRingSlack);
}

TEST(Engine, ADeathRepeatsLittleOfAPromptThatHasBeenSlow) {
  constexpr uint32_t kPosition = 1800;
  EXPECT_NEAR(position_after_a_death_at(kPosition, 80 * kMillisecond), kPosition, kRingSlack);
}

}  // namespace
}  // namespace moehub
