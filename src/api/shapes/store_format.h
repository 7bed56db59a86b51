#pragma once

#include "base/request.h"
#include "protocol/groups.h"

namespace moehub {

// Any group may compute or word a stream, and 0.13.1 draws and reads calls in another way. So a new stream
// keeps to that way until every group has left that release behind. Call it after naming.
void fit_to_store_formats(Request& request, const GroupTable& table);

}  // namespace moehub
