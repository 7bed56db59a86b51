#pragma once

// How lanes measure the delays of their links.

#include "protocol/actor.h"

namespace moehub {

// A probe, from a lane or from `moehub preflight`. Any control lane or hub answers it, whoever asks.
struct Sounding {
  static constexpr MessageKind kKind = 0x0508;
  Micros sent_at = 0;
};

// What a worker's links add to each layer in step, by its own measure. All 0 if it does not know.
struct Toll {
  uint32_t round_trip_us = 0;  // of its median link
  uint32_t stalls_us = 0;      // the mean wait for packets that are late or sent again
  uint32_t write_bytes = 0;    // of the mean write that it receives

  Micros us() const { return Micros{round_trip_us} + stalls_us; }
};

struct SoundingEcho {
  static constexpr MessageKind kKind = 0x0509;
  Micros sent_at = 0;
  Micros wall = 0;
  Toll toll;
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

inline bool answer_sounding(const Envelope& envelope, const Clock& clock, Transport& transport,
                            const Toll& toll = {}) {
  return envelope.handle<Sounding>([&](const Sounding& sounding) {
    transport.send(envelope.from, SoundingEcho{sounding.sent_at, clock.wall(), toll});
  });
}

}  // namespace moehub
