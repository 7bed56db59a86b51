#pragma once

#include <array>
#include <functional>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "protocol/ledger.h"

namespace moehub {

class Committer;

// Returns whether `row` changed.
bool merge_into(LedgerRow& row, const LedgerRow& other);

// One member's copy of the group's ledger, all in memory. LedgerExchange makes the copies agree.
class LedgerCopy {
 public:
  // Called after each change, with null for a row that was not there or has gone. It must change no row.
  using Watcher = std::function<void(const LedgerRow* before, const LedgerRow* after)>;

  explicit LedgerCopy(Committer& committer) : committer_(committer) {}

  // What the disk held at the start.
  void load(std::vector<LedgerRow> rows);
  // Any change is in the next commit. Returns whether there was one.
  bool merge(const LedgerRow& row);
  // Returns the commit, a guarded one, after which the disk has these or what has replaced them.
  uint64_t save(const std::vector<LedgerRow>& rows);
  bool is_committed(uint64_t commit) const;
  void watch(RowKind kind, Watcher watcher) { watchers_[kind] = std::move(watcher); }

  // Valid until the next change. Null if there is none.
  const LedgerRow* find(const RowKey& key) const;
  // In order of key, for as long as they are of its kind.
  auto rows_from(const RowKey& first) const {
    return std::ranges::subrange(rows_.lower_bound(first), rows_.end()) |
           std::views::transform([](const Item& item) -> const LedgerRow& { return item.row; }) |
           std::views::take_while([kind = first.kind](const LedgerRow& row) { return row.key.kind == kind; });
  }
  auto rows_of(RowKind kind) const { return rows_from({kind}); }
  // Rises whenever a row of that kind changes, until the replica restarts.
  uint64_t last_change(RowKind kind) const { return last_changes_[static_cast<uint8_t>(kind)]; }
  size_t size() const { return rows_.size(); }

  // A page of the rows that changed after that place.
  RowChanges changes_after(uint64_t after) const;

 private:
  struct Item {
    mutable LedgerRow row;  // but for its key
    mutable uint64_t change = 0;
  };
  struct ByKey {
    using is_transparent = void;
    bool operator()(const Item& left, const Item& right) const { return left.row.key < right.row.key; }
    bool operator()(const Item& left, const RowKey& right) const { return left.row.key < right; }
    bool operator()(const RowKey& left, const Item& right) const { return left < right.row.key; }
  };

  bool is_retired(const RowKey& key) const;
  const LedgerRow* take(LedgerRow row);
  void retire_parts_of(const LedgerRow& whole);
  void tell(const LedgerRow* before, const LedgerRow* after);

  Committer& committer_;
  std::set<Item, ByKey> rows_;
  std::map<uint64_t, const Item*> by_change_;
  uint64_t changes_ = 0;
  std::array<uint64_t, 256> last_changes_{};
  std::map<RowKind, Watcher> watchers_;
};

}  // namespace moehub
