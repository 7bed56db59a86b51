#pragma once

// A follow-up is a stream whose request holds a copy of other streams' text, its sources. These pass between
// a group's members, as the messages in protocol/records.h do.

#include <optional>
#include <vector>

#include "protocol/deletion.h"

namespace moehub {

struct FollowUpQuery {
  OwnerId owner = 0;
  std::vector<StreamId> sources;
  bool bars = false;  // a member that holds none takes no new one for a few seconds
  // So an untouched copy is one that the bar has kept from a majority, and is not listed. Otherwise the
  // search would wait for a member that has died, and comes back without its bar.
  bool were_barred = false;
  // Each member saves this bar before it answers, in place of that one. 0.12.0 sends none.
  std::optional<DeleteTicket> ticket;
  Micros created_wall = 0;  // of the ticket's stream, if that is known
};

struct AskForFollowUps {
  static constexpr MessageKind kKind = 0x0350;
  uint64_t search = 0;
  FollowUpQuery query;
};

// Only from a member that cannot have forgotten one.
struct FollowUpsHeld {
  static constexpr MessageKind kKind = 0x0351;
  uint64_t search = 0;
  std::vector<StreamId> ids;  // in order
};

}  // namespace moehub
