#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "model/config.h"
#include "plan/cluster_config.h"
#include "protocol/audits.h"
#include "protocol/convictions.h"
#include "protocol/key_facts.h"
#include "protocol/membership.h"
#include "protocol/roster.h"

namespace moehub {

// Whether it has loaded each part that it was assigned, or failed to.
bool has_tried_all(const WorkerState& worker);

struct Member {
  static constexpr size_t kEchoesKept = 9;

  struct Echo {
    Micros round_trip = 0;
    Micros clock_offset = 0;

    // The answer is taken to have left halfway through the round trip.
    static Echo of(Micros round_trip, Micros their_wall, Micros our_wall) {
      return {round_trip, their_wall - (our_wall - round_trip / 2)};
    }
    auto operator<=>(const Echo&) const = default;
  };

  NodeConfig config;
  NodeId id = 0;
  uint32_t failure_domain = 0;
  NodeReport report;    // the latest, kept while it is down
  std::string refusal;  // why the last handshake with it failed
  bool heard = false;
  bool live = false;
  Micros last_answer = 0;
  WorkerWord word;
  Micros last_available = 0;   // or when it became a member
  Micros last_progress = 0;    // in loading; while it has nothing to load, that is its last report
  uint32_t failed_starts = 0;  // since it last had nothing to load
  std::deque<Echo> echoes;     // the last few
  // It has come back from a silence that was taken for its death, though it was only held up.
  std::optional<Micros> held_up_at;
  Micros longest_hold_up = 0;  // of those that soon followed another
  bool overdue = false;        // it is live only because its host may be busy, so its copies are in doubt
  std::string link_fault;      // why work in step avoids it

  bool is_worker() const { return config.role == Role::kWorker; }
  // It can be counted on to go on serving.
  bool staying() const { return live && !report.draining; }
  // And it holds all that it should.
  bool available() const { return staying() && report.worker.fault.empty(); }
  Micros round_trip() const;    // the median
  Micros clock_offset() const;  // ahead of ours
};

// What one coordinator knows of its group: itself, its peers, the workers and any claimed spares.
class GroupView {
 public:
  GroupView(const ClusterConfig& config, ModelConfig model, Layout layout, NodeId self, Micros now);

  void reconfigure(const ClusterConfig& config, Micros now);
  void set_link_fault(NodeId worker, std::string fault);
  // Null unless `from` is a member, or a spare that has joined this group.
  Member* record(NodeId from, const NodeReport& report, Micros now, Micros wall);
  void lose(Member& member, const char* why);
  // Loses the silent, and forgets lost spares. `overslept` is time in which this node was not listening.
  void tick(Micros now, Micros overslept);
  // True once after each change in who is alive or holds what; the roster is then up to date.
  bool refresh();

  const ClusterConfig& config() const { return config_; }
  const ModelConfig& model() const { return model_; }
  const Layout& layout() const { return layout_; }
  GroupId group() const { return group_; }
  const std::vector<Member>& members() const { return members_; }  // in the file's order, then spares
  const Member& self() const { return *find(self_); }
  const Member* find(NodeId node) const;
  Member* find(NodeId node);

  const Roster& roster() const { return roster_; }
  const Holder* holder(NodeId node) const;
  const std::vector<AuditPeer>& peers() const { return peers_; }
  // Pairs of live members of which one miscomputes. Neither is in the roster.
  std::vector<std::pair<const Member*, const Member*>> standoffs() const;
  // Machines on which each part is staying.
  const std::vector<uint32_t>& copies() const { return copies_; }
  const std::vector<PartId>& missing_parts() const { return missing_parts_; }
  const std::string& missing_coverage() const { return missing_coverage_; }
  bool sees_majority() const;
  // Without any it only saves streams, which other groups compute.
  bool has_workers() const;
  // Whether a majority of the coordinators stand on sites of which no node answers.
  bool has_majority_on_silent_sites() const;
  uint32_t workers_reached() const;
  std::vector<NodeId> unplaced_workers() const;
  std::vector<NodeId> coordinators_unheard_since(Micros time) const;
  // Whether a peer that is able to propose reaches more workers, or as many and one that waits for parts.
  bool is_outreached() const;
  // The first live coordinator, by name, that is able to; null if there is none.
  const Member* proposer() const;
  // Empty if the group would still serve without `member` and the nodes that are `about_to_drain`.
  std::string why_needed(const Member& member, const std::vector<NodeId>& about_to_drain = {}) const;

  std::vector<Conviction> convictions;

 private:
  Member& add(const NodeConfig& node, Micros now);
  void index_members();
  bool is_waited_for(const Member& member, Micros now) const;
  Holder holder_of(const Member& member) const;
  uint32_t majority() const;
  std::string why_coordinator_is_needed(const Member& member,
                                        const std::vector<NodeId>& about_to_drain) const;

  ClusterConfig config_;
  const ModelConfig model_;
  const Layout layout_;
  const NodeId self_;
  const GroupId group_;
  std::vector<Member> members_;
  std::unordered_map<NodeId, size_t> index_;
  bool changed_ = true;

  Roster roster_;
  std::vector<AuditPeer> peers_;
  std::vector<uint32_t> copies_;
  std::vector<PartId> missing_parts_;
  std::string missing_coverage_ = "starting";
};

}  // namespace moehub
