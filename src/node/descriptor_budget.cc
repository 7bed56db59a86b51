#include "node/descriptor_budget.h"

#include <sys/resource.h>

#include <algorithm>

#include <fmt/core.h>

#include "api/options.h"
#include "base/files.h"
#include "streams/store/rocks_store.h"

namespace moehub {
namespace {

constexpr uint64_t kForProcess = 64;  // event loops, the model, files being reread
constexpr uint64_t kFewestConnections = 16;

// Twice what is open at rest: a link that is being replaced has two, and nodes can be added later.
uint64_t for_links(const ClusterConfig& config, const NodeConfig& self) {
  const Settings& settings = config.settings;
  const uint64_t workers = config.workers(self.group).size() + config.spares().size();
  const uint64_t coordinators = std::ranges::count(config.nodes, Role::kCoordinator, &NodeConfig::role);
  return 2 * (workers * (1 + settings.hub_lanes) + coordinators * (1 + 2 * settings.api_lanes));
}

}  // namespace

Result<DescriptorBudget> budget_descriptors(const ClusterConfig& config, const NodeConfig& self) {
  raise_descriptor_limit();
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const uint64_t kept =
      kStoreDescriptors + kForProcess + HttpLimits::kRefusalsAtOnce + for_links(config, self);
  const uint32_t wanted = config.settings.max_connections;
  const uint32_t connections = std::min<uint64_t>(wanted, std::max<uint64_t>(limit.rlim_cur, kept) - kept);
  std::string summary = fmt::format("the limit of {} open files leaves room for {} client connections",
                                    limit.rlim_cur, connections);
  if (connections == wanted) return DescriptorBudget{connections, false, summary};
  summary += fmt::format("; for max_connections = {}, raise it to {} (ulimit -n, or LimitNOFILE)", wanted,
                         kept + wanted);
  if (connections < kFewestConnections) return fail(summary);
  return DescriptorBudget{connections, true, summary};
}

}  // namespace moehub
