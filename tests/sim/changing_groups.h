#pragma once

#include "sim/simulation.h"

namespace moehub {

// Adds, switches and removes groups while pushes of the cluster file miss nodes, and nodes crash or are cut
// off. A key must have one stream, no saved stream may get a 404, and no node may leave a group out of "all
// groups".
Verdict simulate_changing_groups(Workload& workload, uint64_t seed, bool verbose);

}  // namespace moehub
