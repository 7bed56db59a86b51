#pragma once

#include <vector>

#include "streams/records/record_table.h"

namespace moehub {

// Whether this member is restored, with streams that another group's erasures may cover.
bool awaits_other_groups(const ReplicaGroup& group, RecordTable& table);

// A restore fits a backup only to its own folder, but the peers may have computed one of its streams again.
// So a restored member fits what it holds to their copies, before it merges from them or lets them merge.
// Until then it only looks, so restored members can show each other their copies.
class Homecoming {
 public:
  Homecoming(const ReplicaGroup& group, RecordTable& table) : group_(group), table_(table) {}

  // Whether a peer's copy must be looked at, since this member holds something that may harm it.
  bool must_see(const RecordSummary& summary) const;
  // Call before `theirs` is merged. `own` is null unless an unexpired copy is held.
  void give_way_to(const RecordCopy& theirs, const RecordCopy* own);
  // False while some copy waits for the one that gave way to leave memory, or it awaits other groups.
  bool merge_fitted();

 private:
  const ReplicaGroup& group_;
  RecordTable& table_;
  std::vector<RecordCopy> fitted_;
};

}  // namespace moehub
