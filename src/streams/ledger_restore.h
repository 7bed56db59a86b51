#pragma once

namespace moehub {

class RecordTable;

// Adds a backup's rows to the target's next commit. The backup's table must not be committed afterwards.
void restore_ledger(RecordTable& backup, RecordTable& target);

}  // namespace moehub
