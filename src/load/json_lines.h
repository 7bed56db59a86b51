#pragma once

#include <filesystem>
#include <functional>

#include <nlohmann/json_fwd.hpp>

#include "base/result.h"

namespace moehub {

// Passes on the object in each line that is not blank. An error, also one that `handle` returns or that its
// JSON accesses throw, gains the file's name and the line's number.
Result<> read_json_lines(const std::filesystem::path& path,
                         const std::function<Result<>(nlohmann::json&)>& handle);

}  // namespace moehub
