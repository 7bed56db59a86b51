#include "coordinator/serving/watched_streams.h"

namespace moehub {

Stream& WatchedStreams::watch(const StreamId& id, bool for_client) {
  const auto [entry, added] = streams_.try_emplace(id, Stream{.id = id});
  if (added) replica_.open(id, for_client);
  return entry->second;
}

void WatchedStreams::close(Stream& stream) {
  const StreamId id = stream.id;
  schedule(stream, kNever);
  replica_.close(id);
  streams_.erase(id);
}

void WatchedStreams::schedule(Stream& stream, Micros time) {
  auto entry = reviews_.extract({stream.review_at, stream.id});
  stream.review_at = time;
  if (time == kNever) return;
  if (entry) {
    entry.value().first = time;
    reviews_.insert(std::move(entry));
  } else {
    reviews_.emplace(time, stream.id);
  }
}

}  // namespace moehub
