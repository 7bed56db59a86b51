#pragma once

#include "sim/simulation.h"

namespace moehub {

// Adds, switches and removes groups while pushes of the cluster file miss nodes, and nodes crash or are cut
// off. keyed_users.h has the rules.
Verdict simulate_changing_groups(Workload& workload, uint64_t seed, bool verbose);

}  // namespace moehub
