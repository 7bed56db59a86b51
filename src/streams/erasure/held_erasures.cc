#include "streams/erasure/held_erasures.h"

#include "base/probe.h"
#include "streams/upgrade/old_retention.h"

namespace moehub {
namespace {

using Cause = Erasure::Cause;

// Anyone may name ids that do not exist. So many take about 2 MB.
constexpr size_t kMostUnseenOfAnOwner = 10'000;

}  // namespace

const Erasure* HeldErasures::find(const Erasure& like) const {
  const ErasureIndex::Item* item = erasures_.find(like);
  if (item == nullptr) return nullptr;
  return time_.has_passed(item->erasure.lapses_wall) ? nullptr : &item->erasure;
}

const Erasure* HeldErasures::find_stored(const Erasure& like) const {
  const ErasureIndex::Item* item = erasures_.find(like);
  return item == nullptr ? nullptr : &item->erasure;
}

bool HeldErasures::is_on_disk(const Erasure& like) const {
  const ErasureIndex::Item* item = erasures_.find(like);
  return item != nullptr && item->commit <= committer_.commits();
}

bool HeldErasures::covers(const Erasure& erasure, Micros created_wall, bool ended) const {
  return erasure.is_about(created_wall) &&
         (time_.is_due(erasure.expired_wall) || (erasure.had_ended && !ended));
}

const Erasure* HeldErasures::find_over(const StreamId& id, OwnerId owner, Micros created_wall, bool ended,
                                       std::span<const StreamId> sources) const {
  for (const Erasure& like : {Erasure{id}, Erasure{id, owner, 0, Cause::kErasedUnseen},
                              Erasure{{}, owner, 0, Cause::kOwnerErased}}) {
    const Erasure* erasure = find_stored(like);
    if (erasure != nullptr && covers(*erasure, created_wall, ended)) return erasure;
  }
  for (const StreamId& source : sources) {
    if (const Erasure* erasure = find_over_follow_up(source, owner, created_wall)) return erasure;
  }
  return nullptr;
}

const Erasure* HeldErasures::find_over_follow_up(const StreamId& source, OwnerId owner,
                                                 Micros created_wall) const {
  const Erasure* erasure = find_stored({source, owner, 0, Cause::kErasedUnseen});
  return erasure != nullptr && created_wall < erasure->end_of_follow_ups() ? erasure : nullptr;
}

Micros HeldErasures::lapsed_at(const StreamId& id, OwnerId owner) const {
  Micros wall = 0;
  for (const Erasure& like :
       {Erasure{id}, Erasure{id, owner, 0, Cause::kErasedUnseen}, Erasure{id, owner, 0, Cause::kCutOff}}) {
    const Erasure* erasure = find_stored(like);
    if (erasure != nullptr && time_.has_passed(erasure->lapses_wall))
      wall = std::max(wall, erasure->lapses_wall);
  }
  return wall;
}

bool HeldErasures::is_spent(const Erasure& erasure) const {
  const bool has_random_id = erasure.is_of_a_record() && erasure.key.digest == 0;
  return time_.has_passed(later_by(erasure.lapses_wall, has_random_id ? 0 : kept_after_lapse_));
}

Erased HeldErasures::how_far_erased_unseen(const StreamId& id, OwnerId owner, Micros created_wall,
                                           std::span<const StreamId> sources) const {
  Erased erased = Erased::kNo;
  for (const Erasure& like :
       {Erasure{id, owner, 0, Cause::kErasedUnseen}, Erasure{{}, owner, 0, Cause::kOwnerErased}}) {
    const Erasure* erasure = find(like);
    if (erasure == nullptr || !erasure->is_about(created_wall)) continue;
    if (is_on_disk(like)) return Erased::kOnDisk;
    erased = Erased::kPerhaps;
  }
  for (const StreamId& source : sources) {
    if (const Erasure* erasure = find_over_follow_up(source, owner, created_wall))
      erased = std::max(erased, is_on_disk(*erasure) ? Erased::kOnDisk : Erased::kPerhaps);
  }
  return erased;
}

bool HeldErasures::has_room_for(const Erasure& unseen) const {
  return erasures_.unseen_like(unseen) < kMostUnseenOfAnOwner || erasures_.find(unseen) != nullptr;
}

void HeldErasures::load(const Erasure& erasure) {
  if (erasures_.find(erasure) == nullptr) index(erasure, 0);
}

uint64_t HeldErasures::add(const Erasure& erasure) {
  if (is_spent(erasure)) return 0;
  Erasure merged = erasure;
  if (const ErasureIndex::Item* known = erasures_.find(erasure)) {
    const bool has_lapsed = time_.has_passed(erasure.lapses_wall);
    // Otherwise they may be of a key's two streams.
    if (has_lapsed == time_.has_passed(known->erasure.lapses_wall)) {
      merged = known->erasure;
      if (!merge_into(merged, erasure)) return known->commit;
    } else if (has_lapsed) {
      return 0;
    }
    unindex(merged);
  }
  if (merged.cause == Cause::kErased) MOEHUB_PROBE("records.erased");
  index(merged, committer_.next_commit());
  committer_.add(entry_of(key_of(merged), merged));
  if (merged.cause != Cause::kExpired) committer_.guard_next_commit();
  return committer_.next_commit();
}

void HeldErasures::forget(Erasure erasure) {
  committer_.add({key_of(erasure)});
  unindex(erasure);
}

bool HeldErasures::forget_lapsed(size_t limit) {
  for (; limit > 0; --limit) {
    const Erasure* first = erasures_.first_to_lapse();
    if (first == nullptr || !is_spent(*first)) return false;
    forget(*first);
  }
  return true;
}

void HeldErasures::change_old_retention(Micros from, Micros to) {
  for (Erasure& erasure : erasures_.all()) {
    if (!is_of_old_format(erasure.key)) continue;
    for (Micros* wall : {&erasure.lapses_wall, &erasure.before_wall, &erasure.expired_wall})
      move_by(to - from, *wall);
    unindex(erasure);
    index(erasure, 0);
    committer_.add(entry_of(key_of(erasure), erasure));
  }
}

void HeldErasures::index(const Erasure& erasure, uint64_t commit) {
  erasures_.add(erasure, commit);
  streams_.add(erasure);
}

// Takes out the one that covers the same ids.
void HeldErasures::unindex(const Erasure& like) {
  streams_.remove(erasures_.find(like)->erasure);
  erasures_.remove(like);
}

}  // namespace moehub
