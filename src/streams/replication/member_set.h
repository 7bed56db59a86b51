#pragma once

#include <cstdint>

#include "streams/records/record.h"

namespace moehub {

// One bit for each member.
using MemberSet = uint32_t;
constexpr MemberSet only(Seat member) { return 1U << member; }

}  // namespace moehub
