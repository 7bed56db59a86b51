#pragma once

#include <string>

#include "protocol/actor.h"

namespace moehub {

// The last frame on a link that is refused, because the dialler's name has answered at another address.
struct NameIsTaken {
  static constexpr MessageKind kKind = 0x060B;
  std::string address;
};

}  // namespace moehub
