#include <set>

#include "base/probe.h"
#include "protocol/experts.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kFirst = EngineCluster::kFirstWorker;
constexpr uint32_t kWorkers = 6;
// Each has a copy of every part, and the others have the second.
const std::set<NodeId> kOneSite{kFirst, kFirst + 2, kFirst + 4};
constexpr LinkDelay kUsual{kMillisecond, 100};

Layout in_step_layout() {
  Layout layout = EngineCluster::mixed_layout();
  layout.spans = {{0, 8}};
  layout.in_step = true;
  return layout;
}

uint64_t count_of(const std::string& probe) { return probe_counts()[probe]; }

class LaggingLinks : public testing::TestWithParam<Layout> {
 protected:
  LaggingLinks() : cluster_(GetParam(), kWorkers, 2) {}

  void SetUp() override {
    network_.set_delay(kUsual);
    cluster_.start_many(6, 10, 2000);
    network_.run_for(kSecond / 2);
    usual_pause_ = longest_pause_in(kSecond / 4);
  }

  void move_away(const std::set<NodeId>& far, Micros lag) {
    for (const NodeId one : far) {
      for (NodeId other = EngineCluster::kHub; other < kFirst + kWorkers; ++other) {
        if (far.contains(other)) continue;
        network_.set_delay(one, other, {kUsual.least + lag, kUsual.jitter});
        network_.set_delay(other, one, {kUsual.least + lag, kUsual.jitter});
      }
    }
  }

  Micros longest_pause_in(Micros duration) {
    const auto before = cluster_.control().made;
    cluster_.control().longest_pause = 0;
    network_.run_for(duration);
    for (const auto& [id, tokens] : before) EXPECT_GT(cluster_.control().made[id].size(), tokens.size());
    return cluster_.control().longest_pause;
  }

  // Counts steps, and calls that have rows.
  void count_work_for(const std::set<NodeId>& nodes) {
    work_ = 0;
    network_.on_send = [this, nodes](Address to, const Envelope& envelope) {
      if (!nodes.contains(to.node())) return;
      work_ += envelope.kind == StepBatch::kKind;
      envelope.handle<ExpertCall>([&](const ExpertCall& call) { work_ += !call.choices.empty(); });
    };
  }

  EngineCluster cluster_;
  SimNetwork& network_ = cluster_.network;
  Micros usual_pause_ = 0;
  int work_ = 0;
};

TEST_P(LaggingLinks, WorkLeavesLaggardsWithinASecondAndReturnsWhenTheyRecover) {
  for (const Micros lag : {5 * kMillisecond, 50 * kMillisecond}) {
    SCOPED_TRACE(lag);
    move_away(kOneSite, lag);
    EXPECT_LT(longest_pause_in(kSecond), 400 * kMillisecond);
    count_work_for(kOneSite);
    EXPECT_LE(longest_pause_in(kSecond / 4), usual_pause_ * 5 / 4);
    EXPECT_EQ(work_, 0);

    network_.set_delay(kUsual);
    EXPECT_TRUE(network_.run_until([&] { return work_ > 0; }, 2 * kSecond));
  }
}

TEST_P(LaggingLinks, ALongLagPausesNoStreamForLong) {
  move_away(kOneSite, 500 * kMillisecond);
  EXPECT_LT(longest_pause_in(kSecond), 400 * kMillisecond);
  count_work_for(kOneSite);
  EXPECT_LE(longest_pause_in(kSecond), usual_pause_ * 5 / 4);
  EXPECT_EQ(work_, 0);
}

TEST_P(LaggingLinks, ALaggardStandsInForAFrozenHolder) {
  move_away(kOneSite, 5 * kMillisecond);
  network_.run_for(kSecond / 2);
  network_.pause(kFirst + 1);
  EXPECT_LT(longest_pause_in(kSecond), 400 * kMillisecond);
  EXPECT_LT(longest_pause_in(kSecond / 2), 200 * kMillisecond);
}

TEST(JitteryLinks, MakeNoLaggard) {
  const uint64_t before = count_of("delays.holder_lags");
  for (uint64_t seed = 1; seed <= 32 && count_of("delays.holder_lags") == before; ++seed) {
    EngineCluster cluster(EngineCluster::spans_layout(), kWorkers, 2, seed);
    cluster.network.set_delay(kUsual);
    cluster.start_many(6, 10, 2000);
    cluster.network.run_for(kSecond);
    cluster.network.set_delay({kMillisecond, 30 * kMillisecond});
    cluster.network.run_for(3 * kSecond);
  }
  EXPECT_EQ(count_of("delays.holder_lags"), before);
}

TEST_P(LaggingLinks, NobodyLagsWhenAllAreSlowAlikeOrBusy) {
  const uint64_t before = count_of("delays.holder_lags");
  for (const LinkDelay delay :
       {LinkDelay{20 * kMillisecond, kMillisecond}, kUsual, {kMillisecond, 30 * kMillisecond}, kUsual}) {
    network_.set_delay(delay);
    network_.run_for(delay.jitter == kUsual.jitter ? kSecond / 2 : 3 * kSecond);
  }
  for (int freeze = 0; freeze < 50; ++freeze) {
    network_.pause(kFirst);
    network_.run_for(20 * kMillisecond);
    network_.resume(kFirst);
    network_.run_for(100);
  }
  EXPECT_EQ(count_of("delays.holder_lags"), before);
}

INSTANTIATE_TEST_SUITE_P(Engine, LaggingLinks,
                         testing::Values(EngineCluster::spans_layout(), EngineCluster::per_layer_layout(),
                                         EngineCluster::mixed_layout(), in_step_layout()));

// It answers checks too quickly to count as silent, but each layer of a step there takes a slow round trip.
TEST(Engine, AStepThatIsUnderWayLeavesARunnerThatBeginsToLagALittle) {
  ModelConfig model = *find_preset("tiny");
  model.layers = 48;
  EngineCluster cluster({LayoutKind::kMixed, {{0, 48}}, {{0, 48, 0, 16}}}, 4, 2, 1, model);
  cluster.network.set_delay(kUsual);
  cluster.start_many(6, 10, 30);
  ASSERT_TRUE(cluster.run_to_token(15));
  for (NodeId other = EngineCluster::kHub; other < kFirst + 4; ++other) {
    if (other == kFirst) continue;
    cluster.network.set_delay(kFirst, other, {15 * kMillisecond});
    cluster.network.set_delay(other, kFirst, {15 * kMillisecond});
  }
  cluster.expect_reference_answers();
  EXPECT_LT(cluster.control().longest_pause, 400 * kMillisecond);
}

TEST(LaggingRunner, LosesEvenTheStreamsThatNoMirrorHasIfAReplayIsQuickerThanItsStep) {
  ModelConfig model = *find_preset("tiny");
  model.layers = 48;
  EngineCluster cluster({LayoutKind::kMixed, {{0, 48}}, {{0, 48, 0, 16}}}, 4, 2, 1, model);
  cluster.network.set_delay(kUsual);
  cluster.network.cut(kFirst, kFirst + 1);
  cluster.start_many(6, 200, 30);
  ASSERT_TRUE(cluster.run_to_token(15));
  for (NodeId other = EngineCluster::kHub; other < kFirst + 4; ++other) {
    if (other == kFirst) continue;
    cluster.network.set_delay(kFirst, other, {15 * kMillisecond});
    cluster.network.set_delay(other, kFirst, {15 * kMillisecond});
  }
  cluster.expect_reference_answers();
  const Micros step_at_the_laggard = model.layers * (30 * kMillisecond);
  EXPECT_LT(cluster.control().longest_pause, step_at_the_laggard / 2);
}

using OneSlowLink = LaggingLinks;

TEST_P(OneSlowLink, BetweenRunnersIsGoneRound) {
  for (const NodeId from : {kFirst, kFirst + 1}) network_.set_delay(from, kFirst + 2, {30 * kMillisecond});
  network_.run_for(kSecond);
  EXPECT_LE(longest_pause_in(kSecond / 2), 2 * usual_pause_ + 2 * kUsual.least);
}

INSTANTIATE_TEST_SUITE_P(Engine, OneSlowLink, testing::Values(EngineCluster::spans_layout()));

TEST(SlowLinksToOtherRunners, CostARunnerItsStreamsWithinASecondHoweverManyTheyAre) {
  constexpr uint32_t kCopies = 10;
  EngineCluster cluster(EngineCluster::spans_layout(), 2 * kCopies, kCopies);
  cluster.network.set_delay(kUsual);
  cluster.start_many(kCopies, 10, 2000);
  cluster.network.run_for(kSecond / 2);
  int batches = 0;
  cluster.network.on_send = [&](Address to, const Envelope& envelope) {
    batches += to.node() == kFirst && envelope.kind == StepBatch::kKind;
  };
  for (NodeId next = kFirst + kCopies; next < kFirst + 2 * kCopies; ++next)
    cluster.network.set_delay(kFirst, next, {20 * kMillisecond});
  cluster.network.run_for(kSecond);
  EXPECT_GT(std::exchange(batches, 0), 0);
  cluster.network.run_for(kSecond);
  EXPECT_EQ(batches, 0);
}

using FarExperts = LaggingLinks;

TEST_P(FarExperts, CostTheirRunnerEvenItsLastTrackUntilTheyAreNearAgain) {
  for (const NodeId from : {kFirst, kFirst + 1}) network_.set_delay(from, kFirst + 2, {30 * kMillisecond});
  cluster_.start_many(6, 10, 2000);
  network_.run_for(10 * kSecond);
  int slow_periods = 0;
  for (int period = 0; period < 40; ++period)
    slow_periods += longest_pause_in(kSecond / 4) > 2 * usual_pause_;
  EXPECT_EQ(slow_periods, 0);

  network_.set_delay(kUsual);
  int steps = 0;
  network_.on_send = [&](Address to, const Envelope& sent) {
    steps += to.node() == kFirst + 2 && sent.kind == StepBatch::kKind;
  };
  EXPECT_TRUE(network_.run_until([&] { return steps > 100; }, 5 * kSecond));
}

TEST_P(FarExperts, AreTriedWithMadeUpStepsThatEndAtTheHubAndLeaveNoCache) {
  for (const NodeId from : {kFirst + 4, kFirst + 5}) network_.set_delay(from, kFirst, {30 * kMillisecond});
  cluster_.start_many(6, 10, 2000);
  const uint64_t before = count_of("engine.runner_tried");
  const auto run_to_trial = [&](uint64_t count) {
    return network_.run_until([&] { return count_of("engine.runner_tried") >= before + count; },
                              20 * kSecond);
  };
  ASSERT_TRUE(run_to_trial(2));
  const auto caches = cluster_.holdings(kFirst).parts[0].streams;
  network_.on_send = [&](Address to, const Envelope& sent) {
    sent.handle<StepBatch>([&](const StepBatch& batch) {
      const bool is_users = cluster_.control().made.contains(batch.steps[0].id);
      work_ += is_users && to.node() == kFirst;
      EXPECT_TRUE(is_users || to.node() == kFirst || to == batch.hub);
    });
  };
  ASSERT_TRUE(run_to_trial(5));
  EXPECT_EQ(work_, 0);
  EXPECT_LE(cluster_.holdings(kFirst).parts[0].streams, caches);
  network_.set_delay(kUsual);
  EXPECT_TRUE(network_.run_until([&] { return work_ > 0; }, 5 * kSecond));
}

INSTANTIATE_TEST_SUITE_P(Engine, FarExperts, testing::Values(EngineCluster::mixed_layout()));

}  // namespace
}  // namespace moehub
