#include "streams/ledger/running_charges.h"

#include <algorithm>
#include <array>

#include "streams/replication/group.h"

namespace moehub {

void RunningAnswers::add(Seat from, RunningCharges page) {
  const uint32_t number = page.page;
  if (!pages_[from].contains(number)) pages_[from][number] = std::move(page);
}

MemberSet RunningAnswers::whole() const {
  MemberSet members = 0;
  for (const auto& [member, pages] : pages_) {
    const RunningCharges& any = pages.begin()->second;
    if (pages.size() > any.last_page && !any.may_lack_some) members |= only(member);
  }
  return members;
}

// A trusted member that lists no copy has either never had one, or has charged all of its own
// that may have been delivered.
std::vector<Charge> RunningAnswers::on_a_majority(MemberSet trusted, const ReplicaGroup& group,
                                                  uint64_t RunningCharge::* length, uint64_t untold) const {
  std::map<OwnedId, std::vector<std::pair<Seat, const RunningCharge*>>> by_id;
  for (const auto& [member, pages] : pages_) {
    for (const auto& [number, page] : pages) {
      for (const RunningCharge& copy : page.charges)
        by_id[{copy.saved.account.owner, copy.saved.id}].emplace_back(member, &copy);
    }
  }
  std::vector<Charge> charges;
  for (const auto& [id, copies] : by_id) {
    for (const auto& [holder, copy] : copies) {
      Charge& charge = charges.emplace_back(copy->saved);
      if ((trusted & only(holder)) == 0) continue;
      std::array<uint64_t, kMaxMembers> lengths{};
      for (Seat member = 0; member < group.size(); ++member)
        lengths[member] = (trusted & only(member)) == 0 ? untold : 0;
      for (const auto& [member, other] : copies) {
        if ((trusted & only(member)) != 0 && are_one_stream(charge, other->saved))
          lengths[member] = other->*length;
      }
      charge.counts[kCompletionTokens] = std::max(
          charge.tokens(), on_a_majority_of(group.size(), [&](Seat member) { return lengths[member]; }));
    }
  }
  return charges;
}

// The only member that knew of a stream's last save may have gone, but a majority's disks show it too.
std::vector<Charge> RunningAnswers::least(MemberSet trusted, const ReplicaGroup& group) const {
  std::vector<Charge> charges = on_a_majority(trusted, group, &RunningCharge::tokens_on_disk, /*untold=*/0);
  for (Charge& charge : charges) charge = charge.standing_alone();
  return charges;
}

std::vector<Charge> RunningAnswers::most(MemberSet trusted, const ReplicaGroup& group) const {
  return on_a_majority(trusted, group, &RunningCharge::tokens_held, /*untold=*/UINT64_MAX);
}

}  // namespace moehub
