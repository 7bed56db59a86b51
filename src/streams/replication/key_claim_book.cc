#include "streams/replication/key_claim_book.h"

#include "streams/records/record.h"

namespace moehub {

KeyClaimBook::KeyClaimBook(const Clock& clock, const ReplicaOptions& options)
    : clock_(clock), claim_life_(kSearchLife + options.longest_delay + options.open_timeout) {}

// Two majorities of a group share a member, so at most one of two ids gets a majority's claims.
bool KeyClaimBook::note(const KeyQuery& query) {
  forget_lapsed();
  const KeyClaim claim{query.digest, query.id.in_group(query.target()), query.claimant, query.key_hash};
  if (query.withdraws) forget(claim);
  if (has_rival(claim)) return false;
  if (!query.withdraws) keep(claim, clock_.now() + claim_life_);
  return true;
}

std::vector<KeyClaimBook::Name> KeyClaimBook::names_of(const KeyClaim& claim) {
  std::vector<Name> names{{NameKind::kDigest, {claim.digest}},
                          {NameKind::kIdInAnyGroup, claim.id.in_group(0)}};
  if (claim.key_hash != 0) names.emplace_back(NameKind::kKey, StreamId{claim.key_hash});
  return names;
}

bool KeyClaimBook::has_rival(const KeyClaim& claim) const {
  for (const Name& name : names_of(claim)) {
    for (auto other = by_name_.lower_bound({name, {}}); other != by_name_.end() && other->first == name;
         ++other) {
      if (other->second.id != claim.id) return true;
    }
  }
  return false;
}

void KeyClaimBook::keep(const KeyClaim& claim, Micros until) {
  Micros& lapses_at = claims_[claim];
  lapses_at = std::max(lapses_at, until);
  for (const Name& name : names_of(claim)) by_name_.emplace(name, claim);
}

void KeyClaimBook::forget(KeyClaim claim) {
  claims_.erase(claim);
  for (const Name& name : names_of(claim)) by_name_.erase({name, claim});
}

bool KeyClaimBook::is_claimed(uint64_t digest, const StreamId& id) const {
  return std::any_of(claims_.lower_bound({digest, id}),
                     claims_.upper_bound({digest, id, UINT64_MAX, UINT64_MAX}),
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
  for (auto next = claims_.begin(); next != claims_.end();) {
    if (const auto& [claim, until] = *next++; until <= now) forget(claim);
  }
}

}  // namespace moehub
