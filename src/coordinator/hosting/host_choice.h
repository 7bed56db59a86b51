#pragma once

// Which group should compute a stream, given who has its cache rows. Every list begins with the *usual* host,
// which computes it unless another would save enough.

#include <span>
#include <vector>

#include "protocol/blocks.h"

namespace moehub {

// One coordinator, for a group that could compute the stream now.
struct HostCandidate {
  NodeId host = 0;
  GroupId group = 0;
  uint32_t streams = 0;  // these two are as in GroupNews
  uint32_t speed = 0;
  Micros round_trip_us = 0;
  bool is_full = false;  // the stream would wait in its queue
  uint32_t blocks = 0;   // of the stream, that its runners have
};

// A visit to another group must save at least this many.
constexpr uint32_t kBlocksWorthAVisit = 2;

// The usual host, and the others that may have these blocks and could win by them.
std::vector<HostCandidate> hosts_worth_asking(std::span<const HostCandidate> candidates,
                                              std::span<const BlockName> names);
// Of those, once their `blocks` are known.
NodeId best_host(std::span<const HostCandidate> asked, std::span<const BlockName> names);

}  // namespace moehub
