#pragma once

#include <cstdint>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

// From a coordinator's control lane to another's or a gateway's: all that its own keys file lists as revoked,
// each by the first 64 bits of its hash.
struct RevokedKeys {
  static constexpr MessageKind kKind = 0x0544;
  std::vector<uint64_t> hashes;
};

}  // namespace moehub
