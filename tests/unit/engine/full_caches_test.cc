#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kWorker = EngineCluster::kFirstWorker;
constexpr NodeId kOtherHub = EngineCluster::kOtherHub;

// Every worker holds the one span, and has room for kRoom of the requests.
class FullCaches : public testing::Test {
 protected:
  static constexpr uint32_t kRoom = 6;
  static constexpr uint32_t kPrompt = 600;
  static constexpr uint32_t kAnswer = 300;

  void make(uint32_t workers, Micros draw_time = 0) {
    cluster_.emplace(Layout{LayoutKind::kSpans, {{0, 8}}, {}}, workers, workers, 1, *find_preset("tiny"),
                     Settings{.checkpoint_disk_mib = 0});
    cluster().network.set_delay({20 * kMillisecond, 100});
    if (draw_time > 0) cluster().let_draws_take(draw_time);
    for (NodeId worker = kWorker; worker < kWorker + workers; ++worker) limit(worker);
  }
  void limit(NodeId worker) {
    cluster().holdings(worker).cache_capacity_bytes =
        kRoom * SpanCache::bytes_for(cluster().config(), 0, 8, kPrompt + kAnswer);
  }
  Generation generation() { return cluster().random_generation(kPrompt, kAnswer); }
  EngineCluster& cluster() { return *cluster_; }

 private:
  std::optional<EngineCluster> cluster_;
};

TEST_F(FullCaches, RequestsAtTwoHubsGetRoomOnlyForThemselvesAndTheirMirrors) {
  make(3, 40 * kMillisecond);
  for (NodeId request = 0; request < 20; ++request) cluster().request(generation(), 1 + request % 2);
  cluster().network.run_for(5 * kSecond);
  EXPECT_GE(cluster().started(), 3 * kRoom / 2 - 1);
  EXPECT_LE(cluster().started(), 3 * kRoom / 2);
  EXPECT_EQ(cluster().control().made.size() + cluster().control(kOtherHub).made.size(), cluster().started());
  EXPECT_EQ(cluster().control().report.waiting_streams + cluster().control(kOtherHub).report.waiting_streams,
            cluster().unsaved());
}

TEST_F(FullCaches, WaitingRequestsStartAsOthersEnd) {
  make(2);
  for (uint32_t request = 0; request < kRoom + 3; ++request) cluster().request(generation());
  ASSERT_TRUE(cluster().network.run_until([&] { return cluster().unsaved() == 0; }, 60 * kSecond));
  cluster().expect_reference_answers();
  EXPECT_EQ(cluster().control().report.waiting_streams, 0);
}

TEST_F(FullCaches, ALongRequestGetsItsTurnAmongEndlessShortOnes) {
  make(2);
  const auto ask_short_ones = [&](int count) {
    for (int request = 0; request < count; ++request) {
      cluster().request(cluster().random_generation(5, 10));
      cluster().network.run_for(200 * kMillisecond);
    }
  };
  ask_short_ones(5);
  for (const NodeId worker : {kWorker, kWorker + 1})
    cluster().holdings(worker).cache_capacity_bytes = SpanCache::bytes_for(cluster().config(), 0, 8, 700);
  const StreamId long_one = cluster().request(cluster().random_generation(690, 10));
  ask_short_ones(20);
  EXPECT_EQ(cluster().control().made[long_one].size(), 10);
}

// Each worker holds all eight spans. The long request needs most of its room, or more than all.
TEST(FullCachesOfManySpans, ALongRequestGetsItsTurnUnlessItCanNeverFit) {
  Layout layout{LayoutKind::kSpans, {}, {}};
  for (uint32_t layer = 0; layer < 8; ++layer) layout.spans.push_back({layer, 1});
  for (const uint32_t length : {2000, 4000}) {
    EngineCluster cluster(layout, 2, 2);
    cluster.network.set_delay({20 * kMillisecond, 100});
    for (const NodeId worker : {kWorker, kWorker + 1})
      cluster.holdings(worker).cache_capacity_bytes = SpanCache::bytes_for(cluster.config(), 0, 8, 2100);
    const auto ask_short_ones = [&](int count) {
      for (int request = 0; request < count; ++request) {
        cluster.request(cluster.random_generation(5, 10));
        cluster.network.run_for(400 * kMillisecond);
      }
    };
    ask_short_ones(5);
    const StreamId long_one = cluster.request(cluster.random_generation(5, length));
    ask_short_ones(15);
    EXPECT_EQ(cluster.control().made.contains(long_one), length == 2000);
    if (length == 4000) {
      EXPECT_EQ(cluster.started(), 20);
    }
  }
}

TEST_F(FullCaches, ARequestThatCanNeverFitIsToldAtOnce) {
  make(2);
  cluster().request(cluster().random_generation(10, 30'000));
  cluster().network.run_for(100 * kMillisecond);
  EXPECT_EQ(cluster().unsaved(), 0);
  EXPECT_EQ(cluster().started(), 0);
}

// A prompt of a block or more has an usher, which a hub awaits if it has never heard it: see NewLinks.
TEST_F(FullCaches, AFrozenWorkerDoesNotHoldUpARequest) {
  for (const NodeId frozen : {kWorker, kWorker + 1}) {
    for (const bool has_been_heard : {false, true}) {
      make(2);
      if (has_been_heard) cluster().request(cluster().random_generation(kPrompt, 1));
      cluster().network.run_for(has_been_heard ? 5 * kSecond : 0);
      cluster().network.pause(frozen);
      cluster().request(has_been_heard ? generation() : cluster().random_generation(kBlockRows, kAnswer));
      cluster().network.run_for(kSecond);
      EXPECT_EQ(cluster().control().made.size(), 1 + has_been_heard) << frozen;
    }
  }
}

TEST_F(FullCaches, MirrorsGiveWayToTheStreamsOfADeadWorker) {
  make(3, 40 * kMillisecond);
  for (uint32_t stream = 0; stream < 2 * kRoom; ++stream) cluster().start(generation());
  ASSERT_TRUE(cluster().run_to_token(10));
  cluster().kill(kWorker);
  cluster().expect_reference_answers();
  EXPECT_LT(cluster().control().longest_pause, 3 * kSecond);
}

TEST_F(FullCaches, AfterARestartTheRoomGoesToRunningStreamsBeforeRequests) {
  make(2, 40 * kMillisecond);
  for (uint32_t stream = 0; stream < kRoom; ++stream) cluster().request(generation());
  cluster().network.run_for(2 * kSecond);
  for (NodeId request = 0; request < 20; ++request) cluster().request(generation(), 1 + request % 2);
  cluster().network.run_for(kSecond);
  for (const NodeId worker : {kWorker, kWorker + 1}) cluster().kill(worker);
  cluster().network.run_for(500 * kMillisecond);
  for (const NodeId worker : {kWorker, kWorker + 1}) {
    cluster().boot(worker);
    limit(worker);
    cluster().publish_roster();
    cluster().network.run_for(150 * kMillisecond);
  }
  ASSERT_TRUE(cluster().run_to_token(kAnswer - 50));
  EXPECT_EQ(cluster().started(), kRoom);
  EXPECT_LT(cluster().control().longest_pause, 3 * kSecond);
}

}  // namespace
}  // namespace moehub
