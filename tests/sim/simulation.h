#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sim/scenario.h"
#include "sim/workload.h"

namespace moehub {

struct Verdict {
  std::vector<std::string> violations;
  uint64_t trace_hash = 0;  // equal whenever the seed is run
};

struct SimOptions {
  bool verbose = false;
  bool changing_groups = false;
  bool bad_core = false;
  bool long_faults = false;  // suspensions, jumps of monotonic clocks, and a key that is used twice
  ScenarioOptions scenario;
};

// Starts a cluster, loads it while inflicting faults, heals it, demands progress and checks every promise.
Verdict simulate(Workloads& workloads, uint64_t seed, SimOptions options);

}  // namespace moehub
