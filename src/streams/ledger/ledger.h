#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <vector>

#include <absl/container/btree_set.h>

#include "streams/ledger/packed_row.h"
#include "streams/records/bucket_sums.h"

namespace moehub {

class Committer;

// Returns whether `row` changed.
bool merge_into(LedgerRow& row, const LedgerRow& other);

// One member's copy of the group's ledger, all in memory. LedgerExchange makes the copies agree.
class LedgerCopy {
 public:
  // Called after each change, with null for a row that was not there or has gone. It must change no row.
  // `held` keeps its address until the row has gone.
  using Watcher = std::function<void(const LedgerRow* before, const LedgerRow* after, const PackedRow& held)>;

  explicit LedgerCopy(Committer& committer) : committer_(committer) {}

  // What the disk held at the start.
  void load(std::vector<std::unique_ptr<PackedRow>> rows);
  // Any change is in the next commit. Returns whether there was one.
  bool merge(const LedgerRow& row);
  // Returns the commit, a guarded one, after which the disk has these or what has replaced them.
  uint64_t save(const std::vector<LedgerRow>& rows);
  bool is_committed(uint64_t commit) const;
  void watch(RowKind kind, Watcher watcher) { watchers_[kind] = std::move(watcher); }

  std::optional<LedgerRow> find(const RowKey& key) const;
  // In order of key, for as long as they are of its kind.
  auto rows_from(const RowKey& first) const {
    return std::ranges::subrange(rows_.lower_bound(first), rows_.end()) |
           std::views::take_while(
               [kind = first.kind](const Item& item) { return std::get<RowKind>(item->key()) == kind; }) |
           std::views::transform(&PackedRow::unpack);
  }
  auto rows_of(RowKind kind) const { return rows_from({kind}); }
  // Rises whenever a row of that kind changes, until the replica restarts.
  uint64_t last_change(RowKind kind) const { return last_changes_[static_cast<uint8_t>(kind)]; }
  size_t size() const { return rows_.size(); }

  const BucketSums& sums() const { return sums_; }
  // A page of the rows that changed after that place, and that a peer with those sums may lack.
  RowChanges changes_after(uint64_t after, std::span<const BucketSum> held) const;

 private:
  using Item = std::unique_ptr<PackedRow>;
  struct ByKey {
    using is_transparent = void;
    static PackedRow::KeyView key_of(const Item& item) { return item->key(); }
    static PackedRow::KeyView key_of(const RowKey& key) { return PackedRow::view_of(key); }
    bool operator()(const auto& left, const auto& right) const { return key_of(left) < key_of(right); }
  };
  struct ByChange {
    using is_transparent = void;
    static uint64_t change_of(const PackedRow* row) { return row->change; }
    static uint64_t change_of(uint64_t change) { return change; }
    bool operator()(auto left, auto right) const { return change_of(left) < change_of(right); }
  };

  bool is_retired(const RowKey& key) const;
  std::optional<LedgerRow> take(const LedgerRow& row);
  void list(PackedRow& held, const LedgerRow* before, const LedgerRow& after);
  void unlist(const PackedRow& held);
  void retire_parts_of(const LedgerRow& whole);
  void tell(const LedgerRow* before, const LedgerRow* after, const PackedRow& held);

  Committer& committer_;
  absl::btree_set<Item, ByKey> rows_;
  absl::btree_set<const PackedRow*, ByChange> by_change_;
  BucketSums sums_;
  uint64_t changes_ = 0;
  std::array<uint64_t, 256> last_changes_{};
  std::map<RowKind, Watcher> watchers_;
};

}  // namespace moehub
