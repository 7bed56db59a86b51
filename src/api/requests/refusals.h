#pragma once

// How a client is told that its request gets no further here.

#include <string>

#include "api/http/error.h"
#include "protocol/reading.h"

namespace moehub {

// The same for another owner's stream, so that ids cannot be probed.
inline ApiError unknown_stream() { return {404, "stream_not_found", "the stream is expired or unknown"}; }

ApiError resumable_error(std::string code, std::string message);
inline ApiError lost_message() { return resumable_error("unavailable", "a message was lost"); }
// Before the acknowledgement, a request that we give up on may or may not have been saved.
ApiError interruption(bool acknowledged, const std::string& cause);
ApiError reused_key(std::string message);
// `is_new`: it would have made its stream, and is not acknowledged.
ApiError error_of(const Refused& refused, bool is_new);

}  // namespace moehub
