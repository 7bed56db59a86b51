#pragma once

// How runners that keep in step fill a round, and how long they wait for each other.

#include <cstddef>
#include <cstdint>

#include "base/clock.h"

namespace moehub {

// A slice of a prompt without a crew, at a short context. Every layer waits for these rows' attention, but
// fewer would delay the first token.
constexpr double kRowsAlone = 72;
// What one runner can add to a round while the others' shared experts hide its lateness.
constexpr double kRowsOfAPart = 18;
// A crew that is short of aides takes up to so many times that, rather than another round.
constexpr double kMostPartStretch = 2;
// All streams also wait for these rows' experts, so a crew takes no more of a short prompt.
constexpr double kRowsOfACrew = 144;
// Prompts that come together share this many rows for each stream, so that the gaps stay even.
constexpr double kPromptRowsForAStream = 1;
// But none gets fewer than this: slower prompts would meet still more others.
constexpr double kRowsInACrowd = 44;
// However costly its rows are, so that a long prompt ends.
constexpr double kLeastSliceRows = 8;
// However slow the links are, for all the team's prompts together.
constexpr double kMostPiecesInARound = 6;
// Each pass reads the dense weights again, but a stream that gets none loses a round.
constexpr size_t kMostPassesInARound = 8;

// Each runner of a crew sends every other a message in each layer.
constexpr uint32_t kLargestCrew = 16;
// An aide is sent at most so many earlier rows for each position that is left. A large crew's copies then add
// a quarter to the bytes that the prompt's experts need.
constexpr uint32_t kMostRowsSentForOne = 8;

// With more runners, a promise to every server would be most of a layer's messages.
constexpr size_t kMostRunnersWithoutSpokesman = 20;
// Each that some runner turns to costs a message to every server in each layer.
constexpr size_t kMostSpokesmen = 4;

// These five are in times the Patience.
// No server holds a tick for longer, even for a runner that answers.
constexpr Micros kLongestHold = 64;
// A pass that has not called by then was given up, or is so slow that the others should go on.
constexpr Micros kWaitForNextLayer = 32;
// A runner's word about its load counts for longer than the rest between two rounds.
constexpr Micros kTeamMemory = 16;
// For a crew's keys and values. Before the first layer a runner may still be waiting for its streams.
constexpr Micros kWaitForRows = 2;
constexpr Micros kWaitForFirstRows = 8;
// In a hold, the Patience counts as at most so many times its least.
constexpr Micros kMostPatience = 16;

// A plan of owners is for the layer so far ahead. It leaves with the next layer's calls, which every runner
// awaits before the layer after.
constexpr uint32_t kLayersPlannedAhead = 2;
// The rows that are remembered for the average expert. Chance then makes a server's expected rows wrong by
// 2%.
constexpr uint32_t kMostHeat = 400;
// A prompt makes a server late for a whole round, and chance for one layer.
constexpr int64_t kLatenessSmoothing = 3;
// In dispatches. A server that owns nothing reports nothing, so what it last said has to fade.
constexpr uint64_t kLatenessLife = 16;
constexpr uint64_t kSlownessHalfLife = 256;
// A runner that reads its experts alone forgets one part in so many of its round trip in each round, so that
// a bad moment on the network is not believed for ever.
constexpr Micros kWireFading = 16;

}  // namespace moehub
