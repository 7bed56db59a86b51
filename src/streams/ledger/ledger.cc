#include "streams/ledger/ledger.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "streams/ledger/usage_rows.h"
#include "streams/store/committer.h"

namespace moehub {
namespace {

// These keep one turn of the lane well under a millisecond.
constexpr size_t kRowsPerPage = 512;
constexpr size_t kMostRowsPassed = 32'768;

std::string stored_key_of(const RowKey& key) {
  Bytes encoded;
  wire::encode(key, encoded);
  return key_of(KeyKind::kLedger).append(encoded.begin(), encoded.end());
}

}  // namespace

bool merge_into(LedgerRow& row, const LedgerRow& other) {
  const auto order = std::tie(other.version, other.value) <=> std::tie(row.version, row.value);
  if (order < 0) return keep_saved_tokens(row, other);
  if (order > 0) {
    const LedgerRow replaced = std::exchange(row, other);
    keep_saved_tokens(row, replaced);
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

void LedgerCopy::load(PackedRows rows) {
  MOEHUB_CHECK(changes_ == 0 && watchers_.empty());
  packed_ = std::move(rows);
  const std::vector<Slot> slots = packed_.sort();
  by_key_.insert(slots.begin(), slots.end());
  for (Slot slot = 0; slot < slots.size(); ++slot) note_change(slot);
  // A salvage can bring back a part that had gone.
  for (Slot slot = 0; slot < slots.size() && packed_.serial(slot) == 0; ++slot)
    retire_parts_of(packed_.unpack(slot));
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
  const auto found = by_key_.find(key);
  return found == by_key_.end() ? std::nullopt : std::optional(packed_.unpack(*found));
}

RowChanges LedgerCopy::changes_after(uint64_t after, std::span<const BucketSum> held) const {
  const BucketSums::Buckets same = sums().same_as(held);
  RowChanges changes{.through = changes_};
  size_t passed = 0;
  for (const Slot slot : std::ranges::subrange(by_change_.upper_bound(Change{after}), by_change_.end())) {
    if (changes.rows.size() == kRowsPerPage || ++passed > kMostRowsPassed) {
      changes.through = packed_.change(slot) - 1;
      changes.more = true;
      break;
    }
    if (!same[BucketSums::bucket_of(packed_.serial(slot))]) changes.rows.push_back(packed_.unpack(slot));
  }
  return changes;
}

void LedgerCopy::add_facts_after(uint64_t after, RowChanges& changes) const {
  auto next = facts_by_change_.upper_bound(Change{std::max(after, changes.through)});
  for (size_t count = 0; next != facts_by_change_.end() && count < kRowsPerPage; ++count, ++next)
    changes.rows.push_back(packed_.unpack(*next));
  changes.has_all_facts = next == facts_by_change_.end();
  changes.facts_through = changes.has_all_facts ? changes_ : packed_.change(*next) - 1;
}

bool LedgerCopy::is_retired(const RowKey& key) const {
  const std::optional<LedgerRow> whole = key.serial == 0 ? std::nullopt : find({key.kind, key.name});
  return whole && key.serial < whole->version;
}

// Empty if that changes nothing.
std::optional<LedgerRow> LedgerCopy::take(const LedgerRow& row) {
  const auto next = by_key_.lower_bound(row.key);
  if (next == by_key_.end() || packed_.key(*next) != PackedRows::view_of(row.key)) {
    const Slot slot = *by_key_.insert(next, packed_.add(row));
    note_change(slot);
    tell(nullptr, &row, slot);
    return row;
  }
  const Slot slot = *next;
  const LedgerRow before = packed_.unpack(slot);
  LedgerRow merged = before;
  if (!merge_into(merged, row)) return std::nullopt;
  forget_change(slot);
  packed_.replace(slot, merged);
  note_change(slot);
  tell(&before, &merged, slot);
  return merged;
}

void LedgerCopy::note_change(Slot slot) {
  const RowKind kind = std::get<RowKind>(packed_.key(slot));
  last_changes_[static_cast<uint8_t>(kind)] = ++changes_;
  packed_.set_change(slot, changes_);
  by_change_.insert(by_change_.end(), slot);
  if (kind != RowKind::kUsage) facts_by_change_.insert(facts_by_change_.end(), slot);
}

void LedgerCopy::forget_change(Slot slot) {
  by_change_.erase(slot);
  facts_by_change_.erase(slot);
}

void LedgerCopy::retire_parts_of(const LedgerRow& whole) {
  const RowKey end{whole.key.kind, whole.key.name, whole.version};
  auto next = by_key_.lower_bound(RowKey{end.kind, end.name, 1});
  while (next != by_key_.end() && packed_.key(*next) < PackedRows::view_of(end)) {
    const Slot slot = *next;
    const LedgerRow part = packed_.unpack(slot);
    committer_.add({stored_key_of(part.key)});
    tell(&part, nullptr, slot);
    next = by_key_.erase(next);
    forget_change(slot);
    packed_.remove(slot);
  }
}

void LedgerCopy::tell(const LedgerRow* before, const LedgerRow* after, Slot slot) {
  const auto watcher = watchers_.find((after != nullptr ? after : before)->key.kind);
  if (watcher != watchers_.end()) watcher->second(before, after, slot);
}

}  // namespace moehub
