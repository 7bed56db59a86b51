#pragma once

#include <cstdint>
#include <optional>

#include "engine/tuning/model_tuning.h"

namespace moehub {

// One kind of step at a runner: decoding, or pieces of prompts.
struct Backlog {
  uint32_t ready_rows = 0;
  uint32_t passes = 0;   // under way
  bool on_lane = false;  // one of them is
};

struct RunnerLoad {
  Backlog decoding;
  Backlog pieces;
  uint32_t threads = 0;                // beside the lane
  Micros row_us = 1;                   // what a decoding row has lately taken on one thread
  uint32_t leading_rows = 0;           // the decoding rows at the head of the line that will leave together
  uint32_t piece_position = 0;         // where the first piece in its line begins
  uint32_t outranked_passes = 0;       // of the pieces under way, those that it will go ahead of
  bool streams_are_returning = false;  // from their hub, after the pass that has just ended
};

// The next pass to start.
struct PassChoice {
  uint32_t decoding_rows = 0;
  uint32_t piece_rows = 0;
  bool on_lane = false;
  bool takes_team = false;
  bool welcomes_help = false;
};

// Nothing if the ready rows should wait, and so gather more. Large experts are left to Gathering.
std::optional<PassChoice> choose_pass(const RunnerLoad& load, const Tuning& tuning);

}  // namespace moehub
