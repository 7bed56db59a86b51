#include "streams/replication/key_claim_book.h"

#include "streams/records/record.h"

namespace moehub {

KeyClaimBook::KeyClaimBook(const Clock& clock, const ReplicaOptions& options)
    : clock_(clock), claim_life_(kSearchLife + options.longest_delay + options.open_timeout) {}

// Two majorities of a group share a member, so at most one of two ids gets a majority's claims.
bool KeyClaimBook::note(const KeyQuery& query) {
  forget_lapsed();
  const KeyClaim claim{query.digest, query.id.in_group(query.target()), query.claimant};
  if (query.withdraws) {
    claims_.erase(claim);
    by_id_.erase({claim.id.in_group(0), claim});
  }
  if (has_rival(claim)) return false;
  if (!query.withdraws) keep(claim, clock_.now() + claim_life_);
  return true;
}

bool KeyClaimBook::has_rival(const KeyClaim& claim) const {
  for (auto other = claims_.lower_bound({claim.digest});
       other != claims_.end() && other->first.digest == claim.digest; ++other) {
    if (other->first.id != claim.id) return true;
  }
  const StreamId id = claim.id.in_group(0);
  for (auto other = by_id_.lower_bound({id, {}}); other != by_id_.end() && other->first == id; ++other) {
    if (other->second.id != claim.id) return true;
  }
  return false;
}

void KeyClaimBook::keep(const KeyClaim& claim, Micros until) {
  Micros& lapses_at = claims_[claim];
  lapses_at = std::max(lapses_at, until);
  by_id_.emplace(claim.id.in_group(0), claim);
}

bool KeyClaimBook::is_claimed(uint64_t digest, const StreamId& id) const {
  return std::any_of(claims_.lower_bound({digest, id}), claims_.upper_bound({digest, id, UINT64_MAX}),
                     [this](const auto& claim) { return claim.second > clock_.now(); });
}

KeyClaimsHeld KeyClaimBook::held() {
  forget_lapsed();
  const Micros now = clock_.now();
  KeyClaimsHeld held;
  for (const auto& [claim, until] : claims_) held.claims.push_back({claim, until - now});
  return held;
}

void KeyClaimBook::adopt(const KeyClaimsHeld& held) {
  for (const auto& [claim, time_left] : held.claims) {
    if (time_left > 0) keep(claim, later_by(clock_.now(), time_left));
  }
}

void KeyClaimBook::forget_lapsed() {
  const Micros now = clock_.now();
  if (now < next_sweep_) return;
  next_sweep_ = now + kSecond;
  for (auto claim = claims_.begin(); claim != claims_.end();) {
    const bool has_lapsed = claim->second <= now;
    if (has_lapsed) by_id_.erase({claim->first.id.in_group(0), claim->first});
    claim = has_lapsed ? claims_.erase(claim) : std::next(claim);
  }
}

}  // namespace moehub
