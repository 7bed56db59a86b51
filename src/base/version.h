#pragma once

#include <string_view>

namespace moehub {

std::string_view program_version();

}  // namespace moehub
