#pragma once

#include <algorithm>

#include "streams/records/record.h"

namespace moehub {

// Bounds the expiry of a request that only an absent member holds. That may have been made under settings
// that have been lowered since. A life is a deadline plus a retention.
struct LongestLife {
  Micros life = 0;             // that any member is known to give, or may still give
  Micros former_end_wall = 0;  // by when all that was given longer ones has expired

  // These two return whether they changed anything.
  bool raise_to(Micros given) {
    if (given <= life) return false;
    life = given;
    return true;
  }
  // Only if no member gives a longer one at `wall`.
  bool lower_to(Micros given, Micros wall) {
    if (given >= life) return false;
    former_end_wall = last_expiry(wall);
    life = given;
    return true;
  }

  Micros last_expiry(Micros wall) const { return std::max(former_end_wall, later_by(wall, life)); }
};

}  // namespace moehub
