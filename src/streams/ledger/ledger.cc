#include "streams/ledger/ledger.h"

#include <algorithm>
#include <tuple>

#include "streams/store/committer.h"

namespace moehub {
namespace {

// These keep one turn of the lane well under a millisecond.
constexpr size_t kRowsPerPage = 512;
constexpr size_t kMostRowsPassed = 8192;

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

void LedgerCopy::load(std::vector<std::unique_ptr<PackedRow>> rows) {
  // Wholes come before their parts, since a salvage can bring back a part that had gone.
  std::vector<std::pair<uint64_t, size_t>> order;
  order.reserve(rows.size());
  for (const Item& held : rows) order.emplace_back(held->serial(), order.size());
  std::ranges::sort(order);
  for (size_t next = 0; next < order.size(); ++next) {
    constexpr size_t kFetchedAhead = 8;
    __builtin_prefetch(rows[order[(next + kFetchedAhead) % order.size()].second].get());
    Item& held = rows[order[next].second];
    const LedgerRow row = held->unpack();
    if (is_retired(row.key)) {
      committer_.add({stored_key_of(row.key)});
    } else {
      list(**rows_.insert(std::move(held)).first, nullptr, row);
    }
  }
}

bool LedgerCopy::merge(const LedgerRow& row) {
  const std::optional<LedgerRow> changed = is_retired(row.key) ? std::nullopt : take(row);
  if (!changed) return false;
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

std::optional<LedgerRow> LedgerCopy::find(const RowKey& key) const {
  const auto found = rows_.find(key);
  return found == rows_.end() ? std::nullopt : std::optional((*found)->unpack());
}

RowChanges LedgerCopy::changes_after(uint64_t after, std::span<const BucketSum> held) const {
  const BucketSums::Buckets same = sums_.same_as(held);
  RowChanges changes{.through = changes_};
  size_t passed = 0;
  for (const PackedRow* row : std::ranges::subrange(by_change_.upper_bound(after), by_change_.end())) {
    if (changes.rows.size() == kRowsPerPage || ++passed > kMostRowsPassed) {
      changes.through = row->change - 1;
      changes.more = true;
      break;
    }
    if (!same[BucketSums::bucket_of(row->serial())]) changes.rows.push_back(row->unpack());
  }
  return changes;
}

bool LedgerCopy::is_retired(const RowKey& key) const {
  const std::optional<LedgerRow> whole = key.serial == 0 ? std::nullopt : find({key.kind, key.name});
  return whole && key.serial < whole->version;
}

// Empty if that changes nothing.
std::optional<LedgerRow> LedgerCopy::take(const LedgerRow& row) {
  const auto item = rows_.lower_bound(row.key);
  if (item == rows_.end() || (*item)->key() != PackedRow::view_of(row.key)) {
    list(**rows_.insert(item, std::make_unique<PackedRow>(row)), nullptr, row);
    return row;
  }
  PackedRow& held = **item;
  const LedgerRow before = held.unpack();
  LedgerRow merged = before;
  if (!merge_into(merged, row)) return std::nullopt;
  unlist(held);
  held = PackedRow(merged);
  list(held, &before, merged);
  return merged;
}

void LedgerCopy::list(PackedRow& held, const LedgerRow* before, const LedgerRow& after) {
  held.change = last_changes_[static_cast<uint8_t>(after.key.kind)] = ++changes_;
  by_change_.insert(by_change_.end(), &held);
  sums_.add(held.serial(), held.hash());
  tell(before, &after, held);
}

void LedgerCopy::unlist(const PackedRow& held) {
  by_change_.erase(held.change);
  sums_.remove(held.serial(), held.hash());
}

void LedgerCopy::retire_parts_of(const LedgerRow& whole) {
  const RowKey end{whole.key.kind, whole.key.name, whole.version};
  for (auto next = rows_.lower_bound(RowKey{end.kind, end.name, 1});
       next != rows_.end() && ByKey()(*next, end); next = rows_.erase(next)) {
    const LedgerRow part = (*next)->unpack();
    unlist(**next);
    committer_.add({stored_key_of(part.key)});
    tell(&part, nullptr, **next);
  }
}

void LedgerCopy::tell(const LedgerRow* before, const LedgerRow* after, const PackedRow& held) {
  const auto watcher = watchers_.find((after != nullptr ? after : before)->key.kind);
  if (watcher != watchers_.end()) watcher->second(before, after, held);
}

}  // namespace moehub
