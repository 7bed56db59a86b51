#pragma once

#include "protocol/ledger.h"

namespace moehub {

// The group has come back from a removal. What it erased until `wall` may have run again in another group.
inline LedgerRow row_of_loss(Micros wall = 0) {
  return {{RowKind::kClosure, "lost"}, static_cast<uint64_t>(wall)};
}

}  // namespace moehub
