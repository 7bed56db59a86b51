#pragma once

// A plain DELETE bars follow-ups in every group before it erases. One group decides whether it does erase,
// and the others ask that one if the DELETE leaves its bars standing.

#include "protocol/actor.h"

namespace moehub {

// Names one try of a DELETE.
struct DeleteTicket {
  StreamId stream;
  OwnerId owner = 0;
  uint64_t number = 0;
  GroupId group = 0;       // that decides
  Micros lapses_wall = 0;  // its bars and its verdict are kept until then
};

// Between the control lanes of any two coordinators. There is no answer unless a majority has decided.
struct AskVerdict {
  static constexpr MessageKind kKind = 0x0450;
  DeleteTicket ticket;
};

struct VerdictGiven {
  static constexpr MessageKind kKind = 0x0451;
  DeleteTicket ticket;
  bool erases = false;
};

}  // namespace moehub
