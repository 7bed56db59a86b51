#pragma once

#include <array>
#include <map>

#include "streams/ledger/usage_rows.h"

namespace moehub {

class ReplicaGroup;

// How long this member's records were when each peer went out of contact. Nothing is sent to such a peer, so
// it cannot have counted later tokens towards a save.
class LastContacts {
 public:
  // Call after anything may have been sent, with the group's peers that are not alive.
  void note(MemberSet unreached, const auto& records) {
    if (unreached == unreached_) return;
    for (Seat peer = 0; peer < kMaxMembers; ++peer) {
      if ((unreached & only(peer)) == 0) lengths_[peer].clear();
      if ((unreached & ~unreached_ & only(peer)) == 0) continue;
      for (const auto& [id, record] : records) lengths_[peer][id] = record->length();
    }
    unreached_ = unreached;
  }

  LastTold told_of(const Record& record, const ReplicaGroup& group) const;

 private:
  MemberSet unreached_ = 0;
  std::array<std::map<StreamId, uint32_t>, kMaxMembers> lengths_;
};

}  // namespace moehub
