#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/key_search.h"
#include "streams/replica.h"

namespace moehub {

// What one member remembers of the searches for Idempotency-Keys that it has answered, since each may be
// followed by a save. It is kept only in memory, and passed on to members that start or return.
class KeyClaimBook {
 public:
  KeyClaimBook(const Clock& clock, const ReplicaOptions& options);

  // Makes or withdraws the query's claim. False if the key is claimed for another id, or its id for another
  // group: bodies that parse alike, as with another cache_salt, have two digests but must have one stream.
  bool note(const KeyQuery& query);
  bool is_claimed(uint64_t digest, const StreamId& id) const;
  // From a search until its request is saved.
  Micros claim_life() const { return claim_life_; }

  KeyClaimsHeld held();
  void adopt(const KeyClaimsHeld& held);

 private:
  bool has_rival(const KeyClaim& claim) const;
  void keep(const KeyClaim& claim, Micros until);
  void forget_lapsed();

  const Clock& clock_;
  const Micros claim_life_;
  std::map<KeyClaim, Micros> claims_;              // with the time at which each lapses
  std::set<std::pair<StreamId, KeyClaim>> by_id_;  // the same, by their ids in group 0
  Micros next_sweep_ = 0;
};

}  // namespace moehub
