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
  bool is_claimed(uint64_t digest, const StreamId& id) const;
  // From a search until its request is saved.
  Micros claim_life() const { return claim_life_; }

  KeyClaimsHeld held();
  void adopt(const KeyClaimsHeld& held);

 private:
  void forget_lapsed();

  const Clock& clock_;
  const Micros claim_life_;
  std::map<KeyClaim, Micros> claims_;  // with the time at which each lapses
  Micros next_sweep_ = 0;
};

}  // namespace moehub
