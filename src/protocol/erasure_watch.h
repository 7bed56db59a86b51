#pragma once

// A client can be far behind its API lane, which then holds tokens that the control lane has let go of. The
// lane asks the group's coordinators about such streams a few times a second.

#include <vector>

#include "protocol/actor.h"

namespace moehub {

// A member confirms no erasure sooner than this after it has called the stream kept. So a lane that is cut
// off stops within a second of the confirmation, although it goes by such a word for longer.
constexpr Micros kErasureHoldBack = kSecond;

// The stream may have expired, so that the coordinators no longer know whose it was.
struct HeldStream {
  StreamId id;
  OwnerId owner = 0;
  Micros created_wall = kNever;   // if it is known
  std::vector<StreamId> sources;  // only once a coordinator has lacked its record
};

struct AskWhichErased {
  static constexpr MessageKind kKind = 0x0430;
  std::vector<HeldStream> streams;
  Micros asked_at = 0;
  bool pass_on = false;  // to the receiver's peers, which the lane may be unable to reach
};

// An id whose erasure is still on its way to the sender's disk is in neither list.
struct FoundErased {
  static constexpr MessageKind kKind = 0x0431;
  std::vector<StreamId> ids;
  std::vector<StreamId> kept;
  Micros asked_at = 0;
  NodeId speaker = 0;            // the sender, or the peer whose answer it passes back
  std::vector<StreamId> lacked;  // those of `kept` of which it holds no record
};

// These two go between the coordinators of a group.
struct PassedQuestion {
  static constexpr MessageKind kKind = 0x0433;
  Address lane;
  AskWhichErased question;
};

struct PassedAnswer {
  static constexpr MessageKind kKind = 0x0434;
  Address lane;
  FoundErased answer;
};

}  // namespace moehub
