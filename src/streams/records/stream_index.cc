#include "streams/records/stream_index.h"

#include <algorithm>

namespace moehub {

void StreamIndex::add(const StreamId& id, OwnerId owner, const KeyMark& key,
                      std::span<const StreamId> sources) {
  by_owner_.emplace(owner, id);
  keys_.add(id, key);
  follow_ups_.add(owner, id, sources);
}

void StreamIndex::remove(const StreamId& id, OwnerId owner, const KeyMark& key,
                         std::span<const StreamId> sources) {
  by_owner_.erase(by_owner_.find({owner, id}));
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

void StreamIndex::add(const Erasure& erasure) {
  if (erasure.cause == Erasure::Cause::kErased) return add(erasure.id, erasure.owner, erasure.key, {});
  keys_.add(erasure.id, erasure.key);
}

void StreamIndex::remove(const Erasure& erasure) {
  if (erasure.cause == Erasure::Cause::kErased) return remove(erasure.id, erasure.owner, erasure.key, {});
  keys_.remove(erasure.id, erasure.key);
}

std::optional<StreamId> StreamIndex::first_of(OwnerId owner, const StreamId& after) const {
  const auto next = by_owner_.upper_bound({owner, after});
  return next != by_owner_.end() && next->first == owner ? std::optional(next->second) : std::nullopt;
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
