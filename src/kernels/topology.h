#pragma once

// Where a worker's threads run and its weights lie. journal/one-schedule.md gives the rules.

#include <cstddef>
#include <span>
#include <vector>

namespace moehub {

// Cores that share a last-level cache and a NUMA node.
struct CoreGroup {
  std::vector<unsigned> cores;
  unsigned node = 0;
};

// Those of `cores`, with neighbours next to each other. They are this machine's, or those of one that is
// described in hwloc's synthetic form. None if hwloc fails.
std::vector<CoreGroup> find_core_groups(std::span<const unsigned> cores, const char* synthetic = nullptr);

class Placement {
 public:
  // Leaves everything to the system.
  Placement() = default;
  // So does this, unless the team is large enough to fill several groups.
  Placement(std::span<const CoreGroup> groups, size_t threads);

  // Of the team, or 0.
  size_t threads() const { return seats_.size(); }
  // A whole group, so that the system can still keep threads apart, including those of other processes.
  const CoreGroup& group_of(size_t seat) const { return seats_[seat]; }
  // Has the calling thread run there.
  void take_seat(size_t seat) const;

  // Huge pages go to the team's nodes in turn, so a page's address says where it is. Nodes are counted in the
  // order of their seats.
  size_t nodes() const { return turns_.size(); }
  size_t node_of(const void* address) const;
  // Of memory that begins with a huge page and has not been touched. This is only advice.
  void spread(void* start, size_t bytes) const;

 private:
  std::vector<CoreGroup> seats_;
  std::vector<unsigned> system_nodes_;  // in the order of their seats
  std::vector<size_t> turns_{0};        // the system goes through them by their numbers
};

// The process's. It may be changed only while no pool exists and nothing is loading.
Placement& placement();
void place_on_this_machine(size_t threads);

}  // namespace moehub
