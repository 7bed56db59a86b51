#pragma once

// Between a coordinator's control lane, which owns streams, and its hub lanes, which compute them.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/request.h"
#include "protocol/actor.h"
#include "protocol/cache_name.h"

namespace moehub {

// Decoding runs at most this far past the saved tokens, so that a new driver can step back to them.
constexpr uint32_t kRunAhead = 64;
// A hub whose driver is outranked or gone runs on for this long. Stopping at once could free the caches
// before the new driver's first step has claimed them.
constexpr Micros kHandoverTime = kSecond;
// Room that has been found is kept this long for the StartStream.
constexpr Micros kRoomLife = 5 * kSecond;

// Every coordinator uses the same lane for a stream, so that caches kept on coordinators can be found.
inline Lane hub_lane_of(const StreamId& id, uint32_t hub_lanes) { return kFirstHubLane + id.low % hub_lanes; }

// Reserves cache room for a request before it is saved, and holds the prefix that it will start from. The hub
// tries until it has answered or gets a GiveUpRoom, and keeps both for a few seconds, for the StartStream.
struct FindRoom {
  static constexpr MessageKind kKind = 0x0220;
  StreamId id;
  Generation generation;
  uint64_t turn = 0;                  // above 0; of the requests that have long waited, the lowest goes first
  bool may_displace_mirrors = false;  // as in Submit
  OwnerId owner = 0;
  std::string cache_salt;
  bool flex = false;  // it gets only room that others are unlikely to need
  std::string team;
  int32_t priority = 0;  // these three are for a host in another group
  uint64_t model_fingerprint = 0;
  Micros waited = 0;  // in any line
};

struct RoomFound {
  static constexpr MessageKind kKind = 0x0221;
  StreamId id;
  bool fits = true;  // else it is larger than the whole cache memory of some span's holders
  uint32_t cached_tokens = 0;
  uint64_t generation_hash = 0;  // of the attempt whose prefix that is, as in its CacheName
};

struct GiveUpRoom {
  static constexpr MessageKind kKind = 0x0222;
  StreamId id;
};

// Starts computing the tokens after `tokens`, which are saved and unfinished. Replaces an earlier start.
struct StartStream {
  static constexpr MessageKind kKind = 0x0201;
  StreamId id;
  uint64_t driver = 0;  // unique to this start, and above every earlier one's; runners refuse lower numbers
  OwnerId owner = 0;
  Generation generation;
  std::vector<Token> tokens;
  bool fresh = false;      // probably never driven, so there are no caches to look for
  bool has_reader = true;  // else its prompt or replay gives way to others
  std::string cache_salt;
  // As its clients are told, so a fresh stream takes no longer prefix that has appeared since.
  std::optional<uint32_t> cached_tokens;
  Precedence precedence;
  std::string team;
  Micros created_wall = 0;
  uint64_t model_fingerprint = 0;
};

struct SavedCount {
  StreamId id;
  uint32_t count = 0;
};

// Lets each stream's decoding run to kRunAhead past its count. Worth naming a stream at about every eighth
// token.
struct TokensSaved {
  static constexpr MessageKind kKind = 0x0202;
  std::vector<SavedCount> streams;
};

// Stops computing and frees the caches. Not needed after a TokenMade that finishes, or a Superseded.
struct StopStream {
  static constexpr MessageKind kKind = 0x0203;
  StreamId id;
};

struct TokenMade {
  StreamId id;
  uint32_t index = 0;
  Token token = 0;
  Finish finish = Finish::kNone;  // kDiverged comes without a token: a saved one has proved wrong
  uint64_t driver = 0;            // of its start
};

// One batch's tokens. For each start they come in index order, without gaps.
struct TokensMade {
  static constexpr MessageKind kKind = 0x0204;
  std::vector<TokenMade> tokens;
};

// A prompt or a replay has got as far as `end`. A long one makes no token for longer than a stall takes.
struct RowsComputed {
  static constexpr MessageKind kKind = 0x0207;
  StreamId id;
  uint32_t end = 0;
};

// These prompts and replays have waited a while for their turn.
struct StreamsInLine {
  static constexpr MessageKind kKind = 0x0208;
  std::vector<StreamId> ids;
  bool lack_room = false;  // in the caches
  bool hub_works = false;  // on pieces or masks, which no HubReport shows until they are done
  bool is_stuck = false;   // set by the hub's coordinator: those ahead of them get nowhere either
};

// The hub has dropped the stream, because a runner has seen the higher number `driver`.
struct Superseded {
  static constexpr MessageKind kKind = 0x0205;
  StreamId id;
  uint64_t driver = 0;
};

// What steps cost on one runner, as totals.
struct RunnerTimes {
  NodeId node = 0;
  uint64_t steps = 0;
  uint64_t hedged_steps = 0;  // sent to this runner, but sent again to a mirror
  uint64_t queue_us = 0;
  uint64_t compute_us = 0;  // in a layout with shards, this includes waiting for the experts
  bool avoided = false;     // the hub is keeping streams away from it now
};

// Totals since the hub lane started, sent to the control lane eight times a second while it has streams.
struct HubReport {
  static constexpr MessageKind kKind = 0x0206;
  uint32_t running_streams = 0;
  uint32_t waiting_streams = 0;  // for cache room or a lost part, saved or not
  uint64_t tokens = 0;
  uint64_t prompt_tokens = 0;
  uint64_t reused_prompt_tokens = 0;
  uint64_t replays = 0;
  uint64_t timed_steps = 0;  // decoding steps; the totals below cover these only
  uint64_t step_us = 0;      // sent until back; what the runners do not account for is the wire
  uint64_t sample_us = 0;
  uint64_t paced_us = 0;  // streams waited at the hub for their turn
  std::vector<RunnerTimes> runners;
  uint64_t guessed_tokens = 0;
  uint64_t accepted_tokens = 0;  // of those
};

}  // namespace moehub
