#include "membership/conviction_book.h"

#include <gtest/gtest.h>

#include "protocol/groups.h"
#include "protocol/membership.h"
#include "support/cluster_configs.h"
#include "support/sim_network.h"

namespace moehub {
namespace {

constexpr Micros kYear = 365 * 86'400 * kSecond;

// Group 0 has c0 to c2 and w0 to w2, and group 1 has `far`.
class ConvictionBookTest : public testing::Test {
 protected:
  struct Node {
    ConvictionHost host;
    std::optional<ConvictionBook> book;
    bool knows_the_time = true;
    bool has_disk = true;
    bool is_stopped = false;
  };

  ConvictionBookTest() {
    add_node(config_, "far", Role::kCoordinator, 1);
    for (const NodeConfig& node : config_.nodes) start(node.name);
  }

  NodeId id_of(const std::string& name) const { return config_.find(name)->id(); }
  SimLane& lane_of(const std::string& name) { return network_.lane(Address::of(id_of(name))); }
  Micros true_wall() const { return SimNetwork::kWallAtStart + network_.now(); }
  CacheEra era_at(const std::string& name) { return CacheEra::after(nodes_.at(name).host.saved); }

  void start(const std::string& name) {
    Node& node = nodes_[name];
    node.host.save = [&node](const Convictions& kept) {
      if (node.has_disk) node.host.saved = kept.all;
      return node.has_disk;
    };
    node.host.stop = [&node](const Conviction&) { node.is_stopped = true; };
    const auto group_wall = [this, &node] {
      return node.knows_the_time ? std::optional(true_wall()) : std::nullopt;
    };
    SimLane& lane = lane_of(name);
    lane.add(node.book.emplace(config_, node.host, [] {}, lane, lane, network_.random()(), group_wall));
  }

  void send(const std::string& from, const std::string& to, const auto& message) {
    lane_of(from).send(lane_of(to).self(), message);
    network_.run_for(kSecond);
  }

  void convict(const std::string& worker) {
    send(worker, worker, Confession{"layer 1"});
    for (const char* caller : {"c0", "c1"}) send(caller, worker, RollCall{});
  }

  SimNetwork network_;
  ClusterConfig config_ = cluster_of(3);
  std::map<std::string, Node> nodes_;
};

TEST_F(ConvictionBookTest, AGroupThatWasAwayHearsOfItAndItsStreamsUntilThenAreDoubtedEverywhere) {
  convict("w0");
  network_.run_for(3600 * kSecond);
  EXPECT_EQ(era_at("far").number, 0);
  const Micros came_back = true_wall();
  send("far", "c0", Gossip{.wants_answer = true});
  send("c0", "far", Gossip{});
  send("c1", "c0", RollCall{});
  for (const char* name : {"far", "c0", "c1"}) {
    EXPECT_EQ(era_at(name).number, nodes_.at("c0").host.saved.at(0).boot | 1);
    EXPECT_GE(era_at(name).began_wall, came_back);
    EXPECT_LE(era_at(name).began_wall, true_wall());
  }
}

// One of the two has spoiled rows, whichever the operator stops.
TEST_F(ConvictionBookTest, EachDisputeBeginsAnEraEverywhereAndStopsNobody) {
  std::set<uint64_t> eras{0};
  for (const uint64_t sample : {100, 200}) {
    send("w0", "w0", Confession{"layer 1", id_of("w1"), sample});
    for (const char* caller : {"c0", "c1"}) send(caller, "w0", RollCall{});
    send("far", "c0", Gossip{.wants_answer = true});
    EXPECT_TRUE(eras.insert(era_at("far").number).second);
  }
  EXPECT_FALSE(nodes_.at("w0").is_stopped);
}

TEST_F(ConvictionBookTest, NoSingleClockDatesAnEra) {
  network_.set_wall_skew(id_of("w0"), kYear);
  network_.set_wall_skew(id_of("c0"), kYear);
  convict("w0");
  EXPECT_LE(era_at("c0").began_wall, true_wall());
}

TEST_F(ConvictionBookTest, EveryStreamIsDoubtedUntilTheGroupKnowsTheTimeAlsoAfterARestart) {
  nodes_.at("c0").knows_the_time = false;
  convict("w0");
  network_.crash(id_of("c0"));
  start("c0");
  send("c0", "c1", RollCall{});
  EXPECT_EQ(era_at("c0").began_wall, kNever);
  const Micros before = true_wall();
  nodes_.at("c0").knows_the_time = true;
  network_.run_for(kSecond);
  EXPECT_GE(era_at("c0").began_wall, before);
  EXPECT_LE(era_at("c0").began_wall, true_wall());
}

TEST_F(ConvictionBookTest, OnlyItsOwnGroupsMajorityLetsACoordinatorStop) {
  send("c0", "c0", Confession{"layer 1"});
  send("far", "c0", Gossip{.wants_answer = true});
  send("c0", "far", Gossip{});
  EXPECT_FALSE(nodes_.at("c0").is_stopped);
  send("c1", "c0", RollCall{});
  EXPECT_TRUE(nodes_.at("c0").is_stopped);
}

TEST_F(ConvictionBookTest, AFailedSaveIsRepeatedAndCountsOnlyOnceItSucceeds) {
  nodes_.at("c0").has_disk = false;
  convict("w0");
  EXPECT_FALSE(nodes_.at("w0").is_stopped);
  nodes_.at("c0").has_disk = true;
  network_.run_for(kSecond);
  EXPECT_EQ(era_at("c0").number, era_at("c1").number);
  send("c0", "w0", RollCall{});
  EXPECT_TRUE(nodes_.at("w0").is_stopped);
}

TEST_F(ConvictionBookTest, WorkersTellCoordinatorsThatHaveAllForgotten) {
  convict("w0");
  const uint64_t era = era_at("c0").number;
  send("c0", "w1", RollCall{.era = era});
  for (const char* name : {"c0", "c1", "c2"}) nodes_.at(name).host.saved.clear();
  for (const char* name : {"c0", "c1", "c2", "w1"}) {
    network_.crash(id_of(name));
    start(name);
  }
  const Micros came_back = true_wall();
  send("c2", "w1", RollCall{});
  EXPECT_EQ(era_at("c2").number, era);
  EXPECT_GE(era_at("c2").began_wall, came_back);

  network_.on_send = [](Address, const Envelope& envelope) { EXPECT_NE(envelope.kind, Convictions::kKind); };
  send("c2", "w1", RollCall{.era = era});
}

TEST_F(ConvictionBookTest, ANodeWhoseRollIsNoLongerCalledStillTellsItsCoordinators) {
  send("c0", "w0", RollCall{});
  send("w0", "w0", Confession{"layer 1"});
  network_.run_for(5 * kSecond);
  EXPECT_NE(era_at("c1").number, 0);
  EXPECT_TRUE(nodes_.at("w0").is_stopped);
}

// An outage is better than wrong tokens (journal/audits.md).
TEST_F(ConvictionBookTest, EveryWorkerThatIsProvedWrongStops) {
  std::set<uint64_t> eras{0};
  for (const char* worker : {"w0", "w1", "w2"}) {
    convict(worker);
    EXPECT_TRUE(nodes_.at(worker).is_stopped);
    EXPECT_TRUE(eras.insert(era_at("c0").number).second);
  }
}

}  // namespace
}  // namespace moehub
