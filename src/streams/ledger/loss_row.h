#pragma once

#include "protocol/ledger.h"

namespace moehub {

// Only 0.13.1 wrote this row, when it erased a removed group's streams to open that again. What was erased
// until the time in its version may have run again in another group.
inline LedgerRow row_of_loss() { return {{RowKind::kClosure, "lost"}}; }

}  // namespace moehub
