#pragma once

// For requests that this process did not parse itself: those from another machine, or from a disk.

#include <cstddef>

#include "base/request.h"
#include "base/result.h"
#include "text/token_limits.h"

namespace moehub {

// The most that a new request may take when encoded. With the longest answer, and the other records of a
// reply to a fetch, it then fits in one message between nodes.
constexpr size_t kMaxRequestBytes = 13 << 20;

constexpr size_t kMaxCacheSaltBytes = 1024;
constexpr size_t kMaxCallersIdBytes = 128;

size_t encoded_bytes(const Request& request);

// Fails for whatever the parser would have refused. Only a generation that passes is safe to compute or word.
Result<> check_generation(const Generation& generation, const TokenLimits& limits);

// The same for a request that is to be saved.
Result<> check_new_request(const Request& request, const TokenLimits& limits);

}  // namespace moehub
