#pragma once

#include <array>
#include <functional>
#include <map>
#include <ranges>
#include <vector>

#include <absl/container/btree_set.h>

#include "streams/ledger/packed_rows.h"

namespace moehub {

class Committer;

// Returns whether `row` changed.
bool merge_into(LedgerRow& row, const LedgerRow& other);

// One member's copy of the group's ledger, all in memory. LedgerExchange makes the copies agree.
class LedgerCopy {
 public:
  // A row keeps its slot until it has gone.
  using Slot = PackedRows::Slot;
  // Called after each change, with null for a row that was not there or has gone. It must change no row.
  using Watcher = std::function<void(const LedgerRow* before, const LedgerRow* after, Slot slot)>;

  explicit LedgerCopy(Committer& committer) : committer_(committer) {}
  LedgerCopy(const LedgerCopy&) = delete;

  // What the disk held at the start. Call before anything else.
  void load(PackedRows rows);
  // Any change is in the next commit. Returns whether there was one.
  bool merge(const LedgerRow& row);
  // Returns the commit, a guarded one, after which the disk has these or what has replaced them.
  uint64_t save(const std::vector<LedgerRow>& rows);
  bool is_committed(uint64_t commit) const;
  void watch(RowKind kind, Watcher watcher) { watchers_[kind] = std::move(watcher); }

  std::optional<LedgerRow> find(const RowKey& key) const;
  // In order of key, for as long as they are of its kind.
  auto rows_from(const RowKey& first) const {
    return std::ranges::subrange(by_key_.lower_bound(first), by_key_.end()) |
           std::views::take_while([this, kind = first.kind](Slot slot) {
             return std::get<RowKind>(packed_.key(slot)) == kind;
           }) |
           std::views::transform([this](Slot slot) { return packed_.unpack(slot); });
  }
  auto rows_of(RowKind kind) const { return rows_from({kind}); }
  // Rises whenever a row of that kind changes, until the replica restarts.
  uint64_t last_change(RowKind kind) const { return last_changes_[static_cast<uint8_t>(kind)]; }
  size_t size() const { return by_key_.size(); }
  const auto& slots() const { return by_change_; }
  const PackedRows& packed() const { return packed_; }

  const BucketSums& sums() const { return packed_.sums(); }
  // A page of the rows that changed after that place, and that a peer with those sums may lack.
  RowChanges changes_after(uint64_t after, std::span<const BucketSum> held) const;
  // Adds a page of the later *facts*, which are all rows but those of usage.
  void add_facts_after(uint64_t after, RowChanges& changes) const;

 private:
  struct ByKey {
    using is_transparent = void;
    PackedRows::KeyView key_of(Slot slot) const { return rows->key(slot); }
    static PackedRows::KeyView key_of(const RowKey& key) { return PackedRows::view_of(key); }
    bool operator()(const auto& left, const auto& right) const { return key_of(left) < key_of(right); }
    const PackedRows* rows;
  };
  struct Change {
    uint64_t number;
  };
  struct ByChange {
    using is_transparent = void;
    uint64_t change_of(Slot slot) const { return rows->change(slot); }
    static uint64_t change_of(Change change) { return change.number; }
    bool operator()(auto left, auto right) const { return change_of(left) < change_of(right); }
    const PackedRows* rows;
  };

  bool is_retired(const RowKey& key) const;
  std::optional<LedgerRow> take(const LedgerRow& row);
  void note_change(Slot slot);
  void forget_change(Slot slot);
  void retire_parts_of(const LedgerRow& whole);
  void tell(const LedgerRow* before, const LedgerRow* after, Slot slot);

  Committer& committer_;
  PackedRows packed_;
  absl::btree_set<Slot, ByKey> by_key_{ByKey{&packed_}};
  absl::btree_set<Slot, ByChange> by_change_{ByChange{&packed_}};
  absl::btree_set<Slot, ByChange> facts_by_change_{ByChange{&packed_}};
  uint64_t changes_ = 0;
  std::array<uint64_t, 256> last_changes_{};
  std::map<RowKind, Watcher> watchers_;
};

}  // namespace moehub
