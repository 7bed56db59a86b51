#include "streams/records/stream_index.h"

#include <algorithm>

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace moehub {

void StreamIndex::add(const StreamId& id, OwnerId owner, const KeyMark& key,
                      std::span<const StreamId> sources) {
  by_owner_[owner].insert(id);
  keys_.add(id, key);
  follow_ups_.add(owner, id, sources);
}

void StreamIndex::remove(const StreamId& id, OwnerId owner, const KeyMark& key,
                         std::span<const StreamId> sources) {
  auto& ids = by_owner_.at(owner);
  ids.erase(ids.find(id));
  if (ids.empty()) by_owner_.erase(owner);
  keys_.remove(id, key);
  follow_ups_.remove(owner, id, sources);
}

void StreamIndex::add(const Record& record) {
  const Request& request = record.origin.request;
  add(record.id, request.owner, record.origin.key, request.sources);
  note_created(request.owner, request.created_wall);
}

void StreamIndex::remove(const Record& record) {
  remove(record.id, record.origin.request.owner, record.origin.key, record.origin.request.sources);
}

void StreamIndex::add(const StreamId& id, const EndedEntry& entry) {
  add(id, entry.owner, entry.key, entry.sources);
  note_created(entry.owner, entry.created_wall);
}

void StreamIndex::remove(const StreamId& id, const EndedEntry& entry) {
  remove(id, entry.owner, entry.key, entry.sources);
}

void StreamIndex::add_all(const EndedIndex& endings) {
  std::map<OwnerId, std::vector<StreamId>> owned;
  endings.for_each([&](const StreamId& id, const EndedEntry& entry) {
    owned[entry.owner].push_back(id);
    keys_.add(id, entry.key);
    follow_ups_.add(entry.owner, id, entry.sources);
    note_created(entry.owner, entry.created_wall);
  });
  for (auto& [owner, ids] : owned) {
    boost::sort::pdqsort_branchless(ids.begin(), ids.end());
    by_owner_[owner].insert(ids.begin(), ids.end());
  }
}

void StreamIndex::add(const Erasure& erasure) {
  if (erasure.cause == Erasure::Cause::kErased) return add(erasure.id, erasure.owner, erasure.key, {});
  keys_.add(erasure.id, erasure.key);
}

void StreamIndex::remove(const Erasure& erasure) {
  if (erasure.cause == Erasure::Cause::kErased) return remove(erasure.id, erasure.owner, erasure.key, {});
  keys_.remove(erasure.id, erasure.key);
}

std::optional<StreamId> StreamIndex::first_of(OwnerId owner, const StreamId& after) const {
  const auto ids = by_owner_.find(owner);
  if (ids == by_owner_.end()) return std::nullopt;
  const auto next = ids->second.upper_bound(after);
  return next != ids->second.end() ? std::optional(*next) : std::nullopt;
}

void StreamIndex::note_created(OwnerId owner, Micros wall) {
  Micros& latest = latest_created_wall_[owner];
  latest = std::max(latest, wall);
}

Micros StreamIndex::latest_created_wall(OwnerId owner) const {
  const auto latest = latest_created_wall_.find(owner);
  return latest == latest_created_wall_.end() ? 0 : latest->second;
}

}  // namespace moehub
