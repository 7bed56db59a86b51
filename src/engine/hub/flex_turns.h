#pragma once

#include <deque>

#include <boost/unordered/unordered_flat_set.hpp>

#include "engine/hub/hub_stream.h"

namespace moehub {

// Which of a hub's flex streams decode. The others pause between two steps and keep their caches, and go on
// in the order in which they paused.
class FlexTurns {
 public:
  explicit FlexTurns(const HubStreams& streams) : streams_(streams) {}

  void allow(uint32_t streams) { allowed_ = streams; }

  // For a stream that is ready for its next step. Unless it may take that, next_to_go_on() returns it later.
  bool keeps_turn(const HubStream& stream) {
    decoding_.insert(stream.id);
    if (decoding_.size() <= allowed_) return true;
    decoding_.erase(stream.id);
    paused_.push_back(Ticket::of(stream));
    return false;
  }

  // Whether keeps_turn() would be true, for a stream that has one.
  bool has_turn(const HubStream& stream) const {
    return decoding_.contains(stream.id) && decoding_.size() <= allowed_;
  }

  HubStream* next_to_go_on() {
    while (!paused_.empty() && decoding_.size() < allowed_) {
      HubStream* stream = streams_.find(paused_.front());
      paused_.pop_front();
      if (stream) return stream;
    }
    return nullptr;
  }

  // Frees the turns of streams that have ended or lost their rows.
  void review() {
    boost::unordered::erase_if(decoding_, [this](const StreamId& id) {
      const HubStream* stream = streams_.find(id);
      return !stream || !stream->decoding || stream->phase != HubStream::Phase::kRunning;
    });
    std::erase_if(paused_, [this](const Ticket& ticket) { return !streams_.find(ticket); });
  }

  uint32_t decoding() const { return decoding_.size(); }
  const std::deque<Ticket>& paused() const { return paused_; }

 private:
  const HubStreams& streams_;
  uint32_t allowed_ = UINT32_MAX;
  boost::unordered_flat_set<StreamId, std::hash<StreamId>> decoding_;
  std::deque<Ticket> paused_;
};

}  // namespace moehub
