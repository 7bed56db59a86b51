#pragma once

// A member that has not heard every peer saves its note as a draft, which counts for nothing but outlasts a
// restart. Each of these takes a charge's row, and gives one to merge.

#include <optional>

#include "protocol/ledger.h"
#include "streams/replication/member_set.h"

namespace moehub {

class ReplicaGroup;

LedgerRow with_note_as_draft(LedgerRow row, const ReplicaGroup& group);
// These two are empty if this member has no draft, or has withdrawn it. The first is also if a peer that was
// away then remembers more than the disk had at that start, which later commits hide from a later start.
std::optional<LedgerRow> with_draft_as_note(LedgerRow row, const ReplicaGroup& group);
std::optional<LedgerRow> with_draft_withdrawn(LedgerRow row, Seat seat);

}  // namespace moehub
