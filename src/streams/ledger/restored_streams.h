#pragma once

#include "base/ids.h"
#include "streams/ledger/ledger.h"

namespace moehub {

// A backup's streams have been added to one member's folder, in a cluster of several groups. The others may
// have saved erasures that cover them.
struct RestoredStreams {
  Micros restored_wall = 0;
  Micros last_expiry_wall = 0;
  Micros checked_wall = 0;  // of the last restore after which that member has had those erasures

  bool await_other_groups(Micros wall) const {
    return checked_wall < restored_wall && wall < last_expiry_wall;
  }
};

LedgerRow row_of(NodeId member, const RestoredStreams& streams);
RestoredStreams restored_streams_in(const LedgerCopy& ledger, NodeId member);

}  // namespace moehub
