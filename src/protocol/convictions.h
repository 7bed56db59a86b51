#pragma once

// What a cluster does about a machine that has miscomputed (docs/operating/audits.md).

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

// Between the lanes of one node, which has found that it miscomputed `work`.
struct Confession {
  static constexpr MessageKind kKind = 0x05e0;
  std::string work;
  NodeId rival = 0;     // if set, one of the two did, and no third machine can say which
  uint64_t sample = 0;  // that they disagree on
};

struct Conviction {
  NodeId node = 0;
  uint64_t boot = 0;  // in a dispute, mixed with its sample, since the two may fall out again
  NodeId rival = 0;   // as in Confession
  std::string work;
  Micros started_wall = 0;  // of that process
  Micros found_wall = 0;
  Micros heard_wall = 0;  // the latest time at which a coordinator is known to have heard of it
  bool is_dated = false;  // that counts the coordinator that keeps this copy, whose group has known the time

  bool is_proved() const { return rival == 0; }
  bool is_same_as(const Conviction& other) const {
    return node == other.node && boot == other.boot && rival == other.rival;
  }
};

// All that the sender knows of. Each node keeps the union of what it hears.
struct Convictions {
  static constexpr MessageKind kKind = 0x05e1;
  std::vector<Conviction> all;
  bool wants_answer = false;
  bool is_unsaved = false;  // the sender's disk may lack some
};

// From a hub, through the control lanes, to the hubs of its group's other coordinators. Otherwise each change
// of a stream's driver would begin its check again.
struct TokensChecked {
  static constexpr MessageKind kKind = 0x05e2;
  struct Stream {
    StreamId id;
    uint32_t count = 0;  // its first entries, which have been made in that era
    uint64_t digest = 0;
    std::optional<Micros> differed_for;  // since the next one first came out otherwise
  };
  uint64_t era = 0;
  std::vector<Stream> streams;
};

// Each conviction or dispute begins an era. Hubs mix its number into the names of caches and blocks, so that
// no row of an earlier era is found again, in any runner's memory or on any disk.
struct CacheEra {
  uint64_t number = 0;
  Micros began_wall = 0;  // no stream that was made later has rows of an earlier one

  static CacheEra after(std::span<const Conviction> convictions) {
    CacheEra era;
    for (const Conviction& conviction : convictions) {
      era.number += conviction.boot | 1;
      era.began_wall = std::max(era.began_wall, conviction.is_dated ? conviction.heard_wall : kNever);
    }
    return era;
  }
};

}  // namespace moehub
