#pragma once

#include <map>
#include <optional>
#include <vector>

#include "membership/group_view.h"
#include "net/network.h"

namespace moehub {

// What links do while every worker sends to all the others at once, as in a layer of the mixed layout.
struct LinkRates {
  Micros round_trip_us = 0;  // the median
  Micros spread_us = 0;      // from there to the 90th percentile
  uint32_t mbit_s = 0;       // out of this machine
};

struct Soundings {
  std::map<NodeId, Member::Echo> quickest;  // from each peer that answered
  std::optional<LinkRates> among_workers;
};

// Sounds `peers` over real links, and answers their soundings, until each has answered a few times or `wait`
// is over. Then it measures the links to those of `workers` that answered, which takes two seconds, and
// returns once no peer is still asking.
Result<Soundings> take_soundings(const NetworkOptions& options, const Directory& directory,
                                 const std::vector<const NodeConfig*>& peers,
                                 const std::vector<const NodeConfig*>& workers, Micros wait);

}  // namespace moehub
