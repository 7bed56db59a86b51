#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace moehub {

// Of the sources that were read in one group, by its clock.
struct OldestSource {
  uint32_t group = 0;
  Micros created_wall = 0;
  Micros read_wall = kNever;  // when the first was shown, if its coordinator said
};

// How old a follow-up is at `wall`, by the clock of a group that showed a source at `read_wall`. Its lane
// counts `age`, and may have stood still with all of its clocks.
constexpr Micros age_of_follow_up(Micros age, Micros read_wall, Micros wall) {
  return read_wall < wall ? std::max(age, wall - std::max<Micros>(read_wall, 0)) : age;
}

// The sources that a follow-up's lane read for it. They come first, and the rest are theirs.
struct SourcesRead {
  static constexpr uint32_t kSeveralGroups = UINT32_MAX;

  uint32_t count = 1;
  // That any was given. Its erasure outlasts this, even if `deadline_s` has since been raised.
  Micros shortest_deadline = kNever;
  // For each source, the group in which its text was read. Empty if there are too many to trace.
  std::vector<uint32_t> read_in;
  std::vector<OldestSource> oldest;

  // Without dates if no source was read there.
  OldestSource oldest_in(uint32_t group) const {
    const auto found = std::ranges::find(oldest, group, &OldestSource::group);
    return found != oldest.end() ? *found : OldestSource{group};
  }
};

}  // namespace moehub
