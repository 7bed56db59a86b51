#pragma once

// A history on disk, as JSON Lines; docs/reference/bench.md has the format.

#include <filesystem>

#include "base/result.h"
#include "load/history.h"

namespace moehub {

Result<> write_history(const History& history, const std::filesystem::path& path);
// Adds the file's contents to `history`, with its requests numbered after those already there.
Result<> read_history(const std::filesystem::path& path, History& history);

}  // namespace moehub
