#pragma once

// What a runner that keeps in step does in one round. Each runner plans for itself, from what it has heard of
// the others. Plans that disagree cost only time. See journal/two-micro-batches.md.

#include <cstdint>
#include <optional>

#include "protocol/experts.h"

namespace moehub {

// The first piece in a runner's line.
struct WaitingPiece {
  uint32_t position = 0;
  uint32_t rows = 0;
  uint32_t rows_after = 0;  // in its prompt
  uint32_t ready_rows = 0;  // with those of the other pieces in the line
  uint32_t share = 0;       // the percentage of the time that the prompts ask for
};

// As measured, for one layer.
struct RoundCosts {
  Micros round_trip_us = 0;
  // What a row adds to attention and the projections. Unknown until a pass has ended.
  std::optional<double> attention_row_us;
  ExpertCosts experts;
  // Without the queues of busy workers, which a second micro-batch would only lengthen.
  Micros idle_round_trip_us = round_trip_us;
};

struct RoundFacts {
  const ModelConfig& model;
  uint32_t streams = 0;  // that decode at this runner
  WaitingPiece piece;
  RoundLoad team;  // with this runner's
  uint32_t planned_streams = 0;
  uint32_t runners = 1;
  uint32_t place = 0;  // this runner's among them
  uint32_t servers = 1;
  RoundCosts costs;
};

struct RoundPlan {
  // It has so few rows that reading their experts itself is quicker than an exchange, if it holds them.
  bool is_quicker_alone = false;
  // The slice is always in the first micro-batch. The streams are all in this one.
  uint32_t micro_batch_of_streams = 0;
  // The runners that share the slice, with this one.
  uint32_t crew = 1;
  // Of the whole crew. More than the piece has if further pieces may go too.
  uint32_t slice_rows = 0;
};

RoundPlan plan_round(const RoundFacts& facts, uint32_t largest_crew = 1);

}  // namespace moehub
