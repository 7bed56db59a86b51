#pragma once

#include <optional>

#include "base/request.h"
#include "groups/table_need.h"

namespace moehub {

// Any group may compute or word a stream, and 0.13.1 draws and reads calls in another way. So a new stream
// keeps to that way while a cluster is being upgraded from that release. Call it after naming.
// Returns what the table lacks if it cannot yet tell which way is safe. The request must then not be sent.
[[nodiscard]] std::optional<TableNeed> fit_to_store_formats(Request& request, const GroupTable& table);

}  // namespace moehub
