#pragma once

// The log lines of saved erasures, cancels and changes to keys. They may outlast every store, and then keep a
// restore from undoing those. No log can show that it is whole, so a restore concludes nothing from what one
// lacks.

#include <vector>

#include "protocol/ledger.h"
#include "protocol/records.h"

namespace moehub {

struct Logged {
  std::vector<Erasure> erasures;
  std::vector<LedgerRow> rows;
};

// As in node/cluster_marks.h.
using ClusterMark = uint32_t;

// Every later line of this process bears the last of these.
void log_cluster_marks(const std::vector<ClusterMark>& marks);
void log_erasure(const Erasure& erasure);
// Only for a small row that holds no secret.
void log_ledger_row(const LedgerRow& row);

}  // namespace moehub
