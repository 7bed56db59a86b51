// The part of RecordTable that keeps erasures.

#include <algorithm>

#include "base/probe.h"
#include "streams/record_table.h"

namespace moehub {
namespace {

using Cause = Erasure::Cause;

// Anyone may name ids that do not exist. So many take about 2 MB.
constexpr size_t kMostUnseenOfAnOwner = 10'000;

// Whether `known` has gained from `other`, which covers the same ids.
bool merge_into(Erasure& known, const Erasure& other) {
  const bool gains_key = known.key.digest == 0 && other.key.digest != 0;
  const bool gains = other.wall > known.wall || other.cause < known.cause || gains_key ||
                     other.denied_wall > known.denied_wall;
  known.denied_wall = std::max(known.denied_wall, other.denied_wall);
  known.wall = std::max(known.wall, other.wall);
  known.cause = std::min(known.cause, other.cause);
  if (gains_key) known.key = other.key;
  return gains;
}

}  // namespace

const Erasure* RecordTable::find_erasure(const Erasure& like) const {
  const ErasureIndex::Item* item = erasures_.find(like);
  if (item == nullptr) return nullptr;
  return like.cause != Cause::kOwnerErased && has_passed(item->erasure.wall) ? nullptr : &item->erasure;
}

Erasure RecordTable::erasure_from(const StreamId& id, const EndedEntry& entry, Cause cause) const {
  return {id, entry.owner, later_by(entry.last_expiry_wall, erasure_margin_), cause, entry.key};
}

// An unfinished record is described as if it had an entry too.
std::optional<EndedEntry> RecordTable::entry_held(const StreamId& id) const {
  if (const EndedIndex::Item* item = ended_.find(id)) return item->entry;
  const auto found = records_.find(id);
  if (found == records_.end() || found->second->dropped) return std::nullopt;
  return ended_entry_of(found->second->origin, found->second->progress);
}

std::optional<Erasure> RecordTable::erasure_of(const StreamId& id) const {
  if (const Erasure* erasure = find_erasure({id})) return *erasure;
  // Many may expire at once, and then wait their turn.
  const EndedIndex::Item* item = ended_.find(id);
  if (item == nullptr || !has_passed(item->entry.expires_wall)) return std::nullopt;
  const Erasure due = erasure_from(id, item->entry, Cause::kExpired);
  return has_passed(due.wall) ? std::nullopt : std::optional(due);
}

std::optional<Erasure> RecordTable::erasure_over(const StreamId& id, OwnerId owner,
                                                 Micros created_wall) const {
  if (std::optional<Erasure> own = erasure_of(id); own && created_wall < own->wall) return own;
  for (const Erasure& like :
       {Erasure{id, owner, 0, Cause::kErasedUnseen}, Erasure{{}, owner, 0, Cause::kOwnerErased}}) {
    if (const Erasure* erasure = find_erasure(like); erasure != nullptr && created_wall < erasure->wall)
      return *erasure;
  }
  return std::nullopt;
}

Micros RecordTable::cut_off_now() const {
  const Micros wall = group_.time().is_known() ? group_.wall() : group_.majority_wall();
  return later_by(std::max(latest_created_wall_, wall), 1);
}

Micros RecordTable::promise_denial(const StreamId& id) {
  const Micros wall = group_.wall();
  promises_.add(id, clock_.now(), wall);
  return wall;
}

Micros RecordTable::denied_before(const StreamId& id, OwnerId owner) const {
  const Erasure* denial = find_erasure({id, owner, 0, Cause::kDenied});
  return std::max(denial == nullptr ? 0 : denial->denied_wall, promises_.wall_of(id, clock_.now()));
}

Micros RecordTable::earliest_date_for(const StreamId& id, OwnerId owner) const {
  const Erasure* all = find_erasure({{}, owner, 0, Cause::kOwnerErased});
  return std::max(all == nullptr ? 0 : all->wall, denied_before(id, owner));
}

std::optional<KeyMark> RecordTable::mark_of(const StreamId& id, OwnerId owner) const {
  if (const std::optional<Erasure> erasure = erasure_of(id))
    return erasure->owner == owner ? std::optional(erasure->key) : std::nullopt;
  const std::optional<EndedEntry> held = entry_held(id);
  if (!held || held->owner != owner || has_passed(held->expires_wall)) return std::nullopt;
  return held->key;
}

uint64_t RecordTable::erase(Erasure erasure) {
  const StreamId& id = erasure.id;
  const bool by_id = erasure.cause <= Cause::kExpired;
  if (const std::optional<EndedEntry> held = by_id ? entry_held(id) : std::nullopt) {
    // It is about an earlier stream with this id.
    if (held->created_wall >= erasure.wall) return 0;
    // The copy here may be of a later attempt, which would outlast it.
    merge_into(erasure, erasure_from(id, *held, erasure.cause));
    erasure.owner = held->owner;
  }
  uint64_t commit = 0;
  if (erasure.cause == Cause::kOwnerErased || !has_passed(erasure.wall)) {
    if (const ErasureIndex::Item* known = erasures_.find(erasure)) {
      Erasure merged = known->erasure;
      if (!merge_into(merged, erasure) && !(by_id && entry_held(id))) return known->commit;
      unindex(erasure = merged);
    }
    if (erasure.cause == Cause::kErased) MOEHUB_PROBE("records.erased");
    index(erasure, commit = committer_.next_commit());
    committer_.add(entry_of(key_of(erasure), erasure));
  }
  if (by_id) {
    if (ended_.find(id) != nullptr) unindex(id);
    if (Record* record = find(id); record != nullptr && !record->dropped) drop(*record);
  } else if (erasure.cause != Cause::kOwnerErased) {
    erase_if_covered(id);
  } else {
    std::vector<StreamId> held;
    for (auto next = by_owner_.lower_bound({erasure.owner, {}});
         next != by_owner_.end() && next->first == erasure.owner; ++next) {
      if (entry_held(next->second)) held.push_back(next->second);
    }
    for (const StreamId& one : held) erase_if_covered(one);
  }
  return commit;
}

void RecordTable::erase_if_covered(const StreamId& id) {
  const std::optional<EndedEntry> held = entry_held(id);
  const std::optional<Erasure> erasure =
      held ? erasure_over(id, held->owner, held->created_wall) : std::nullopt;
  Record* record = find(id);
  if (!erasure) {
    const Erasure* denial = held ? find_erasure({id, held->owner, 0, Cause::kDenied}) : nullptr;
    if (denial == nullptr || held->created_wall >= denial->denied_wall) return;
    MOEHUB_PROBE("records.denied_copy_found");
    if (record != nullptr && is_untouched(record->progress)) drop(*record);
    return;
  }
  MOEHUB_PROBE("records.erased_unseen");
  if (record != nullptr && record->may_be_stray() && erasure->cause == Cause::kOwnerErased)
    return drop(*record);
  erase(erasure_from(id, *held, erasure->cause == Cause::kExpired ? Cause::kExpired : Cause::kErased));
}

std::optional<Erasure> RecordTable::erasure_for(const StreamId& id) {
  if (std::optional<Erasure> erasure = erasure_of(id)) return erasure;
  const std::optional<EndedEntry> held = entry_held(id);
  if (!held || has_passed(held->expires_wall)) return std::nullopt;
  Erasure erasure = erasure_from(id, *held, Cause::kErased);
  // Its key is refused for a while, however soon it would have expired.
  erasure.wall = std::max(erasure.wall, group_.majority_wall() + retention_ + erasure_margin_);
  return erasure;
}

std::vector<Erasure> RecordTable::erasures_for(OwnerId owner, Micros before_wall, const StreamId& after,
                                               size_t limit) {
  std::vector<Erasure> erasures;
  for (auto next = by_owner_.upper_bound({owner, after});
       next != by_owner_.end() && next->first == owner && erasures.size() < limit;
       next = by_owner_.upper_bound(*next)) {
    const std::optional<EndedEntry> held = entry_held(next->second);
    if (held && held->created_wall >= before_wall) continue;
    // Those erased before are listed too, since an earlier attempt may have got them onto too few disks.
    const std::optional<Erasure> erasure = erasure_for(next->second);
    if (erasure && erasure->cause == Cause::kErased) erasures.push_back(*erasure);
  }
  return erasures;
}

std::optional<Erasure> RecordTable::erasure_for_unseen(const StreamId& id, OwnerId owner, Cause cause) const {
  const Erasure erasure{id, owner, group_.wall() + longest_deadline_ + retention_ + erasure_margin_, cause};
  const bool has_room =
      erasures_.unseen_of(owner) < kMostUnseenOfAnOwner || erasures_.find(erasure) != nullptr;
  return has_room ? std::optional(erasure) : std::nullopt;
}

void RecordTable::index(const Erasure& erasure, uint64_t commit) {
  erasures_.add(erasure, commit);
  keys_.add(erasure.id, erasure.key);
  if (erasure.cause == Cause::kErased) by_owner_.emplace(erasure.owner, erasure.id);
}

// Takes out the one that covers the same ids.
void RecordTable::unindex(const Erasure& like) {
  const Erasure& erasure = erasures_.find(like)->erasure;
  keys_.remove(erasure.id, erasure.key);
  if (erasure.cause == Cause::kErased) by_owner_.erase(by_owner_.find({erasure.owner, erasure.id}));
  erasures_.remove(like);
}

void RecordTable::forget(Erasure erasure) {
  committer_.add({key_of(erasure)});
  unindex(erasure);
}

bool RecordTable::expire_erasures(size_t limit) {
  for (; limit > 0; --limit) {
    const Erasure* first = erasures_.first_to_lapse();
    if (first == nullptr || !has_passed(first->wall)) return false;
    forget(*first);
  }
  return true;
}

}  // namespace moehub
