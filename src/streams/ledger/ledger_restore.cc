#include "streams/ledger/ledger_restore.h"

#include <algorithm>

#include <fmt/format.h>

#include "streams/records/record_table.h"

namespace moehub {
namespace {

// Otherwise it goes on from the backup, or from something earlier, and its totals include the backup's.
bool began_after(const LedgerCopy& target, const LedgerCopy& backup) {
  const LedgerRow* start = target.find(row_of_start(0).key);
  return start != nullptr && std::ranges::all_of(backup.rows_of(RowKind::kUsage), [&](const LedgerRow& row) {
           const Micros wall =
               row.key.serial == 0 ? static_cast<Micros>(row.version) : charge_in(row).created_wall;
           return wall < start_in(*start);
         });
}

// A group that lost every disk and went on for hours has totals of its own, which would replace the backup's.
void keep_usage_apart(RecordTable& backup, RecordTable& target) {
  // Only after its rows have been taken, since these streams may yet go on.
  for (const auto& [id, record] : backup.in_memory())
    backup.tally().charge(id, record->origin, record->progress);
  if (!began_after(target.ledger(), backup.ledger())) return;
  const LedgerRow* stored = backup.ledger().find(row_of_start(0).key);
  const Micros start =
      std::min(backup.tally().first_created_wall(), stored == nullptr ? kNever : start_in(*stored));
  for (const auto& [owner, counts] : backup.tally().sums_at(kNever, {})) {
    if (const Micros folded_before = target.tally().folded_before(owner); folded_before != 0) {
      target.ledger().merge(row_of(key_of(RowKind::kEarlierUsage, owner, fmt::format("backup {}", start)),
                                   backup.tally().total_before(owner, folded_before)));
    }
  }
  target.ledger().merge(row_of_start(start));
}

}  // namespace

Result<> check_ledger(RecordTable& backup, GroupId group) {
  std::optional<GroupId> own = backup.tally().group();
  if (const LedgerRow* start = backup.ledger().find(row_of_start(0).key); start != nullptr && !own)
    own = group_in(*start);
  if (own.value_or(group) == group) return {};
  return fail(fmt::format("it holds the usage of group {}", *own));
}

void restore_ledger(RecordTable& backup, RecordTable& target) {
  std::vector<LedgerRow> rows;
  for (RowChanges page{.more = true}; page.more;) {
    page = backup.ledger().changes_after(page.through);
    std::ranges::move(page.rows, std::back_inserter(rows));
  }
  keep_usage_apart(backup, target);
  for (const LedgerRow& row : rows) target.ledger().merge(row);
}

}  // namespace moehub
