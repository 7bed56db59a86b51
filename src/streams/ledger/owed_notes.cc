#include "streams/ledger/owed_notes.h"

#include <algorithm>
#include <utility>

#include "streams/replication/group.h"

namespace moehub {
namespace {

bool has_note(const Charge& charge) { return charge.held.members != 0; }

void note_nothing_held(Charge& charge, const ReplicaGroup& group) {
  charge.held.members = group.size();
  charge.held.tokens[group.self()] = 0;
  charge.held.votes[group.self()].ballot = 0;
}

bool may_have_lost(const Charge& charge, const ReplicaGroup& group, Micros margin) {
  return group.recovered_wall() != 0 &&
         charge.created_wall - charge.spread < later_by(group.recovered_wall(), margin);
}

}  // namespace

// If this member had let a copy with tokens go, it would have had such a row already.
void OwedNotes::on_change(std::span<const Charge> former, std::span<const Charge> present) {
  const auto has_tokens = [](const Charge& one) { return one.counts[kCompletionTokens] != 0; };
  const auto found = std::ranges::find_if(present, has_tokens);
  if (found == present.end() || found->ended || std::ranges::any_of(former, has_tokens)) return;
  Charge charge = *found;
  charge.held = {};
  owed_.try_emplace({charge.account.owner, charge.id}, charge);
}

bool OwedNotes::knows_what_it_held(Micros expires_wall, const ReplicaGroup& group) {
  return group.recovered_wall() == 0 || expires_wall > std::min(group.recovered_wall(), group.wall());
}

std::vector<Charge> OwedNotes::take_due(const ReplicaGroup& group, const FateOf& fate_of, Micros margin) {
  pending_.clear();
  if (!group.current() || !group.time().is_known()) return {};
  if (group.has_recovered() && !std::exchange(has_seen_recovery_, true)) owed_.clear();
  std::vector<Charge> due;
  std::erase_if(owed_, [&](const auto& entry) {
    const Charge& charge = entry.second;
    if (may_have_lost(charge, group, margin)) return true;
    const Fate fate = fate_of(charge);
    if (fate != Fate::kHeld) (fate == Fate::kKeptOut ? due : pending_).push_back(charge);
    return fate != Fate::kMayYetCome;
  });
  for (Charge& charge : due) {
    if (!has_note(charge)) note_nothing_held(charge, group);
  }
  return due;
}

std::vector<Charge> OwedNotes::new_drafts(const ReplicaGroup& group, const FateOf& fate_of, Micros margin) {
  std::vector<Charge> drafts;
  for (auto& [stream, charge] : owed_) {
    if (has_note(charge) || may_have_lost(charge, group, margin) || fate_of(charge) != Fate::kKeptOut)
      continue;
    note_nothing_held(charge, group);
    drafts.push_back(charge);
  }
  return drafts;
}

}  // namespace moehub
