#pragma once

// A plain DELETE bars follow-ups in every group before it erases. One group decides whether it does erase,
// and the others ask that one if the DELETE leaves its bars standing.

#include <vector>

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

// Before a group saves a follow-up, to the other groups of its sources. Answered by CopyMarked once a
// majority has saved the marks, unless a source is barred.
struct AskToCopy {
  static constexpr MessageKind kKind = 0x0452;
  uint64_t number = 0;
  GroupId group = 0;  // the sender's
  OwnerId owner = 0;
  std::vector<StreamId> sources;
  Micros age = 0;               // as in Submit
  Micros copies_from_wall = 0;  // the date of the oldest source that was read in the receiver's group, or 0
  Micros read_wall = kNever;    // as in OldestSource
};

struct CopyMarked {
  static constexpr MessageKind kKind = 0x0453;
  uint64_t number = 0;
  std::vector<StreamId> marked;  // those that are the sender's, or that it holds a follow-up of
  std::vector<StreamId> doomed;  // by a DELETE, which may have done without the receiver
  GroupId group = 0;             // the sender's
  Micros wall = 0;               // that group's time
};

// Whether a DELETE may do without the groups that have not answered it.
struct ExcuseQuery {
  StreamId stream;
  Micros created_wall = 0;  // if that is known
  std::vector<GroupId> answering;
  bool is_barred = false;  // so the answer must hold from now on, and not only for the past
};

}  // namespace moehub
