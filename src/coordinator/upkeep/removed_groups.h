#pragma once

// The ledger's rows for the usage of groups that have left the cluster.

#include <vector>

#include "protocol/usage.h"
#include "streams/ledger/ledger.h"

namespace moehub {

std::vector<LedgerRow> rows_of(const std::vector<RemovedGroup>& groups);
std::vector<RemovedGroup> removed_groups_in(const LedgerCopy& ledger);

// They begin an era at the removal of this group's number, so that nothing which is counted from then on can
// pass for what was handed over.
std::vector<LedgerRow> rows_of_own_removal(Micros removed_wall);
std::vector<CountsBeforeRemoval> counts_before_removals(const LedgerCopy& ledger);

}  // namespace moehub
