#pragma once

#include <string>
#include <vector>

#include "base/byte_text.h"

namespace moehub {

using TableRow = std::vector<std::string>;

// Left-aligned columns, two spaces apart.
std::string format_table(const std::vector<TableRow>& rows);

}  // namespace moehub
