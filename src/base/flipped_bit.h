#pragma once

#include <functional>
#include <string_view>

namespace moehub {

// Says that memory no longer holds what was written to it. `where` names the place for the operator. Any
// thread may call it, and must do so before anything that was computed from those bytes leaves the process.
// It ends the process at once, unless a test's handler returns.
void report_flipped_bit(std::string_view where);

using FlipHandler = std::function<void(std::string_view where)>;

// Logs the place and exits without draining, since whatever the process holds is now suspect.
[[noreturn]] void stop_for_flipped_bit(std::string_view where);
// Replaces `stop_for_flipped_bit`, and returns the handler before. Call it while no other thread computes.
FlipHandler handle_flipped_bits(FlipHandler handler);

}  // namespace moehub
