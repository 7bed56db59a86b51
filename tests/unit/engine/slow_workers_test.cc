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

constexpr NodeId kLaggard = EngineCluster::kFirstWorker;
constexpr LinkDelay kUsualDelay{6 * kMillisecond, kMillisecond};

void delay_links_of_laggard(EngineCluster& cluster, Micros lag, NodeId laggard = kLaggard) {
  for (NodeId other = EngineCluster::kHub; other < kLaggard + 4; ++other) {
    if (other == laggard) continue;
    cluster.network.set_delay(laggard, other, {lag, kMillisecond});
    cluster.network.set_delay(other, laggard, {lag, kMillisecond});
  }
}

int batches_sent_to_laggard(EngineCluster& cluster, Micros duration) {
  int batches = 0;
  cluster.network.on_send = [&](Address to, const Envelope& envelope) {
    batches += to.node() == kLaggard && envelope.kind == StepBatch::kKind;
  };
  cluster.network.run_for(duration);
  cluster.network.on_send = nullptr;
  return batches;
}

TEST(SlowWorkers, OneWhoseLinksLagGetsNoStreamsBackUntilTheyAreQuickAgain) {
  for (const Micros lag : {300 * kMillisecond, 900 * kMillisecond}) {
    SCOPED_TRACE(lag);
    EngineCluster cluster(EngineCluster::spans_layout(), 4, 2);
    cluster.network.set_delay(kUsualDelay);
    cluster.start_many(12, 10, 350);
    ASSERT_TRUE(cluster.run_to_token(20));
    delay_links_of_laggard(cluster, lag);
    cluster.network.run_for(3 * lag);

    cluster.control().longest_pause = 0;
    EXPECT_EQ(batches_sent_to_laggard(cluster, 3 * kSecond), 0);
    EXPECT_LT(cluster.control().longest_pause, 100 * kMillisecond);

    cluster.network.set_delay(kUsualDelay);
    cluster.start_many(4, 10, 100);
    EXPECT_GT(batches_sent_to_laggard(cluster, lag + kSecond), 0);
    cluster.expect_reference_answers();
  }
}

TEST(SlowWorkers, OneWhoseLinksLagTakesOverWhenTheQuickHolderFreezes) {
  EngineCluster cluster(EngineCluster::spans_layout(), 4, 2);
  cluster.network.set_delay(kUsualDelay);
  cluster.start_many(4, 10, 120);
  ASSERT_TRUE(cluster.run_to_token(20));
  delay_links_of_laggard(cluster, 300 * kMillisecond);
  ASSERT_TRUE(cluster.run_to_token(100));
  cluster.network.pause(kLaggard + 1);
  cluster.expect_reference_answers();
}

void start_streams_then_delay_both_holders(EngineCluster& cluster, Micros lag) {
  cluster.network.set_delay(kUsualDelay);
  cluster.start_many(3, 10, 150);
  ASSERT_TRUE(cluster.run_to_token(20));
  for (const NodeId holder : {0, 1}) delay_links_of_laggard(cluster, lag, kLaggard + holder);
}

TEST(SlowWorkers, StreamsGoOnWhileEveryLiveHolderOfASpanLags) {
  for (const Micros lag : {450 * kMillisecond, 900 * kMillisecond}) {
    for (const bool one_dies : {false, true}) {
      SCOPED_TRACE(testing::Message() << lag << " us, one dies: " << one_dies);
      EngineCluster cluster(EngineCluster::spans_layout(), 4, 2);
      start_streams_then_delay_both_holders(cluster, lag);
      if (one_dies) cluster.kill(kLaggard + 1);
      ASSERT_TRUE(cluster.run_to_token(40));
      // A move and a step each cross the slow links twice.
      EXPECT_LT(cluster.control().longest_pause, 5 * lag);
      cluster.network.set_delay(kUsualDelay);
      cluster.expect_reference_answers();
    }
  }
}

TEST(SlowWorkers, StreamsLeaveAHolderThatStillLagsOnceTheOtherIsQuickAgain) {
  constexpr Micros kLag = 900 * kMillisecond;
  EngineCluster cluster(EngineCluster::spans_layout(), 4, 2);
  start_streams_then_delay_both_holders(cluster, kLag);
  ASSERT_TRUE(cluster.run_to_token(40));
  cluster.network.set_delay(kUsualDelay);
  delay_links_of_laggard(cluster, kLag);
  const Micros healed_at = cluster.network.now();
  ASSERT_TRUE(cluster.run_to_token(150));
  EXPECT_LT(cluster.network.now() - healed_at, 10 * kSecond);
  cluster.expect_reference_answers();
}

TEST(SlowWorkers, StreamsGoOnWhileEveryHolderOfASpanLagsBySeconds) {
  EngineCluster cluster(EngineCluster::spans_layout(), 4, 2);
  start_streams_then_delay_both_holders(cluster, 2500 * kMillisecond);
  EXPECT_TRUE(cluster.run_to_token(25));
  EXPECT_LT(cluster.control().longest_pause, Settings().stall_timeout);
  cluster.network.set_delay(kUsualDelay);
  cluster.expect_reference_answers();
}

TEST(SlowWorkers, OneWhoseLinksLagHoldsUpNoStreamWithItsExperts) {
  EngineCluster cluster(EngineCluster::mixed_layout(), 4, 2);
  cluster.network.set_delay(kUsualDelay);
  cluster.start_many(12, 10, 300);
  ASSERT_TRUE(cluster.run_to_token(10));
  delay_links_of_laggard(cluster, 300 * kMillisecond);
  cluster.network.run_for(3 * kSecond);

  cluster.control().longest_pause = 0;
  EXPECT_EQ(batches_sent_to_laggard(cluster, 15 * kSecond), 0);
  EXPECT_LT(cluster.control().longest_pause, 300 * kMillisecond);
}

}  // namespace
}  // namespace moehub
