#pragma once

#include <map>

#include "sim/cluster.h"

namespace moehub {

// What clients have been told about one stream.
struct Told {
  uint32_t tokens = 0;
  Finish ending = Finish::kNone;
  bool erased = false;
};

// Checks "a token that a client has received is saved" at this very moment, without knowing the disks'
// format. It copies the disks, as if every machine lost power now, wipes as many copies as the promise
// allows, starts fresh replicas on them, and reports a violation unless they recover all of `told`. No worker
// takes part, so computing a lost token again cannot hide the loss.
void run_recovery_drill(SimCluster& cluster, const std::map<StreamId, Told>& told);

}  // namespace moehub
