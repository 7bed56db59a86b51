#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

namespace moehub {

// The choices of one request, by their index. They may be more than a coordinator takes at once. One that is
// refused for lack of room waits here for as long as the others get on. So a list is not failed by its own
// length.
class ChoiceLine {
 public:
  enum class Next : uint8_t { kWait, kAskAgain, kGiveUp };

  explicit ChoiceLine(size_t choices) : steps_when_asked_(choices) {}

  void on_asked(size_t choice) {
    ++active_;
    steps_when_asked_.at(choice) = steps_;
  }

  // Each of these two has made room, and returns the choice that is to ask again.
  std::optional<size_t> on_opened() {
    // A late count would let this choice hide another's stream.
    if (looks_alone_ < kLooksToBeAlone) looks_alone_ = 0;
    most_running_ = std::max(most_running_, ++running_);
    return step();
  }
  std::optional<size_t> on_ended() {
    --active_;
    --running_;
    return step();
  }

  Next on_overloaded(size_t choice) {
    if (--active_ == 0) return steps_ > steps_when_asked_.at(choice) ? Next::kAskAgain : Next::kGiveUp;
    waiting_.push_back(choice);
    return Next::kWait;
  }

  // Call a few times a second for a streamed request. Returns the choice that is to ask again, since others'
  // streams make room too.
  std::optional<size_t> on_look(uint32_t streams_in_cluster) {
    looks_alone_ = running_ > 0 && streams_in_cluster <= running_ ? looks_alone_ + 1 : 0;
    return running_ > 0 ? next_waiting() : std::nullopt;
  }
  // Only its own choices keep the rest out. The count is late, so it must have said so for a while.
  bool is_alone(uint32_t streams_in_cluster) const {
    return looks_alone_ >= kLooksToBeAlone && streams_in_cluster <= running_;
  }
  bool any_running() const { return running_ > 0; }
  uint32_t most_running() const { return most_running_; }

 private:
  static constexpr uint32_t kLooksToBeAlone = 4;

  std::optional<size_t> step() {
    ++steps_;
    return next_waiting();
  }
  std::optional<size_t> next_waiting() {
    if (waiting_.empty()) return std::nullopt;
    const size_t next = waiting_.front();
    waiting_.pop_front();
    return next;
  }

  uint32_t active_ = 0;  // queued or running at a coordinator
  uint32_t running_ = 0;
  uint32_t most_running_ = 0;
  uint32_t looks_alone_ = 0;  // in a row
  uint32_t steps_ = 0;
  std::vector<uint32_t> steps_when_asked_;
  std::deque<size_t> waiting_;
};

}  // namespace moehub
