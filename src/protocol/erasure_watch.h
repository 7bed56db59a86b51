#pragma once

// A client can be far behind its API lane, which then holds an ended stream that the control lane has let go
// of. The lane asks about such streams a few times a second.

#include <vector>

#include "protocol/actor.h"

namespace moehub {

struct AskWhichErased {
  static constexpr MessageKind kKind = 0x0430;
  std::vector<StreamId> ids;
};

// Sent only if there are any.
struct FoundErased {
  static constexpr MessageKind kKind = 0x0431;
  std::vector<StreamId> ids;
};

}  // namespace moehub
