#pragma once

#include "base/clock.h"
#include "model/config.h"
#include "plan/layout.h"
#include "plan/settings.h"
#include "protocol/guesses.h"

namespace moehub {

// As a hub has measured it.
struct GroupPace {
  uint32_t streams = 0;
  uint32_t runners = 0;
  uint32_t context = 0;  // of an average stream
  Micros step_us = 0;    // or 0 if none has been timed
  Micros round_trip_us = 0;
};

// A guess lengthens the step of every stream in its pass. Its price is the product of what they all lose, so
// it is made only if the geometric mean of the streams' rates rises.
GuessPrices guess_prices(const ModelConfig& model, const Layout& layout, const Settings& settings,
                         const GroupPace& pace);

}  // namespace moehub
