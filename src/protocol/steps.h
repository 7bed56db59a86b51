#pragma once

// Between hubs and span runners, and between the runners of one span.

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "model/hidden.h"
#include "plan/layout.h"
#include "protocol/actor.h"
#include "protocol/cache_name.h"

namespace moehub {

// Orders all that is ever sent about one stream. A resent step gets a new stamp.
struct Stamp {
  uint64_t driver = 0;
  uint32_t serial = 0;
  auto operator<=>(const Stamp&) const = default;
};

// Names an owner, a `cache_salt`, and a run of tokens that starts at position 0 and fills whole blocks.
using PrefixKey = std::array<uint8_t, 16>;
constexpr uint32_t kPrefixBlock = 128;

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
  // Names the rows before `position`: a runner that lacks them looks them up, and one that has them keeps
  // them.
  std::optional<PrefixKey> prefix;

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
  Route route;
  std::vector<HopTime> times;  // of the spans before `span`
  std::vector<Step> steps;
  Bytes hidden;  // a row for each position of each step
};

// From the last span, or from the one that left out the last step. Every span has the rows of `steps`.
struct BatchDone {
  static constexpr MessageKind kKind = 0x0102;
  uint64_t serial = 0;
  std::vector<HopTime> times;
  std::vector<Step> steps;
  ByteView hidden;
};

// From a hub whose batches are late. A runner answers at once.
struct RunnerCheck {
  static constexpr MessageKind kKind = 0x010c;
  Micros asked_at = 0;  // by the hub's clock
};

// Of a runner whose spans have large experts.
struct RunnerPace {
  uint32_t expert_ns = 0;  // its usual time for one, or 0 if it has no such spans or does not know yet
  bool is_busy = false;
};

struct RunnerState {
  static constexpr MessageKind kKind = 0x010d;
  std::vector<uint64_t> serials;  // of that hub's batches that are here
  bool is_stuck = false;          // it has long been waiting for remote experts
  RunnerPace pace;
  bool pieces_move = false;  // it has lately finished a piece of any hub's prompt or replay
  Micros asked_at = 0;       // of the check that it answers
};

// Counts as a use of the caches of streams that are waiting for something.
struct RenewCaches {
  static constexpr MessageKind kKind = 0x0103;
  std::vector<CacheName> names;
};

// Frees a stream's caches and erases their checkpoints, unless something with a later stamp has used them.
struct Release {
  static constexpr MessageKind kKind = 0x0104;
  CacheName name;
  Stamp stamp;
  std::optional<PrefixKey> keep_as;  // names the first `keep_length` rows, for a follow-up turn
  uint32_t keep_length = 0;
};

// Asks a runner to keep one span's room for a request that is not saved yet. The room is its id's, since
// another attempt may be saved instead.
struct Reserve {
  static constexpr MessageKind kKind = 0x0109;
  CacheName name;
  uint64_t attempt = 0;
  PartId span = 0;
  uint32_t capacity = 0;
  uint64_t turn = 0;                  // as in FindRoom
  std::vector<PartId> earlier_spans;  // that this attempt has asked this runner for
  bool may_displace_mirrors = false;  // as in FindRoom
};

enum class Room : uint8_t { kReserved, kLacking, kNever };

struct Reserved {
  static constexpr MessageKind kKind = 0x010a;
  StreamId id;
  uint64_t attempt = 0;
  PartId span = 0;
  Room room = Room::kLacking;
};

struct Unreserve {
  static constexpr MessageKind kKind = 0x010b;
  StreamId id;
  bool keeps_turn = false;  // it will ask again
};

// Asks a runner what it has for a stream.
struct Locate {
  static constexpr MessageKind kKind = 0x0105;
  CacheName name;
  Stamp stamp;
  uint32_t capacity = 0;
  std::vector<PrefixKey> prefixes;  // element i names the first i + 1 blocks
  bool has_waited = false;          // so new requests must leave it room, until a Release or a step
};

struct SpanOffer {
  PartId span = 0;
  bool has_room = false;       // for the stream's whole lease
  bool can_make_room = false;  // if other streams' mirrors give way
  bool is_busy = false;        // with steps of the stream, so `length` is about to grow
  // A step may start anywhere from `earliest` to `length`. Both are 0 without a copy.
  uint32_t earliest = 0;
  uint32_t length = 0;
  // It may also start at any of these. Both ascend.
  std::vector<uint32_t> prefix_lengths;
  std::vector<uint32_t> checkpoints;
};

struct Located {
  static constexpr MessageKind kKind = 0x0106;
  CacheName name;
  Stamp stamp;
  uint64_t newest_driver = 0;
  std::vector<SpanOffer> offers;
  bool has_long_prompt = false;  // whose pieces it is computing
  RunnerPace pace;
};

// For a request that has its room and is not saved yet. A runner that has prefixes of its prompt keeps them,
// and room for its cache, for as long as a reservation lasts.
struct HoldPrefixes {
  static constexpr MessageKind kKind = 0x010e;
  StreamId id;
  uint64_t attempt = 0;
  uint32_t capacity = 0;
  std::vector<PrefixKey> prefixes;  // as in Locate
};

struct PrefixesHeld {
  static constexpr MessageKind kKind = 0x010f;
  StreamId id;
  uint64_t attempt = 0;
  std::vector<SpanOffer> offers;  // of the spans that have any
};

// Positions [from, to) of a cache, as SpanCache exports them.
struct RowBlock {
  uint32_t from = 0;
  uint32_t to = 0;
  bool with_window_layers = false;
};

struct KeptPrefix {
  PrefixKey key{};
  uint32_t length = 0;
};

struct MirrorEntry {
  CacheName name;
  PartId span = 0;
  Stamp stamp;  // of a step that named the receiver as a mirror
  uint32_t capacity = 0;
  RowBlock block;
  uint32_t bytes = 0;
  bool is_spare = false;
  bool wants_answer = false;
  std::optional<KeptPrefix> prefix;  // that the stream began from, which is worth keeping here too
};

// New cache rows of many streams, from their primary.
struct MirrorRows {
  static constexpr MessageKind kKind = 0x0107;
  std::vector<MirrorEntry> entries;
  ByteView rows;  // each entry's in turn
};

// Sent when asked for, and when rows would leave a gap.
struct MirrorLength {
  static constexpr MessageKind kKind = 0x0108;
  CacheName name;
  PartId span = 0;
  Stamp stamp;  // the entry's, as is `is_spare`
  bool is_spare = false;
  bool asked = false;
  std::optional<uint32_t> length;  // absent if the receiver cannot keep a copy
};

}  // namespace moehub
