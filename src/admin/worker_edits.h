#pragma once

// Adds a worker to the cluster file or takes one out, as `moehub init` would have written it.

#include <optional>
#include <string>
#include <vector>

#include "admin/hosts.h"
#include "plan/cluster_config.h"

namespace moehub {

struct NewWorker {
  Host host;
  std::optional<GroupId> group;  // by default, the one in service with the fewest workers
  bool spare = false;
  std::vector<std::string> overrides;  // KEY=VALUE, for its table
};

// It is like the worker of its group that has the most memory. Returns its table.
Result<NodeConfig> add_worker(const std::string& cluster_file, const NewWorker& worker);

// Refuses if the others would not have room for the model.
Result<> remove_worker(const std::string& cluster_file, const std::string& name);

}  // namespace moehub
