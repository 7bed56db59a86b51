#pragma once

// How a new stream gets its id. Both functions complete the request: they save the presentation in it with
// its time, and choose a seed unless one was given.

#include <string_view>

#include "api/shapes/presentation.h"
#include "base/request.h"

namespace moehub {

// The time in a version 7 UUID (RFC 9562), which is the same for every attempt; 0 for any other key.
int64_t seconds_in_key(std::string_view key);

StreamId name_at_random(Request& request, Presentation presentation, bool seed_given, Micros wall);

// From a hash of the Idempotency-Key and all that will be saved, so that racing retries make the same record.
StreamId name_by_key(Request& request, Presentation presentation, bool seed_given, std::string_view key);

}  // namespace moehub
