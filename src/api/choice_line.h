#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "protocol/reading.h"

namespace moehub {

// The choices of one request, which may be more than a coordinator takes at once. One that is refused for
// lack of room waits here for as long as the others get on. So a list is not failed by its own length.
class ChoiceLine {
 public:
  enum class Next : uint8_t { kWait, kAskAgain, kGiveUp };

  ChoiceLine(bool streamed, bool keyed) : streamed_(streamed), keyed_(keyed) {}

  bool streamed() const { return streamed_; }
  bool keyed() const { return keyed_; }
  void add(ReaderId choice) { all_.push_back(choice); }
  const std::vector<ReaderId>& all() const { return all_; }

  // Returns the value for on_overloaded().
  uint32_t on_asked() {
    ++active_;
    return steps_;
  }

  // Each of these two has made room, and returns the choice that is to ask again.
  std::optional<ReaderId> on_opened(const StreamId& stream) {
    opened_.push_back(stream);
    // A late count would let this choice hide another's stream.
    if (looks_alone_ < kLooksToBeAlone) looks_alone_ = 0;
    most_running_ = std::max(most_running_, ++running_);
    return step();
  }
  std::optional<ReaderId> on_ended() {
    --active_;
    --running_;
    return step();
  }

  Next on_overloaded(ReaderId choice, uint32_t steps_when_asked) {
    if (--active_ == 0) return steps_ > steps_when_asked ? Next::kAskAgain : Next::kGiveUp;
    waiting_.push_back(choice);
    return Next::kWait;
  }

  // Call a few times a second for a streamed request. Returns the choice that is to ask again, since others'
  // streams make room too.
  std::optional<ReaderId> on_look(uint32_t streams_in_cluster) {
    looks_alone_ = running_ > 0 && streams_in_cluster <= running_ ? looks_alone_ + 1 : 0;
    return running_ > 0 ? next_waiting() : std::nullopt;
  }
  // Only its own choices keep the rest out. The count is late, so it must have said so for a while.
  bool is_alone(uint32_t streams_in_cluster) const {
    return looks_alone_ >= kLooksToBeAlone && streams_in_cluster <= running_;
  }
  const std::vector<StreamId>& opened() const { return opened_; }
  bool any_running() const { return running_ > 0; }
  uint32_t most_running() const { return most_running_; }

 private:
  static constexpr uint32_t kLooksToBeAlone = 4;

  std::optional<ReaderId> step() {
    ++steps_;
    return next_waiting();
  }
  std::optional<ReaderId> next_waiting() {
    if (waiting_.empty()) return std::nullopt;
    const ReaderId next = waiting_.front();
    waiting_.pop_front();
    return next;
  }

  const bool streamed_;
  const bool keyed_;
  std::vector<ReaderId> all_;
  std::vector<StreamId> opened_;
  uint32_t active_ = 0;  // queued or running at a coordinator
  uint32_t running_ = 0;
  uint32_t most_running_ = 0;
  uint32_t looks_alone_ = 0;  // in a row
  uint32_t steps_ = 0;
  std::deque<ReaderId> waiting_;
};

}  // namespace moehub
