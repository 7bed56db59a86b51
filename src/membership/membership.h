#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "model/config.h"
#include "plan/cluster_config.h"
#include "protocol/groups.h"
#include "protocol/key_facts.h"
#include "protocol/membership.h"
#include "protocol/roster.h"
#include "protocol/scheduling.h"
#include "protocol/status.h"

namespace moehub {

class Gossiper;

// A coordinator's view of its group, on the control lane beside the Coordinator. It tracks who is alive and
// holds what, sends the Roster, proposes placements when it is this node's turn, and answers StatusQuery and
// the drain and undrain commands. It reads HubReports too, and hosts the Gossiper.
class Membership final : public Actor {
 public:
  // `config` has been through settle_layout, which gave `layout`, and lists transport.self(). `seed` differs
  // at each start. `link_bytes` gives what this process has written to others since the start.
  Membership(
      const ClusterConfig& config, const ModelConfig& model, const Layout& layout, Clock& clock,
      Transport& transport, uint64_t seed, std::function<uint64_t()> link_bytes = [] { return uint64_t{0}; });
  ~Membership() override;

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

  // The cluster file has changed: workers, spares and groups may come and go.
  void reconfigure(const ClusterConfig& config);

  // Workers hear both sides of a cut between coordinators. If half of them are out of reach too, or
  // all nodes on the peers' sites, this node's site has probably been cut off.
  bool peers_seem_to_serve() const;
  // Roll calls carry the alarm until then.
  void raise_key_alarm(Micros until);
  // One for each worker that the cluster file gives this group.
  std::vector<WorkerWord> workers_words() const;

  // As of now, with distances.
  GroupTable groups() const;
  Gossiper& gossiper();
  // Gossip closes no link to a node for which this is true.
  void keep_links_to(std::function<bool(NodeId)> is_in_use);

  // The calls below are cheap enough for every poll.
  // Empty while every part has a live holder; else a reason for /health that names the layers.
  const std::string& missing_coverage() const;
  // This notices silent workers sooner.
  Coverage coverage() const;
  // Empty unless a peer's links are far quicker; else a reason for /health.
  const std::string& lag() const;
  // While draining, by an operator's command or drain(), the Coordinator takes no new streams and sends its
  // readers elsewhere; it goes on saving for its peers.
  bool draining() const;
  // For SIGTERM. Exit once drained(), or after drain_time.
  void drain();
  bool drained() const;
  // From the Coordinator, whenever they may have changed.
  void set_state(const CoordinatorState& state);
  void set_scheduling(const SchedulingState& state);
  void set_health(const Health& health);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace moehub
