#pragma once

#include <span>

#include "kernels/isa.h"

namespace moehub {

// The one of `supported` that is named, or without a name the fastest.
Result<Isa> choose_isa(std::string_view name, std::span<const Isa> supported);

}  // namespace moehub
