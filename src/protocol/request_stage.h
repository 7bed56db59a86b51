#pragma once

// The one state machine of a request, from its parsing to its last byte. Its API lane keeps the stage in a
// Trip. While that says kSent or kReading, a coordinator keeps it too, in a Reader.
// journal/request-stages.md has the picture.

#include <algorithm>
#include <cstdint>
#include <initializer_list>

#include "base/check.h"

namespace moehub {

enum class RequestStage : uint8_t {
  // On its API lane.
  kInLine,     // not yet sent, or waiting for another choice of its list to make room
  kSearching,  // for an earlier attempt with its Idempotency-Key
  kHeld,       // until its coordinator shows that it can be reached
  kSent,       // to one coordinator after another
  // At a coordinator.
  kArrived,
  kQueued,       // for Admission
  kFindingRoom,  // in the workers' caches
  kOpening,      // its record, which is saved or looked up on a majority
  kConfirming,   // that the record which is open here is neither erased nor behind
  kCancelling,
  // At both.
  kReading,
  // On its API lane, which may still be writing its answer.
  kEnded,        // it has the stream's ending, or the answer to its order
  kInterrupted,  // refused, while its stream may live on
  kOver,         // refused for good, or left
};

constexpr bool may_follow(RequestStage from, RequestStage to) {
  using enum RequestStage;
  const auto is_one_of = [to](std::initializer_list<RequestStage> stages) {
    return std::ranges::count(stages, to) > 0;
  };
  switch (from) {
    case kInLine:
      return is_one_of({kSearching, kSent, kInterrupted, kOver});
    case kSearching:
    case kHeld:
      return is_one_of({kSent, kInterrupted, kOver});
    case kSent:
      return is_one_of({kSearching, kHeld, kReading, kEnded, kInterrupted, kOver});
    case kArrived:
      return is_one_of({kQueued, kOpening});
    case kQueued:
      return is_one_of({kFindingRoom, kOpening});
    case kFindingRoom:
      return to == kOpening;
    case kConfirming:
      return is_one_of({kOpening, kReading});
    case kOpening:
      return is_one_of({kQueued, kConfirming, kCancelling, kReading});
    case kCancelling:
      return false;
    case kReading:
      return is_one_of({kOpening, kEnded, kInterrupted, kOver});
    case kEnded:
    case kInterrupted:
    case kOver:
      return is_one_of({kInLine, kInterrupted, kOver});
  }
  return false;
}

// A stage that changes only as may_follow() allows.
class CheckedStage {
 public:
  explicit CheckedStage(RequestStage first) : stage_(first) {}

  RequestStage get() const { return stage_; }
  bool operator==(RequestStage stage) const { return stage_ == stage; }
  void enter(RequestStage next) {
    MOEHUB_CHECK(next == stage_ || may_follow(stage_, next));
    stage_ = next;
  }

 private:
  RequestStage stage_;
};

}  // namespace moehub
