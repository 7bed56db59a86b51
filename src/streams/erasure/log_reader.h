#pragma once

#include <iosfwd>

#include "base/result.h"
#include "streams/erasure/erasure_log.h"

namespace moehub {

// From coordinators' logs, with or without what a collector adds. Lines on other things are skipped. It
// fails, and names the line, if one seems to be for a restore but cannot be read.
Result<Logged> read_logs(std::istream& log);

}  // namespace moehub
