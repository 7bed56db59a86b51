#pragma once

// What an operator should look at, in words.

#include <string>
#include <vector>

#include "membership/group_view.h"
#include "membership/ledger.h"
#include "protocol/bad_links.h"

namespace moehub {

struct Straggler {
  const Member* member = nullptr;
  std::string reason;
  double severity = 0;
};

// Worst first.
std::vector<Straggler> find_stragglers(const GroupView& view, const Ledger& ledger);
// Sets each member's `link_fault`. `gap_us` is the group's usual gap between tokens.
void note_link_faults(GroupView& view, BadLinks& bad_links, Micros gap_us, Micros now);
std::vector<std::string> find_risks(const GroupView& view);
// Edits and upgrades that have not reached every live node.
std::vector<std::string> find_pending_changes(const GroupView& view);
// Over the live workers.
Micros median_round_trip(const GroupView& view);

}  // namespace moehub
