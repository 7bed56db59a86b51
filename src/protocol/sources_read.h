#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace moehub {

// The sources that a follow-up's lane read for it. They come first, and the rest are theirs.
struct SourcesRead {
  static constexpr uint32_t kSeveralGroups = UINT32_MAX;

  uint32_t count = 1;
  // That any was given. Its erasure outlasts this, even if `deadline_s` has since been raised.
  Micros shortest_deadline = kNever;
  // For each source, the group in which its text was read. 0.13.0 sends none.
  std::vector<uint32_t> read_in;
};

}  // namespace moehub
