#pragma once

// A member that has not heard every peer saves its note as a draft, which counts for nothing but outlasts a
// restart. Each of these takes a charge's row, and gives one to merge.

#include <optional>

#include "protocol/ledger.h"
#include "streams/replication/member_set.h"

namespace moehub {

LedgerRow with_note_as_draft(LedgerRow row, Seat seat);
// These two are empty if that seat has no draft, or has withdrawn it.
std::optional<LedgerRow> with_draft_as_note(LedgerRow row, Seat seat);
std::optional<LedgerRow> with_draft_withdrawn(LedgerRow row, Seat seat);

}  // namespace moehub
