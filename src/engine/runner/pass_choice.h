#pragma once

#include <cstdint>
#include <optional>

#include "engine/tuning.h"

namespace moehub {

// One kind of step at a runner: decoding, or pieces of prompts.
struct Backlog {
  uint32_t ready_rows = 0;
  uint32_t passes = 0;  // under way
};

struct RunnerLoad {
  Backlog decoding;
  Backlog pieces;
  uint32_t threads = 0;  // beside the lane
  Micros row_us = 1;     // what a decoding row has lately taken on one thread
};

// The passes to start now, all alike.
struct PassChoice {
  uint32_t passes = 1;
  uint32_t decoding_rows = 0;
  uint32_t piece_rows = 0;
  bool on_lane = false;
};

// Nothing if the ready rows should wait, and so gather more. Large experts are left to Gathering.
std::optional<PassChoice> choose_passes(const RunnerLoad& load, const Tuning& tuning);

}  // namespace moehub
