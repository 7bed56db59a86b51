#pragma once

#include <cstdint>

#include "protocol/ledger.h"

namespace moehub {

// The most that releases up to 0.13.1 charged for a row without an ending, beyond its saved tokens.
// UINT64_MAX if it has no notes of theirs.
uint64_t tokens_by_old_notes(const LedgerRow& row);

}  // namespace moehub
