#pragma once

// Every wait of the engine. None depends on the model's size: a runner says whether it has a batch, so long
// arithmetic is never taken for a loss, and a hub renews the caches of streams that are waiting.

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace moehub::waits {

// A batch is late when it takes unusually long, or after this long. Its runners are then checked at least
// this often.
constexpr Micros kLatestCheck = 40 * kMillisecond;
// A batch that no runner has is lost after this long. `wire_us` is what a batch usually spends between nodes.
// It doubles with each loss in a row, but leaves time for another attempt before a reader is told of a stall.
constexpr Micros kLeastUntilLost = 200 * kMillisecond;
inline Micros until_lost(Micros wire_us, uint32_t losses, Micros stall_timeout) {
  const Micros wait = std::max(kLeastUntilLost, 4 * wire_us) << std::min(losses, 3U);
  return std::max(kLeastUntilLost, std::min(wait, stall_timeout / 3));
}
// A call to large experts may wait a whole round of their reading before it is repeated.
constexpr Micros kLargeCallLost = 5 * kSecond;
// A runner that has waited this long for remote experts gives up its streams, if another can take them.
constexpr Micros kUntilStuck = 2 * kSecond;

// Between checks of a runner that is silent, stuck or out of reach.
constexpr Micros kUnsoundCheck = 100 * kMillisecond;

// Before a question about a stream's caches is first repeated.
constexpr Micros kLocateRepeat = 10 * kMillisecond;
// A lone prompt through large experts waits this long for every runner's pace, since links may be dialled
// first.
constexpr Micros kPacesHeard = 100 * kMillisecond;
// For runners that may have rows which would save a replay.
constexpr Micros kLocateLimit = 2 * kSecond;
// Workers that went down together come back together, so after one a long replay waits this long for the
// next.
constexpr Micros kNextReturn = 200 * kMillisecond;
// A runner counts as having a long prompt for this long after each of its pieces.
constexpr Micros kNextPiece = 100 * kMillisecond;
// Before a stream that is not on its wanted route tries again to move; it doubles up to the second.
constexpr Micros kFirstMoveRetry = 10 * kMillisecond;
constexpr Micros kLongestMoveRetry = 10 * kSecond;

// Trying a link that is still cut costs a lost batch, so the detour round it doubles up to the second.
constexpr Micros kFirstDetour = 2 * kSecond;
constexpr Micros kLongestDetour = 60 * kSecond;

// An aide leaves a lead that has not asked again for this long.
constexpr Micros kSeatLife = 5 * kSecond;
// A slice that is given up has held up every stream, so its lead then works alone. It doubles up to the
// second.
constexpr Micros kFirstCrewRest = 100 * kMillisecond;
constexpr Micros kLongestCrewRest = 60 * kSecond;

// The mean time between a stream's requests for cache room. Collisions stretch it up to 9 times.
constexpr Micros kRoomRetry = 100 * kMillisecond;
// The oldest of those streams then has room kept for it, for as long as it keeps asking.
constexpr Micros kUntilRoomIsKept = kSecond;
constexpr Micros kRoomPlaceLife = 2 * kSecond;
// Room that is promised is kept this long, unless it is renewed.
constexpr Micros kPromiseLife = 5 * kSecond;
// After an outage new requests wait until every hub's paused streams have asked for their room.
constexpr Micros kPausedStreamsFirst = 500 * kMillisecond;
// Rounds a deadline up, so that waiting streams share their wake-ups.
inline Micros on_a_tick(Micros due) {
  constexpr Micros kTick = 2 * kMillisecond;
  return (due / kTick + 1) * kTick;
}

// New rows wait this long to share a message to their mirror. A failover computes them again.
constexpr Micros kMirrorLag = 20 * kMillisecond;
// For a mirror's answer, and before one without room is tried again.
constexpr Micros kMirrorRetry = kSecond;

// A disk that finishes nothing for this long has hung, and its checkpoints are done without.
constexpr Micros kUntilDiskHangs = 2 * kSecond;
// Nor is a slow disk waited for any longer than this.
inline Micros longest_restore(Micros stall_timeout) { return stall_timeout / 3; }

// A cache whose driver died waits for the next driver, but not at the cost of refusing other streams or
// holding up a drain.
constexpr Micros kCacheIdle = 60 * kSecond;
constexpr Micros kCacheIdleWhenPressed = 5 * kSecond;
constexpr Micros kCacheRenewal = kSecond;
// Between the keep-alives of a stream that waits its turn. The first may take two of these, and another
// coordinator takes the stream over after half of `stall_timeout`.
inline Micros keep_alive_period(Micros stall_timeout) { return std::min(kCacheRenewal, stall_timeout / 8); }
// Messages that a release has overtaken lease nothing for this long.
constexpr Micros kReleaseMemory = 5 * kSecond;
// Kept prefixes, and checkpoints without a cache, come from users' text, which must go within five minutes.
// So they last this long after their last use.
constexpr Micros kLeftoverLife = 240 * kSecond;

}  // namespace moehub::waits
