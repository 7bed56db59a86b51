#pragma once

#include <functional>
#include <map>
#include <set>

#include "coordinator/hosting/host_choice.h"
#include "protocol/row_search.h"

namespace moehub {

// On a control lane. Asks groups which of a stream's cache rows they have and chooses its host by that, and
// passes such questions between other keepers and its own hubs.
class RowSeeker {
 public:
  using Chosen = std::function<void(const StreamId&, NodeId host)>;

  RowSeeker(const Clock& clock, Transport& transport, uint32_t hub_lanes, uint64_t seed)
      : clock_(clock), transport_(transport), hub_lanes_(hub_lanes), last_serial_(seed) {}

  // `candidates` begin with the usual host. Returns that one if no other is worth asking; else a later poll()
  // gives the host. Replaces an earlier search for the stream.
  std::optional<NodeId> choose(const StreamId& id, std::vector<BlockName> names,
                               std::span<const HostCandidate> candidates);
  // Calls `then` later, with the number of these blocks that this group's own workers have.
  void count_at_home(std::vector<BlockName> names, std::function<void(uint32_t blocks)> then);
  void forget(const StreamId& id);

  void on_message(const Envelope& envelope);
  void on_link_down(Address peer);
  // Returns when to be called again.
  Micros poll(const Chosen& chosen);

 private:
  struct Search {
    StreamId id;
    std::vector<BlockName> names;
    std::vector<HostCandidate> asked;
    std::vector<NodeId> awaited;
    std::set<NodeId> answered;
    Micros due = 0;
  };

  void on_answer(NodeId host, const RowsHeld& answer);
  void stop_awaiting(uint64_t serial, Search& search, NodeId host);

  const Clock& clock_;
  Transport& transport_;
  const uint32_t hub_lanes_;
  uint64_t last_serial_;
  std::map<uint64_t, Search> searches_;                       // by serial
  std::map<uint64_t, std::function<void(uint32_t)>> counts_;  // likewise
  std::map<StreamId, uint64_t> serials_;
  std::set<std::pair<Micros, uint64_t>> due_;
  std::set<NodeId> silent_;  // they are asked, but not awaited until they have answered again
};

}  // namespace moehub
