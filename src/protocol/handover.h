#pragma once

// Between the control lanes of a group's coordinators, about who drives a stream. These messages only save
// time and work: two drivers at once make the same tokens.

#include <cstdint>

#include "protocol/actor.h"

namespace moehub {

// To a stream's last known driver, from a coordinator that needs its tokens. Answered by DriverIntent.
struct AskDriver {
  static constexpr MessageKind kKind = 0x0280;
  StreamId id;
  bool has_reader = false;
};

// Also sent unasked: to the last asker when the driver's readers have left, and by a draining driver.
struct DriverIntent {
  static constexpr MessageKind kKind = 0x0281;
  StreamId id;
  bool keeps_driving = false;
  uint32_t computing_notes =
      0;  // rises while a prompt or a replay gets further, or waits in a line that moves
};

// Repeated a few times a second by a coordinator that can take on other coordinators' streams.
struct FitToDrive {
  static constexpr MessageKind kKind = 0x0282;
  bool fit = true;
};

}  // namespace moehub
