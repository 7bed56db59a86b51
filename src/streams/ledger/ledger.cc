#include "streams/ledger/ledger.h"

#include <algorithm>
#include <tuple>

#include "streams/store/committer.h"

namespace moehub {
namespace {

// Keeps one turn of the lane well under a millisecond.
constexpr size_t kRowsPerPage = 512;

std::string stored_key_of(const RowKey& key) {
  Bytes encoded;
  wire::encode(key, encoded);
  return key_of(KeyKind::kLedger).append(encoded.begin(), encoded.end());
}

}  // namespace

bool merge_into(LedgerRow& row, const LedgerRow& other) {
  const auto order = std::tie(other.version, other.value) <=> std::tie(row.version, row.value);
  if (order < 0) return false;
  if (order > 0) {
    row = other;
    return true;
  }
  bool changed = row.counts.size() < other.counts.size();
  if (changed) row.counts.resize(other.counts.size());
  for (size_t i = 0; i < other.counts.size(); ++i) {
    changed |= row.counts[i] < other.counts[i];
    row.counts[i] = std::max(row.counts[i], other.counts[i]);
  }
  return changed;
}

void LedgerCopy::load(std::vector<LedgerRow> rows) {
  // Wholes come before their parts, since a salvage can bring back a part that had gone.
  std::ranges::sort(rows, {}, &LedgerRow::key);
  for (LedgerRow& row : rows) {
    if (is_retired(row.key)) {
      committer_.add({stored_key_of(row.key)});
    } else {
      take(std::move(row));
    }
  }
}

bool LedgerCopy::merge(const LedgerRow& row) {
  const LedgerRow* changed = is_retired(row.key) ? nullptr : take(row);
  if (changed == nullptr) return false;
  committer_.add(entry_of(stored_key_of(row.key), *changed));
  if (row.key.serial == 0) retire_parts_of(*changed);
  return true;
}

uint64_t LedgerCopy::save(const std::vector<LedgerRow>& rows) {
  for (const LedgerRow& row : rows) merge(row);
  // They may all have come earlier. Erasing a key that no row has forces a commit, whose guard covers those.
  committer_.add({key_of(KeyKind::kLedger)});
  committer_.guard_next_commit();
  return committer_.next_commit();
}

bool LedgerCopy::is_committed(uint64_t commit) const { return commit <= committer_.commits(); }

const LedgerRow* LedgerCopy::find(const RowKey& key) const {
  const auto found = rows_.find(key);
  return found == rows_.end() ? nullptr : &found->row;
}

RowChanges LedgerCopy::changes_after(uint64_t after) const {
  RowChanges changes{.through = changes_};
  for (auto next = by_change_.upper_bound(after); next != by_change_.end(); ++next) {
    if (changes.rows.size() == kRowsPerPage) {
      changes.through = next->first - 1;
      changes.more = true;
      break;
    }
    changes.rows.push_back(next->second->row);
  }
  return changes;
}

bool LedgerCopy::is_retired(const RowKey& key) const {
  const LedgerRow* whole = key.serial == 0 ? nullptr : find({key.kind, key.name});
  return whole != nullptr && key.serial < whole->version;
}

// Null if that changes nothing.
const LedgerRow* LedgerCopy::take(LedgerRow row) {
  std::optional<LedgerRow> before;
  auto item = rows_.lower_bound(row.key);
  if (item != rows_.end() && item->row.key == row.key) {
    before = item->row;
    if (!merge_into(item->row, row)) return nullptr;
    by_change_.erase(item->change);
  } else {
    item = rows_.insert(item, {std::move(row)});
  }
  item->change = last_changes_[static_cast<uint8_t>(item->row.key.kind)] = ++changes_;
  by_change_.emplace_hint(by_change_.end(), changes_, &*item);
  tell(before ? &*before : nullptr, &item->row);
  return &item->row;
}

void LedgerCopy::retire_parts_of(const LedgerRow& whole) {
  auto next = rows_.lower_bound(RowKey{whole.key.kind, whole.key.name, 1});
  while (next != rows_.end() && next->row.key.kind == whole.key.kind &&
         next->row.key.name == whole.key.name && next->row.key.serial < whole.version) {
    const auto part = rows_.extract(next++);
    by_change_.erase(part.value().change);
    committer_.add({stored_key_of(part.value().row.key)});
    tell(&part.value().row, nullptr);
  }
}

void LedgerCopy::tell(const LedgerRow* before, const LedgerRow* after) {
  const auto watcher = watchers_.find((after != nullptr ? after : before)->key.kind);
  if (watcher != watchers_.end()) watcher->second(before, after);
}

}  // namespace moehub
