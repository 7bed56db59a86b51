#include <gmock/gmock.h>

#include "base/probe.h"
#include "engine/convoy.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

using testing::ElementsAre;

// The first three hold one span, and the next three the other.
constexpr NodeId kWorker = EngineCluster::kFirstWorker;

class OneBusyCopy : public testing::Test {
 protected:
  // Those that compute anything while every stream goes on to `token`.
  std::vector<NodeId> busy_until(uint32_t token, const std::vector<NodeId>& live) {
    std::map<NodeId, uint64_t> before;
    for (const NodeId node : live) before[node] = rows_of(node);
    EXPECT_TRUE(cluster_.run_to_token(token));
    std::vector<NodeId> busy = live;
    std::erase_if(busy, [&](NodeId node) { return rows_of(node) == before[node]; });
    return busy;
  }

  uint64_t rows_of(NodeId node) {
    return cluster_.holdings(node).parts[0].rows + cluster_.holdings(node).parts[1].rows;
  }

  const std::vector<NodeId> all_{kWorker, kWorker + 1, kWorker + 2, kWorker + 3, kWorker + 4, kWorker + 5};
  EngineCluster cluster_{EngineCluster::spans_layout(), 6, 3, 1, *find_preset("tiny"), true};
};

TEST_F(OneBusyCopy, RunsEveryStreamAndTheNextCopyMirrorsThem) {
  cluster_.start_many(24, 400, 60);
  EXPECT_THAT(busy_until(10, all_), ElementsAre(kWorker, kWorker + 3));
  EXPECT_EQ(cluster_.holdings(kWorker + 1).parts[0].streams, cluster_.holdings(kWorker).parts[0].streams);
  EXPECT_EQ(cluster_.holdings(kWorker + 2).parts[0].streams, 0);
  cluster_.expect_reference_answers();
}

TEST_F(OneBusyCopy, HandsAllItsStreamsToOneSuccessorAndTakesThemBack) {
  cluster_.start_many(8, 100, 700);
  ASSERT_TRUE(cluster_.run_to_token(10));
  cluster_.kill(kWorker);
  EXPECT_THAT(busy_until(50, {all_.begin() + 1, all_.end()}), ElementsAre(kWorker + 1, kWorker + 3));
  cluster_.boot(kWorker);
  cluster_.publish_roster();
  ASSERT_TRUE(cluster_.run_to_token(500));
  EXPECT_THAT(busy_until(550, all_), ElementsAre(kWorker, kWorker + 3));
  cluster_.expect_reference_answers();
  EXPECT_EQ(cluster_.control().report.replays, 0);
  EXPECT_LT(cluster_.control().longest_pause, 25 * kMillisecond);
}

TEST_F(OneBusyCopy, IsCoveredWhileFrozen) {
  cluster_.start_many(6, 100, 120);
  ASSERT_TRUE(cluster_.run_to_token(10));
  cluster_.network.pause(kWorker + 3);
  EXPECT_THAT(busy_until(60, all_), ElementsAre(kWorker, kWorker + 4));
  cluster_.network.resume(kWorker + 3);
  cluster_.expect_reference_answers();
  EXPECT_LT(cluster_.control().longest_pause, 50 * kMillisecond);
}

TEST_F(OneBusyCopy, KeepsALongQueueOfPromptsToItself) {
  cluster_.network.turn_time = 1500;
  for (int i = 0; i < 300; ++i) {
    cluster_.start(cluster_.random_generation(500, 1));
    cluster_.network.run_for(kMillisecond);
  }
  ASSERT_TRUE(cluster_.run_to_token(1));
  EXPECT_EQ(rows_of(kWorker + 1), 0);
}

TEST_F(OneBusyCopy, LinesAConvoyUpBehindTheRunningOne) {
  const auto before = probe_counts()["engine.pass_lined_up"];
  cluster_.start_many(24, 100, 60);
  cluster_.expect_reference_answers();
  EXPECT_GT(probe_counts()["engine.pass_lined_up"], before);
}

TEST(Convoy, WaitsOnlyWhileItIsMuchTooSmall) {
  const Convoy convoy(400, 0, 5);
  EXPECT_EQ(convoy.rows(), 67);
  EXPECT_EQ(convoy.gathering_time(60), 0);
  EXPECT_GT(convoy.gathering_time(20), 0);
  EXPECT_GT(convoy.gathering_time(0), convoy.gathering_time(20));
  EXPECT_EQ(Convoy(1, 0, 5).gathering_time(0), 0);
  EXPECT_EQ(Convoy(100'000, 0, 5).rows(), kMostHeavyRows);
}

TEST(Convoy, FormsOnlyAtTheFirstSpan) {
  const Convoy convoy(400, 1, 5);
  EXPECT_FALSE(convoy.is_whole(20));
  EXPECT_EQ(convoy.gathering_time(20), 0);
  EXPECT_GT(convoy.gathering_time(0), 0);
}

}  // namespace
}  // namespace moehub
