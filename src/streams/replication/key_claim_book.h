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

  // Makes or withdraws the query's claim. False if its key is claimed for another id.
  bool note(const KeyQuery& query);
  bool is_claimed(uint64_t digest, const StreamId& id) const;
  // From a search until its request is saved.
  Micros claim_life() const { return claim_life_; }

  KeyClaimsHeld held();
  void adopt(const KeyClaimsHeld& held);

 private:
  enum class NameKind : uint8_t { kKey, kDigest, kIdInAnyGroup };
  // Claims that share one are for one key.
  using Name = std::pair<NameKind, StreamId>;

  static std::vector<Name> names_of(const KeyClaim& claim);
  bool has_rival(const KeyClaim& claim) const;
  void forget(KeyClaim claim);
  void keep(const KeyClaim& claim, Micros until);
  void forget_lapsed();

  const Clock& clock_;
  const Micros claim_life_;
  std::map<KeyClaim, Micros> claims_;  // with the time at which each lapses
  std::set<std::pair<Name, KeyClaim>> by_name_;
  Micros next_sweep_ = 0;
};

}  // namespace moehub
