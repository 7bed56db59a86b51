#pragma once

#include "api/http/error.h"
#include "base/request.h"
#include "protocol/groups.h"

namespace moehub {

// Any group may compute a stream, and 0.12.0 would end it elsewhere if its stop strings skip headers. So they
// do only once every group has left that release behind, and until then one that can match a header gets a
// 503.
ApiResult<> fit_to_store_formats(Request& request, const GroupTable& table);

}  // namespace moehub
