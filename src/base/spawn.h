#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace moehub {

enum class ChildLifetime : uint8_t {
  kEndsWithCaller,  // killed when the calling thread ends, however that happens
  kOwnSession,      // outlives the caller, and gets none of its terminal's signals
};

// Runs the program at argv[0] on these descriptors, by default with no input. The caller must reap it.
Result<pid_t> spawn_process(const std::vector<std::string>& argv, int output, int errors,
                            ChildLifetime lifetime, int input = -1);
// With both appended to `log`.
Result<pid_t> spawn_process(const std::vector<std::string>& argv, const std::filesystem::path& log,
                            ChildLifetime lifetime);

}  // namespace moehub
