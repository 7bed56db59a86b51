#pragma once

#include <map>
#include <vector>

#include "membership/group_view.h"
#include "net/network.h"

namespace moehub {

// The quickest echo from each peer that answered.
using Soundings = std::map<NodeId, Member::Echo>;

// Sounds `peers` over real links, and answers their soundings. Returns once each has answered a few times and
// none is still asking, or after `wait`.
Result<Soundings> take_soundings(const NetworkOptions& options, const Directory& directory,
                                 const std::vector<const NodeConfig*>& peers, Micros wait);

}  // namespace moehub
