// The part of RecordTable that keeps erasures.

#include <algorithm>

#include "base/probe.h"
#include "streams/record_table.h"

namespace moehub {
namespace {

using Cause = Erasure::Cause;

// Anyone may name ids that do not exist. So many take about 2 MB.
constexpr size_t kMostUnseenOfAnOwner = 10'000;

}  // namespace

const Erasure* RecordTable::find_erasure(const Erasure& like) const {
  const ErasureIndex::Item* item = erasures_.find(like);
  if (item == nullptr) return nullptr;
  return like.cause != Cause::kOwnerErased && has_passed(item->erasure.wall) ? nullptr : &item->erasure;
}

Erasure RecordTable::erasure_from(const StreamId& id, const EndedEntry& entry, Cause cause) const {
  return moehub::erasure_from(id, entry, cause, erasure_margin_);
}

// A majority with a slower clock in it has reached less than an earlier one, but has not passed less.
bool RecordTable::is_due(Micros expired_wall) const {
  return has_passed(expired_wall) || (group_.time().is_known() && expired_wall <= group_.wall());
}

bool RecordTable::may_have_expired(const StreamId& id, Micros created_wall, Micros expires_wall) const {
  const Erasure* erasure = find_erasure({id});
  if (erasure != nullptr && erasure->is_about(created_wall))
    expires_wall = std::min(expires_wall, erasure->expired_wall);
  return group_.time().may_have_passed(expires_wall);
}

bool RecordTable::covers(const Erasure& erasure, Micros created_wall, bool ended) const {
  return erasure.is_about(created_wall) && (is_due(erasure.expired_wall) || (erasure.had_ended && !ended));
}

// An unfinished record is described as if it had an entry too.
std::optional<EndedEntry> RecordTable::entry_held(const StreamId& id) const {
  if (const EndedIndex::Item* item = ended_.find(id)) return item->entry;
  const auto found = records_.find(id);
  if (found == records_.end() || found->second->dropped) return std::nullopt;
  return ended_entry_of(found->second->origin, found->second->progress);
}

std::optional<Erasure> RecordTable::erasure_of(const StreamId& id) const {
  if (const Erasure* erasure = find_erasure({id}); erasure != nullptr && is_due(erasure->expired_wall))
    return *erasure;
  // Many may expire at once, and then wait their turn.
  const EndedIndex::Item* item = ended_.find(id);
  if (item == nullptr || !has_passed(item->entry.expires_wall)) return std::nullopt;
  const Erasure due = erasure_from(id, item->entry, Cause::kExpired);
  return has_passed(due.wall) ? std::nullopt : std::optional(due);
}

bool RecordTable::has_saved_erasure_of(const StreamId& id) const {
  const ErasureIndex::Item* item = erasures_.find({id});
  return item != nullptr && item->commit <= committer_.commits() && erasure_of(id);
}

Erased RecordTable::how_far_erased_unseen(const StreamId& id, OwnerId owner, Micros created_wall) const {
  Erased erased = Erased::kNo;
  for (const Erasure& like :
       {Erasure{id, owner, 0, Cause::kErasedUnseen}, Erasure{{}, owner, 0, Cause::kOwnerErased}}) {
    const Erasure* erasure = find_erasure(like);
    if (erasure == nullptr || !erasure->is_about(created_wall)) continue;
    if (erasures_.find(like)->commit <= committer_.commits()) return Erased::kOnDisk;
    erased = Erased::kInMemory;
  }
  return erased;
}

bool RecordTable::is_gone(const StreamId& id, OwnerId owner) const {
  return erasure_of(id) || find_erasure({id, owner, 0, Cause::kErasedUnseen}) != nullptr;
}

std::optional<Erasure> RecordTable::erasure_over(const StreamId& id, OwnerId owner, Micros created_wall,
                                                 bool ended, std::span<const StreamId> sources) const {
  if (std::optional<Erasure> own = erasure_of(id); own && own->is_about(created_wall)) return own;
  for (const Erasure& like : {Erasure{id}, Erasure{id, owner, 0, Cause::kErasedUnseen},
                              Erasure{{}, owner, 0, Cause::kOwnerErased}}) {
    if (const Erasure* erasure = find_erasure(like);
        erasure != nullptr && covers(*erasure, created_wall, ended))
      return *erasure;
  }
  for (const StreamId& source : sources) {
    const Erasure* erasure = find_erasure({source, owner, 0, Cause::kErasedUnseen});
    if (erasure != nullptr && erasure->with_follow_ups) return *erasure;
  }
  return std::nullopt;
}

std::vector<StreamId> RecordTable::follow_ups_of(OwnerId owner, std::span<const StreamId> sources) const {
  const std::set wanted(sources.begin(), sources.end());
  std::vector<StreamId> ids = follow_ups_.candidates(owner, sources);
  std::erase_if(ids, [&](const StreamId& id) {
    if (!holds(id)) return true;
    const EndedEntry* ended = find_ended(id);
    return std::ranges::none_of(ended != nullptr ? ended->sources : records_.at(id)->origin.request.sources,
                                [&](const StreamId& source) { return wanted.contains(source); });
  });
  return ids;
}

void RecordTable::bar_follow_ups(OwnerId owner, std::span<const StreamId> sources, Micros time) {
  const Micros now = clock_.now();
  for (const StreamId& source : sources) follow_ups_.bar(owner, source, now, now + time);
}

Micros RecordTable::cut_off_now(OwnerId owner) const {
  const Micros wall = group_.time().is_known() ? group_.wall() : group_.majority_wall();
  const auto latest = latest_created_wall_.find(owner);
  const Micros latest_held = latest == latest_created_wall_.end() ? 0 : latest->second;
  return later_by(std::max({wall, latest_held, last_cut_off(owner)}), 1);
}

Erasure RecordTable::notice_of_cut_off(OwnerId owner, Micros wall) const {
  return {
      .owner = owner, .wall = later_by(wall, erasure_margin_), .cause = Cause::kCutOff, .before_wall = wall};
}

Micros RecordTable::last_cut_off(OwnerId owner) const {
  const Erasure* used = find_erasure({{}, owner, 0, Cause::kOwnerErased});
  const Erasure* given = find_erasure({{}, owner, 0, Cause::kCutOff});
  return std::max(used == nullptr ? 0 : used->wall, given == nullptr ? 0 : given->before_wall);
}

void RecordTable::note_date(const StreamId& id, Micros created_wall) {
  if (created_wall >= majority_wall_) dates_ahead_.add(id, clock_.now(), created_wall);
}

// A member that has done without a peer's records may have forgotten the date of one of them.
Micros RecordTable::latest_date_of(const StreamId& id) const {
  return std::max(dates_ahead_.wall_of(id, clock_.now()), group_.lost() == 0 ? 0 : latest_date_at_start_);
}

Micros RecordTable::promise_denial(const StreamId& id, OwnerId owner, Micros latest_date_wall) {
  const Micros wall = std::max(group_.wall(), later_by(std::max(last_cut_off(owner), latest_date_wall), 1));
  promises_.add(id, clock_.now(), wall);
  return wall;
}

Micros RecordTable::denied_before(const StreamId& id, OwnerId owner) const {
  const Erasure* denial = find_erasure({id, owner, 0, Cause::kDenied});
  return std::max(denial == nullptr ? 0 : denial->before_wall, promises_.wall_of(id, clock_.now()));
}

// A request that was sent before a denial must not be dated past it.
Micros RecordTable::earliest_date_for(const StreamId& id, OwnerId owner, Micros sent_wall) const {
  const Micros denied = denied_before(id, owner);
  return std::max(last_cut_off(owner), sent_wall < denied ? 0 : denied);
}

std::optional<KeyMark> RecordTable::mark_of(const StreamId& id, OwnerId owner) const {
  if (const std::optional<Erasure> erasure = erasure_of(id))
    return erasure->owner == owner ? std::optional(erasure->key) : std::nullopt;
  const std::optional<EndedEntry> held = entry_held(id);
  if (!held || held->owner != owner || has_passed(held->expires_wall)) return std::nullopt;
  return held->key;
}

uint64_t RecordTable::store(const Erasure& erasure) {
  if (erasure.cause != Cause::kOwnerErased && has_passed(erasure.wall)) return 0;
  Erasure merged = erasure;
  if (const ErasureIndex::Item* known = erasures_.find(erasure)) {
    merged = known->erasure;
    if (!merge_into(merged, erasure)) return known->commit;
    unindex(merged);
  }
  if (merged.cause == Cause::kErased) MOEHUB_PROBE("records.erased");
  index(merged, committer_.next_commit());
  committer_.add(entry_of(key_of(merged), merged));
  if (merged.cause != Cause::kExpired) committer_.guard_next_commit();
  return committer_.next_commit();
}

uint64_t RecordTable::erase(Erasure erasure) {
  const StreamId& id = erasure.id;
  const bool by_id = erasure.cause <= Cause::kExpired;
  const std::optional<EndedEntry> held = by_id ? entry_held(id) : std::nullopt;
  if (held) {
    if (!erasure.is_about(held->created_wall)) return 0;
    // The copy here may be of a later attempt, which would outlast it.
    Erasure own = erasure_from(id, *held, erasure.cause);
    if (erasure.cause == Cause::kErased) own.before_wall = erasure.before_wall;
    merge_into(erasure, own);
    erasure.owner = held->owner;
  }
  const uint64_t commit = store(erasure);
  if (erasure.cause == Cause::kCutOff) return commit;
  if (by_id) {
    if (!held) return commit;
    if (!covers(erasure, held->created_wall, held->reason != Finish::kNone)) {
      MOEHUB_PROBE("records.expired_elsewhere_first");
      expired_elsewhere_.emplace(erasure.expired_wall, id);
      return commit;
    }
    drop_copy(id);
    return committer_.next_commit();
  } else if (erasure.cause != Cause::kOwnerErased) {
    erase_if_covered(id);
    if (erasure.with_follow_ups) {
      for (const StreamId& follow_up : follow_ups_of(erasure.owner, {&id, 1})) erase_if_covered(follow_up);
    }
  } else {
    std::vector<StreamId> owned;
    for (auto next = by_owner_.lower_bound({erasure.owner, {}});
         next != by_owner_.end() && next->first == erasure.owner; ++next) {
      if (entry_held(next->second)) owned.push_back(next->second);
    }
    for (const StreamId& one : owned) erase_if_covered(one);
  }
  return commit;
}

void RecordTable::erase_if_covered(const StreamId& id) {
  const std::optional<EndedEntry> held = entry_held(id);
  if (!held) return;
  // Taking it in again drops the copy, now or in time.
  if (const ErasureIndex::Item* known = erasures_.find({id});
      known != nullptr && known->erasure.is_about(held->created_wall)) {
    erase(known->erasure);
    if (!entry_held(id)) return;
  }
  const std::optional<Erasure> erasure =
      erasure_over(id, held->owner, held->created_wall, held->reason != Finish::kNone, held->sources);
  Record* record = find(id);
  if (!erasure) {
    const Erasure* denial = find_erasure({id, held->owner, 0, Cause::kDenied});
    const bool is_random = record != nullptr && !record->origin.keyed;
    if (denial == nullptr || (!is_random && held->created_wall >= denial->before_wall)) return;
    MOEHUB_PROBE("records.denied_copy_found");
    if (record != nullptr && is_untouched(record->progress)) drop(*record);
    return;
  }
  MOEHUB_PROBE("records.erased_unseen");
  if (record != nullptr && record->may_be_stray() && erasure->cause == Cause::kOwnerErased)
    return may_have_been_shown(record->progress) ? erase_attempt(id, *held, erasure->wall) : drop(*record);
  erase(erasure_from(id, *held, erasure->cause == Cause::kExpired ? Cause::kExpired : Cause::kErased));
}

// Its key is refused, but a retry that has begun since the cut-off goes on.
void RecordTable::erase_attempt(const StreamId& id, const EndedEntry& entry, Micros cut_off_wall) {
  Erasure own = erasure_from(id, entry, Cause::kErased);
  own.before_wall = cut_off_wall;
  erase(own);
}

std::optional<Erasure> RecordTable::erasure_for(const StreamId& id) {
  if (std::optional<Erasure> erasure = erasure_of(id)) {
    // The user wants it gone, even if it has expired only here.
    erasure->expired_wall = 0;
    return erasure;
  }
  const std::optional<EndedEntry> held = entry_held(id);
  if (!held || has_passed(held->expires_wall)) return std::nullopt;
  Erasure erasure = erasure_from(id, *held, Cause::kErased);
  // Its key is refused for a while, however soon it would have expired.
  erasure.wall = std::max(erasure.wall, group_.majority_wall() + retention_ + erasure_margin_);
  // A member that is away may hold a later attempt with that key.
  if (held->key.digest != 0) erasure.wall = std::max(erasure.wall, outlasting_every_copy(0));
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
    std::optional<Erasure> erasure = erasure_for(next->second);
    if (!erasure || erasure->cause != Cause::kErased) continue;
    // Its retry may have begun elsewhere since the cut-off.
    const Record* record = find(next->second);
    if (held && record != nullptr && record->may_be_stray()) erasure->before_wall = before_wall;
    erasures.push_back(*erasure);
  }
  return erasures;
}

std::optional<Erasure> RecordTable::erasure_for_unseen(const StreamId& id, OwnerId owner, Cause cause,
                                                       Micros last_expiry_wall) const {
  const Erasure erasure{id, owner, outlasting_every_copy(last_expiry_wall), cause};
  const bool has_room =
      erasures_.unseen_of(owner) < kMostUnseenOfAnOwner || erasures_.find(erasure) != nullptr;
  return has_room ? std::optional(erasure) : std::nullopt;
}

Erasure RecordTable::erasure_for_follow_ups(const StreamId& source, OwnerId owner,
                                            Micros last_expiry_wall) const {
  return {.id = source,
          .owner = owner,
          .wall = outlasting_every_copy(last_expiry_wall),
          .cause = Cause::kErasedUnseen,
          .with_follow_ups = true};
}

// `last_expiry_wall` is by the settings that peers know of.
Micros RecordTable::outlasting_every_copy(Micros last_expiry_wall) const {
  return later_by(std::max(last_expiry_wall, group_.last_expiry_wall()), erasure_margin_);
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

// The fastest clock dated these, but the monotonic one shows when they have had their retention.
void RecordTable::expire_misdated() {
  while (!misdated_.empty() && misdated_.begin()->first <= group_.time().time_seen_to_pass()) {
    auto [id, entry] = misdated_.extract(misdated_.begin()).mapped();
    const EndedEntry* held = find_ended(id);
    if (held == nullptr || held->expires_wall != entry.expires_wall || held->length != entry.length) continue;
    entry.expires_wall = majority_wall_;
    erase(erasure_from(id, entry, Cause::kExpired));
  }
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
