#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/erasure_watch.h"
#include "protocol/groups.h"

namespace moehub {

// What the coordinators have said of the streams whose tokens an API lane still holds. Only a majority's word
// counts, since any fewer may have missed an erasure, or be all that it has reached.
class ErasureWatch {
 public:
  explicit ErasureWatch(Transport& transport) : transport_(transport) {}

  // Forgets every other stream.
  void ask_about(const std::map<StreamId, HeldStream>& held, const GroupTable& table, Micros now);
  // Returns those that a majority has erased.
  std::set<StreamId> on_answer(const FoundErased& answer);
  // The latest time at which a majority had no erasure of it, or 0.
  Micros kept_at(const StreamId& id) const;
  // Then only its sources show whether it has been erased with one of them.
  bool may_have_expired(const StreamId& id) const;

 private:
  struct Answers {
    size_t majority = 1;
    std::map<NodeId, Micros> kept_at;
    std::set<NodeId> erased_by;
    bool is_lacked = false;
  };

  std::vector<NodeId> coordinators_of(GroupId group, const GroupTable& table) const;

  Transport& transport_;
  std::map<StreamId, Answers> streams_;
  std::map<GroupId, Micros> pass_on_until_;
  Micros asked_at_ = 0;
};

}  // namespace moehub
