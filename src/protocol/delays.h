#pragma once

// How lanes measure the delays of their links.

#include "protocol/actor.h"

namespace moehub {

// A probe, from a lane or from `moehub preflight`. Any control lane or hub answers it, whoever asks.
struct Sounding {
  static constexpr MessageKind kKind = 0x0508;
  Micros sent_at = 0;
};

struct SoundingEcho {
  static constexpr MessageKind kKind = 0x0509;
  Micros sent_at = 0;
  Micros wall = 0;
};

// Has the receiver watch its own link to `peer`.
struct AskDelay {
  static constexpr MessageKind kKind = 0x0570;
  Address peer;
};

struct DelayTold {
  static constexpr MessageKind kKind = 0x0571;
  Address peer;
  uint32_t round_trip_us = 0;
};

inline bool answer_sounding(const Envelope& envelope, const Clock& clock, Transport& transport) {
  return envelope.handle<Sounding>([&](const Sounding& sounding) {
    transport.send(envelope.from, SoundingEcho{sounding.sent_at, clock.wall()});
  });
}

}  // namespace moehub
