#pragma once

#include <cstdint>
#include <vector>

#include "plan/layout.h"
#include "protocol/actor.h"

namespace moehub {

// A live node that holds parts.
struct Holder {
  NodeId node = 0;
  uint32_t machine = 0;         // equal for processes that share a machine
  std::vector<PartId> parts;    // loaded, verified and staying
  std::vector<PartId> leaving;  // still served, but to be emptied of streams: a drain or a move
  uint32_t speed = 100;         // relative, for sharing load
  bool has_bad_links = false;   // work in step does without it where it can (protocol/bad_links.h)
  bool operator==(const Holder&) const = default;
};

// Who holds what now; dead and silent nodes are absent. A coordinator's control lane sends it on each change
// to its hub lanes and, in the mixed layout, repeatedly to the workers that run spans. In the per-layer
// layout the live coordinators are the holders of the span.
struct Roster {
  static constexpr MessageKind kKind = 0x0501;
  std::vector<Holder> holders;
};

}  // namespace moehub
