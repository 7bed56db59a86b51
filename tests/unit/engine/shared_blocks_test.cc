// No prompt is computed twice, and room grows with the answer.

#include "base/probe.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kHub = EngineCluster::kHub;
constexpr NodeId kOtherHub = EngineCluster::kOtherHub;
constexpr NodeId kWorker = EngineCluster::kFirstWorker;

void stop(EngineCluster& cluster, const StreamId& id, NodeId hub) {
  cluster.network.lane(Address::of(hub)).send(Address::of(hub, kFirstHubLane), StopStream{id});
}

class SharedBlocks : public testing::TestWithParam<Layout> {
 protected:
  Generation question(uint32_t shared, uint32_t own) {
    Generation generation = cluster_.random_generation(own, 3);
    generation.prompt.insert(generation.prompt.begin(), document_.begin(), document_.begin() + shared);
    return generation;
  }
  uint64_t positions_computed() {
    cluster_.network.run_for(5 * kSecond);
    return cluster_.control().report.prompt_tokens + cluster_.control(kOtherHub).report.prompt_tokens;
  }
  void run_to_position(uint32_t position) {
    uint32_t end = 0;
    cluster_.network.on_send = [&](Address, const Envelope& envelope) {
      envelope.handle<RowsComputed>([&](const RowsComputed& rows) { end = rows.end; });
    };
    EXPECT_TRUE(cluster_.network.run_until([&] { return end >= position; }));
    cluster_.network.on_send = nullptr;
  }
  bool gets_a_token(const StreamId& id, Micros within) {
    return cluster_.network.run_until([&] { return cluster_.control().made.contains(id); }, within);
  }

  EngineCluster cluster_{GetParam(), 6, 3};
  const std::vector<Token> document_ = cluster_.random_generation(4000, 1).prompt;
};

INSTANTIATE_TEST_SUITE_P(Engine, SharedBlocks,
                         testing::Values(EngineCluster::spans_layout(), EngineCluster::per_layer_layout(),
                                         EngineCluster::mixed_layout()));

TEST_P(SharedBlocks, RequestsThatArriveTogetherComputeWhatTheyShareOnce) {
  for (int request = 0; request < 4; ++request) cluster_.request(question(1024, 30));
  EXPECT_EQ(positions_computed(), 1024 + 4 * 30);
  cluster_.expect_reference_answers();
}

TEST_P(SharedBlocks, SoDoThoseAtDifferentHubsAndTheirCountsAreTrue) {
  for (NodeId request = 0; request < 16; ++request)
    cluster_.request(question(request < 8 ? 2048 : 3072, 30), kHub + request % 2);
  EXPECT_EQ(positions_computed(), 3072 + 16 * 30);
  uint64_t cached = 0;
  for (const auto& [id, count] : cluster_.cached_tokens) cached += count;
  EXPECT_EQ(cached, 8 * 2048 + 7 * 3072);
}

TEST_P(SharedBlocks, APromptThatLeavesAnotherPartWayStartsThere) {
  cluster_.request(question(1500, 0));
  EXPECT_EQ(positions_computed(), 1500);
  const StreamId fork = cluster_.request(question(700, 50));
  EXPECT_EQ(positions_computed(), 1500 + 750 - 640);
  EXPECT_EQ(cluster_.cached_tokens.at(fork), 640);
  cluster_.expect_reference_answers();
}

TEST_P(SharedBlocks, ARetryGoesOnFromWhereTheAbandonedTryGot) {
  const Generation generation = question(4000, 0);
  for (const uint32_t position : {500, 1800}) {
    const StreamId id = cluster_.request(generation, kOtherHub);
    run_to_position(position);
    stop(cluster_, id, kOtherHub);
    cluster_.network.run_for(kSecond);
  }
  const StreamId last = cluster_.request(generation);
  EXPECT_TRUE(gets_a_token(last, kSecond));
  EXPECT_LE(positions_computed(), 4000);
}

TEST_P(SharedBlocks, OneThatWaitedTakesOverFromAStreamThatStopsOrWhoseHubDies) {
  cluster_.network.set_delay({5 * kMillisecond, 0});
  for (const OwnerId dies : {0, 1}) {
    const StreamId first = cluster_.request(question(4000, 1), kOtherHub, dies);
    run_to_position(128);
    const auto followed = probe_counts()["engine.followed_a_prompt"];
    const StreamId second = cluster_.request(question(4000, 1), kHub, dies);
    ASSERT_TRUE(
        cluster_.network.run_until([&] { return probe_counts()["engine.followed_a_prompt"] > followed; }));
    dies ? cluster_.kill(kOtherHub) : stop(cluster_, first, kOtherHub);
    const auto computed = [&] { return cluster_.control().report.prompt_tokens; };
    EXPECT_TRUE(cluster_.network.run_until([&, before = computed()] { return computed() > before; },
                                           kSecond + kSecond / 4));
    EXPECT_TRUE(gets_a_token(second, 10 * kSecond));
    cluster_.network.run_for(kSecond);
  }
}

TEST_P(SharedBlocks, NobodyWaitsLongForARequestThatHasRoomButNeverStarts) {
  cluster_.network.lane(Address::of(kOtherHub))
      .send(Address::of(kOtherHub, kFirstHubLane), FindRoom{{77, 77}, question(256, 1), 1});
  cluster_.network.run_for(kSecond / 4);
  const auto followed = probe_counts()["engine.followed_a_prompt"];
  EXPECT_TRUE(gets_a_token(cluster_.request(question(256, 1)), 2 * kSecond));
  EXPECT_GT(probe_counts()["engine.followed_a_prompt"], followed);
}

// A runner answers nothing while its links are being dialled, which takes long on a busy host.
TEST(NewLinks, RequestsWaitForAnUsherThatHasYetToAnswerTheirHub) {
  for (NodeId late = kWorker; late < kWorker + 6; ++late) {
    EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
    cluster.network.pause(late);
    const Generation generation = cluster.random_generation(1025, 3);
    for (NodeId request = 0; request < 4; ++request) cluster.request(generation, kHub + request % 2);
    cluster.network.run_for(3 * kSecond / 2);
    cluster.network.resume(late);
    cluster.network.run_for(5 * kSecond);
    EXPECT_EQ(cluster.control().report.prompt_tokens + cluster.control(kOtherHub).report.prompt_tokens,
              1024 + 4)
        << late;
  }
}

TEST(NewLinks, AFrozenUsherHoldsUpNoRequestOnceItHasAnswered) {
  for (NodeId frozen = kWorker; frozen < kWorker + 6; ++frozen) {
    EngineCluster cluster(EngineCluster::spans_layout(), 6, 3);
    cluster.request(cluster.random_generation(129, 3));
    cluster.network.run_for(kSecond);
    cluster.network.pause(frozen);
    const StreamId id = cluster.request(cluster.random_generation(1025, 3));
    EXPECT_TRUE(cluster.network.run_until([&] { return cluster.control().made.contains(id); }, kSecond / 4))
        << frozen;
  }
}

// Two workers hold the one span, each with room for two whole answers.
class GrowingRoom : public testing::Test {
 protected:
  static constexpr uint32_t kAnswer = 1000;

  static ModelConfig without_windows() {
    ModelConfig config = *find_preset("tiny");
    config.layers = 2;
    config.full_attention_period = 1;
    config.context_limit = 2048;
    return config;
  }
  GrowingRoom() {
    cluster_.let_draws_take(4 * kMillisecond);
    cluster_.network.set_delay({2 * kMillisecond, 100});
    for (const NodeId worker : {kWorker, kWorker + 1}) cluster_.holdings(worker).cache_capacity_bytes = room_;
  }

  EngineCluster cluster_{{LayoutKind::kSpans, {{0, 2}}, {}}, 2, 2, 1, without_windows()};
  const uint64_t room_ = 2 * SpanCache::bytes_for(cluster_.config(), 0, 2, 20 + kAnswer);
};

TEST_F(GrowingRoom, AllStartTheYoungestPauseWithKeepAlivesAndAllFinish) {
  std::vector<StreamId> ids;
  for (int request = 0; request < 7; ++request) {
    ids.push_back(cluster_.request(cluster_.random_generation(20, kAnswer)));
    cluster_.network.run_for(20 * kMillisecond);
  }
  EXPECT_EQ(cluster_.control().made.size(), 7);

  std::map<StreamId, Micros> heard_at;
  std::set<StreamId> paused;
  const auto hear = [&](const StreamId& id) {
    const Micros now = cluster_.network.now();
    EXPECT_LT(now - std::exchange(heard_at.try_emplace(id, now).first->second, now), 3 * kSecond / 2);
  };
  cluster_.network.on_send = [&](Address, const Envelope& envelope) {
    EXPECT_LE(cluster_.holdings(kWorker).cache_leased_bytes, room_);
    envelope.handle<TokensMade>([&](const TokensMade& made) {
      for (const TokenMade& token : made.tokens) hear(token.id);
    });
    envelope.handle<StreamsInLine>([&](const StreamsInLine& line) {
      for (const StreamId& id : line.ids) hear(*paused.insert(id).first);
    });
  };
  cluster_.expect_reference_answers();
  EXPECT_GT(cluster_.control().longest_pause, 3 * kSecond / 2);
  EXPECT_FALSE(paused.contains(ids[0]) || paused.contains(ids[1]));
}

TEST_F(GrowingRoom, ChoicesOfOnePromptNeedItsRoomOnce) {
  Generation generation = cluster_.random_generation(1030, 100);
  for (generation.sampling.seed = 0; generation.sampling.seed < 6; ++generation.sampling.seed)
    cluster_.request(generation);
  cluster_.network.run_for(200 * kMillisecond);
  EXPECT_EQ(cluster_.control().made.size(), 6);
  cluster_.expect_reference_answers();
}

}  // namespace
}  // namespace moehub
