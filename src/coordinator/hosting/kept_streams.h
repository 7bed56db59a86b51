#pragma once

#include "protocol/blocks.h"
#include "protocol/groups.h"
#include "streams/replica.h"

namespace moehub {

// Tells runners which streams are still kept, so that they may keep their blocks. Only a stream's own group
// can say, so questions about guests are passed on, and their answers back. Neither is remembered.
void vouch_for_kept_streams(const Envelope& envelope, const Replica& replica, const GroupTable& groups,
                            Transport& transport);

}  // namespace moehub
