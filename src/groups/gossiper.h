#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <utility>
#include <vector>

#include "groups/census.h"
#include "groups/distances.h"
#include "groups/replacement.h"
#include "plan/cluster_config.h"
#include "protocol/groups.h"

namespace moehub {

// The groups that share the Idempotency-Keys.
std::vector<GroupId> key_holders_of(const ClusterConfig& config);

// The table before any news has come.
GroupTable table_of(const ClusterConfig& config, GroupId home);

// Keeps a control lane's table of groups. Each round it swaps tables with two coordinators of other groups
// and one of its own, however many groups there are. With one group it sends nothing to other nodes.
class Gossiper final : public Actor {
 public:
  struct OwnNews {
    GroupNews news;
    bool speaks_for_group = false;  // it sees a majority, so its view is worth passing on
    bool draining = false;
    Health health;
  };

  // It never hangs up on a node for which the lane `has_other_use`.
  Gossiper(
      const ClusterConfig& config, const Clock& clock, Transport& transport, LinkDelays& delays,
      uint64_t seed, std::function<OwnNews()> observe,
      std::function<bool(NodeId)> has_other_use = [](NodeId) { return false; });

  void reconfigure(const ClusterConfig& config);
  // As of now.
  GroupTable table() const;
  GroupTable table_with_distances() const;
  // The API lanes hear of a change at once, even in a lone group, which has no rounds.
  void set_draining(bool draining) {
    if (std::exchange(own_.draining, draining) != draining) tell_api_lanes();
  }
  void tell_api_lanes();

  // Frees the link to it, unless gossip or the lane has a use for that.
  void let_go(NodeId node) {
    if (!is_partner(node)) hang_up(node);
  }

  Census& census() { return census_; }
  // The census has all that the group had saved at that time, unless that is 0. Call several times a second.
  void on_ledger_read(Micros complete_as_of, uint64_t birth, uint64_t tenure, uint32_t store_format);
  Micros longest_life_in(GroupId group) const {
    return std::max(longest_life_, census_.of(group).longest_life);
  }
  // By the file of another group that knows of this one's latest generation, if there is any other.
  bool is_listed_elsewhere() const {
    return strangers_.empty() || listed_in_generation_ >= census_.of(home_).generation;
  }
  const std::string& why_replaced() const { return replacement_.reason(); }
  // As in Gossip.
  uint32_t key_placement() const { return key_placement_; }
  // A request that was placed otherwise may yet be saved.
  bool keys_are_moving() const {
    return other_placement_at_ && clock_.now() < *other_placement_at_ + settling_time_;
  }
  // Others check their clocks by this, since one that shares this machine's would agree with any jump of it.
  void set_group_time(std::optional<Micros> wall) {
    doubts_group_time_ = !wall;
    if (wall) group_time_offset_ = *wall - clock_.now();
  }
  // From when another group last agreed with this machine's clock.
  const ClockCorrection& clock_check() const { return clock_check_; }

  void on_message(const Envelope& envelope) override;
  Micros poll() override;

 private:
  struct Heard {
    GroupNews news;
    Micros seen_at = 0;  // by its own coordinator, on this node's clock
  };
  struct LastKeys {
    KeysHeld keys;
    Micros seen_at = 0;
  };
  struct Partner {
    NodeId node = 0;
    Micros answered_at = 0;
    Micros until = 0;
  };

  std::optional<KeysHeld> unless_outdated(GroupId group, const LastKeys& told) const;
  std::optional<KeysHeld> keys_of_silent(GroupId group) const;
  bool was_given_keys(GroupId group) const;
  void add_own_knowledge_to_census();
  OwnNews observe() const;
  bool is_forgotten() const { return tenure_ != 0 && tenure_ % 2 == 0; }
  Micros age_of(Micros time) const { return time == 0 ? kNever : clock_.now() - time; }
  Micros group_time() const { return clock_.now() + group_time_offset_; }
  void merge(Gossip& gossip);
  void answer(Address asker, Micros asked_at);
  void on_answer(const Gossip& answer);
  void note_other_placement(Micros age);
  Gossip gossip(bool wants_answer) const;
  bool is_partner(NodeId node) const;
  void hang_up(NodeId node);
  void renew_partners(Micros now);

  const Clock& clock_;
  Transport& transport_;
  const GroupId home_;
  const uint32_t api_lanes_;
  const std::function<OwnNews()> observe_;
  const std::function<bool(NodeId)> has_other_use_;
  std::mt19937_64 random_;
  Distances distances_;
  GroupTable listed_;
  Census census_;
  Micros ledger_read_at_ = 0;
  Micros whole_at_ = 0;  // as in GroupTable; another group's word counts too
  uint64_t birth_ = 0;
  uint64_t tenure_ = 1;  // the earliest, until the ledger has been read
  uint64_t listed_in_generation_ = 0;
  Replacement replacement_;
  uint32_t store_format_ = 0;  // sooner than the roll call tells it
  Micros max_clock_skew_ = 0;
  Micros group_time_offset_ = clock_.wall() - clock_.now();
  bool doubts_group_time_ = false;
  ClockCorrection clock_check_;
  std::vector<NodeId> peers_;      // this group's other coordinators
  std::vector<NodeId> strangers_;  // every other group's
  std::vector<Partner> partners_;
  std::map<GroupId, Heard> heard_;
  std::map<GroupId, LastKeys> last_keys_;
  std::set<GroupId> past_key_holders_;
  Micros knows_past_key_holders_at_ = kNever;  // from its own disk, or else from gossip
  const Micros started_at_ = clock_.now();
  Micros longest_life_ = 0;     // of a stream
  uint32_t key_placement_ = 0;  // these two are as in Gossip
  std::optional<Micros> other_placement_at_;
  Micros settling_time_ = 0;  // after that, until news of keys counts again
  OwnNews own_;
  uint64_t rounds_ = 0;
  Micros next_round_ = 0;
  Micros whole_at_as_told_ = 0;  // to the API lanes
};

}  // namespace moehub
