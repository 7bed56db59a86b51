#pragma once

// The time limits of a request that more than one node or lane goes by. journal/request-stages.md has them
// all.

#include "base/clock.h"

namespace moehub {

// How long a request waits out an outage, and a cancel its vote. The SDKs' own retries last 1.3 s.
constexpr Micros kHoldTime = 3 * kSecond;
// How late an order may take effect, beyond its time in a queue: it can wait out an outage, a search for its
// twin and its own saving. An erasure outlasts its stream's copies by more than this, so an API lane gives up
// an order that it has held for longer.
constexpr Micros kLongestHoldUp = 3 * kHoldTime;

}  // namespace moehub
