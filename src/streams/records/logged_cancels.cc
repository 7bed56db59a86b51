#include "streams/records/logged_cancels.h"

#include <algorithm>

#include "streams/erasure/erasure_log.h"
#include "streams/ledger/usage_rows.h"

namespace moehub {
namespace {

// Stored, so none may move.
enum Place : uint8_t { kCreatedWall, kLength, kEndedWall };

RowKey key_of_loss() { return {RowKind::kLoggedCancel, "lost"}; }

}  // namespace

void log_cancel(const Record& ended, Micros wall) {
  const auto last_expiry = static_cast<uint64_t>(last_expiry_of(ended.origin, ended.progress));
  log_ledger_row({.key = {RowKind::kLoggedCancel, "", last_expiry, ended.id},
                  .counts = {static_cast<uint64_t>(ended.origin.request.created_wall), ended.length(),
                             static_cast<uint64_t>(wall)}});
}

void log_loss_of_most_disks(GroupId group, Micros wall) {
  log_ledger_row({.key = key_of_loss(), .version = static_cast<uint64_t>(wall), .counts = {group}});
}

std::vector<LedgerRow> without_undone_cancels(std::vector<LedgerRow> rows) {
  std::map<uint64_t, uint64_t> lost_walls;  // by group
  for (const LedgerRow& row : rows) {
    if (row.key != key_of_loss()) continue;
    uint64_t& wall = lost_walls[count_at(row, 0)];
    wall = std::max(wall, row.version);
  }
  std::erase_if(rows, [&](const LedgerRow& row) {
    return row.key.kind == RowKind::kLoggedCancel &&
           count_at(row, kEndedWall) <= lost_walls[row.key.id.group()];
  });
  return rows;
}

void LoggedCancels::load() {
  for (const LedgerRow& row : ledger_.rows_of(RowKind::kLoggedCancel)) on_change(nullptr, &row);
  ledger_.watch(RowKind::kLoggedCancel,
                [this](const LedgerRow* before, const LedgerRow* after, auto) { on_change(before, after); });
}

void LoggedCancels::on_change(const LedgerRow* before, const LedgerRow* after) {
  const RowKey& key = (after != nullptr ? after : before)->key;
  if (key.serial == 0) return;
  if (after == nullptr) {
    cancels_.erase({key.id, key.serial});
  } else {
    cancels_[{key.id, key.serial}] = {static_cast<Micros>(count_at(*after, kCreatedWall)),
                                      static_cast<uint32_t>(count_at(*after, kLength))};
    news_.push_back(key.id);
  }
}

bool LoggedCancels::apply_to(const StreamId& id, RecordOrigin& origin) const {
  const std::optional<uint32_t> before = origin.cancelled_at;
  for (auto next = cancels_.lower_bound({id, 0}); next != cancels_.end() && next->first.first == id; ++next) {
    // A key can make a second stream with that id.
    const auto [created_wall, length] = next->second;
    if (created_wall >= origin.request.created_wall && created_wall < origin.request.deadline_wall)
      origin.cancelled_at = std::max(origin.cancelled_at.value_or(0), length);
  }
  return origin.cancelled_at != before;
}

void LoggedCancels::forget_before(Micros wall) {
  auto rows = ledger_.rows_from({RowKind::kLoggedCancel, "", 1});
  if (!cancels_.empty() && static_cast<Micros>((*std::ranges::begin(rows)).key.serial) < wall)
    ledger_.merge({.key = {RowKind::kLoggedCancel}, .version = static_cast<uint64_t>(wall)});
}

}  // namespace moehub
