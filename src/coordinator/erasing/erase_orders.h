#pragma once

#include "protocol/reading.h"
#include "streams/replica.h"

namespace moehub {

// Answers `from` in a later poll of the replica. The caller has checked that the order is not late.
void carry_out(const Erase& erase, Address from, GroupId home, Replica& replica, Transport& transport);

}  // namespace moehub
