// With large experts, runners tell their pace and hubs route by it.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/hub/route_table.h"
#include "engine/hub/runner_watch.h"
#include "engine_cluster.h"
#include "model/presets.h"
#include "plan/cost_model.h"

namespace moehub {
namespace {

using testing::ElementsAre;

// One span on workers 10, 11 and 12.
class PacedRoutes : public testing::Test {
 protected:
  PacedRoutes() { routes_.on_roster({{{10, 10, {0}}, {11, 11, {0}}, {12, 12, {0}}}}); }

  void tell_paces(const std::vector<uint32_t>& paces) {
    for (NodeId node = 10; const uint32_t pace : paces) routes_.set_pace(Address::of(node++), {pace});
  }
  std::vector<int> streams_of_24() {
    std::vector<int> streams(3);
    for (int stream = 0; stream < 24; ++stream)
      ++streams[routes_.wanted(routes_.join())[0].primary.node() - 10];
    return streams;
  }

  const ModelConfig model_ = *find_preset("full");
  const Layout layout_{LayoutKind::kSpans, {{0, 48}}, {}};
  const Settings settings_;
  SimNetwork network_;
  SimLane& lane_ = network_.lane(Address::of(1, kFirstHubLane));
  LinkDelays delays_{lane_, lane_};
  RouteTable routes_{{model_, layout_, settings_, lane_, lane_, delays_}};
};

TEST_F(PacedRoutes, SharesAreEqualUntilAllHaveTold) {
  tell_paces({100, 200});
  EXPECT_THAT(streams_of_24(), ElementsAre(8, 8, 8));
}

TEST_F(PacedRoutes, SharesFollowThePacesAtOnce) {
  tell_paces({100, 200, 100});
  EXPECT_THAT(streams_of_24(), ElementsAre(10, 4, 10));
}

TEST_F(PacedRoutes, TheSlowestKeepsATrack) {
  tell_paces({100, 100, 100'000});
  EXPECT_EQ(streams_of_24()[2], 1);
}

TEST_F(PacedRoutes, ALonePromptTakesTheQuickestFitHolderUnlessAnyIsBusy) {
  tell_paces({300, 200, 100});
  EXPECT_EQ(routes_.quickest(0)[0].primary.node(), 12);
  EXPECT_EQ(routes_.quickest(0)[0].mirrors[0], routes_.wanted(0)[0].primary);
  routes_.set_standing(Address::of(12), RouteTable::Standing::kSilent);
  EXPECT_EQ(routes_.quickest(0)[0].primary.node(), 11);
  routes_.set_pace(Address::of(11), {200, true});
  EXPECT_EQ(routes_.quickest(0), routes_.wanted(0));
}

TEST_F(PacedRoutes, AnIdleHubWaitsOutAShortSilence) {
  RunnerWatch watch({model_, layout_, settings_, lane_, lane_, delays_}, routes_);
  watch.doubt(Address::of(10), 0, kSecond);
  watch.poll(5 * kMillisecond, kSecond + 50 * kMillisecond);
  EXPECT_EQ(routes_.standing(Address::of(10)), RouteTable::Standing::kSound);
  watch.poll(5 * kMillisecond, kSecond + 150 * kMillisecond);
  EXPECT_EQ(routes_.standing(Address::of(10)), RouteTable::Standing::kSilent);
}

TEST(LonePrompt, RunsOnTheQuickestHolderAndThenMovesToItsTrack) {
  ModelConfig model = *find_preset("tiny");
  model.layers = 1;
  model.experts = 2;
  model.experts_per_token = 1;
  model.hidden = 256;
  model.expert_width = 1408;
  ASSERT_TRUE(has_large_experts(model));
  const Layout layout{LayoutKind::kSpans, {{0, 1}}, {}};
  for (NodeId quickest = EngineCluster::kFirstWorker; quickest < EngineCluster::kFirstWorker + 3;
       ++quickest) {
    EngineCluster cluster(layout, 3, 3, 1, model);
    for (NodeId node = EngineCluster::kFirstWorker; node < EngineCluster::kFirstWorker + 3; ++node) {
      auto weights = *load_part(SyntheticWeights(model), layout, 0);
      weights->trial_expert_ns = node == quickest ? 100 : 110;
      cluster.holdings(node).parts[0].weights = weights;
    }
    const uint32_t length = prompt_rows_in_a_pass(model) + 9;
    cluster.start(cluster.random_generation(length, 4));
    cluster.expect_reference_answers();
    EXPECT_GE(cluster.holdings(quickest).parts[0].rows, length);
  }
}

}  // namespace
}  // namespace moehub
