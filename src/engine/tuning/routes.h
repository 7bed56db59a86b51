#pragma once

// Where a hub sends its streams, and what is worth a move.

#include <cstddef>
#include <cstdint>

#include "engine/tuning/model_tuning.h"

namespace moehub {

// Twelve can be shared evenly by two, three or four holders, and one track is a small part of any one's load.
constexpr size_t kLeastTracks = 12;
constexpr size_t kTracksPerHolder = 4;
// Runners that tell their pace get finer shares. The slowest still keeps a track, or nobody would see it
// recover.
constexpr size_t kTracksPerPacedHolder = 8;
constexpr uint64_t kMostPaceRatio = 4;
// More rows share each read, so a quick holder can take more than its speed alone would give it.
constexpr double kPaceExponent = 1.5;
// No track moves for a smaller difference in a step's time.
constexpr Micros kNegligibleUs = 200;

// A runner loses its last track when that has been far too slow at so many balancings in a row.
constexpr uint32_t kStrikesBeforeRest = 3;
// Its rest doubles each time that streams find it slow after all.
constexpr uint32_t kMostRestDoublings = 4;
// In a row, since one may be quick by chance.
constexpr uint32_t kQuickTrialsToReturn = 4;

// In step, a hub evens out the runners' work once in so many steps, or up to twice as many. A move shows in
// their work only two steps later.
constexpr Micros kStepsBetweenEvenings = 12;
// Other hubs may be acting on the same figures.
constexpr int kMostMovesInAnEvening = 4;
// A move must gain both of these. It costs a round a few round trips, and smaller differences come and go.
constexpr double kLeastPartOfTheMean = 1.0 / 8;
constexpr double kLeastPartOfAStep = 1.0 / 64;

// So many positions are computed again for the sake of the wanted runners. In step, all streams wait for
// them.
constexpr uint32_t kRowsWorthAMove = kMostRepeatedRows - 1;
constexpr uint32_t kRowsWorthAMoveInStep = 2;
// It is worth looking twice for a checkpoint that would save this many rows.
constexpr uint32_t kLongReplay = 512;
// It is worth another stream's mirror to save this many.
constexpr uint32_t kRowsWorthAMirror = 1024;
// After this many lost batches in a row, a stream's copies are taken to be out of each other's reach.
constexpr uint32_t kLossesBeforeStartingAfresh = 5;

// A request reserves room at its primary and at its first mirror.
constexpr size_t kReservedCopies = 2;
// Each question for room takes the time of a runner's lane, so thousands would stop its running streams.
constexpr size_t kMostAskingForRoom = 16;
// The wait for room doubles each time that a stream gets only part of it.
constexpr uint32_t kMostBackOffs = 4;
// If its usher was slow, a prompt of so many blocks asks the runners again for what they have computed since.
constexpr size_t kBlocksWorthAskingTwice = 16;

}  // namespace moehub
