#pragma once

#include "sim/simulation.h"

namespace moehub {

// A group is removed with --lose-streams, its keys run again in another, and the operator switches back to it
// as soon as it opens. A key with a live stream must always join that, and every other key must be free.
Verdict simulate_switching_back(Workload& workload, uint64_t seed, bool verbose);

}  // namespace moehub
