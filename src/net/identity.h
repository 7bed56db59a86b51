#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "protocol/actor.h"

namespace moehub {

// What a node says about itself when a link opens.
struct Identity {
  uint32_t protocol_version = kProtocolVersion;
  std::string name;
  uint64_t model_fingerprint = 0;
  std::optional<GroupId> group;  // none for a spare worker
  // These and the model are compared within a group, and shown when they differ.
  std::string layout;
  std::string coordinators;
  uint32_t oldest_protocol_version = kOldestProtocolVersion;
  bool is_coordinator = false;
  // Its group had none when it started. Such coordinators can change their model and cut one by one.
  bool lacks_workers = false;
  std::string address;        // on which it listens for links; the door fills it in
  bool awaits_model = false;  // so it has only its supply lane
  // 0.14.0 sends one more field, whose place no other may take.
};

// The first frame in each direction.
struct Hello {
  Identity identity;
  uint64_t boot = 0;  // random for each run of the process
  Address from;
  Address to;
  Bytes ballast;  // see protocol/ballast.h
};

// The protocol version comes first, as 32 bits, so that every release can read it.
Bytes encode_hello(const Hello& hello);

// Decodes a peer's hello and checks it against this node. The error names both sides' values.
Result<Hello> check_hello(ByteView body, const Identity& self);

}  // namespace moehub
