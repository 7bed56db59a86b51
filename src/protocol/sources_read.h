#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace moehub {

struct OldestSource {
  uint32_t group = 0;
  Micros created_wall = 0;  // by that group's clock
};

// The sources that a follow-up's lane read for it. They come first, and the rest are theirs.
struct SourcesRead {
  static constexpr uint32_t kSeveralGroups = UINT32_MAX;

  uint32_t count = 1;
  // That any was given. Its erasure outlasts this, even if `deadline_s` has since been raised.
  Micros shortest_deadline = kNever;
  // For each source, the group in which its text was read. Empty if there are too many to trace.
  std::vector<uint32_t> read_in;
  // Of those read in each group. 0.13.1 sends only the oldest date of all, as the request's.
  std::vector<OldestSource> oldest;
};

}  // namespace moehub
