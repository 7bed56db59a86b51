#include "base/probe.h"
#include "engine/tuning/model_tuning.h"
#include "protocol/scheduling.h"
#include "protocol/steps.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

// Arithmetic takes no simulated time, so a stream's pace is also counted against the prompt's positions.
void expect_pace_beside_a_long_prompt(const Layout& layout, float rows_away,
                                      uint32_t most_positions_for_each_token) {
  constexpr uint32_t kRunning = 50;
  constexpr uint32_t kLongPrompt = 6000;
  EngineCluster cluster(layout, 6, 3);
  Allowance allowance;
  allowance.rows_away[kLongPrompts] = rows_away;
  cluster.network.lane(Address::of(EngineCluster::kHub))
      .send(Address::of(EngineCluster::kHub, kFirstHubLane), allowance);
  cluster.start_many(kRunning, 10, 2000);
  ASSERT_TRUE(cluster.run_to_token(20));
  auto& made = cluster.control().made;
  const auto before = made;
  const Micros usual_pause = cluster.control().longest_pause;
  const Micros began = cluster.network.now();

  const StreamId long_one = cluster.start(cluster.random_generation(kLongPrompt, 1));
  const StreamId short_one = cluster.start(cluster.random_generation(10, 1));
  ASSERT_TRUE(cluster.network.run_until([&] { return made.contains(short_one); }));
  EXPECT_FALSE(made.contains(long_one));
  ASSERT_TRUE(cluster.network.run_until([&] { return made.contains(long_one); }));

  for (const auto& [id, tokens] : before) {
    EXPECT_GE(made[id].size() - tokens.size(), kLongPrompt / most_positions_for_each_token);
    EXPECT_GE(made[id].size() - tokens.size(), (cluster.network.now() - began) / usual_pause);
  }
  EXPECT_LE(cluster.control().longest_pause, 2 * usual_pause);
}

TEST(Engine, RunningStreamsKeepTheirPaceBesideALongPrompt) {
  // Through spans a whole window of the prompt can go round in the time of one step.
  expect_pace_beside_a_long_prompt(EngineCluster::spans_layout(), kUnlimitedRows, 512);
  expect_pace_beside_a_long_prompt(EngineCluster::per_layer_layout(), kUnlimitedRows, 256);
}

TEST(Engine, TheBrakeOnALongPromptGivesRunningStreamsMoreTurns) {
  expect_pace_beside_a_long_prompt(EngineCluster::spans_layout(), 128, 256);
}

TEST(Engine, LongPromptsTakeDifferentHolders) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EngineCluster cluster(EngineCluster::spans_layout(), 6, 3, seed);
    std::map<StreamId, StepBatch> latest;
    cluster.network.on_send = [&](Address, const Envelope& envelope) {
      envelope.handle<StepBatch>([&](const StepBatch& batch) { latest[batch.steps.front().id] = batch; });
    };
    const StreamId first = cluster.start(cluster.random_generation(3 * kLongContext, 2));
    ASSERT_TRUE(cluster.network.run_until(
        [&] { return latest.contains(first) && latest[first].steps.front().position > 2 * kLongContext; }));
    const Route taken = latest[first].route;
    // With a stream on each holder's tracks, the next may well be given one of the first's.
    cluster.start_many(2, 10, 100);
    const StreamId second = cluster.start(cluster.random_generation(2 * kLongContext + 1, 2));
    ASSERT_TRUE(cluster.network.run_until([&] { return latest.contains(second); }));
    for (PartId span = 0; span < taken.size(); ++span)
      EXPECT_NE(latest[second].route[span].primary, taken[span].primary);
    if (seed == 1) cluster.expect_reference_answers();
  }
}

// Kills a span's primary once the hub has `position` back and the spans before have run as far ahead as they
// may. Returns how many of the positions that had come back by then are sent again.
int64_t positions_repeated_after_a_death(PartId span, uint32_t position, Micros one_way_delay = 150) {
  EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
  SimNetwork& network = cluster.network;
  network.set_delay({.least = one_way_delay});
  StepBatch latest;
  int64_t earliest = INT32_MAX;
  int64_t back = 0;
  network.on_send = [&](Address, const Envelope& envelope) {
    if (envelope.from.node() == EngineCluster::kHub && envelope.read(latest))
      earliest = std::min<int64_t>(earliest, latest.steps.front().position);
    envelope.handle<RowsComputed>([&](const RowsComputed& rows) { back = rows.end; });
  };
  cluster.start(cluster.random_generation(position + 1500, 4));
  EXPECT_TRUE(network.run_until([&] { return back >= position; }));
  const NodeId victim = latest.route[span].primary.node();
  network.pause(victim);
  network.run_for(3 * one_way_delay + 5 * kMillisecond);
  earliest = INT32_MAX;
  const int64_t back_at_the_death = back;
  const auto restarts_before = probe_counts()["engine.cache_restarted"];
  cluster.kill(victim);
  cluster.expect_reference_answers();
  EXPECT_EQ(probe_counts()["engine.cache_restarted"], restarts_before);
  EXPECT_LT(earliest, position + 1500);
  return back_at_the_death - earliest;
}

TEST(Engine, ADeathAnywhereInAPromptRepeatsLittleOfIt) {
  for (const PartId span : {0, 1}) {
    for (const uint32_t position : {600, 2300})
      EXPECT_LE(positions_repeated_after_a_death(span, position), ring_slack(ModelConfig()));
  }
}

TEST(Engine, ADeathRepeatsLittleOfAPromptThatHasBeenSlow) {
  for (const PartId span : {0, 1})
    EXPECT_LE(positions_repeated_after_a_death(span, 1800, 80 * kMillisecond), ring_slack(ModelConfig()));
}

}  // namespace
}  // namespace moehub
