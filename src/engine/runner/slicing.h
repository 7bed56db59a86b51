#pragma once

#include <cstdint>

#include "engine/runner/pass_choice.h"
#include "protocol/experts.h"

namespace moehub {

// In step every layer waits for the runner with the most rows. This says how much of its first piece a runner
// should take in a round, and with how many others. Pure.
struct Slicing {
  const ModelConfig& model;
  const RunnerLoad& load;
  uint32_t share = 0;  // the percentage of the time that the prompts ask for
  RoundLoad team;      // with this runner
  uint32_t planned_streams = 0;
  Micros round_trip_us = 0;
  uint32_t own_streams = 0;

  uint32_t runners_wanted() const;
  // Between so many runners. More than the piece has left if further pieces may go too.
  uint32_t rows(uint32_t runners) const;
};

}  // namespace moehub
