#pragma once

#include <map>
#include <optional>
#include <vector>

#include "membership/group_view.h"
#include "net/network.h"
#include "plan/cluster_config.h"

namespace moehub {

// What links do while every worker sends to all the others at once, as in a layer of the mixed layout.
struct LinkRates {
  Micros round_trip_us = 0;  // the median
  Micros spread_us = 0;      // from there to the 90th percentile
  uint32_t mbit_s = 0;       // out of this machine
};

// For each thread, while all of a node's threads run the experts' kernel.
struct CoreRates {
  uint32_t bytes_per_us = 0;
  uint32_t multiply_adds_per_us = 0;
};

// Workers' preflights tell each other these, so that all give the same advice.
struct WorkerRates {
  static constexpr MessageKind kKind = 0x018e;
  CoreRates cores;
  LinkRates links;
};

struct SoundingPlan {
  std::vector<NodeId> peers;
  std::vector<NodeId> workers;  // the peers to measure links with, and to tell `cores`
  CoreRates cores;
  Micros wait = 0;
};

struct Soundings {
  std::map<NodeId, Member::Echo> quickest;  // from each peer that answered
  std::optional<WorkerRates> own;
  std::map<NodeId, WorkerRates> workers;  // the others'
};

// Sounds the peers over real links, and answers their soundings, until each has answered a few times or the
// wait is over. Then it measures the links to the workers that answered, which takes two seconds, and returns
// once no peer is still asking.
Result<Soundings> take_soundings(const NetworkOptions& options, const ClusterConfig& config,
                                 const SoundingPlan& plan);

}  // namespace moehub
