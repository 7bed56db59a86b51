#pragma once

// What a group does about a machine that has miscomputed (docs/audits.md).

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

// Between the lanes of one node, which has found that it miscomputed `work`.
struct Confession {
  static constexpr MessageKind kKind = 0x05e0;
  std::string work;
  NodeId rival = 0;  // if set, one of the two did, and no third holder can say which
};

struct Conviction {
  NodeId node = 0;
  uint64_t boot = 0;
  NodeId rival = 0;  // as in Confession
  std::string work;
  Micros started_wall = 0;  // of that process
  Micros found_wall = 0;
  Micros heard_wall = 0;  // by the coordinator that keeps this copy

  bool is_proved() const { return rival == 0; }
  bool is_same_as(const Conviction& other) const {
    return node == other.node && boot == other.boot && rival == other.rival;
  }
};

// All that the sender knows of. A coordinator keeps the union of what it hears.
struct Convictions {
  static constexpr MessageKind kKind = 0x05e1;
  std::vector<Conviction> all;
  bool wants_answer = false;
};

// Each conviction begins an era. Hubs mix its number into the names of caches and blocks, so that no row of
// an earlier era is found again, in any runner's memory or on any disk.
struct CacheEra {
  uint64_t number = 0;
  Micros began_wall = 0;

  static CacheEra after(const Convictions& convictions) {
    CacheEra era;
    for (const Conviction& conviction : convictions.all) {
      if (!conviction.is_proved()) continue;
      era.number += conviction.boot | 1;
      era.began_wall = std::max(era.began_wall, conviction.heard_wall);
    }
    return era;
  }
};

}  // namespace moehub
