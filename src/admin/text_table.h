#pragma once

#include <string>
#include <vector>

namespace moehub {

using TableRow = std::vector<std::string>;

// Left-aligned columns, two spaces apart.
std::string format_table(const std::vector<TableRow>& rows);
// "25.4 GB".
std::string format_bytes(double bytes);

}  // namespace moehub
