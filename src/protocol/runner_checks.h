#pragma once

// How a hub learns the state of its runners.

#include <cstdint>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

// From a hub whose batches are late. A runner answers at once.
struct RunnerCheck {
  static constexpr MessageKind kKind = 0x010c;
  Micros asked_at = 0;  // by the hub's clock
};

// Of a runner whose spans have large experts.
struct RunnerPace {
  uint32_t expert_ns = 0;  // its usual time for one, or 0 if it has no such spans or does not know yet
  bool is_busy = false;
  // In one stage, in step: the attention and projections of its decoding streams, in rows that have no
  // context.
  uint32_t work = 0;
  uint32_t work_ns = 0;  // what such a row takes through all layers, or 0 if it does not know yet
};

struct RunnerState {
  static constexpr MessageKind kKind = 0x010d;
  std::vector<uint64_t> serials;  // of that hub's batches that are here
  bool is_stuck = false;          // it has long been waiting for remote experts
  RunnerPace pace;
  bool pieces_move = false;  // it has lately finished a piece of any hub's prompt or replay
  Micros asked_at = 0;       // of the check that it answers
};

}  // namespace moehub
