// The part of RecordTable that keeps erasures.

#include <algorithm>

#include "base/probe.h"
#include "streams/record_table.h"

namespace moehub {

bool RecordTable::is_erased(const StreamId& id) const {
  const ErasureIndex::Item* item = erasures_.find(id);
  return item != nullptr && !has_expired(item->erasure.wall);
}

uint64_t RecordTable::erase(const Erasure& erasure) {
  if (has_expired(erasure.wall)) return 0;
  const ErasureIndex::Item* known = erasures_.find(erasure.id);
  if (known != nullptr && known->erasure.wall >= erasure.wall) return known->commit;
  MOEHUB_PROBE("records.erased");
  erasures_.put(erasure, committer_.next_commit());
  committer_.add(entry_of(key_of(KeyKind::kErased, erasure.id), erasure));
  if (ended_.find(erasure.id) != nullptr) unindex(erasure.id);
  if (Record* record = find(erasure.id); record != nullptr && !record->dropped) drop(*record);
  return committer_.next_commit();
}

std::optional<Erasure> RecordTable::erasure_for(const StreamId& id) {
  if (is_erased(id)) return erasures_.find(id)->erasure;
  // Every copy expires a retention after the deadline or after its ending, which each member stamps itself.
  const auto outlasting = [&](OwnerId owner, Micros deadline_wall) {
    return Erasure{id, owner, std::max(deadline_wall, group_.wall()) + max_clock_skew_};
  };
  if (const Record* record = find(id); record != nullptr && !record->dropped)
    return outlasting(record->origin.request.owner, record->origin.request.deadline_wall);
  if (const EndedEntry* ended = find_ended(id)) return outlasting(ended->owner, ended->deadline_wall);
  return std::nullopt;
}

std::vector<Erasure> RecordTable::erasures_for(OwnerId owner, const StreamId& after, size_t limit) {
  std::map<StreamId, Erasure> found;
  const auto take = [&](const StreamId& id) {
    const std::optional<Erasure> erasure = erasure_for(id);
    if (!erasure || erasure->owner != owner) return false;
    found.emplace(id, *erasure);
    return true;
  };
  const auto take_first = [&](const auto& items, auto owner_of) {
    size_t taken = 0;
    for (auto next = items.upper_bound(after); next != items.end() && taken < limit; ++next) {
      if (owner_of(next->second) == owner && take(next->first)) ++taken;
    }
  };
  take_first(ended_.items(), [](const EndedIndex::Item& item) { return item.entry.owner; });
  // An earlier attempt may have got these onto too few disks.
  take_first(erasures_.items(), [](const ErasureIndex::Item& item) { return item.erasure.owner; });
  for (const auto& [id, record] : records_) {
    if (record->origin.request.owner == owner && id > after) take(id);
  }
  std::vector<Erasure> erasures;
  for (auto next = found.begin(); next != found.end() && erasures.size() < limit; ++next)
    erasures.push_back(next->second);
  return erasures;
}

bool RecordTable::expire_erasures(size_t limit) {
  for (; limit > 0; --limit) {
    const Erasure* oldest = erasures_.oldest();
    if (oldest == nullptr || !has_expired(oldest->wall)) return false;
    committer_.add({key_of(KeyKind::kErased, oldest->id)});
    erasures_.remove(oldest->id);
  }
  return true;
}

}  // namespace moehub
