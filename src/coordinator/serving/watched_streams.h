#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <set>
#include <utility>

#include "coordinator/awake_clock.h"
#include "coordinator/serving/stream.h"
#include "streams/replica.h"

namespace moehub {

// The streams whose records this coordinator watches, and when each is next reviewed. Adding a stream may
// move all the others.
class WatchedStreams {
 public:
  WatchedStreams(Replica& replica, const AwakeClock& clock) : replica_(replica), clock_(clock) {}

  // Opens its record, unless it is watched already.
  Stream& watch(const StreamId& id, bool for_client = false);
  // For a caller that creates the record itself.
  Stream& add(const StreamId& id) { return streams_.try_emplace(id, Stream{.id = id}).first->second; }
  void close(Stream& stream);

  Stream& at(const StreamId& id) { return streams_.at(id); }
  Stream* find(const StreamId& id) {
    const auto found = streams_.find(id);
    return found == streams_.end() ? nullptr : &found->second;
  }
  Stream* find_opened(const StreamId& id) {
    Stream* stream = find(id);
    return stream != nullptr && stream->opened ? stream : nullptr;
  }
  size_t size() const { return streams_.size(); }
  auto begin() { return streams_.begin(); }
  auto end() { return streams_.end(); }

  void schedule(Stream& stream, Micros time);
  void review_soon(Stream& stream) { schedule(stream, clock_.now()); }
  Micros next_review_at() const { return reviews_.empty() ? kNever : reviews_.begin()->first; }
  Stream& next_to_review() { return at(reviews_.begin()->second); }

 private:
  Replica& replica_;
  const AwakeClock& clock_;
  // Flat, because every token looks here.
  boost::unordered_flat_map<StreamId, Stream, std::hash<StreamId>> streams_;
  std::set<std::pair<Micros, StreamId>> reviews_;
};

}  // namespace moehub
