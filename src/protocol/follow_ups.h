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
  bool unused = false;
  bool also_unused = false;
  // Each member saves this bar before it answers.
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
