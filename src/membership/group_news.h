#pragma once

#include "membership/group_view.h"
#include "protocol/groups.h"

namespace moehub {

// What other groups are told about this one.
GroupNews news_of(const GroupView& view, uint32_t tokens_per_second);

}  // namespace moehub
