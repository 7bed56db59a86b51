#pragma once

// Hubs tell their coordinator what they compute, the coordinators of a group tell each other, and each gives
// its hubs their part of the group's budget. A lost message is mended by the next. See
// docs/internals/scheduling.md.

#include <array>
#include <cstdint>

#include "protocol/actor.h"

namespace moehub {

// Each of these messages is repeated this often while there is any stream.
constexpr Micros kSchedulingPeriod = 40 * kMillisecond;
// A prompt with more rows to compute is a long one.
constexpr uint32_t kShortPromptRows = 2048;
// A gap is late if it is longer than this many tokens' time at `kept_tokens_per_s`.
constexpr float kLateBeats = 1.25;
constexpr float kUnlimitedRows = 1e9;
constexpr uint8_t kUsualPromptShare = 33;

enum PromptKind : uint8_t { kShortPrompts, kLongPrompts, kFlexPrompts, kPromptKinds };

// How the engine computes prompts.
struct PromptSizes {
  uint32_t piece_rows = 128;
  uint32_t window_rows = 384;  // what one prompt needs on its way to keep every span busy
  bool ride_along = false;     // runners add a fixed number of rows to each round, so hubs need not brake
};

struct PromptLoad {
  uint32_t streams = 0;
  uint32_t hubs = 0;     // that have any
  float rows_away = 0;   // the period's mean
  bool is_held = false;  // the allowance has kept a piece back
};

// Of one hub in the last period, or of several together. Flex streams count only where they are named.
struct HubLoad {
  static constexpr MessageKind kKind = 0x0230;
  uint32_t decoding = 0;
  uint32_t flex_decoding = 0;
  uint32_t flex_paused = 0;
  uint32_t prompts_done = 0;
  uint32_t step_us = 0;  // of the latest decoding steps, from sending to landing
  uint32_t wire_us = 0;  // the least of that which they spend between nodes
  uint32_t gaps = 0;     // between two steps of a stream
  uint32_t late_gaps = 0;
  std::array<PromptLoad, kPromptKinds> prompts;
  PromptSizes sizes;
};

// For one hub. The defaults hold until the first comes.
struct Allowance {
  static constexpr MessageKind kKind = 0x0231;
  uint32_t period_us = 0;  // the least time between a stream's steps
  uint32_t flex_decoding = UINT32_MAX;
  // On average, so that less than a piece means a piece now and then.
  std::array<float, kPromptKinds> rows_away{kUnlimitedRows, kUnlimitedRows, kUnlimitedRows};
  uint8_t prompt_share = kUsualPromptShare;  // as in StepBatch, for all but flex
  uint32_t group_streams = 0;                // that compete for the workers now
};

// One tier's requests at one coordinator.
struct TierLoad {
  uint32_t running = 0;
  uint32_t queued = 0;
};

struct MemberLoad {
  HubLoad hubs;
  TierLoad people;
  TierLoad flex;
  uint32_t flex_at_lanes = 0;  // behind those that are queued
  bool computes = false;       // a token or a piece has lately come back
};

// What a decoding step takes with no prompt or flex work beside it.
struct BareStep {
  float step_us = 0;
  uint32_t decoding = 0;  // when it was measured
  float age_us = 0;
  float quiet_us = 0;    // for which there has been no such work
  float resting_us = 0;  // for which such work has been held back, to measure it again
};

// What a whole group may compute at once, and the measurements that this follows from.
struct Budget {
  uint32_t streams = 0;
  float period_us = 0;
  float prompt_rows = kUnlimitedRows;
  float flex_streams = 0;
  float haste = 0;  // the part of the beat that is given up, so that few gaps are late
  float usual_step_us = 0;
  float prompts_done = 0;  // lately
  BareStep bare;
};

struct LoadNews {
  static constexpr MessageKind kKind = 0x0232;
  MemberLoad load;
  Budget budget;
};

// From an API lane to its own control lane, on each change: the flex requests that wait to be sent again.
struct FlexAtLane {
  static constexpr MessageKind kKind = 0x0233;
  uint32_t requests = 0;
};

// What the status shows.
struct SchedulingState {
  MemberLoad group;
  Budget budget;
  uint32_t most_streams = 0;
  uint32_t most_flex_streams = 0;
  uint32_t queued_here = 0;  // for admission or cache room
};

}  // namespace moehub
