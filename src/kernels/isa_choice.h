#pragma once

#include <span>

#include "kernels/isa.h"

namespace moehub {

// The one of `supported` that is named. Without a name it is the fastest whose kernels have been tested on a
// real processor, which AMX's have not.
Result<Isa> choose_isa(std::string_view name, std::span<const Isa> supported);

}  // namespace moehub
