#pragma once

#include "node/local/local_cluster.h"

namespace moehub {

// Is the whole process: starts a process for each node, writes nodes.json once the cluster can answer, and
// stops them all at SIGINT or SIGTERM. Call it before any thread has started.
Result<> run_local_cluster(const LocalOptions& options);

}  // namespace moehub
