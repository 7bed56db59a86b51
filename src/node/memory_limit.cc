#include "node/memory_limit.h"

#include <algorithm>

#include "base/byte_text.h"
#include "plan/planner.h"

namespace moehub {
namespace {

constexpr uint64_t kBytesOfAProcess = 16 << 20;

}  // namespace

Result<uint64_t> memory_within(uint64_t limit, const NodeConfig& node, const ModelConfig& model,
                               const Layout& layout, const Settings& settings) {
  // As `init` does with a machine, it leaves an eighth for buffers.
  const uint64_t usable = limit / 8 * 7;
  if (node.memory <= usable) return node.memory;
  uint64_t least = coordinator_bytes(layout, model, settings);
  if (node.role == Role::kWorker) {
    least = UINT64_MAX;
    for (const PartNeed& need : part_needs(layout, model, settings)) {
      if (need.max_copies > 0) least = std::min(least, need.bytes());
    }
  }
  if (least <= usable) return usable;
  return fail(fmt::format("{} needs at least {} of memory, but its container or unit has a limit of {}",
                          node.name, format_bytes(least / 7.0 * 8), format_bytes(limit)));
}

MemoryNeed memory_need_of(const ClusterConfig& pool, const ModelConfig& model) {
  const Layout layout = make_layout(pool.cut, model);
  const std::vector<PartNeed> parts = part_needs(layout, model, pool.settings);
  Settings idle = pool.settings;
  idle.planned_streams = 0;
  MemoryNeed need{pool.nodes.size() * kBytesOfAProcess};
  for (const GroupId group : pool.groups()) {
    const size_t coordinators = pool.coordinators(group).size();
    need.at_rest += coordinators * coordinator_bytes(layout, model, idle);
    need.caches += coordinators *
                   (coordinator_bytes(layout, model, pool.settings) - coordinator_bytes(layout, model, idle));
    for (const WorkerSeat& seat :
         place_group(pool, group, model, layout).value_or(std::vector<WorkerSeat>())) {
      for (const PartId part : seat.parts) need.at_rest += parts[part].weight_bytes;
    }
    for (const PartNeed& part : parts)
      need.caches += part.max_copies > 0 ? pool.settings.cache_copies * part.cache_bytes : 0;
  }
  return need;
}

}  // namespace moehub
