#pragma once

// How much cache a stream takes, what is kept after it, and how rows reach its mirrors.

#include <cstddef>
#include <cstdint>

#include "engine/tuning/model_tuning.h"

namespace moehub {

// An answer leases its room a stretch at a time, since most end long before their `max_tokens`.
constexpr uint32_t kStretchesInAContext = 16;
constexpr uint32_t kLongestStretch = 2048;

// In windows. A prompt that leaves an old one part-way computes at most so many again.
constexpr uint32_t kLandmarkPeriod = 16;
// The window layers between landmarks get one part in so many of the room for kept blocks. They can be seven
// eighths of a block, and few prompts start just after any given one.
constexpr uint64_t kLowWorthShare = 8;
// The spans of a prefix may end a little apart, so a request holds the windows of its last few blocks.
constexpr uint32_t kHeldStarts = 3;

// Rows for a mirror leave at this size. Importing them keeps a lane from its steps for about 100 us.
constexpr size_t kFullMirrorBytes = 56 << 10;
// They also leave once a stream has passed two multiples of this, so a quick one is never far ahead.
constexpr uint32_t kMirrorMarkPeriod = kMostRepeatedRows / 4;
// A mirror catches up by so much in a round trip: the rows of a whole `fernhollow` stream.
constexpr size_t kCatchUpBytes = 256 << 10;
// But by at least so many rows, since the stream makes up to one meanwhile.
constexpr size_t kLeastCatchUpRows = 16;

}  // namespace moehub
