#pragma once

// Between an API lane that serves a key with limits and the coordinators that count for that key. The reasons
// are in journal/limits-of-a-key.md.

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/multipath.h"

namespace moehub {

// A lane repeats its KeyUse this often for as long as it has anything to report.
constexpr Micros kUseRenewal = 400 * kMillisecond;
// By then every lane has dialled a counter that is back, and reported to it.
constexpr Micros kWarmUp = 3 * kUseRenewal;
// How long a counter waits for other lanes to say what they still hold.
constexpr Micros kRecountPatience = 500 * kMillisecond;

// Orders the requests that wait for a key's slots. The lowest goes first.
struct SlotTurn {
  bool flex = false;
  int32_t priority = INT32_MIN;
  Micros came_wall = 0;

  auto operator<=>(const SlotTurn&) const = default;
};

// More for a key, to be granted whole or not at all.
struct KeyWant {
  uint64_t number = 0;
  std::vector<StreamId> streams;
  uint32_t prompts = 0;
  std::vector<StreamId> ended;  // these count no longer, although other lanes may not have heard yet
  bool insists = false;         // every counter has passed, so this one must decide on what it knows
  SlotTurn turn;
  bool waits = false;  // for kRecountPatience, in case slots come free
  // Another counter has granted it, and the lane waits for this one's consent. Its prompts are the KeyUse's.
  bool is_granted = false;
};

// All that one lane holds for one key. It replaces the lane's last, and lapses unless it is repeated.
struct KeyUse {
  static constexpr MessageKind kKind = 0x0550;
  OwnerId owner = 0;
  uint32_t max_streams = 0;
  uint32_t requests_per_minute = 0;
  std::vector<StreamId> held;
  std::vector<uint64_t> awaited;    // wants whose grant may be on its way
  int32_t prompts = 0;              // granted by another counter or given back, since the last message
  Micros debt = 0;                  // as last heard, for a counter that may have missed messages
  uint64_t recount = 0;             // the latest that this answers
  bool wants_sign_of_life = false;  // the counter has been silent
  bool is_first = false;            // the lane's last report did not go to this counter
  // Of the lane's first request that waits. So many slots are kept from later turns.
  SlotTurn first_turn;
  uint32_t first_streams = 0;
  std::optional<KeyWant> want;
  Itinerary itinerary;
};

enum class UseVerdict : uint8_t { kPass, kGranted, kTooManyStreams, kTooManyPrompts };

struct UseCounted {
  static constexpr MessageKind kKind = 0x0551;
  OwnerId owner = 0;
  uint64_t want = 0;  // 0 is only a sign of life
  UseVerdict verdict = UseVerdict::kPass;
  // Each prompt costs a minute over the key's limit, and a minute's debt is allowed.
  Micros debt = 0;
  Micros slots_granted_ago = kNever;  // to any lane
  Itinerary itinerary;
};

// Answered by a KeyUse.
struct Recount {
  static constexpr MessageKind kKind = 0x0552;
  OwnerId owner = 0;
  uint64_t number = 0;
  Itinerary itinerary;
};

constexpr Micros kMostDebt = 60 * kSecond;

constexpr Micros cost_of_prompts(int64_t prompts, uint32_t requests_per_minute) {
  return requests_per_minute == 0 ? 0 : kMostDebt / requests_per_minute * prompts;
}

}  // namespace moehub
