#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace moehub {

struct Finding {
  enum class Level : uint8_t { kOk, kWarning, kFailure };

  Level level = Level::kOk;
  std::string topic;
  std::string detail;
};

// Checks this machine as the host of node `name`, then its links to that node's peers. A peer answers if its
// node is running, or its own preflight; `wait` is how long to give it, and 0 leaves the links out.
Result<std::vector<Finding>> run_preflight(const std::string& cluster_file, const std::string& name,
                                           Micros wait);

}  // namespace moehub
