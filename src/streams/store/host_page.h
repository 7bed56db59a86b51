#pragma once

#include <cstdint>

namespace moehub {

// A member's latest write counters, in memory that outlasts its process but not its host's boot. No snapshot
// of a disk holds them, so they tell the disk that the member left from any other.
struct HostPage {
  uint64_t reported = 0;  // of the last commit that anybody may have been told of
  uint64_t writing = 0;   // of the last that was begun

  bool is_blank() const { return reported == 0; }
  bool names(uint64_t counter) const { return counter != 0 && (counter == reported || counter == writing); }
};

}  // namespace moehub
