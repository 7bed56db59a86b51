#pragma once

#include "base/ids.h"
#include "base/result.h"

namespace moehub {

class RecordTable;

// Fails if it has another group's usage, as it may even without a stream.
Result<> check_ledger(RecordTable& backup, GroupId group);

// Adds a backup's rows to the target's next commit, and begins a new era.
void restore_ledger(RecordTable& backup, RecordTable& target);

}  // namespace moehub
