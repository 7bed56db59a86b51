#pragma once

// Between the control lanes of a new group's coordinators and every other group's.

#include <vector>

#include "protocol/groups.h"

namespace moehub {

struct Introduce {
  static constexpr MessageKind kKind = 0x0609;
  GroupFact fact;  // about the sender's group
};

// A majority of the sender's group has saved that, and has been read since.
struct Welcome {
  static constexpr MessageKind kKind = 0x060A;
  GroupId from = 0;
  uint64_t generation = 0;  // of the fact that was saved
  std::vector<GroupFact> census;
};

}  // namespace moehub
