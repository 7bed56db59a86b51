#pragma once

#include <array>
#include <map>
#include <optional>

#include "protocol/follow_ups.h"
#include "streams/record_table.h"

namespace moehub {

// Finds the records that hold a copy of some streams' text. It asks until a majority lists the same ones,
// which repair brings about. That list has all that were acknowledged, and none whose erasure was.
class FollowUpFinder {
 public:
  FollowUpFinder(ReplicaGroup& group, RecordTable& table, const Clock& clock, Micros timeout)
      : group_(group), table_(table), clock_(clock), timeout_(timeout) {}

  void find(FollowUpQuery query, FollowUpsDone done);

  void on_message(Seat from, const Envelope& envelope);
  Micros poll();
  void fail_all();

 private:
  using Listed = std::optional<std::vector<StreamId>>;

  struct Search {
    FollowUpQuery query;
    FollowUpsDone done;
    Micros fail_at = 0;
    Micros ask_at = 0;
    std::array<Listed, kMaxMembers> answers;
  };

  // Empty while this member may lack some.
  Listed list(const FollowUpQuery& query);
  Listed agreed(const Search& search) const;

  ReplicaGroup& group_;
  RecordTable& table_;
  const Clock& clock_;
  const Micros timeout_;
  std::map<uint64_t, Search> searches_;
  uint64_t numbers_ = 0;
};

}  // namespace moehub
