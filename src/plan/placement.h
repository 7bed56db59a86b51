#pragma once

// Which worker holds which parts. Pure and deterministic; each function starts from what is held already,
// because moving a part costs a load and its streams' caches.

#include <cstdint>
#include <optional>
#include <vector>

#include "plan/cluster_config.h"
#include "plan/layout.h"

namespace moehub {

// What one copy of a part takes. A list of these is indexed by PartId.
struct PartNeed {
  uint64_t weight_bytes = 0;
  uint64_t cache_bytes = 0;  // for all the planned streams, as one of only two copies must hold
  uint32_t experts = 0;      // routed, over all its layers
  double load = 0;           // the whole part's work, in any unit
  uint32_t min_copies = 0;   // on different machines, as far as there are that many
  uint32_t max_copies = 0;   // 0 for a span that the coordinators run
  // Where runners keep in step, every worker joins the team of one span, and shards stay with their span's.
  // A shard's copies go to neighbours on a ring of the team, so that load can be passed all the way round.
  std::optional<PartId> team;
  double ring_place = 0;    // from 0 to 1
  uint32_t ring_turns = 0;  // whole seats further on
  double ring_width = 1;    // how much of the ring it covers

  uint64_t bytes() const { return weight_bytes + cache_bytes; }
};

struct WorkerSeat {
  NodeId node = 0;
  uint32_t machine = 0;
  uint64_t memory = 0;
  uint32_t max_experts = 0;
  uint32_t speed = 100;
  std::vector<PartId> parts;   // ascending
  std::vector<PartId> barred;  // it cannot load these
  bool operator==(const WorkerSeat&) const = default;
};

// An empty seat for a worker of a model with `total_experts` routed experts in all.
WorkerSeat seat_for(const NodeConfig& worker, uint32_t total_experts);

enum class Moves : uint8_t {
  kNone,        // only add copies
  kOneEach,     // a worker may give up parts once, where two other copies remain
  kLastResort,  // or where one remains, for a part that has none
  kAnyQuick,    // as kAny, but it may miss a placement that only just fits
  kAny,         // nothing is loaded yet
};

// Gives each part min_copies before anything else, if need be in place of another part's extra copy. Returns
// how many of those copies found no room, for each part.
std::vector<uint32_t> place_required_copies(const std::vector<PartNeed>& needs,
                                            std::vector<WorkerSeat>& seats, Moves moves);

// Fills the remaining room. Each copy goes to the part with the most load for its holders' speed, but every
// part gets a third before any gets a fourth: with three, streams still have a standby after one loss.
void place_extra_copies(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats);

// While others are away, a worker may give up its team's span for shards that lack copies. This has it take a
// span again in place of extra copies, or first has others copy its shards. False if nothing moved.
bool rejoin_teams(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats);

// Gives each seat's barred parts whatever room nothing else has taken, the scarcest first, so that it goes on
// trying them.
void retry_barred_parts(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats);

// For a part whose copies are all on one machine, where no other move helps. One worker takes it in place of
// other parts' second copies, if ordinary moves then restore those. Returns that worker.
std::optional<NodeId> move_copies_apart(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats);

enum class Loads : uint8_t { kEstimated, kMeasured };

// Turns one extra copy of a cool part into a copy of the hottest, if the cool one stays cooler than the hot
// one was by a margin, which is why no later call undoes it. Only measured loads can outweigh a third copy.
// False if nothing moved.
bool move_copy_to_hottest(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats, Loads loads);

}  // namespace moehub
