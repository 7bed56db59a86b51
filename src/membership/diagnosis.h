#pragma once

// What an operator should look at, in words.

#include <string>
#include <vector>

#include "membership/group_view.h"
#include "membership/ledger.h"

namespace moehub {

struct Straggler {
  const Member* member = nullptr;
  std::string reason;
  double severity = 0;
};

// Worst first.
std::vector<Straggler> find_stragglers(const GroupView& view, const Ledger& ledger);
std::vector<std::string> find_risks(const GroupView& view);
// Edits and upgrades that have not reached every live node.
std::vector<std::string> find_pending_changes(const GroupView& view);
// Over the live workers.
Micros median_round_trip(const GroupView& view);

}  // namespace moehub
