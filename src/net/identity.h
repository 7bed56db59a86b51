#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "protocol/actor.h"

namespace moehub {

// What a node says about itself when a link opens.
struct Identity {
  uint32_t protocol_version = kProtocolVersion;  // first, so that every version can read it
  std::string name;
  uint64_t model_fingerprint = 0;
  std::optional<GroupId> group;  // none for a spare worker
  // Compared within a group, and shown when they differ.
  std::string layout;
  std::string coordinators;
};

// The first frame in each direction.
struct Hello {
  Identity identity;
  uint64_t boot = 0;  // random for each run of the process
  Address from;
  Address to;
};

// Decodes a peer's hello and checks it against this node. The error names both sides' values.
Result<Hello> check_hello(ByteView body, const Identity& self);

}  // namespace moehub
