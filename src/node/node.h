#pragma once

#include <span>
#include <string>

#include "base/result.h"

namespace moehub {

// Is the whole process: runs one node of the cluster file until SIGINT, or SIGTERM and the drain after it.
// Call it before any thread has started. It runs only on `cores`, if any are given, and a worker keeps the
// first of them for its lane.
Result<> run_node(const std::string& cluster_file, const std::string& name, std::span<const unsigned> cores);

}  // namespace moehub
