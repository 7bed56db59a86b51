#pragma once

#include <functional>

#include "protocol/groups.h"

namespace moehub {

// What a lane's table must show before a request can go on.
struct TableNeed {
  std::function<bool(const GroupTable&)> is_met;
  const char* refusal = kGroupsUnknown;  // if that takes too long
};

}  // namespace moehub
