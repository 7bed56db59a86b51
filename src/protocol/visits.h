#pragma once

// Between a stream's keeper, which is the coordinator that drives and saves it, and its host in another
// group, whose hubs compute it as a guest. See journal/guests.md.

#include <cstdint>

#include "protocol/actor.h"

namespace moehub {

// One message of driving.h, or a GuestDeclined, within a session. Without a kind it only shows that the
// sender lives. A keeper's first opens the session.
struct VisitMessage {
  static constexpr MessageKind kKind = 0x0240;
  bool from_host = false;
  uint64_t session = 0;
  uint64_t sequence = 0;  // from 0 in each direction
  MessageKind kind = 0;
  ByteView body;
};

// From a host that has missed a VisitMessage, does not know the session or can host no longer.
struct SessionOver {
  static constexpr MessageKind kKind = 0x0241;
  uint64_t session = 0;
};

// Answers a FindRoom for which the host's queue is too long, or whose group is closed or stalled.
struct GuestDeclined {
  static constexpr MessageKind kKind = 0x0242;
  StreamId id;
  bool is_closed = false;
  bool is_stalled = false;
};

}  // namespace moehub
