#pragma once

// The waits of the engine. None depends on the model's size: a runner says whether it has a batch, so long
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
inline Micros after_losses(Micros wait, uint32_t losses) { return wait << std::min(losses, 3U); }
inline Micros until_lost(Micros wire_us, uint32_t losses, Micros stall_timeout) {
  const Micros wait = after_losses(std::max(kLeastUntilLost, 4 * wire_us), losses);
  return std::max(kLeastUntilLost, std::min(wait, stall_timeout / 3));
}
// A call to large experts may wait a whole round of their reading before it is repeated.
constexpr Micros kLargeCallLost = 5 * kSecond;
// A runner that has waited this long for remote experts gives up its streams, if another can take them.
constexpr Micros kUntilStuck = 2 * kSecond;

// Between a hub's checks of a worker that is silent, stuck or out of reach.
constexpr Micros kUnsoundCheck = 100 * kMillisecond;
// A runner that falls silent again within the first of these stays away for longer each time, up to the
// second.
constexpr Micros kRelapse = 250 * kMillisecond;
constexpr Micros kLongestProbation = 800 * kMillisecond;

// Between two moves of a track for the time that its steps take.
constexpr Micros kLeastBalancingPeriod = 100 * kMillisecond;
// Before the first trial of a runner that has lost its last track.
constexpr Micros kFirstRest = 2 * kSecond;
// Between its trials. In step the experts' holders wait for a slow pass, whoever's it is.
constexpr Micros kBetweenTrials = kSecond;
constexpr Micros kBetweenTrialsInStep = 16 * kSecond;
constexpr Micros kLongestTrial = 10 * kSecond;

// Before a question about a stream's caches is first repeated.
constexpr Micros kLocateRepeat = 10 * kMillisecond;
// A lone prompt through large experts waits this long for every runner's pace, since links may be dialled
// first.
constexpr Micros kPacesHeard = 100 * kMillisecond;
// For runners that may have rows which would save a replay.
constexpr Micros kLocateLimit = 2 * kSecond;
// For a silent one of them, unless the replay is a heavy model's long one. The stream decides at its next
// question, which may be as long after. The roster takes over a second to drop the runner.
constexpr Micros kToSaveAShortReplay = 100 * kMillisecond;
constexpr Micros kToSaveALongReplay = 300 * kMillisecond;
// For a runner that may have the prefix which a new stream's clients were told of.
constexpr Micros kForPromisedPrefix = 200 * kMillisecond;
// A request waits for runners' prefixes a small part of the time that computing each block would take.
constexpr Micros kForALightBlock = kMillisecond;
constexpr Micros kForAHeavyBlock = 8 * kMillisecond;
constexpr Micros kMostForBlocks = 100 * kMillisecond;
// Others wait no longer for the prompt of a request that has not started. Its twin may run elsewhere.
constexpr Micros kUsualSaving = kSecond;
// For another key's prompt to compute its first block. That key's own requests may keep passing it.
constexpr Micros kForAnotherKey = 5 * kSecond;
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

// For streams that go from a hub's own runner to the hub and back.
constexpr Micros kLongestReturn = kMillisecond;
// For a stream that is moving to this runner. It is far less than a pass of its own would cost.
constexpr Micros kForAMove = 2 * kMillisecond;
// For a crew's plan, with two round trips. With large experts the streams usually take longer to come back.
constexpr Micros kForAPlan = 2 * kMillisecond;
// An aide leaves a lead that has not asked again for this long.
constexpr Micros kSeatLife = 5 * kSecond;
// A slice that is given up has held up every stream, so its lead then works alone. It doubles up to the
// second.
constexpr Micros kFirstCrewRest = 100 * kMillisecond;
constexpr Micros kLongestCrewRest = 60 * kSecond;

// The mean time between a stream's requests for cache room. Collisions stretch it up to 9 times.
constexpr Micros kRoomRetry = 100 * kMillisecond;
// At random, or the same streams would share out the room again in the same way.
inline Micros until_room_retry(uint64_t random, uint32_t collisions) {
  return kRoomRetry / 2 + static_cast<Micros>(random % (kRoomRetry << collisions));
}
// Before a request's question is repeated.
inline Micros until_asked_again(Micros waited) { return std::clamp(waited, kLocateRepeat, kRoomRetry); }
// A request waits no longer than this for room at a holder that lags.
constexpr Micros kLongestDelayForRoom = 200 * kMillisecond;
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

}  // namespace moehub::waits
