#include "coordinator/admitting/room_requests.h"

#include <algorithm>

#include "base/check.h"

namespace moehub {

void RoomRequests::add(const Reader& reader, Micros arrived_wall) {
  MOEHUB_CHECK(reader.unsaved.has_value());
  const Generation& generation = reader.unsaved->submit.request.generation;
  const auto prompt = static_cast<uint32_t>(generation.prompt.size());
  remove(reader.key);
  Admission& admission = admissions_.of(reader.precedence);
  // The oldest goes first. But an owner that runs little goes ahead of all that wait, here or at a peer, and
  // one that runs nothing ahead of those too.
  const Micros handicaps = admission.runs_nothing(reader.owner)               ? 0
                           : admission.runs_less_than_its_share(reader.owner) ? 1
                                                                              : 2;
  const Micros turn = arrived_wall + handicaps * options_.settings.queue_timeout;
  entries_[reader.key] = {reader.stream,
                          {reader.owner, reader.precedence, prompt},
                          static_cast<uint64_t>(turn),
                          CacheName::of(reader.stream, generation).generation_hash};
  by_stream_.emplace(reader.stream, reader.key);
  ask(reader);
}

void RoomRequests::ask(const Reader& reader) {
  MOEHUB_CHECK(reader.unsaved.has_value());
  const Submit& submit = reader.unsaved->submit;
  const Request& request = submit.request;
  Entry& entry = entries_.at(reader.key);
  std::erase(with_room_, reader.key);
  entry.cached_tokens = 0;
  const bool is_placed = hosts_.place(Hosts::Purpose::kRoom, reader.stream, request);
  entry.slot.hold(admissions_, !hosts_.is_away(reader.stream));
  if (!is_placed) return;
  hosts_.find_room({reader.stream, request.generation, entry.turn, submit.may_displace_mirrors, reader.owner,
                    request.cache_salt, reader.precedence.flex, request.team, reader.precedence.priority,
                    request.model_fingerprint, submit.queued_for});
}

void RoomRequests::remove(ReaderKey key, bool takes_it) {
  const auto removed = entries_.extract(key);
  if (!removed) return;
  Entry& entry = removed.mapped();
  entry.slot.hold(admissions_, false);
  std::erase(with_room_, key);
  const auto [first, end] = by_stream_.equal_range(entry.stream);
  by_stream_.erase(std::find_if(first, end, [&](const auto& it) { return it.second == key; }));
  if (!takes_it && !by_stream_.contains(entry.stream)) hosts_.give_up_room(entry.stream);
}

void RoomRequests::on_found(const RoomFound& found) {
  for (const ReaderKey& key : readers_of(found.id)) {
    Entry& entry = entries_.at(key);
    // Attempts with one id share their room, but may differ in their prompts.
    if (entry.generation_hash == found.generation_hash) entry.cached_tokens = found.cached_tokens;
    with_room_.push_back(key);
  }
}

std::optional<ReaderKey> RoomRequests::next_with_room() const {
  return with_room_.empty() ? std::nullopt : std::optional(with_room_.front());
}

std::vector<ReaderKey> RoomRequests::readers() const {
  std::vector<ReaderKey> keys;
  keys.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) keys.push_back(key);
  return keys;
}

std::vector<ReaderKey> RoomRequests::readers_of(const StreamId& id) const {
  std::vector<ReaderKey> keys;
  for (auto [it, end] = by_stream_.equal_range(id); it != end; ++it) keys.push_back(it->second);
  return keys;
}

}  // namespace moehub
