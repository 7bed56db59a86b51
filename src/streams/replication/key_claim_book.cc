#include "streams/replication/key_claim_book.h"

#include "streams/records/record.h"

namespace moehub {

KeyClaimBook::KeyClaimBook(const Clock& clock, const ReplicaOptions& options)
    : clock_(clock),
      claim_life_(kSearchLife + options.longest_delay + options.open_timeout),
      stream_life_(later_by(options.longest_deadline, options.retention)) {}

// Two majorities of a group share a member, so at most one of two ids gets a majority's claims.
bool KeyClaimBook::note(const KeyQuery& query) {
  forget_lapsed();
  const GroupId target = query.groups.empty() ? query.id.group() : query.groups.front();
  const KeyClaim claim{query.digest, query.id.in_group(target), query.claimant};
  const Micros saved_by = clock_.now() + claim_life_;
  if (target != query.id.group()) targets_[{target, query.epoch}] = later_by(saved_by, stream_life_);
  if (query.withdraws) claims_.erase(claim);
  for (auto other = claims_.lower_bound({query.digest});
       other != claims_.end() && other->first.digest == query.digest; ++other) {
    if (other->first.id != claim.id) return false;
  }
  if (!query.withdraws) claims_[claim] = saved_by;
  return true;
}

std::vector<GroupId> KeyClaimBook::groups_of_other_epochs(uint32_t epoch) const {
  std::vector<GroupId> groups;
  for (const auto& [target, until] : targets_) {
    if (target.epoch != epoch) groups.push_back(target.group);
  }
  return groups;
}

KeyClaimsHeld KeyClaimBook::held() {
  forget_lapsed();
  const Micros now = clock_.now();
  KeyClaimsHeld held;
  for (const auto& [claim, until] : claims_) held.claims.push_back({claim, until - now});
  for (const auto& [target, until] : targets_) held.targets.push_back({target, until - now});
  return held;
}

void KeyClaimBook::adopt(const KeyClaimsHeld& held) {
  const auto add = [now = clock_.now()](auto& known, const auto& told) {
    for (const auto& [fact, time_left] : told) {
      if (time_left > 0) known[fact] = std::max(known[fact], later_by(now, time_left));
    }
  };
  add(claims_, held.claims);
  add(targets_, held.targets);
}

void KeyClaimBook::forget_lapsed() {
  const Micros now = clock_.now();
  if (now < next_sweep_) return;
  next_sweep_ = now + kSecond;
  const auto has_lapsed = [now](const auto& entry) { return entry.second <= now; };
  std::erase_if(claims_, has_lapsed);
  std::erase_if(targets_, has_lapsed);
}

}  // namespace moehub
