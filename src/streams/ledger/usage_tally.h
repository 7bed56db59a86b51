#pragma once

#include <map>
#include <set>
#include <vector>

#include "streams/ledger/ledger.h"
#include "streams/ledger/usage_rows.h"

namespace moehub {

using UsageSums = std::map<OwnerId, UsageCounts>;

// The streams' charges in one member's ledger, added up as they change. So a reading takes time only for the
// streams that still run.
class UsageTally {
 public:
  // The ledger must not have been loaded yet.
  explicit UsageTally(LedgerCopy& ledger);

  // Call when a record ends or goes, so that the same commit has its charge. One that goes without an ending
  // costs all that this copy holds, which may all have been delivered.
  void charge(const StreamId& id, const RecordOrigin& origin, const RecordProgress& progress);

  UsageSums sums_at(Micros wall, const std::vector<Charge>& running) const;
  // Of the streams that it has seen; kNever and empty if there were none.
  Micros first_created_wall() const { return first_created_wall_; }
  std::optional<GroupId> group() const { return group_; }

  // The owner's charges with an earlier `fold_wall` are in its total, and no more of them are taken.
  Micros folded_before(OwnerId owner) const;
  bool has_charges_before(Micros wall) const;
  // Moves some such charges into their owners' totals, and returns false once none is left. The ledger must
  // have every one that counts.
  bool fold_some_before(Micros wall);
  // The owner's total with all such charges.
  UsageCounts total_before(OwnerId owner, Micros wall) const;

 private:
  using OwnedId = std::pair<OwnerId, StreamId>;
  using ById = std::multimap<OwnedId, const LedgerRow*>;

  void on_change(const LedgerRow* before, const LedgerRow* after);
  std::vector<Charge> charges_of(const OwnedId& stream) const {
    return charges_from(by_id_.lower_bound(stream), stream);
  }
  std::vector<Charge> charges_from(ById::const_iterator first, const OwnedId& stream) const;
  auto parts_before(OwnerId owner, Micros wall) const;
  std::pair<LedgerRow, size_t> fold(OwnerId owner, Micros wall, size_t limit) const;

  LedgerCopy& ledger_;
  UsageSums sums_;  // with those that await a verdict
  ById by_id_;
  std::set<OwnedId> awaiting_verdict_;
  Micros first_created_wall_ = kNever;
  std::optional<GroupId> group_;
  OwnerId next_to_fold_ = 0;
};

}  // namespace moehub
