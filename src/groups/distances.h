#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "protocol/groups.h"
#include "protocol/link_delays.h"

namespace moehub {

// Measures how far the cluster's coordinators are from this node, a few at a time however many there are.
class Distances {
 public:
  // `is_in_use` says whether the lane has other need of its link to a coordinator.
  Distances(LinkDelays& delays, Transport& transport, uint64_t seed, std::function<bool(NodeId)> is_in_use)
      : delays_(delays), transport_(transport), is_in_use_(std::move(is_in_use)), next_(seed >> 1) {}

  // Once for each round of gossip.
  void survey(const GroupTable& table, Micros now);
  void fill_in(GroupTable& table) const;

 private:
  LinkDelays& delays_;
  Transport& transport_;
  std::function<bool(NodeId)> is_in_use_;
  uint64_t next_;
  std::deque<NodeId> surveyed_;  // oldest first
  Micros next_change_ = 0;
};

}  // namespace moehub
