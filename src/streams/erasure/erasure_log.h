#pragma once

// The log lines of saved erasures, cancels and changes to keys. They may outlast every store, and then keep a
// restore from undoing those.

#include <vector>

#include "protocol/ledger.h"
#include "protocol/records.h"

namespace moehub {

struct LoggedCancel {
  StreamId id;
  Micros created_wall = 0;  // since a key can make a second stream with that id
  uint32_t length = 0;
  uint64_t restore = 0;  // as in RecordOrigin
};

// So many were saved. A cancel that is logged with fewer, or with an earlier restore, did not stand.
using LoggedLength = LoggedCancel;

struct Logged {
  std::vector<Erasure> erasures;
  std::vector<LoggedCancel> cancels;
  std::vector<LoggedLength> lengths;
  std::vector<LedgerRow> rows;
};

// As in node/cluster_marks.h.
using ClusterMark = uint32_t;

// Every line of this process then bears the last of these, its own time, and that of the line before it.
// Returns this line's time.
Micros log_cluster_marks(const std::vector<ClusterMark>& marks);
void stop_marking_log();
// Returns the time of the last marked line. `stored_wall` is what the store has for that, which after a start
// is an earlier process's, and the next line then names it as the one before.
Micros continue_log_after(Micros stored_wall);
void log_erasure(const Erasure& erasure);
// Only for a small row that changes seldom, and holds no secret.
void log_ledger_row(const LedgerRow& row);
void log_cancel(const LoggedCancel& cancel);
void log_saved_length(const LoggedLength& saved);

}  // namespace moehub
