#pragma once

// The log line of a saved erasure. It may outlast every store, and then keeps a restore from undoing it.

#include <iosfwd>
#include <vector>

#include "protocol/records.h"

namespace moehub {

void log_erasure(const Erasure& erasure);

// From coordinators' logs, with or without what a collector adds to each line. All other lines are skipped.
std::vector<Erasure> erasures_in_log(std::istream& log);

}  // namespace moehub
