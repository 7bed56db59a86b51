#pragma once

// The steps that hubs send through span runners.

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "model/hidden.h"
#include "plan/layout.h"
#include "protocol/actor.h"
#include "protocol/caches.h"
#include "protocol/guesses.h"

namespace moehub {

// Who runs one span of a stream, and who keeps copies of its cache.
struct Hop {
  Address primary;
  // Either may be nobody. The second copy is a spare: it is kept only while there is room to spare.
  std::array<Address, 2> mirrors;
  bool via_hub = false;  // the link from the hop before is suspect, so the hub passes the steps on
  auto operator<=>(const Hop&) const = default;
};

// A hop for each span.
using Route = std::vector<Hop>;

// Consecutive positions of one stream.
struct Step {
  StreamId id;
  uint64_t generation_hash = 0;
  Stamp stamp;
  uint32_t position = 0;
  uint32_t count = 0;
  uint32_t capacity = 0;  // positions to lease
  std::optional<Outline> outline;

  CacheName name() const { return {id, generation_hash}; }
};

struct HopTime {
  uint32_t queue_us = 0;
  uint32_t compute_us = 0;
};

// Steps that share a route, on their way through the spans. A runner leaves out those that it cannot run.
struct StepBatch {
  static constexpr MessageKind kKind = 0x0101;
  Address hub;
  uint64_t serial = 0;
  PartId span = 0;
  bool decoding = false;          // goes before the pieces of prompts and replays
  bool returns_all_rows = false;  // else only the last row of each step
  bool is_inside_prompt = false;  // no token is ever drawn from its rows, so they come back as zeros
  uint8_t prompt_share = 0;       // the percentage of a busy runner's time that pieces should get
  uint8_t rank = 0;               // a piece goes ahead of waiting pieces of a higher rank
  Route route;
  std::vector<HopTime> times;  // of the spans before `span`
  std::vector<Step> steps;
  Bytes hidden;                // a row for each position of each step
  std::vector<Guess> guesses;  // by step, or none
};

// What a runner has done under a Permit.
struct DrawnToken {
  // As in AnswerLayout: the step's, and one more for each guessed token that it bore out. None if the hub
  // draws.
  std::vector<uint32_t> entry;
  // Its step is in a batch with the next serial and the same route, and has the next stamp.
  bool goes_on = false;
};

// From the last span, or from the one that left out the last step. Every span has the rows of `steps`.
struct BatchDone {
  static constexpr MessageKind kKind = 0x0102;
  uint64_t serial = 0;
  std::vector<HopTime> times;
  std::vector<Step> steps;
  ByteView hidden;
  std::vector<DrawnToken> drawn;  // by step, or none
  std::vector<Guess> guesses;     // by step, or none
};

}  // namespace moehub
