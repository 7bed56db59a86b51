#pragma once

#include <cstdint>

#include "base/clock.h"

namespace moehub {

// The sources that a follow-up's lane read for it. They come first, and the rest are theirs.
struct SourcesRead {
  uint32_t count = 1;
  // That any was given. Its erasure outlasts this, even if `deadline_s` has since been raised.
  Micros shortest_deadline = kNever;
};

}  // namespace moehub
