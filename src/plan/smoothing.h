#pragma once

// How `smoothing_s` is shared out, so that all deliberate waits of one token add up to no more.

#include <algorithm>

#include "base/clock.h"

namespace moehub {

// Tokens in mid-answer are saved this often. A commit costs about the same however many it holds.
constexpr Micros save_period_of(Micros smoothing) { return std::min(smoothing / 40, 3 * kMillisecond); }

// A token waits up to one and a half periods to be sent to the peers, and one more for their commits.
constexpr Micros longest_pacing_of(Micros smoothing) { return smoothing - save_period_of(smoothing) * 5 / 2; }

}  // namespace moehub
