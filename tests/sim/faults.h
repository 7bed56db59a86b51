#pragma once

#include <vector>

#include "sim/clients.h"

namespace moehub {

// Any clock may be this far off. A minority of coordinators' clocks may be off by hours.
constexpr Micros kSmallSkew = 200 * kMillisecond;
constexpr Micros kLargeSkew = 10'000 * kSecond;
// How much sooner than by the true time a deadline or an expiry may come.
inline Micros time_error(const SimCluster& cluster) {
  return 2 * kSmallSkew + cluster.slow_peer_delay + cluster.unnoticed_shifts;
}
// A node whose API lane passes requests on to the cluster's coordinators.
constexpr NodeId kRemoteFrontNode = 1;

// Inflicts faults, each of which undoes itself after a while. A seed draws from only some of the kinds, so
// that rare combinations of a few are not drowned by all the others.
class Faults {
 public:
  Faults(SimCluster& cluster, Clients& clients, bool long_faults);

  void inflict_one();
  // Waits for a message of a kind drawn from those seen so far, then strikes its sender or receiver. Rare
  // messages mark the narrow windows that faults at random times would miss.
  void lay_ambush();
  // Healing before then would cut a long fault short.
  Micros busy_until() const { return busy_until_; }
  // Undoes everything, except that a minority of coordinators and one worker may stay down for good.
  void heal();
  // After heal(): a cut between workers or a worker's hung disk, which streams must get round by themselves.
  void hinder_workers();
  void stop_hindering_workers();
  // After heal(): the home group loses its workers for good, or the groups lose each other.
  void hinder_groups();
  void lose_for_good(const std::vector<SimNode*>& nodes);
  void lose_a_host_with_siblings();
  void cut_groups_apart(uint32_t one_link_in);
  // After heal(): one coordinator's links to its peers stay slow, and coordinators start again.
  void restart_beside_a_slow_peer();

 private:
  void crash();
  void lose_power();
  void crash_many();
  void pause();
  void pause_for_long();
  void freeze_gateway();
  void clog_gateways_links();
  void cut_off();
  void split();
  void reset_links();
  void slow_link();
  void lag_node();
  void lose_packets();
  void move_site_away();
  void slow_cores();
  void damage_disk();
  void roll_back_behind_a_peers_back();
  void roll_back_with_the_page();
  void corrupt_entries();
  void cut_the_log();
  void fill_disk();
  void slow_disk();
  void hang_disk();
  void skew_clock();
  void pass_a_wrong_time_on();
  void suspend_machine();
  void suspend_gateway();
  void restart_beside_a_waking_peer();
  void jump_clock();
  void leave_wrong_clocks_alone();
  void declare_lost();
  void let_a_declaration_lapse();
  void drain();
  void terminate();
  void add_worker();
  void upgrade();
  void switch_groups();
  void crash_two_holders();
  void restart_all_workers();
  void harm_checkpoints();
  void hang_checkpoint_disk();
  void restart_onto_a_hung_disk();
  void split_workers();
  void drop_large_packets();
  void lose_workers_of_a_group();
  void cut_between_groups();
  void strike_a_visit();
  void lose_site();

  void on_send(Address to, const Envelope& envelope);
  void thaw_gateway();
  SimNode& any_node();
  SimNode& any_coordinator();
  GroupId any_group();
  void note_host(const Envelope& envelope);
  void stir_visits();
  void crash_for_a_while(SimNode& node);
  // Sets another right first, if that is needed to keep a majority right.
  void set_clock(SimNode& node, Micros skew);
  // False if that cannot be done.
  bool count_as_far_off(SimNode& node);
  void suspend_for(SimNode& node, Micros time);
  void keep_peers_from(const SimNode& node, Micros wakes_in);
  void jump_for_a_while(SimNode& node, Micros by);
  std::vector<SimNode*> shuffled_coordinators();
  void slow_down_for_good(const SimNode& coordinator);
  void delay_for_a_while(const std::set<NodeId>& far);
  void cut_between_workers();
  void hang_disk_of(SimNode& worker);
  void restart_together(const std::vector<SimNode*>& workers);
  void roll_back_checkpoints(SimNode& worker);
  void harm_checkpoint(SimNode& worker, const std::string& name);
  // Counts its disk as damaged, unless that would leave no majority of intact disks.
  bool may_damage(SimNode& node);
  // The same for damage that the node can find by itself, which it then does sooner or later.
  bool may_corrupt(SimNode& node);
  void let_the_scan_finish(SimNode& node);
  // False if that would leave no majority of intact disks. The node is down afterwards.
  bool replace_disk(SimNode& node, std::map<std::string, Bytes> contents);
  // Unless the cluster has been healed by then.
  void after(Micros delay, std::function<void()> action);
  void undo_later(std::function<void()> undo);
  void heal_links_later();

  SimCluster& cluster_;
  Clients& clients_;
  Dice& dice_;
  SimNetwork& network_;
  std::vector<void (Faults::*)()> kinds_;
  Micros longest_;
  uint32_t coordinator_percent_;
  std::vector<MessageKind> kinds_seen_;
  std::map<MessageKind, uint32_t> ambushes_;  // messages left until the strike; 0 for none
  std::vector<SimNode*> far_off_;             // whose clocks are
  std::set<NodeId> jumped_;  // nothing sets a monotonic clock right, so these count as far off for good
  // A declaration has the disks that are left taken at their word, so those seeds put back only copies of
  // files.
  bool declares_;
  SimNode* victim_ = nullptr;
  SimNode* latest_host_ = nullptr;  // of a guest
  uint32_t faults_left_ = 100;      // faults beget faults, and could do so for ever
  Micros busy_until_ = 0;
  bool healed_ = false;
};

}  // namespace moehub
