#pragma once

#include <cstddef>
#include <functional>

#include "base/result.h"

namespace moehub {

// The cores that this process may run on.
unsigned available_cores();

// Runs job(0) to job(count - 1) on fresh threads, starting them in that order, and waits. After a failure it
// starts no more, and returns the failure with the lowest index.
Result<> run_in_parallel(size_t count, const std::function<Result<>(size_t)>& job,
                         unsigned threads = available_cores());

}  // namespace moehub
