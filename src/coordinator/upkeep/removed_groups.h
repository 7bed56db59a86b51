#pragma once

// The ledger's rows for the usage of groups that have left the cluster.

#include <vector>

#include "protocol/usage.h"
#include "streams/ledger/ledger.h"

namespace moehub {

std::vector<LedgerRow> rows_of(const std::vector<RemovedGroup>& groups);
std::vector<RemovedGroup> removed_groups_in(const LedgerCopy& ledger);

}  // namespace moehub
