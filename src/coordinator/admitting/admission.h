#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "model/config.h"
#include "plan/cluster_config.h"
#include "protocol/reading.h"
#include "protocol/scheduling.h"

namespace moehub {

struct ReaderKey {
  Address lane;
  ReaderId reader = 0;
  auto operator<=>(const ReaderKey&) const = default;
};

// Decides which new requests of one tier start, wait or are turned away, sharing one coordinator fairly
// between owners.
//
// Up to `max_running` streams start. An owner with less than an equal share of those may go an eighth past
// that limit, so it never waits for another owner's long answers to finish.
class Admission {
 public:
  struct Waiting {
    ReaderKey request;
    Micros since = 0;
    int32_t priority = 0;
    uint32_t prompt_positions = 0;
    Micros head_start = 0;  // from earlier waits, which count towards no timeout
    bool is_surveyed = false;

    Micros turn() const { return since - head_start; }
  };

  Admission(uint32_t max_running, uint32_t max_queued, uint64_t max_prompt_positions)
      : max_running_(max_running), max_queued_(max_queued), max_prompt_positions_(max_prompt_positions) {}

  // Counts a running stream. Resumed streams are counted without asking for room.
  void add_running(OwnerId owner);
  void remove_running(OwnerId owner);
  // Streams and requests that were let in but wait for cache room. While there are many, more would only join
  // them.
  void set_backlog(uint32_t streams) { backlog_ = streams; }
  // What a new stream has to compute before its first token.
  void add_prompt(uint32_t positions) { prompt_positions_[is_long(positions)] += weight_of(positions); }
  void remove_prompt(uint32_t positions) { prompt_positions_[is_long(positions)] -= weight_of(positions); }
  // Streams already running stay, whatever the new limit.
  void set_max_running(uint32_t streams) { max_running_ = streams; }
  bool has_room(OwnerId owner, uint32_t prompt_positions) const;
  // How many more would start at once.
  uint32_t spare() const {
    const bool has_backlog = queued_ + backlog_ > 0 || positions_ahead_of(UINT32_MAX) > max_prompt_positions_;
    return has_backlog ? 0 : max_running_ - std::min(max_running_, running_);
  }
  // For a request that has found no room.
  enum class Limit : uint8_t { kStreams, kPrompts, kCaches };
  Limit limit_reached() const {
    if (running_ >= max_running_) return Limit::kStreams;
    return positions_ahead_of(UINT32_MAX) > max_prompt_positions_ ? Limit::kPrompts : Limit::kCaches;
  }
  bool runs_less_than_its_share(OwnerId owner) const;
  bool runs_nothing(OwnerId owner) const {
    return !owners_.contains(owner) || owners_.at(owner).running == 0;
  }

  // Follow it with pop_next() and then pop_excess(), each until it returns nothing.
  void enqueue(OwnerId owner, const Waiting& request);
  void withdraw(OwnerId owner, ReaderKey request);
  // Of the owner that runs fewest, the most urgent and then the oldest request that there is room for.
  std::optional<ReaderKey> pop_next();
  // The last request of the owner that asks for most, if the queue is too long.
  std::optional<ReaderKey> pop_excess();
  // Names each long prompt once, while such prompts are kept waiting. The caller finds out how much of it is
  // cached, which may make it short.
  std::vector<ReaderKey> take_unsurveyed();
  void note_cached(OwnerId owner, ReaderKey request, uint32_t positions);
  std::vector<ReaderKey> waiting_since(Micros time) const;
  // Of the requests that are waiting now.
  Micros longest_wait(Micros now) const;

  uint32_t running() const { return running_; }
  uint32_t queued() const { return queued_; }

 private:
  struct Use {
    uint32_t running = 0;
    std::deque<Waiting> waiting;
  };

  static bool is_long(uint32_t positions) { return positions > kShortPromptRows; }
  // One prompt alone never keeps out an owner who runs little.
  uint64_t weight_of(uint32_t positions) const {
    return positions <= max_prompt_positions_ ? positions : max_prompt_positions_ + 1;
  }
  uint64_t positions_ahead_of(uint32_t positions) const {
    return prompt_positions_[0] + (is_long(positions) ? prompt_positions_[1] : 0);
  }
  void forget_if_idle(OwnerId owner);

  uint32_t max_running_;
  const uint32_t max_queued_;
  const uint64_t max_prompt_positions_;
  std::map<OwnerId, Use> owners_;
  uint32_t running_ = 0;
  uint32_t queued_ = 0;
  uint32_t backlog_ = 0;
  std::array<uint64_t, 2> prompt_positions_{};  // of short prompts and of long ones
};

// The prompt positions that each coordinator of the group may have under way, so that they end in time.
uint64_t prompt_backlog_limit(const ClusterConfig& config, const ModelConfig& model, GroupId group);

struct Admissions {
  Admission people;
  Admission flex;
  Micros computed_at = 0;  // by this coordinator's hubs
  Micros peers_computed_at = 0;

  // No line of the group has moved for so long, whatever its requests wait for.
  Micros idle_for(Micros now) const { return now - std::max(computed_at, peers_computed_at); }
  Admission& of(const Precedence& precedence) { return precedence.flex ? flex : people; }
  uint32_t running() const { return people.running() + flex.running(); }
  uint32_t queued() const { return people.queued() + flex.queued(); }
};

}  // namespace moehub
