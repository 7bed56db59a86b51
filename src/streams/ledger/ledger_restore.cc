#include "streams/ledger/ledger_restore.h"

#include <fmt/format.h>

#include "streams/records/record_table.h"

namespace moehub {

Result<> check_ledger(RecordTable& backup, GroupId group) {
  std::optional<GroupId> own = backup.tally().group();
  if (const std::optional<LedgerRow> start = backup.ledger().find(row_of_start(0).key); start && !own)
    own = group_in(*start);
  if (own.value_or(group) == group) return {};
  return fail(fmt::format("it holds the usage of group {}", *own));
}

void restore_ledger(RecordTable& backup, RecordTable& target) {
  for (RowChanges page{.more = true}; page.more;) {
    page = backup.ledger().changes_after(page.through, {});
    for (const LedgerRow& row : page.rows) {
      target.ledger().merge(row);
      // The members that could have added to its notes may be gone, and new ones know nothing of it.
      if (row.key.kind == RowKind::kUsage && row.key.serial != 0 && needs_notes(row))
        target.ledger().merge(row_of(charge_in(row).standing_alone()));
    }
  }
  target.tally().begin_era(SystemClock().wall());
}

}  // namespace moehub
