#include "base/probe.h"
#include "model/span_cache.h"
#include "plan/cost_model.h"
#include "protocol/steps.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kWorker = EngineCluster::kFirstWorker;

class EveryLayout : public testing::TestWithParam<Layout> {};

INSTANTIATE_TEST_SUITE_P(Engine, EveryLayout,
                         testing::Values(EngineCluster::spans_layout(), EngineCluster::per_layer_layout(),
                                         EngineCluster::mixed_layout()));

TEST_P(EveryLayout, MatchesTheReferenceForAnyWorkerCountBatchMixAndInstructionSet) {
  for (const Isa isa : supported_isas()) {
    force_isa(isa);
    for (const uint32_t workers : {1U, 3U, 7U}) {
      EngineCluster cluster(GetParam(), workers, std::min(workers, 2U), workers);
      cluster.network.turn_time = 30 * workers;
      cluster.start_many(1 + workers, 400, 20);
      ASSERT_TRUE(cluster.run_to_token(5));
      cluster.start_many(3, 100, 12);
      cluster.expect_reference_answers();
      EXPECT_EQ(cluster.holdings(kWorker).cache_leased_bytes, 0);
    }
  }
}

TEST_P(EveryLayout, DeathsInARowCostNoReplay) {
  EngineCluster cluster(GetParam(), 6, 3);
  cluster.start_many(6, 600, 260);
  for (uint32_t death = 0; death < 4; ++death) {
    ASSERT_TRUE(cluster.run_to_token(20 + death * 60));
    if (death > 0) cluster.boot(kWorker + death - 1);
    cluster.kill(kWorker + death);
  }
  cluster.expect_reference_answers();
  EXPECT_EQ(cluster.control().report.replays, 0);
  EXPECT_LT(cluster.control().longest_pause, 25 * kMillisecond);
}

TEST_P(EveryLayout, AFrozenWorkerIsCoveredAndItsLateRepliesChangeNothing) {
  EngineCluster cluster(GetParam(), 6, 3);
  cluster.start_many(6, 200, 450);
  ASSERT_TRUE(cluster.run_to_token(30));
  cluster.network.pause(kWorker + 1);
  ASSERT_TRUE(cluster.run_to_token(400));
  cluster.network.resume(kWorker + 1);
  cluster.expect_reference_answers();
  EXPECT_LT(cluster.control().longest_pause, 25 * kMillisecond);
}

TEST_P(EveryLayout, StreamsPauseWithoutAHolderAndGoOnWhenOneReturns) {
  EngineCluster cluster(GetParam(), 4, 2);
  cluster.start_many(8, 500, 60);
  ASSERT_TRUE(cluster.run_to_token(10));
  for (NodeId worker = kWorker; worker < kWorker + 4; ++worker) cluster.kill(worker);
  EXPECT_FALSE(cluster.run_to_token(60));
  for (NodeId worker = kWorker; worker < kWorker + 4; ++worker) cluster.boot(worker);
  cluster.publish_roster();
  cluster.expect_reference_answers();
}

TEST_P(EveryLayout, ANewDriverStepsBackInTheOldOnesCaches) {
  EngineCluster cluster(GetParam(), 6, 3);
  cluster.start_many(5, 700, 150);
  ASSERT_TRUE(cluster.run_to_token(80));
  cluster.take_over(kRunAhead);
  cluster.kill(EngineCluster::kHub);
  cluster.expect_reference_answers(EngineCluster::kOtherHub);
  EXPECT_EQ(cluster.control(EngineCluster::kOtherHub).report.replays, 0);
}

TEST(Engine, ALongPassThroughLargeExpertsIsNotRepeatedByTheStandby) {
  ModelConfig model = *find_preset("tiny");
  model.hidden = 256;
  model.expert_width = 1536;
  ASSERT_TRUE(has_large_experts(model));
  EngineCluster cluster(EngineCluster::per_layer_layout(), 3, 2, 1, model);
  cluster.network.set_delay({2 * kMillisecond, 0});
  const auto hedged_before = probe_counts()["engine.step_hedged"];
  cluster.start_many(2, 2, 4);
  cluster.expect_reference_answers();
  EXPECT_EQ(probe_counts()["engine.step_hedged"], hedged_before);
}

TEST(Engine, APromptReportsEachPieceAndDecodingReportsNone) {
  EngineCluster cluster(EngineCluster::spans_layout(), 4, 2);
  std::vector<uint32_t> ends;
  cluster.network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<RowsComputed>([&](const RowsComputed& rows) { ends.push_back(rows.end); });
  };
  cluster.start(cluster.random_generation(400, 20));
  cluster.expect_reference_answers();
  EXPECT_EQ(ends, (std::vector<uint32_t>{128, 256, 384}));
}

TEST(Engine, TheOlderOfTwoDriversGivesWay) {
  EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
  cluster.start_many(4, 100, 200);
  ASSERT_TRUE(cluster.run_to_token(20));
  cluster.take_over(3);
  cluster.expect_reference_answers(EngineCluster::kOtherHub);
  EXPECT_EQ(cluster.control().superseded, 4);
}

TEST(Engine, ADriverFarBehindTheCachesReplaysUnlessBlocksAreKept) {
  for (const uint32_t kept_mib : {0, 100}) {
    Settings settings{.checkpoint_disk_mib = 0};
    settings.prefix_memory_mib = kept_mib;
    EngineCluster cluster(EngineCluster::spans_layout(), 4, 2, 1, *find_preset("tiny"), settings);
    cluster.start(cluster.random_generation(300, 400));
    ASSERT_TRUE(cluster.run_to_token(350));
    cluster.take_over(300);
    cluster.expect_reference_answers(EngineCluster::kOtherHub);
    EXPECT_EQ(cluster.control(EngineCluster::kOtherHub).report.replays, kept_mib == 0);
  }
}

TEST(Engine, ALeavingWorkerIsEmptiedWithoutAPause) {
  EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
  cluster.start_many(9, 400, 200);
  ASSERT_TRUE(cluster.run_to_token(10));
  ASSERT_GT(cluster.holdings(kWorker).parts[0].streams, 0);
  cluster.publish_roster(kWorker);
  ASSERT_TRUE(cluster.run_to_token(60));
  EXPECT_EQ(cluster.holdings(kWorker).parts[0].streams, 0);
  cluster.expect_reference_answers();
  EXPECT_LT(cluster.control().longest_pause, 5 * kMillisecond);
}

TEST(Engine, ADrainingWorkerSoonFreesTheCachesOfADeadDriver) {
  EngineCluster cluster(EngineCluster::spans_layout(), 4, 2);
  cluster.start_many(3, 100, 200);
  ASSERT_TRUE(cluster.run_to_token(10));
  cluster.kill(EngineCluster::kHub);
  cluster.holdings(kWorker).draining = true;
  cluster.network.run_for(6 * kSecond);
  EXPECT_EQ(cluster.holdings(kWorker).parts[0].streams, 0);
  EXPECT_EQ(cluster.holdings(kWorker + 1).parts[0].streams, 3);
}

TEST(Engine, StreamsLeaveASlowWorkerAndReturnWhenItRecovers) {
  EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
  cluster.start_many(9, 10, 20000);
  ASSERT_TRUE(cluster.run_to_token(50));
  const auto steps_sent_during = [&](Micros duration) {
    int steps = 0;
    cluster.network.on_send = [&](Address to, const Envelope& envelope) {
      envelope.handle<StepBatch>(
          [&](const StepBatch& batch) { steps += to.node() == kWorker ? batch.steps.size() : 0; });
    };
    cluster.network.run_for(duration);
    cluster.network.on_send = nullptr;
    return steps;
  };
  const int healthy = steps_sent_during(200 * kMillisecond);
  for (NodeId peer = kWorker + 1; peer < kWorker + 6; ++peer)
    cluster.network.set_delay(kWorker, peer, {20'000, 0});
  cluster.network.run_for(500 * kMillisecond);
  // In every window, or the work would be flapping.
  for (int window = 0; window < 5; ++window) EXPECT_LT(steps_sent_during(200 * kMillisecond), healthy / 4);
  cluster.network.set_delay({});
  cluster.network.run_for(1500 * kMillisecond);
  for (int window = 0; window < 3; ++window) EXPECT_GT(steps_sent_during(200 * kMillisecond), healthy / 4);
}

TEST(Engine, StreamsWaitForCacheRoomAndAllFinish) {
  EngineCluster cluster(EngineCluster::spans_layout(), 4, 2);
  const uint64_t room = 2 * SpanCache::bytes_for(cluster.config(), 3, 5, 120);
  for (NodeId worker = kWorker; worker < kWorker + 4; ++worker)
    cluster.holdings(worker).cache_capacity_bytes = room;
  for (int i = 0; i < 7; ++i) cluster.start(cluster.random_generation(100, 20));
  cluster.network.on_send = [&](Address, const Envelope&) {
    EXPECT_LE(cluster.holdings(kWorker + 2).cache_leased_bytes, room);
  };
  cluster.expect_reference_answers();
}

TEST(Engine, ALongRequestGetsItsTurnAmongEndlessShortOnes) {
  EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
  for (NodeId worker = kWorker; worker < kWorker + 6; ++worker)
    cluster.holdings(worker).cache_capacity_bytes = SpanCache::bytes_for(cluster.config(), 3, 5, 700);
  cluster.network.set_delay({3 * kMillisecond, 0});
  const auto run_short_ones = [&](int count) {
    for (int i = 0; i < count; ++i) {
      cluster.start(cluster.random_generation(5, 20));
      cluster.network.run_for(40 * kMillisecond);
    }
  };
  run_short_ones(10);
  const StreamId long_one = cluster.start(cluster.random_generation(690, 10));
  run_short_ones(75);
  EXPECT_EQ(cluster.control().made[long_one].size(), 10);
  cluster.expect_reference_answers();

  // No room stays promised, also on the runners that the long one did not use.
  const StreamId last = cluster.start(cluster.random_generation(5, 1));
  cluster.network.run_for(30 * kMillisecond);
  EXPECT_EQ(cluster.control().made[last].size(), 1);
}

TEST(Engine, StreamsGoOnAcrossAnyCutBetweenWorkersAndThenGoDirectAgain) {
  constexpr uint32_t kWorkers = 6;
  for (uint32_t side = 1; side < (1 << kWorkers) - 1; ++side) {
    SCOPED_TRACE(side);
    EngineCluster cluster(EngineCluster::spans_layout(), kWorkers, 3, side);
    // On the slower links, a standby that has lost its mirror gives up on a step before the primary's is
    // back.
    cluster.network.set_delay({side % 2 == 0 ? 15 * kMillisecond : kMillisecond, 200});
    cluster.start_many(3, 10, 25);
    // Long enough for the suspected links to be tried again twice.
    if (side == 7) cluster.start_many(1, 10, 1800);
    ASSERT_TRUE(cluster.run_to_token(10));
    for (uint32_t from = 0; from < kWorkers; ++from) {
      for (uint32_t to = 0; to < kWorkers; ++to) {
        if ((side >> from & 1) == 0 || (side >> to & 1) == 1) continue;
        cluster.network.cut_one_way(kWorker + from, kWorker + to);
        if (side % 3 != 0) cluster.network.cut_one_way(kWorker + to, kWorker + from);
      }
    }
    ASSERT_TRUE(cluster.run_to_token(20));
    cluster.start_many(1, 70, 3);
    cluster.expect_reference_answers();
    EXPECT_LT(cluster.control().longest_pause, 500 * kMillisecond);

    cluster.network.heal();
    cluster.network.run_for(61 * kSecond);
    cluster.network.on_send = [](Address to, const Envelope& envelope) {
      EXPECT_FALSE(envelope.kind == StepBatch::kKind && to.node() == EngineCluster::kHub);
    };
    cluster.start_many(4, 2, 2);
    ASSERT_TRUE(cluster.run_to_token(2));
  }
}

TEST(Engine, AStandbyCutFromItsPrimaryDoesNotHoldUpTheStream) {
  for (Micros onward = 10 * kMillisecond; onward < 80 * kMillisecond; onward += 3 * kMillisecond) {
    EngineCluster cluster(EngineCluster::spans_layout(), 4, 2);
    cluster.network.set_delay({3 * kMillisecond, 0});
    cluster.start_many(1, 20, 30);
    ASSERT_TRUE(cluster.run_to_token(5));
    // It comes back without the rows, and gives up on each step before the primary's result has arrived.
    cluster.kill(kWorker + 1);
    ASSERT_TRUE(cluster.run_to_token(10));
    cluster.network.cut(kWorker, kWorker + 1);
    cluster.boot(kWorker + 1);
    cluster.publish_roster();
    for (const NodeId next : {kWorker + 2, kWorker + 3})
      cluster.network.set_delay(kWorker, next, {onward, 0});
    cluster.expect_reference_answers();
    EXPECT_LT(cluster.control().longest_pause, onward + 20 * kMillisecond) << onward;
  }
}

TEST(Engine, StreamsThatEachGetPartOfTheRoomDoNotRetryInStep) {
  for (const int streams : {2, 200}) {
    EngineCluster cluster(EngineCluster::spans_layout(), 2, 2);
    cluster.network.set_delay({3 * kMillisecond, 0});
    for (const NodeId worker : {kWorker, kWorker + 1})
      cluster.holdings(worker).cache_capacity_bytes = SpanCache::bytes_for(cluster.config(), 0, 8, 12);
    for (int i = 0; i < streams; ++i) cluster.start(cluster.random_generation(10, 2));
    cluster.expect_reference_answers();
  }
}

TEST_P(EveryLayout, StepsThatQueueForSecondsLoseNoWork) {
  EngineCluster cluster(GetParam(), 4, 2);
  cluster.network.turn_time = 50 * kMillisecond;
  for (const NodeId node :
       {EngineCluster::kHub, EngineCluster::kOtherHub, kWorker, kWorker + 1, kWorker + 2, kWorker + 3})
    cluster.holdings(node).cache_capacity_bytes = 100 * SpanCache::bytes_for(cluster.config(), 3, 5, 300);
  auto before = probe_counts();
  for (int i = 0; i < 120; ++i) cluster.start(cluster.random_generation(290, 10));
  for (int minutes = 0; !cluster.run_to_token(10); ++minutes) ASSERT_LT(minutes, 10);
  auto after = probe_counts();
  EXPECT_GT(after["engine.no_cache_room"], before["engine.no_cache_room"]);
  EXPECT_EQ(after["engine.cache_abandoned"], before["engine.cache_abandoned"]);
  EXPECT_EQ(after["engine.started_afresh"], before["engine.started_afresh"]);
}

TEST(Engine, WaitingStreamsShareTheirWakeUps) {
  struct TurnCounter final : Actor {
    void on_message(const Envelope& /*envelope*/) override {}
    Micros poll() override {
      ++turns;
      return kNever;
    }
    int turns = 0;
  } counter;
  EngineCluster cluster(EngineCluster::spans_layout(), 2, 1);
  cluster.kill(kWorker);
  for (int i = 0; i < 1000; ++i) {
    cluster.start_many(1, 2, 2);
    cluster.network.run_for(100);
  }
  cluster.network.lane(Address::of(EngineCluster::kHub, kFirstHubLane)).add(counter);
  cluster.network.run_for(kSecond);
  EXPECT_LT(counter.turns, 1000);
}

TEST_P(EveryLayout, AFollowUpReusesItsOwnersRowsOnly) {
  EngineCluster cluster(GetParam(), 6, 3);
  Generation turn = cluster.random_generation(600, 70);
  const StreamId first = cluster.start(turn, 1);
  cluster.expect_reference_answers();
  for (const TokenMade& made : cluster.control().made[first]) turn.prompt.push_back(made.token);
  turn.prompt.insert(turn.prompt.end(), 30, 7);
  cluster.start(turn, 2);
  cluster.expect_reference_answers();
  EXPECT_EQ(cluster.control().report.reused_prompt_tokens, 0);
  cluster.start(turn, 1);
  cluster.expect_reference_answers();
  EXPECT_EQ(cluster.control().report.reused_prompt_tokens, 640);
}

TEST(Engine, ASystemPromptIsReusedFromItsSecondRequestOn) {
  EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
  const Generation shared = cluster.random_generation(400, 1);
  for (int request = 0; request < 4; ++request) {
    Generation generation = cluster.random_generation(300, 5);
    generation.prompt.insert(generation.prompt.begin(), shared.prompt.begin(), shared.prompt.end());
    cluster.start(generation);
    ASSERT_TRUE(cluster.run_to_token(5));
  }
  cluster.expect_reference_answers();
  EXPECT_EQ(cluster.control().report.reused_prompt_tokens, 3 * 384);
}

}  // namespace
}  // namespace moehub
