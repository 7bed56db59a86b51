#pragma once

// The time limits of a request that more than one node or lane goes by.

#include "base/clock.h"

namespace moehub {

// How long a request waits out an outage, and a cancel its vote. The SDKs' own retries last 1.3 s.
constexpr Micros kHoldTime = 3 * kSecond;

}  // namespace moehub
