// What an operator does to a cluster while it serves.

#include "base/probe.h"
#include "sim/faults.h"

namespace moehub {

// The next release differs by its store's format. Other faults' restarts help to roll it out.
void Faults::upgrade() {
  if (std::exchange(cluster_.installed_format, kNewestFormat + 1) != kNewestFormat) return terminate();
  MOEHUB_PROBE("fault.upgrade");
  cluster_.note("install the next release");
  Micros delay = 0;
  for (SimNode* node : cluster_.coordinators) {
    after(delay += dice_.duration(kMillisecond, longest_ / 2), [this, node] {
      victim_ = node;
      terminate();
      victim_ = nullptr;
    });
  }
}

void Faults::switch_groups() {
  MOEHUB_PROBE("fault.groups_switched");
  ClusterConfig& config = cluster_.scenario.config;
  const GroupId leaving = any_group();
  cluster_.note("put only group {} on standby", leaving);
  for (const GroupId group : config.groups()) config.group_table(group).standby = group == leaving;
  for (SimNode& node : cluster_.nodes)
    network_.after(dice_.duration(1, kSecond), [this, &node] { cluster_.push_file_to(node); });
  stir_visits();
}

}  // namespace moehub
