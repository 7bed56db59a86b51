#pragma once

#include <map>
#include <vector>

#include "protocol/key_search.h"
#include "streams/replica.h"

namespace moehub {

// What one member remembers of the searches for Idempotency-Keys that it has answered, since each may be
// followed by a save. It is kept only in memory, and passed on to members that start or return.
class KeyClaimBook {
 public:
  KeyClaimBook(const Clock& clock, const ReplicaOptions& options);

  // Makes or withdraws the query's claim. False if the key is claimed for another id.
  bool note(const KeyQuery& query);
  // The other groups in which those who place keys otherwise may have saved some.
  std::vector<GroupId> groups_of_other_epochs(uint32_t epoch) const;

  KeyClaimsHeld held();
  void adopt(const KeyClaimsHeld& held);

 private:
  void forget_lapsed();

  const Clock& clock_;
  const Micros claim_life_;  // from a search until its request is saved
  const Micros stream_life_;
  // Both give the time at which an entry lapses.
  std::map<KeyClaim, Micros> claims_;
  std::map<KeyTarget, Micros> targets_;
  Micros next_sweep_ = 0;
};

}  // namespace moehub
