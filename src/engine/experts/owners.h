#pragma once

// Which holder reads each expert of a layer. Pure, so runners that know the same holders and paces agree.

#include <cstdint>
#include <span>
#include <vector>

namespace moehub {

struct HeldShard {
  uint32_t experts = 0;
  std::vector<uint32_t> holders;  // indexes of servers
};

// How many of each shard's experts each of its holders reads, such that the last server finishes as early as
// it can. `paces` gives each server's time for one expert. Shards stay whole where that costs nothing.
std::vector<std::vector<uint32_t>> share_experts(std::span<const HeldShard> shards,
                                                 std::span<const uint32_t> paces);

constexpr uint32_t kUsualPace = 100;

// Servers' measured times, of which 0 is unknown, as paces. A time near the median counts as usual: workers
// differ that much from one moment to the next.
std::vector<uint32_t> paces_of(std::span<const uint32_t> times);

}  // namespace moehub
