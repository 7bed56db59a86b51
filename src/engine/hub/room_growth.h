#pragma once

#include <algorithm>
#include <cstdint>

#include "base/request.h"
#include "engine/tuning/caches.h"
#include "kernels/layouts.h"
#include "model/config.h"

namespace moehub {

// How many positions a stream leases: its prompt, and its answer a stretch at a time.
class RoomGrowth {
 public:
  RoomGrowth() = default;
  // A scored prompt may fill the context: the token after it is never fed.
  RoomGrowth(const Generation& generation, const ModelConfig& config)
      : RoomGrowth(generation.prompt.size(), generation.prompt.size() + generation.max_tokens, config) {}
  RoomGrowth(uint32_t prompt_length, uint32_t final_length, const ModelConfig& config)
      : prompt_(prompt_length),
        stretch_(std::clamp(config.context_limit / kStretchesInAContext, 1U, kLongestStretch)),
        final_(std::min(final_length, config.context_limit)) {}

  uint32_t first_capacity() const { return capacity_at(0); }
  // While it has, or is computing, that many positions.
  uint32_t capacity_at(uint32_t length) const {
    return std::min<uint32_t>(prompt_ + round_up(std::max(length, prompt_ + 1) - prompt_, stretch_), final_);
  }
  uint32_t final_capacity() const { return final_; }

 private:
  uint32_t prompt_ = 0;
  uint32_t stretch_ = 1;
  uint32_t final_ = 0;
};

}  // namespace moehub
