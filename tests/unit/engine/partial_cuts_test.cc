#include "base/probe.h"
#include "engine/experts/merged_rosters.h"
#include "protocol/experts.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kHub = EngineCluster::kHub;
constexpr NodeId kOtherHub = EngineCluster::kOtherHub;
constexpr NodeId kWorker = EngineCluster::kFirstWorker;
constexpr uint32_t kWorkers = 4;

// From the workers whose bits are set in `side` to the others.
void split_workers(EngineCluster& cluster, uint32_t side, bool both_ways) {
  for (uint32_t from = 0; from < kWorkers; ++from) {
    for (uint32_t to = 0; to < kWorkers; ++to) {
      if ((side >> from & 1) == 0 || (side >> to & 1) == 1) continue;
      cluster.network.cut_one_way(kWorker + from, kWorker + to);
      if (both_ways) cluster.network.cut_one_way(kWorker + to, kWorker + from);
    }
  }
}

void cut_from_workers(EngineCluster& cluster, NodeId hub) {
  for (NodeId worker = kWorker; worker < kWorker + kWorkers; ++worker) cluster.network.cut(hub, worker);
}

TEST(PartialCuts, MixedStreamsGoOnAcrossAnyCutBetweenWorkers) {
  for (uint32_t trial = 4; trial < (1 << kWorkers) * 4 - 4; ++trial) {
    SCOPED_TRACE(trial);
    Layout layout = EngineCluster::mixed_layout();
    layout.in_step = (trial & 1) != 0;
    EngineCluster cluster(layout, kWorkers, 2, trial);
    cluster.start_many(3, 10, 40);
    ASSERT_TRUE(cluster.run_to_token(10));
    split_workers(cluster, trial / 4, (trial & 2) != 0);
    ASSERT_TRUE(cluster.run_to_token(20));
    cluster.start_many(1, 200, 3);
    cluster.expect_reference_answers();
    EXPECT_LT(cluster.control().longest_pause, 2 * kSecond);
  }
}

TEST(PartialCuts, ExpertCallsOutliveTheHubThatPassedThemOnAndGoDirectOnceTheCutHeals) {
  EngineCluster cluster(EngineCluster::mixed_layout(), kWorkers, 2);
  cluster.network.set_delay({3 * kMillisecond, 0});
  split_workers(cluster, 0b0011, true);
  cluster.start_many(2, 10, 200);
  ASSERT_TRUE(cluster.run_to_token(80));
  cluster.take_over(0);
  cluster.kill(kHub);
  ASSERT_TRUE(cluster.run_to_token(120, kOtherHub));
  cluster.network.heal();
  ASSERT_TRUE(cluster.run_to_token(170, kOtherHub));
  cluster.network.on_send = [](Address to, const Envelope& envelope) {
    const bool is_about_experts = envelope.kind >> 7 == ExpertCall::kKind >> 7;
    EXPECT_FALSE(is_about_experts && to.node() == kOtherHub);
  };
  cluster.expect_reference_answers(kOtherHub);
}

TEST(PartialCuts, ACoordinatorThatHearsNoHoldersDoesNotHoldUpTheOthersStreams) {
  EngineCluster cluster(EngineCluster::mixed_layout(), kWorkers, 2);
  cluster.start_many(3, 10, 40);
  ASSERT_TRUE(cluster.run_to_token(10));
  for (NodeId worker = kWorker; worker < kWorker + kWorkers; ++worker)
    cluster.network.lane(Address::of(kOtherHub)).send(Address::of(worker), Roster{});
  cluster.expect_reference_answers();
}

TEST(MergedRosters, ListAHolderUntilNoCoordinatorHasForASecond) {
  const Holder first{kWorker, 1, {0}};
  const Holder second{kWorker + 1, 2, {0}};
  const Holder second_leaving{kWorker + 1, 2, {}, {0}};
  using Holders = std::vector<Holder>;
  MergedRosters rosters;
  EXPECT_EQ(rosters.add(kOtherHub, {{first, second}}, 0).holders, (Holders{first, second}));
  EXPECT_EQ(rosters.add(kHub, {{second_leaving}}, kSecond).holders, (Holders{first, second_leaving}));
  EXPECT_EQ(rosters.add(kHub, {{second}}, kSecond + 1).holders, Holders{second});
}

TEST(PartialCuts, StreamsLeaveARunnerThatHasTheirOnlyCacheButCannotReachTheExperts) {
  EngineCluster cluster(EngineCluster::per_layer_layout(), kWorkers, 2);
  cluster.network.cut(kHub, kOtherHub);
  cluster.start_many(4, 100, 150);
  ASSERT_TRUE(cluster.run_to_token(80));
  cluster.network.reset_links(kHub, kOtherHub);
  cluster.network.heal();
  cut_from_workers(cluster, kHub);
  cluster.network.run_for(100 * kMillisecond);
  cluster.take_over(0);
  const Micros began = cluster.network.now();
  ASSERT_TRUE(cluster.run_to_token(100, kOtherHub));
  EXPECT_LT(cluster.network.now() - began, 3 * kSecond);
  cluster.expect_reference_answers(kOtherHub);
}

TEST(PartialCuts, APrefixDoesNotTieRequestsToARunnerThatCannotReachTheExperts) {
  EngineCluster cluster(EngineCluster::per_layer_layout(), kWorkers, 2);
  cluster.network.cut(kHub, kOtherHub);
  const Generation generation = cluster.random_generation(400, 5);
  const StreamId first = cluster.start(generation);
  cluster.expect_reference_answers();
  cluster.network.reset_links(kHub, kOtherHub);
  cluster.network.heal();
  cut_from_workers(cluster, kHub);
  cluster.control(kOtherHub).made[first] = cluster.control().made[first];
  cluster.network.run_for(500 * kMillisecond);
  for (int request = 0; request < 3; ++request) cluster.start(generation, 0, kOtherHub);
  cluster.expect_reference_answers(kOtherHub);
}

}  // namespace
}  // namespace moehub
