#include "kernels/topology.h"

#include <hwloc.h>

#include <algorithm>
#include <memory>
#include <numeric>

#include "base/parallel.h"
#include "kernels/pages.h"

namespace moehub {
namespace {

using Machine =
    std::unique_ptr<hwloc_topology, decltype([](hwloc_topology_t it) { hwloc_topology_destroy(it); })>;

// Null if that fails.
Machine load_machine(const char* synthetic) {
  hwloc_topology_t topology = nullptr;
  if (hwloc_topology_init(&topology) != 0) return nullptr;
  Machine machine(topology);
  // Or it would visit every core, including other workers'.
  hwloc_topology_set_flags(topology, HWLOC_TOPOLOGY_FLAG_DONT_CHANGE_BINDING);
  if (synthetic && hwloc_topology_set_synthetic(topology, synthetic) != 0) return nullptr;
  return hwloc_topology_load(topology) == 0 ? std::move(machine) : nullptr;
}

// The core's nearest, which a sub-NUMA cluster has below its cache.
unsigned node_near(hwloc_obj_t core) {
  hwloc_obj_t holder = core;
  while (holder->parent && holder->memory_arity == 0) holder = holder->parent;
  return holder->memory_arity > 0 ? hwloc_bitmap_first(holder->memory_first_child->nodeset) : 0;
}

}  // namespace

std::vector<CoreGroup> find_core_groups(std::span<const unsigned> cores, const char* synthetic) {
  const Machine machine = load_machine(synthetic);
  std::vector<CoreGroup> groups;
  hwloc_obj_t last_cache = nullptr;
  for (hwloc_obj_t core = nullptr;
       machine && (core = hwloc_get_next_obj_by_type(machine.get(), HWLOC_OBJ_PU, core));) {
    if (std::ranges::find(cores, core->os_index) == cores.end()) continue;
    hwloc_obj_t cache = hwloc_get_ancestor_obj_by_type(machine.get(), HWLOC_OBJ_L3CACHE, core);
    const unsigned node = node_near(core);
    if (groups.empty() || cache != last_cache || node != groups.back().node) groups.push_back({{}, node});
    groups.back().cores.push_back(core->os_index);
    last_cache = cache;
  }
  return groups;
}

Placement::Placement(std::span<const CoreGroup> groups, size_t threads) {
  std::vector<const CoreGroup*> by_core;
  for (const CoreGroup& group : groups) by_core.resize(by_core.size() + group.cores.size(), &group);
  // A smaller team shares its machine. Half is enough, since that is a thread for each core with two.
  if (groups.size() < 2 || threads < groups.size() || 2 * threads < by_core.size()) return;
  // Another worker would choose the same core, and the system could move neither thread.
  if (std::ranges::any_of(groups, [](const CoreGroup& group) { return group.cores.size() == 1; })) return;
  for (size_t seat = 0; seat < threads; ++seat) {
    seats_.push_back(*by_core[(2 * seat + 1) * by_core.size() / (2 * threads)]);
    if (std::ranges::count(system_nodes_, seats_.back().node) == 0)
      system_nodes_.push_back(seats_.back().node);
  }
  turns_.resize(system_nodes_.size());
  std::iota(turns_.begin(), turns_.end(), 0);
  std::ranges::sort(turns_, {}, [this](size_t node) { return system_nodes_[node]; });
}

void Placement::take_seat(size_t seat) const { std::ignore = run_on_cores(group_of(seat).cores); }

size_t Placement::node_of(const void* address) const {
  return turns_[reinterpret_cast<uintptr_t>(address) / kHugePage % turns_.size()];
}

// Linux interleaves private memory by its addresses. Binding each page by itself would need more mappings
// than a process may have.
void Placement::spread(void* start, size_t bytes) const {
  if (nodes() < 2) return;
  static const Machine machine = load_machine(nullptr);
  const std::unique_ptr<hwloc_bitmap_s, decltype(&hwloc_bitmap_free)> set(hwloc_bitmap_alloc(),
                                                                          hwloc_bitmap_free);
  if (!machine || !set) return;
  for (const unsigned node : system_nodes_) hwloc_bitmap_set(set.get(), node);
  hwloc_set_area_membind(machine.get(), start, bytes, set.get(), HWLOC_MEMBIND_INTERLEAVE,
                         HWLOC_MEMBIND_BYNODESET);
}

Placement& placement() {
  static Placement placement;
  return placement;
}

void place_on_this_machine(size_t threads) {
  if (threads > 1) placement() = Placement(find_core_groups(process_cores()), threads);
}

}  // namespace moehub
