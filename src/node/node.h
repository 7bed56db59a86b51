#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace moehub {

// Either may be empty.
struct NodeCores {
  // The node runs only here. A worker without `spans` keeps the first for its lane.
  std::vector<unsigned> own;
  // For a worker's compute threads: as many as it has for each span in turn.
  std::vector<unsigned> spans;
};

// Is the whole process: runs one node of the cluster file until SIGINT, or SIGTERM and the drain after it.
// Call it before any thread has started.
Result<> run_node(const std::string& cluster_file, const std::string& name, const NodeCores& cores);

}  // namespace moehub
