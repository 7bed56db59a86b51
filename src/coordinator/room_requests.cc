#include "coordinator/room_requests.h"

#include <algorithm>

#include "base/check.h"

namespace moehub {

void RoomRequests::add(const Reader& reader, Micros arrived_wall) {
  MOEHUB_CHECK(reader.unsaved.has_value());
  const Submit& submit = reader.unsaved->submit;
  const Generation& generation = submit.request.generation;
  const auto prompt = static_cast<uint32_t>(generation.prompt.size());
  remove(reader.key);
  Admission& admission = admissions_.of(reader.precedence);
  // The oldest goes first. But an owner that runs little goes ahead of all that wait, here or at a peer, and
  // one that runs nothing ahead of those too.
  const Micros handicaps = admission.runs_nothing(reader.owner)               ? 0
                           : admission.runs_less_than_its_share(reader.owner) ? 1
                                                                              : 2;
  const Micros turn = arrived_wall + handicaps * options_.settings.queue_timeout;
  const Entry& entry = entries_[reader.key] = {reader.stream, reader.owner, reader.precedence, prompt,
                                               CacheName::of(reader.stream, generation).generation_hash};
  by_stream_.emplace(reader.stream, reader.key);
  admission.add_running(entry.owner);
  admission.add_prompt(entry.prompt_positions);
  transport_.send(
      hub_of(reader.stream),
      FindRoom{reader.stream, generation, static_cast<uint64_t>(turn), submit.may_displace_mirrors,
               reader.owner, submit.request.cache_salt, reader.precedence.flex, submit.request.team});
}

void RoomRequests::remove(ReaderKey key, bool takes_it) {
  const auto removed = entries_.extract(key);
  if (!removed) return;
  const Entry& entry = removed.mapped();
  admissions_.of(entry.precedence).remove_running(entry.owner);
  admissions_.of(entry.precedence).remove_prompt(entry.prompt_positions);
  std::erase(with_room_, key);
  const auto [first, end] = by_stream_.equal_range(entry.stream);
  by_stream_.erase(std::find_if(first, end, [&](const auto& it) { return it.second == key; }));
  if (!takes_it && !by_stream_.contains(entry.stream))
    transport_.send(hub_of(entry.stream), GiveUpRoom{entry.stream});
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

Address RoomRequests::hub_of(const StreamId& id) const {
  return Address::of(transport_.self().node(), hub_lane_of(id, options_.settings.hub_lanes));
}

}  // namespace moehub
