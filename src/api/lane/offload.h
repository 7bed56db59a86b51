#pragma once

#include <cstddef>
#include <functional>

#include "base/ids.h"

namespace moehub {

// Work that would hold up an API lane.
struct OffloadedJob {
  OwnerId owner = 0;
  size_t input_bytes = 0;
  bool words_an_answer = false;  // its reader has taken the room for it, so it is never refused
  bool may_have_schema = false;  // so its size says nothing of its cost
  std::function<void()> work;
  std::function<void()> finish;
};

// Runs `work` on some thread and then `finish` on the lane; or neither, and returns false, if the owner has
// too much waiting.
using Offload = std::function<bool(OffloadedJob)>;

}  // namespace moehub
