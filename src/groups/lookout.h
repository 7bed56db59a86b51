#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <vector>

#include "groups/census.h"
#include "groups/distances.h"
#include "plan/cluster_config.h"
#include "protocol/groups.h"

namespace moehub {

// The table that a gateway starts with.
GroupTable gateway_table_of(const ClusterConfig& config);

// A gateway's control lane. It asks three coordinators for news, and one of each group that those do not
// hear. It gives its API lanes what a coordinator's control lane would: health, the table of groups, and
// replies to operators.
class Lookout final : public Actor {
 public:
  Lookout(const ClusterConfig& config, const Clock& clock, Transport& transport, uint64_t seed);

  void reconfigure(const ClusterConfig& config);
  void set_file(GatewayFile file) { file_ = std::move(file); }
  // From now on /health fails.
  void drain() { draining_ = true; }
  bool serving() const { return announced_.serving; }
  bool has_open_answers() const { return lanes_with_answers_.any(); }

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

 private:
  struct Informant {
    NodeId node = 0;
    Micros heard_at = kNever;  // kNever also after its link broke
    Health health;
    std::vector<GroupId> key_holders;
  };
  struct Sighting {
    GroupNews news;
    Micros seen_at = 0;  // by its own coordinator, on this node's clock
  };
  // A coordinator's word that this machine's clock is far off.
  struct Objection {
    Micros heard_at = 0;
    Micros wall_offset = 0;  // as in ClockCorrection
  };
  // A status query, or with `command` an admin's.
  struct Errand {
    Address asker;
    uint64_t query = 0;
    Micros deadline = 0;
    std::optional<AdminCommand> command;
    NodeId sent_to = 0;
  };

  void choose_informants();
  void on_news(NodeId from, NewsForGateway& news);
  void note_groups(const NewsForGateway& news);
  void publish_table();
  bool is_well_told(GroupId group) const;
  void ask_unheard_groups(Micros now);
  void check_clock(NodeId from, const NewsForGateway& news);
  bool is_informant(NodeId node) const;
  bool is_fresh(const Informant& informant) const;
  const Informant* best_informant();
  Health health_from(const Informant* informant) const;
  NodeId coordinator_for(const Errand& errand, const Informant* informant) const;
  void run_errands(const Informant* informant);
  template <typename Reply>
  void pass_back(Reply& reply);
  template <typename Message>
  void tell_api_lanes(const Message& message);

  const Clock& clock_;
  Transport& transport_;
  LinkDelays delays_;
  Distances distances_;
  ClusterConfig config_;
  std::optional<GatewayFile> file_;
  GroupTable listed_;
  Census census_;
  Micros whole_at_ = 0;                    // as in GroupTable
  std::map<GroupId, Sighting> sightings_;  // the latest from any coordinator
  const uint32_t api_lanes_;
  uint64_t cursor_;  // into the cluster file's coordinators
  std::vector<Informant> informants_;
  NodeId followed_ = 0;  // kept while it serves, since the counters in a status are one coordinator's
  std::map<NodeId, Objection> objections_;
  ClockCorrection correction_;      // as last told
  Micros objected_since_ = kNever;  // while that does not hold
  GroupTable told_;                 // by the one that it follows
  Micros told_at_ = 0;
  GroupTable table_;
  Health announced_;
  bool draining_ = false;
  std::bitset<kLaneLimit> lanes_with_answers_;
  std::map<uint64_t, Errand> errands_;
  uint64_t last_errand_ = 0;
  Micros served_at_ = 0;
  uint64_t rounds_ = 0;
  Micros next_round_ = 0;
};

}  // namespace moehub
