#pragma once

#include "base/clock.h"

namespace moehub {

// A lane's dates can be this early, and a retry that follows a 404 must not pass for an attempt from before.
constexpr Micros kDatingError = 250 * kMillisecond;
// So an attempt can seem to have come this much later than it did. A date may also be a little ahead.
constexpr Micros kMostUnderAged = kDatingError + 100 * kMillisecond;

}  // namespace moehub
