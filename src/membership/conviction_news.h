#pragma once

// What the status says of machines that have miscomputed.

#include <string>
#include <vector>

#include "membership/group_view.h"

namespace moehub {

// The wall time of its latest conviction or unsettled dispute, or 0.
Micros miscomputed_at(const Member& member, const GroupView& view);
// Of the last day, and of members that are down. Also of audits that are stuck.
std::vector<std::string> tell_of_convictions(const GroupView& view);

}  // namespace moehub
