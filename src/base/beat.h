#pragma once

#include "base/clock.h"

namespace moehub {

// When to repeat a chore that was done at `last`: at the next multiple of its period, so at most a period on.
// Chores that keep this beat share their wake-ups, and those cost an idle node far more than the chores do.
constexpr Micros next_beat(Micros last, Micros period) { return last - last % period + period; }

}  // namespace moehub
