#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "streams/ledger/ledger.h"
#include "streams/ledger/usage_rows.h"
#include "streams/records/id_index.h"

namespace moehub {

class ReplicaGroup;

using UsageSums = std::map<OwnerId, UsageCounts>;

struct FoldingTimes {
  Micros before = 0;  // every charge before this that counts is in the ledger
  // A member that was not read may have a copy, in another era, of a keyed stream that was made before this.
  Micros unread_until = 0;
  AwaitedNotes awaited;  // a charge that these can lower must stay
};

// The streams' charges in one member's ledger, added up as they change. So a reading takes time only for the
// streams that still run.
class UsageTally {
 public:
  UsageTally(LedgerCopy& ledger, const ReplicaGroup& group) : ledger_(ledger), members_(group) {}

  // Call right after the ledger has been loaded.
  void load();

  // The last restore's, or else the lowest in the ledger, or else a new one.
  Micros era(const ReplicaGroup& group) const;
  // Gives a new record its account.
  void stamp(RecordOrigin& origin, const ReplicaGroup& group) const;
  // So that what the group does from now on shares no total with any backup.
  void begin_era(Micros wall);
  // Another restore can bring another course of its streams, so no ending may cut their tokens.
  bool was_ended_by_restore(Micros era) const { return restored_era() != 0 && era != restored_era(); }

  // Empty if the copy costs nothing.
  std::optional<LedgerRow> row_for(const StreamId& id, const RecordOrigin& origin,
                                   const RecordProgress& progress) const;
  // Call when a copy ends or is turned away, so that the same commit has its charge.
  void charge(const StreamId& id, const RecordOrigin& origin, const RecordProgress& progress);
  // Likewise when this member lets its own go.
  void charge_dropped(const Record& record);
  // Call once some of its prompt has been computed.
  void charge_beginning(const Record& record);

  // Without the choices that need a verdict.
  UsageSums sums_at(Micros wall, const std::vector<Charge>& running, AwaitedNotes awaited = {}) const;
  // Those choices.
  std::vector<Charge> awaiting_verdict(const std::vector<Charge>& running) const;
  std::vector<LedgerRow> rows_of(const OwnedId& stream) const;
  std::vector<Charge> charges_of(const OwnedId& stream, AwaitedNotes awaited = {}) const;
  // The streams with a row that needs notes, and has changed or been loaded since the last call.
  std::set<OwnedId> take_changes_to_note() { return std::exchange(changes_to_note_, {}); }
  // Of the streams that it has seen; kNever and empty if there were none.
  Micros first_created_wall() const { return first_created_wall_; }
  std::optional<GroupId> group() const { return group_; }

  // The account's charges with an earlier `fold_wall` are in its total, and no more of them are taken.
  Micros folded_before(const Account& account) const;
  bool has_charges_before(Micros wall) const;
  // Moves some such charges into their totals, and returns false once none is left.
  bool fold_some(const FoldingTimes& times);

 private:
  struct Folding {
    std::vector<LedgerRow> rows;  // the new total is the last
    size_t parts = 0;             // that it replaces
  };

  void on_change(const LedgerRow* before, const LedgerRow* after, LedgerCopy::Slot slot);
  UsageCounts& sum_for(const Account& account);
  void count(const Charge& stream, UsageCounts& sum);
  void count_anew(const OwnedId& stream, std::vector<Charge> charges, UsageCounts& sum);
  bool has_one_course_since_restore(const Record& record) const;
  void watch_notes(const LedgerRow& row);
  bool may_fall(const OwnedId& stream, AwaitedNotes awaited) const;
  std::map<OwnedId, std::vector<Charge>> unsettled_among(const std::vector<Charge>& running) const;
  Micros restored_era() const;
  Micros due_before(const Account& account, Micros wall) const;
  auto parts_before(const Account& account, Micros wall) const;
  Folding fold(const Account& account, const FoldingTimes& times, size_t limit) const;

  LedgerCopy& ledger_;
  const ReplicaGroup& members_;
  UsageSums sums_;  // with those that await a verdict
  // Higher eras are folded first, since their rows can move to a lower one.
  std::set<Account, std::greater<>> accounts_;
  IdIndex by_id_;
  std::set<OwnedId> awaiting_verdict_;
  std::set<OwnedId> awaiting_notes_;  // which can lower their charges
  std::set<OwnedId> changes_to_note_;
  Micros first_created_wall_ = kNever;
  std::optional<GroupId> group_;
  Micros first_era_ = kNever;
  std::optional<Account> next_to_fold_;
};

}  // namespace moehub
