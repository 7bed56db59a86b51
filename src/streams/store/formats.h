#pragma once

#include <cstdint>

namespace moehub {

// A store begins in this format, and older ones are converted to it at once. The release before reads it.
constexpr uint32_t kFirstFormat = 7;
// A group goes on to this one when all its members read it. Raise it for whatever the release before must not
// skip or lose, and save none of that until then.
constexpr uint32_t kNewestFormat = 7;

}  // namespace moehub
