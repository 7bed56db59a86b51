#pragma once

// When a sender that can wait does so. A full queue would break the link for every reader on it.

#include <cstddef>

#include "protocol/actor.h"

namespace moehub {

constexpr Micros kLookForRoomInterval = 500;

inline bool has_room_for_large(const Transport& transport, Address peer) {
  return transport.backlog(peer) < (1 << 20);
}

// Small messages have more room, so that new tokens do not wait for other readers to catch up.
inline bool has_room_for(size_t bytes, const Transport& transport, Address peer) {
  return bytes <= (1 << 10) ? transport.backlog(peer) < (24 << 20) : has_room_for_large(transport, peer);
}

}  // namespace moehub
