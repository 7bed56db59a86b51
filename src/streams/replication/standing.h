#pragma once

// What a member stores about itself and its peers, in every commit, and what a start makes of it.

#include <cstdint>
#include <optional>
#include <vector>

#include "base/result.h"
#include "protocol/members.h"
#include "streams/store/host_page.h"
#include "streams/time/longest_life.h"

namespace moehub {

enum class DiskState : uint8_t { kIntact, kEmpty, kBehind };

// A peer or a witness whose memory has not been compared with this disk since an earlier start.
struct UnmetNode {
  NodeId node = 0;
  uint64_t most_told = 0;  // the write counter at that start
};

struct Provenance {
  uint64_t place = 0;  // the store's, when it was written
  std::optional<FormerGroup> former;
  uint64_t takeover = 0;  // as in ReplicaOptions
  LongestLife longest_life;
  bool restored = false;      // a backup has been added, and not yet fitted to the peers' copies
  Micros logged_wall = 0;     // no longer used
  Micros recovered_wall = 0;  // no longer used
  // The member has been current, and its host's page has named its disk at every start since. So the disk has
  // all that the member ever reported.
  bool proved = false;
  Micros date_bound_wall = kNever;  // as in DateBound
  // These two are as in Registration. A release that drops them only gives up a proof.
  std::vector<NodeId> witnesses;
  std::vector<UnmetNode> unmet;
};

struct Standing {
  std::vector<NodeId> members;
  NodeId self = 0;
  std::vector<uint64_t> write_counters;  // its own, and the highest heard from each peer
  std::vector<uint32_t> lost_versions;   // odd while a member is declared lost
  DiskState disk = DiskState::kEmpty;    // until it is next current
  std::optional<Provenance> provenance;  // never empty
  std::vector<uint64_t> boots;           // since the disk became suspect; it has all that they saved
};

// What a start knows of its disk from outside the store's header.
struct DiskEvidence {
  bool salvaged = false;
  uint64_t place = 0;  // as in Store
  HostPage page;
  uint64_t takeover = 0;  // these two are as in ReplicaOptions
  bool distrusts_restarts = false;
};

uint64_t own_write_counter(const Standing& standing);

Standing blank_standing(std::vector<NodeId> members, NodeId self);

// Its disk counts as an older copy until it is next current.
void suspect(Standing& standing);

// What the disk of `blank`'s member held, which may name other members. One that was salvaged or copied, is
// not the one that the page names, or has not been used since the takeover, counts as an older copy. Refuses
// a peer's disk.
Result<Standing> resume_standing(const Standing& blank, std::optional<Standing> stored,
                                 const DiskEvidence& evidence);
// The standing of a disk that other members wrote, which counts as an older copy too.
Standing regrouped(Standing blank, const Standing& stored);

// Whether the folders of these members, `own` among them, hold all that its former group saved.
bool holds_former_streams(const FormerGroup& own, const std::vector<FormerGroup>& peers);

}  // namespace moehub
