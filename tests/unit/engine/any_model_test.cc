// What the engine promises does not depend on the model's size.

#include "protocol/steps.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kWorker = EngineCluster::kFirstWorker;

ModelConfig with_large_experts() {
  ModelConfig model = *find_preset("tiny");
  model.experts = 4;
  model.hidden = 256;
  model.expert_width = 1536;
  return model;
}

TEST(AnyModel, ACutBetweenWorkersInMidPromptCostsUnderASecond) {
  EngineCluster cluster(EngineCluster::spans_layout(), 4, 2, 1, with_large_experts());
  cluster.start(cluster.random_generation(140, 2));
  cluster.network.run_for(500);
  for (const NodeId from : {kWorker, kWorker + 1}) {
    for (const NodeId to : {kWorker + 2, kWorker + 3}) cluster.network.cut(from, to);
  }
  const Micros cut_at = cluster.network.now();
  ASSERT_TRUE(cluster.run_to_token(1));
  EXPECT_GT(cluster.network.now() - cut_at, 100 * kMillisecond);
  EXPECT_LT(cluster.network.now() - cut_at, kSecond);
}

TEST(AnyModel, LargerPiecesSurviveADeathAndLeavePrefixes) {
  ModelConfig model = with_large_experts();
  model.layers = 2;
  model.experts = 17;
  model.experts_per_token = 1;
  ASSERT_EQ(prompt_rows_in_a_pass(model), 256);
  EngineCluster cluster({LayoutKind::kSpans, {{0, 1}, {1, 1}}, {}}, 4, 2, 1, model);
  StepBatch latest;
  cluster.network.on_send = [&](Address, const Envelope& envelope) {
    if (envelope.from.node() == EngineCluster::kHub) std::ignore = envelope.read(latest);
  };
  const Generation generation = cluster.random_generation(700, 2);
  cluster.start(generation);
  ASSERT_TRUE(cluster.network.run_until([&] { return !latest.route.empty(); }));
  const NodeId victim = latest.route[1].primary.node();
  ASSERT_TRUE(cluster.network.run_until([&] { return cluster.holdings(victim).parts[1].rows > 0; }));
  EXPECT_EQ(cluster.holdings(victim).parts[1].rows % 256, 0);
  cluster.kill(victim);
  cluster.expect_reference_answers();
  cluster.start(generation);
  cluster.expect_reference_answers();
  cluster.network.run_for(kSecond);
  EXPECT_EQ(cluster.control().report.reused_prompt_tokens, 640);
}

TEST(AnyModel, ADeadDriversCachesGoAfterAMinuteOrSoonerIfRoomIsShort) {
  for (const bool is_short : {false, true}) {
    EngineCluster cluster(EngineCluster::spans_layout(), 2, 1, 1, with_large_experts());
    const Generation generation = cluster.random_generation(3, 30);
    cluster.start(generation);
    ASSERT_TRUE(cluster.run_to_token(2));
    cluster.kill(EngineCluster::kHub);
    Holdings& holdings = cluster.holdings(kWorker);
    if (is_short) {
      holdings.cache_capacity_bytes = holdings.cache_leased_bytes;
      cluster.boot(EngineCluster::kHub);
      cluster.publish_roster();
      const StreamId next = cluster.start(generation);
      EXPECT_TRUE(
          cluster.network.run_until([&] { return cluster.control().made.contains(next); }, 7 * kSecond));
    } else {
      cluster.network.run_for(61 * kSecond);
      EXPECT_EQ(holdings.cache_leased_bytes, 0);
    }
  }
}

// The simulated network refuses a message that is too large, as a real link does.
TEST(AnyModel, RowsTooLargeForOneMessageAreMirroredInSeveral) {
  ModelConfig model = *find_preset("tiny");
  model.layers = 64;
  model.experts = 2;
  model.query_heads = model.kv_heads = 32;
  model.head_size = 64;
  ASSERT_GT(100 * SpanCache(model, 0, 64, 1).row_bytes(true), kMaxMessageBytes);
  EngineCluster cluster({LayoutKind::kSpans, {{0, 64}}, {}}, 2, 2, 1, model);
  cluster.let_draws_take(2 * LinkDelay{}.least);
  cluster.start(cluster.random_generation(100, 200));
  ASSERT_TRUE(cluster.run_to_token(150));
  const NodeId primary = kWorker + (cluster.holdings(kWorker).parts[0].rows == 0);
  cluster.kill(primary);
  ASSERT_TRUE(cluster.run_to_token(160));
  EXPECT_LT(cluster.holdings(2 * kWorker + 1 - primary).parts[0].rows, 60);
}

TEST(AnyModel, AnAnswerThatEndsEarlyKeepsOnlyTheRowsThatItUsed) {
  EngineCluster cluster(EngineCluster::spans_layout(), 2, 1);
  for (const NodeId worker : {kWorker, kWorker + 1})
    cluster.holdings(worker).cache_capacity_bytes =
        SpanCache::bytes_for(cluster.config(), 3, 5, 32'000) * 3 / 2;
  Generation earlier = cluster.random_generation(300, 1);
  cluster.start(earlier);
  ASSERT_TRUE(cluster.run_to_token(1));
  const StreamId short_answer = cluster.start(cluster.random_generation(100, 31'000));
  ASSERT_TRUE(cluster.run_to_token(40));
  cluster.network.lane(Address::of(EngineCluster::kHub))
      .send(Address::of(EngineCluster::kHub, kFirstHubLane), StopStream{short_answer});
  cluster.network.run_for(kSecond);
  cluster.start(earlier);
  cluster.network.run_for(kSecond);
  EXPECT_EQ(cluster.control().report.reused_prompt_tokens, 256);
}

}  // namespace
}  // namespace moehub
