#pragma once

#include <string>

#include "base/result.h"

namespace moehub {

// Is the whole process: runs one node of the cluster file until SIGINT, or SIGTERM and the drain after it.
// Call it before any thread has started.
Result<> run_node(const std::string& cluster_file, const std::string& name);

}  // namespace moehub
