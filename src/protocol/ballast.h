#pragma once

// A port with a smaller MTU than its network's passes probes and drops work. So every hello is as large as a
// jumbo frame, and a link that has only small messages now and then carries a large one, which breaks it.

#include "protocol/actor.h"

namespace moehub {

constexpr size_t kJumboFrameBytes = 9000;
constexpr Micros kBallastPeriod = 10 * kSecond;

// No actor reads it, but the messages behind it have to wait for it.
struct Ballast {
  static constexpr MessageKind kKind = 0x018f;
  Bytes bytes;
};

}  // namespace moehub
