#include "coordinator/hosting/row_seeker.h"

#include <gtest/gtest.h>

#include "support/sim_network.h"

namespace moehub {
namespace {

// Those of two documents differ after the first `shared`.
std::vector<BlockName> blocks_of(uint64_t document, size_t count, size_t shared = 0) {
  std::vector<BlockName> names;
  while (names.size() < count)
    names.push_back({(names.size() < shared ? 0 : document << 32) + names.size(), 1});
  return names;
}

// A group's control lane, and a hub that knows what the group has computed.
class Group final : public Actor {
 public:
  Group(SimNetwork& network, NodeId id)
      : control_(network.lane(Address::of(id))), hub_(network.lane(Address::of(id, kFirstHubLane))) {
    control_.add(*this);
  }

  void on_message(const Envelope& envelope) override { seeker_.on_message(envelope); }
  void on_link_down(Address peer) override { seeker_.on_link_down(peer); }
  Micros poll() override {
    return seeker_.poll([this](const StreamId&, NodeId host) { chosen = host; });
  }
  RowSeeker& seeker() { return seeker_; }
  void compute(const std::vector<BlockName>& names) { hub_.blocks.insert(names.begin(), names.end()); }

  std::optional<NodeId> chosen;

 private:
  struct Hub final : Actor {
    explicit Hub(SimLane& own) : lane(own) { lane.add(*this); }
    void on_message(const Envelope& envelope) override {
      envelope.handle<AskRows>([&](const AskRows& ask) {
        const auto held =
            std::ranges::count_if(ask.names, [&](const auto& it) { return blocks.contains(it); });
        lane.send(envelope.from, RowsHeld{ask.question, static_cast<uint32_t>(held)});
      });
    }
    Micros poll() override { return kNever; }

    SimLane& lane;
    std::set<BlockName> blocks;
  };

  SimLane& control_;
  Hub hub_;
  RowSeeker seeker_{control_, control_, 1, 0};
};

class RowSeeking : public testing::TestWithParam<NodeId> {
 protected:
  RowSeeking() {
    for (NodeId id = 1; id <= GetParam(); ++id) {
      groups_.try_emplace(id, network_, id);
      candidates_.push_back({.host = id, .group = static_cast<GroupId>(id), .speed = 1});
    }
    network_.on_send = [this](Address to, const Envelope& envelope) {
      groups_asked_ += envelope.kind == AskRows::kKind && to.lane() == kControlLane;
    };
  }

  NodeId host_of(const std::vector<BlockName>& names, NodeId keeper) {
    std::vector<HostCandidate> candidates = candidates_;
    std::swap(candidates.front(), candidates[keeper - 1]);
    Group& group = groups_.at(keeper);
    const Micros began = network_.now();
    groups_asked_ = 0;
    group.chosen = group.seeker().choose({}, names, candidates);
    EXPECT_TRUE(network_.run_until([&] { return group.chosen.has_value(); }));
    took_ = network_.now() - began;
    return group.chosen.value_or(0);
  }
  NodeId compute(const std::vector<BlockName>& names, NodeId keeper) {
    const NodeId host = host_of(names, keeper);
    groups_.at(host).compute(names);
    return host;
  }
  static NodeId other_than(NodeId group) { return group % GetParam() + 1; }

  SimNetwork network_;
  std::map<NodeId, Group> groups_;
  std::vector<HostCandidate> candidates_;
  size_t groups_asked_ = 0;
  Micros took_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Groups, RowSeeking, testing::Values(2, 5, 96));

TEST_P(RowSeeking, AShortPromptStaysHomeAndAsksNobody) {
  EXPECT_EQ(host_of(blocks_of(1, kBlocksWorthAVisit - 1), 2), 2);
  EXPECT_EQ(groups_asked_, 0);
}

TEST_P(RowSeeking, AnOrdinaryPromptThatNobodyHasStaysHome) {
  for (uint64_t document = 1; document < 20; ++document) EXPECT_EQ(host_of(blocks_of(document, 15), 1), 1);
}

TEST_P(RowSeeking, AConversationKeepsToOneGroupWhicheverSavesItsTurns) {
  for (uint64_t document = 1; document < 10; ++document) {
    const NodeId host = compute(blocks_of(document, 20), 1);
    for (NodeId length = 29; length < 1000; length += length / 3) {
      EXPECT_EQ(compute(blocks_of(document, length), other_than(length)), host);
      EXPECT_LE(groups_asked_, 8);
    }
  }
}

TEST_P(RowSeeking, TwinsMeetBeforeAnyHasRowsAndDocumentsAreSpread) {
  for (auto& [id, group] : groups_) group.compute(blocks_of(0, 20, 20));
  std::set<NodeId> hosts;
  for (uint64_t document = 1; document < 40; ++document) {
    const std::vector<BlockName> names = blocks_of(document, 100, 20);
    EXPECT_EQ(host_of(names, 1), host_of(names, 2));
    hosts.insert(compute(names, 1));
  }
  EXPECT_GE(hosts.size(), std::min(GetParam(), 20U));
}

TEST_P(RowSeeking, ABusyGroupKeepsItsConversationsButNotACommonPrefix) {
  const NodeId busy = compute(blocks_of(1, 200, 10), 1);
  candidates_[busy - 1].streams = 40;
  EXPECT_EQ(host_of(blocks_of(1, 210, 10), other_than(busy)), busy);
  EXPECT_EQ(host_of(blocks_of(2, 12, 10), other_than(busy)), other_than(busy));
}

TEST_P(RowSeeking, AFullGroupGetsOnlyWhatItSavesMuchOn) {
  const NodeId full = compute(blocks_of(1, 200, 16), 1);
  candidates_[full - 1].is_full = true;
  EXPECT_EQ(host_of(blocks_of(1, 210, 16), other_than(full)), full);
  EXPECT_NE(host_of(blocks_of(2, 20, 16), other_than(full)), full);
  for (uint64_t document = 3; document < 20; ++document)
    EXPECT_NE(host_of(blocks_of(document, 500), other_than(full)), full);
}

TEST_P(RowSeeking, NothingNewGoesToADistantGroup) {
  for (HostCandidate& it : candidates_) it.round_trip_us = it.host == 1 ? 0 : 20 * kMillisecond;
  for (uint64_t document = 1; document < 20; ++document) EXPECT_EQ(host_of(blocks_of(document, 500), 1), 1);
}

TEST_P(RowSeeking, AFrozenHostIsAwaitedOnceAndChosenOnlyWhenItIsBack) {
  const std::vector<BlockName> names = blocks_of(1, 40);
  const NodeId frozen = compute(names, 1);
  const NodeId keeper = other_than(frozen);
  network_.pause(frozen);
  EXPECT_NE(host_of(names, keeper), frozen);
  EXPECT_LT(took_, 2 * patience_for_rows(names.size()));
  EXPECT_NE(host_of(names, keeper), frozen);
  EXPECT_LT(took_, kMillisecond);
  network_.resume(frozen);
  network_.run_for(kSecond);
  EXPECT_EQ(host_of(names, keeper), frozen);
}

TEST_P(RowSeeking, AForgottenSearchChoosesNobody) {
  Group& group = groups_.at(1);
  ASSERT_FALSE(group.seeker().choose({}, blocks_of(1, 1000), candidates_));
  group.seeker().forget({});
  network_.run_for(kSecond);
  EXPECT_FALSE(group.chosen);
}

}  // namespace
}  // namespace moehub
