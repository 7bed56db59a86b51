#pragma once

// About attention caches: between hubs and span runners, and between the runners of one span.

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "plan/layout.h"
#include "protocol/actor.h"
#include "protocol/blocks.h"
#include "protocol/cache_name.h"
#include "protocol/runner_checks.h"

namespace moehub {

// Orders all that is ever sent about one stream. A resent step gets a new stamp.
struct Stamp {
  uint64_t driver = 0;
  uint32_t serial = 0;
  auto operator<=>(const Stamp&) const = default;
};

// Counts as a use of the caches of streams that are waiting for something.
struct RenewCaches {
  static constexpr MessageKind kKind = 0x0103;
  std::vector<CacheName> names;
};

// Ends a stream's leases, unless something with a later stamp has used them. Its blocks are kept.
struct Release {
  static constexpr MessageKind kKind = 0x0104;
  CacheName name;
  Stamp stamp;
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
  bool flex = false;
  uint32_t final_capacity = 0;   // that it may grow to
  std::vector<BlockName> names;  // of its first blocks, which take no room if others lease them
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
  std::vector<BlockName> names;  // of its whole blocks
  bool has_waited = false;       // so new requests must leave it room, until a Release or a step
  bool flex = false;
};

// What a runner must do to have room for a stream, best first.
enum class RoomOffer : uint8_t { kFree, kOfMirrors, kOfYoungerStreams, kLater, kNever };

// Numbers of blocks, from `first` to `last` inclusive.
struct BlockRange {
  uint32_t first = 0;
  uint32_t last = 0;
};

struct SpanOffer {
  PartId span = 0;
  RoomOffer room = RoomOffer::kFree;
  bool is_busy = false;  // with steps of the stream, so `length` is about to grow
  // A step may start anywhere from `earliest` to `length`. Both are 0 without a copy.
  uint32_t earliest = 0;
  uint32_t length = 0;
  // It may also start after any of these numbers of kept blocks. Both ascend.
  std::vector<BlockRange> in_memory;
  std::vector<BlockRange> anywhere;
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
  std::vector<BlockName> names;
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

struct MirrorEntry {
  CacheName name;
  PartId span = 0;
  Stamp stamp;  // of a step that named the receiver as a mirror
  uint32_t capacity = 0;
  RowBlock block;
  uint32_t bytes = 0;
  bool is_spare = false;
  bool wants_answer = false;
  std::optional<Outline> outline;
};

// New cache rows of many streams, from their primary.
struct MirrorRows {
  static constexpr MessageKind kKind = 0x0107;
  std::vector<MirrorEntry> entries;
  ByteView rows;      // each entry's in turn
  ByteView parities;  // the XOR of each entry's rows, as they were made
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
