#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/deletion.h"
#include "streams/ledger/ledger.h"

namespace moehub {

// The rows of the ledger that say which other groups may hold follow-ups of which streams. A mark's serial is
// a time until which it stands for new copies too, since by then a key may have made another stream with that
// id. A group's whole row stands for marks on every stream that was created before its version.
class CopyMarks {
 public:
  CopyMarks(LedgerCopy& ledger, Micros max_clock_skew, Micros reused_for)
      : ledger_(ledger), margin_(2 * max_clock_skew), reused_for_(reused_for) {}

  // Call once the ledger has been read.
  void load();
  // Saving this marks the source.
  LedgerRow row_for(GroupId group, const StreamId& source, Micros wall) const;
  // Whether a group other than these may have copied the stream, or a follow-up of it, from this one.
  bool may_have_gone_elsewhere(const ExcuseQuery& query) const;

  // Marks count from now on. Each of the others may hold a copy of any stream from before it is next heard.
  void begin(std::span<const GroupId> others);
  // Some may have been lost, so none counts until they begin again.
  void doubt();
  void note_heard(GroupId group, Micros wall);
  void forget_before(Micros wall);

 private:
  uint64_t version_of(const std::string& name) const;

  LedgerCopy& ledger_;
  const Micros margin_;  // between two groups' times
  const Micros reused_for_;
  std::map<GroupId, absl::btree_set<std::pair<StreamId, uint64_t>>>
      marks_;  // for each group that has any row
};

}  // namespace moehub
