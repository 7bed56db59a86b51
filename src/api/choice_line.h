#pragma once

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

  void add(ReaderId choice) { all_.push_back(choice); }
  const std::vector<ReaderId>& all() const { return all_; }

  // Returns the value for on_overloaded().
  uint32_t on_asked() {
    ++active_;
    return steps_;
  }

  // Each of these two has made room, and returns the choice that is to ask again.
  std::optional<ReaderId> on_opened() { return step(); }
  std::optional<ReaderId> on_ended() {
    --active_;
    return step();
  }

  Next on_overloaded(ReaderId choice, uint32_t steps_when_asked) {
    if (--active_ == 0) return steps_ > steps_when_asked ? Next::kAskAgain : Next::kGiveUp;
    waiting_.push_back(choice);
    return Next::kWait;
  }

 private:
  std::optional<ReaderId> step() {
    ++steps_;
    if (waiting_.empty()) return std::nullopt;
    const ReaderId next = waiting_.front();
    waiting_.pop_front();
    return next;
  }

  std::vector<ReaderId> all_;
  uint32_t active_ = 0;  // queued or running at a coordinator
  uint32_t steps_ = 0;
  std::deque<ReaderId> waiting_;
};

}  // namespace moehub
