#include "protocol/steps.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kVictim = EngineCluster::kFirstWorker;
constexpr Micros kDelay = 5 * kMillisecond;

// With many streams on one worker, its p99 would otherwise become their median.
TEST(Engine, OneSlowReplyInAHundredCostsLittleAndIsBlamedOnItsWorker) {
  EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
  SimNetwork& network = cluster.network;
  cluster.start_many(12, 10, 520);
  ASSERT_TRUE(cluster.run_to_token(50));

  int tokens = 0;
  int replies = 0;
  int delays = 0;
  bool faulty = false;
  network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<TokensMade>(
        [&](const TokensMade& made) { tokens += static_cast<int>(made.tokens.size()); });
    if (!faulty || envelope.from.node() != kVictim || envelope.kind != StepBatch::kKind ||
        ++replies % 100 != 0)
      return;
    ++delays;
    network.after(0, [&] { network.pause(kVictim); });
    network.after(kDelay, [&] { network.resume(kVictim); });
  };
  const auto tokens_made_next = [&] {
    network.run_for(100 * kMillisecond);
    return std::exchange(tokens, 0);
  };
  const int healthy = tokens_made_next();
  faulty = true;
  const int delayed = tokens_made_next();
  faulty = false;
  EXPECT_GT(delays, 0);
  EXPECT_GT(delayed, healthy * 3 / 4);

  cluster.expect_reference_answers();
  const HubReport& report = cluster.control().report;
  EXPECT_EQ(report.replays, 0);
  EXPECT_LT(cluster.control().longest_pause, kDelay);
  EXPECT_EQ(std::ranges::max(report.runners, {}, &RunnerTimes::hedged_steps).node, kVictim);
}

}  // namespace
}  // namespace moehub
