#pragma once

// How rows are grouped into batches at a hub, and into passes at a runner.

#include <cstddef>
#include <cstdint>

#include "base/clock.h"

namespace moehub {

// With so many streams in a batch, a write costs a few percent of a light model's arithmetic.
constexpr uint32_t kFullBatch = 48;
// Of a light model, from all hubs together. Each takes one thread at a time, and splitting one makes it wait
// for its last part.
constexpr uint32_t kLightBatches = 48;
// A batch with no more rows than this joins the next one's pass.
constexpr uint32_t kTinyBatch = 6;

// A pass takes the decoding rows that are waiting, up to these.
constexpr uint32_t kMostLightRows = 64;
constexpr uint32_t kMostRemoteRows = 128;
constexpr uint32_t kMostHeavyRows = 256;

// With remote experts, several passes hide each other's round trips; more would only make more messages.
constexpr uint32_t kRemoteDecodingPasses = 3;
constexpr uint32_t kRemotePiecePasses = 6;
// A hub's own runner takes fewer. Its groups of streams take turns in the same places, so none has to wait.
constexpr uint32_t kDecodingPassesAtAHub = 2;
// So many passes wait at the executor, so that its threads need not wait for the lane.
constexpr uint32_t kQueuedPasses = 2;
// A piece gets one pass in so many, at a runner whose streams keep it busy in another span.
constexpr uint32_t kTurnsForOnePiece = 4;

// With more threads, the lane has enough to do in keeping them busy.
constexpr uint32_t kMostThreadsForLaneToCompute = 2;
// A shorter pass is not worth waking a thread for, and reading the weights into its cache.
constexpr Micros kLeastPassUs = 400;
// A lane that computes has the weights in its cache already, so it keeps more than that for itself.
constexpr Micros kLeastBacklogUs = 1000;
// With such a backlog, decoding takes a thread that prompts could have had.
constexpr Micros kFarBehindUs = 5000;
// A lane that computes looks at its messages after this long.
constexpr Micros kLaneSliceUs = 200;
// A thread stops after so many rows times layers. Each stop costs a few rows a twentieth of a layer.
constexpr size_t kRowLayersInASlice = 48;

// Fewer rows seldom choose the same expert, so they gain nothing by waiting for each other.
constexpr size_t kLeastGroupWorthAWait = 8;
// Streams that come back later still catch up, which costs the others less than waiting on.
constexpr Micros kMostLayersToComeRound = 8;

// Of prompts, from all hubs together: enough for a piece on each of a hundred threads and as many on the
// wire.
constexpr uint32_t kMostRowsAway = 36'000;
// While a prompt waits, others may send so many rows for each of its own, and so many more if it has no
// reader.
constexpr uint64_t kHandicapPerRow = 8;
constexpr uint64_t kHandicapIfUnread = 200'000;
// A line of prompts keeps to its allowance on average over about this long.
constexpr float kAllowanceAveragingUs = 100 * kMillisecond;

}  // namespace moehub
