#pragma once

// Between hubs and span runners.

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "model/hidden.h"
#include "plan/layout.h"
#include "protocol/actor.h"

namespace moehub {

// Orders all that is ever sent about one stream. A resent step gets a new stamp.
struct Stamp {
  uint64_t driver = 0;
  uint32_t serial = 0;
  auto operator<=>(const Stamp&) const = default;
};

// Names an owner and a run of tokens that starts at position 0 and fills whole blocks.
using PrefixKey = std::array<uint8_t, 16>;
constexpr uint32_t kPrefixBlock = 128;

// Who runs one span of a step. Whoever ran it fills in the rest.
struct Hop {
  Address primary;
  Address standby;  // may be nobody
  uint32_t queue_us = 0;
  uint32_t compute_us = 0;
  bool hedged = false;    // the standby ran it
  bool mirrored = false;  // the other runner has been sent every row, so it could take over
};

// Consecutive positions of one stream, on their way through the spans. Sent to both runners of the next hop.
struct Step {
  static constexpr MessageKind kKind = 0x0101;
  StreamId id;
  Stamp stamp;
  Address hub;
  PartId span = 0;
  uint32_t position = 0;
  uint32_t count = 0;
  uint32_t capacity = 0;  // positions to lease
  bool decoding = false;  // goes before pieces of prompts and replays
  // Names the rows before `position`: a runner that lacks them looks them up, and one that has them keeps
  // them.
  std::optional<PrefixKey> prefix;
  std::vector<Hop> route;
  Bytes hidden;
};

inline void send_step(Transport& transport, const Step& step) {
  const Hop& hop = step.route[step.span];
  transport.send(hop.primary, step);
  if (hop.standby) transport.send_again(hop.standby, Step::kKind);
}

// From the last span. Every span has the rows before `end`.
struct StepDone {
  static constexpr MessageKind kKind = 0x0102;
  StreamId id;
  uint32_t end = 0;
  std::vector<Hop> route;
  ByteView last_hidden;
};

// The runner lacks the span, the earlier rows or the room, or has seen the higher `newest_driver`.
struct StepRefused {
  static constexpr MessageKind kKind = 0x0103;
  StreamId id;
  Stamp stamp;
  uint64_t newest_driver = 0;
};

// From a hub whose steps are late, to the runners of their route. It counts as a use of the stream's caches.
struct StepsLate {
  static constexpr MessageKind kKind = 0x010c;
  StreamId id;
};

// The answer of a runner that is at work and has one of those steps to run. The others say nothing.
struct StepsQueued {
  static constexpr MessageKind kKind = 0x010d;
  StreamId id;
};

// Frees a stream's caches, unless something with a later stamp has used them.
struct Release {
  static constexpr MessageKind kKind = 0x0104;
  StreamId id;
  Stamp stamp;
  std::optional<PrefixKey> keep_as;  // names the first `keep_length` rows, for a follow-up turn
  uint32_t keep_length = 0;
};

// Asks a runner what it has for a stream.
struct Locate {
  static constexpr MessageKind kKind = 0x0105;
  StreamId id;
  Stamp stamp;
  uint32_t capacity = 0;
  std::vector<PrefixKey> prefixes;  // element i names the first i + 1 blocks
};

struct SpanOffer {
  PartId span = 0;
  bool has_room = false;  // for the stream's whole lease
  // A step may start anywhere from `earliest` to `length`. Both are 0 without a copy.
  uint32_t earliest = 0;
  uint32_t length = 0;
  std::vector<uint32_t> prefix_lengths;  // ascending
};

struct Located {
  static constexpr MessageKind kKind = 0x0106;
  StreamId id;
  Stamp stamp;
  uint64_t newest_driver = 0;
  std::vector<SpanOffer> offers;
};

// Cache rows [from, to) for the other runner of a hop, and word that the steps up to `done` have been run.
struct MirrorRows {
  static constexpr MessageKind kKind = 0x0107;
  StreamId id;
  PartId span = 0;
  Stamp done;
  uint32_t capacity = 0;
  uint32_t from = 0;
  uint32_t to = 0;
  bool with_window_layers = false;
  bool wants_answer = false;
  ByteView rows;
};

// Sent when asked for, and when rows would leave a gap.
struct MirrorLength {
  static constexpr MessageKind kKind = 0x0108;
  StreamId id;
  PartId span = 0;
  bool asked = false;
  std::optional<uint32_t> length;  // absent if the receiver cannot keep a copy
};

// From a busy primary that has had no rows for this standby lately, so that silence means a stall.
struct StillWorking {
  static constexpr MessageKind kKind = 0x010b;
  uint8_t unused = 0;
};

}  // namespace moehub
