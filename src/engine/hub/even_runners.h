#pragma once

// In step every layer waits for the runner whose attention and projections take longest. Pure.

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "protocol/runner_checks.h"

namespace moehub {

struct TrackWork {
  double work = 0;  // as in RunnerPace
  Address runner;
  std::vector<Address> could_run;  // they have its rows, so a move copies nothing
};

// Gives a few of one hub's tracks another `runner`, where that takes enough from a busy one to be worth a
// move. `paces` are of all the runners that can take tracks, and count every hub's streams.
void even_runners(std::span<TrackWork> tracks, const std::map<Address, RunnerPace>& paces, Micros step_us);

}  // namespace moehub
