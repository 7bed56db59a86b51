#pragma once

#include <functional>
#include <set>

#include "streams/ledger/usage_rows.h"

namespace moehub {

class RecordTable;
class ReplicaGroup;

// Adds this member's note to each charge that has no ending, and makes it final once it can be relied on.
//
// A member that becomes current has met every token that was saved before its start, in a record or in a
// charge. So it needs no date to bound what it may have forgotten: that is the longest copy that it has then.
class NoteKeeper {
 public:
  NoteKeeper(const ReplicaGroup& group, RecordTable& table, const Clock& clock, Micros margin)
      : group_(group), table_(table), clock_(clock), margin_(margin) {}

  // Call once the ledger has been loaded. `is_disk_proved` says that it has all that the member ever
  // reported.
  void load(bool is_disk_proved);
  // Call before each commit, so that none has a row without its note, or a standing without its effects.
  Micros poll();
  // Call before it becomes current without most disks, one of which may yet return. It has not met their
  // tokens.
  void doubt_earlier_streams();

 private:
  void bound_earlier_boots();
  // Returns whether its notes are all final.
  bool write_notes_on(const OwnedId& stream,
                      const std::function<void(CopyNote&, uint64_t longest)>& amend = {});
  void keep_from_other_courses(const LedgerRow& row);
  bool may_have_been_given_up(const Charge& charge) const;
  bool cannot_come_back(const Charge& charge) const;

  const ReplicaGroup& group_;
  RecordTable& table_;
  const Clock& clock_;
  const Micros margin_;  // by which a date can be ahead
  bool is_disk_proved_ = false;
  bool was_current_ = false;
  std::set<OwnedId> unfinished_;  // whose notes are not all final
  Micros retry_at_ = 0;
};

}  // namespace moehub
