#pragma once

// How tokens are drawn and guessed.

#include <cstddef>
#include <cstdint>

namespace moehub {

// Each slice of a split head costs the hub a copy of the rows and six messages.
constexpr size_t kMostHeadSlices = 32;
// Holders' speeds count in steps of this. Smaller differences come and go, and ignoring them keeps the hubs'
// slices alike, so that they share a read.
constexpr double kHeadSpeedStep = 1.3;
// However slow a holder seems, it gets enough ids to be measured again.
constexpr double kMostHeadSpeedSteps = 8;
// A holder's lane answers about this many logits itself, in a tenth of a millisecond, and so waits for no
// layer.
constexpr size_t kMostLogitsOnTheLane = 256 << 10;

// A runner that leaves a draw to the hub needs a new permit, and some never draw. So a stream takes a step
// for every so many tokens in its last permit before it gets another.
constexpr uint32_t kTextForEachStep = 1024;

// A guess's price counts lost time for more than won tokens, since the gap that matters follows a failed
// guess.
constexpr double kWeightOfLostTime = 1.5;
// A smaller change of price is not worth a message to the runner.
constexpr float kFeltPriceChange = 0.15;
// A *slope* is how much longer a step gets for the work that is added to it. No guess is taken to be free.
constexpr double kLeastSlope = 0.05;
// The slope that follows from the round trips counts as one batch with this much added work, squared.
constexpr double kWeightOfForecast = 0.5;
// The part of the fit that each review keeps. So one that has stopped all guessing is soon given up.
constexpr double kSlopeMemory = 0.99;

}  // namespace moehub
