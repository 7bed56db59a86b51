#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "protocol/reading.h"

namespace moehub {

struct ReaderKey {
  Address lane;
  ReaderId reader = 0;
  auto operator<=>(const ReaderKey&) const = default;
};

// Decides which new requests start, wait or are turned away, sharing one coordinator fairly between owners.
//
// Up to `max_running` streams start. An owner with less than an equal share of those may go an eighth past
// that limit, so it never waits for another owner's long answers to finish.
class Admission {
 public:
  Admission(uint32_t max_running, uint32_t max_queued, uint64_t max_prompt_positions)
      : max_running_(max_running), max_queued_(max_queued), max_prompt_positions_(max_prompt_positions) {}

  // Counts a running stream. Resumed streams are counted without asking for room.
  void add_running(OwnerId owner);
  void remove_running(OwnerId owner);
  // Streams and requests that were let in but wait for cache room. While there are many, more would only join
  // them.
  void set_backlog(uint32_t streams) { backlog_ = streams; }
  // A new stream's StreamOptions::prompt_weight(), until its first token.
  void add_prompt(uint32_t positions) { prompt_positions_ += positions; }
  void remove_prompt(uint32_t positions) { prompt_positions_ -= positions; }
  // Streams already running stay, whatever the new limit.
  void set_max_running(uint32_t streams) { max_running_ = streams; }
  bool has_room(OwnerId owner) const;
  // For a request that has found no room.
  enum class Limit : uint8_t { kStreams, kPrompts, kCaches };
  Limit limit_reached() const {
    if (running_ >= max_running_) return Limit::kStreams;
    return prompt_positions_ > max_prompt_positions_ ? Limit::kPrompts : Limit::kCaches;
  }
  bool runs_less_than_its_share(OwnerId owner) const;
  bool runs_nothing(OwnerId owner) const {
    return !owners_.contains(owner) || owners_.at(owner).running == 0;
  }

  // Follow it with pop_next() and then pop_excess(), each until it returns nothing.
  void enqueue(OwnerId owner, ReaderKey request, Micros now);
  void withdraw(OwnerId owner, ReaderKey request);
  // The oldest request of the owner that runs fewest, if there is room for it.
  std::optional<ReaderKey> pop_next();
  // The newest request of the owner that asks for most, if the queue is too long.
  std::optional<ReaderKey> pop_excess();
  std::vector<ReaderKey> waiting_since(Micros time) const;
  // Of the requests that are waiting now.
  Micros longest_wait(Micros now) const;

  uint32_t running() const { return running_; }
  uint32_t queued() const { return queued_; }

 private:
  struct Waiting {
    ReaderKey request;
    Micros since = 0;
  };
  struct Use {
    uint32_t running = 0;
    std::deque<Waiting> waiting;
  };

  template <typename Rank>
  std::map<OwnerId, Use>::iterator first_waiting_owner(Rank rank);
  void forget_if_idle(OwnerId owner);

  uint32_t max_running_;
  const uint32_t max_queued_;
  const uint64_t max_prompt_positions_;
  std::map<OwnerId, Use> owners_;
  uint32_t running_ = 0;
  uint32_t queued_ = 0;
  uint32_t backlog_ = 0;
  uint64_t prompt_positions_ = 0;
};

}  // namespace moehub
