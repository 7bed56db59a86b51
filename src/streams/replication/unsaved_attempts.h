#pragma once

#include <deque>
#include <map>

#include "streams/records/record_table.h"

namespace moehub {

// The key marks of attempts that searched here and whose requests did not come. If the owner deletes such an
// id, its erasure gets the mark, by which a retry finds it under any other id.
class UnsavedAttempts {
 public:
  // An attempt is saved within `claim_life`, or never.
  UnsavedAttempts(RecordTable& table, const Clock& clock, Micros claim_life)
      : table_(table), clock_(clock), claim_life_(claim_life) {}

  void note(const StreamId& id, const KeyMark& mark);
  // Leaves out those that have come since.
  std::vector<MarkedId> all() const;
  void poll();

 private:
  bool has_come(const StreamId& id) const { return table_.entry_held(id) || table_.erasure_of(id); }

  RecordTable& table_;
  const Clock& clock_;
  const Micros claim_life_;
  std::map<StreamId, KeyMark> marks_;
  // Each of those is in one of these two, oldest first.
  std::deque<std::pair<Micros, StreamId>> awaited_;
  std::deque<StreamId> overdue_;
  uint64_t erasures_seen_ = 0;
};

}  // namespace moehub
