#include "streams/ledger/running_charges.h"

#include <algorithm>

namespace moehub {
namespace {

// As if that member let the stream go now.
void note_copy(Charge& charge, Seat holder, Seat members, uint64_t tokens) {
  charge.counts[kCompletionTokens] = std::max(charge.counts[kCompletionTokens], tokens);
  charge.held.members = members;
  charge.held.tokens[holder] = tokens;
}

}  // namespace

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

std::vector<Charge> RunningAnswers::charges(MemberSet trusted, const auto& add_copy) const {
  std::vector<Charge> all;
  for (const auto& [member, pages] : pages_) {
    for (const auto& [number, page] : pages) {
      for (const RunningCharge& one : page.charges) {
        Charge& charge = all.emplace_back(one.saved);
        if ((trusted & only(member)) != 0) add_copy(charge, member, one);
      }
    }
  }
  return all;
}

// The only member that knew of a stream's last save may have gone, but a majority's disks show it too.
std::vector<Charge> RunningAnswers::least(MemberSet trusted, Seat members) const {
  return charges(trusted, [members](Charge& charge, Seat holder, const RunningCharge& copy) {
    charge.held.tokens.fill(0);
    note_copy(charge, holder, members, copy.tokens_on_disk);
  });
}

std::vector<Charge> RunningAnswers::most(MemberSet trusted, Seat members) const {
  return charges(trusted, [members](Charge& charge, Seat holder, const RunningCharge& copy) {
    if (copy.tokens_held || copy.tokens_on_disk > 0)
      note_copy(charge, holder, members, copy.tokens_held.value_or(copy.tokens_on_disk));
  });
}

}  // namespace moehub
