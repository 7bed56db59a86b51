#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/result.h"
#include "membership/drain_state.h"
#include "plan/cluster_config.h"
#include "protocol/membership.h"

namespace moehub {

// Where a worker's parts live. Called only on the agent's lane; nothing blocks or calls back.
class PartHost {
 public:
  virtual ~PartHost() = default;
  // Starts reading and verifying a part's weights elsewhere. The agent loads one part at a time.
  virtual void begin_load(PartId part) = 0;
  // Empty while that load goes on; the agent asks again every few milliseconds. On success the part is being
  // served from this call on.
  virtual std::optional<Result<>> finish_load() = 0;
  // Stops serving a loaded part, and frees its weights and caches.
  virtual void drop(PartId part) = 0;
  // While draining, the host lets go of idle caches sooner.
  virtual void set_draining(bool draining) = 0;
  virtual WorkerLoad load() const = 0;
  // Written to other processes since the start.
  virtual uint64_t link_bytes() const = 0;
};

// A worker's side of membership: it reports to its group's coordinators and holds what they assign.
class WorkerAgent final : public Actor {
 public:
  // `config` lists transport.self(). `seed` differs at each start.
  WorkerAgent(const ClusterConfig& config, const Layout& layout, PartHost& host, Clock& clock,
              Transport& transport, uint64_t seed);

  void on_message(const Envelope& envelope) override;
  Micros poll() override;

  // The cluster file has changed.
  void reconfigure(const ClusterConfig& config);
  // For SIGTERM: asks hubs to move their streams elsewhere. Exit once drained(), or after move_time.
  void drain();
  bool drained() const;
  // Empty for a spare that nobody has claimed.
  std::optional<GroupId> group() const { return group_; }

 private:
  struct Failure {
    std::string message;
    Micros at = 0;
  };

  void join(GroupId group);
  void on_assignment(const Assignment& assignment);
  void on_claim(Address from, const Claim& claim);
  void set_draining(bool draining);
  void drop_released_parts();
  void load_assigned_parts();
  void note_load(PartId part, const Result<>& outcome, Micros now);
  std::optional<PartId> next_to_load(Micros now) const;
  WorkerState state() const;
  void report(NodeId coordinator, Micros answers);

  const uint32_t part_count_;
  PartHost& host_;
  Clock& clock_;
  Transport& transport_;
  const uint64_t boot_;
  uint64_t memory_ = 0;
  Settings settings_;
  NodeFacts facts_;
  AuditState audits_;
  std::map<GroupId, std::vector<NodeId>> coordinators_of_;
  bool spare_ = false;

  std::optional<GroupId> group_;
  std::map<NodeId, Micros> report_due_;     // for each coordinator of the group
  std::map<NodeId, Micros> serving_until_;  // by their roll calls
  uint64_t key_alarms_ = 0;
  Assignment assignment_;
  std::set<PartId> loaded_;
  std::map<PartId, Micros> leaving_since_;
  std::optional<PartId> loading_;
  Micros load_began_ = 0;
  std::map<PartId, Failure> failures_;
  DrainState drain_;
  bool changed_ = false;
  Micros ballast_at_ = 0;
  Micros next_turn_ = 0;
};

}  // namespace moehub
