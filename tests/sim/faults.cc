#include "sim/faults.h"

#include "base/probe.h"
#include "streams/store/disk_format.h"

namespace moehub {
namespace {

// How many of the member's commits this disk knows of.
uint64_t write_counter_of(NodeId member, const std::map<std::string, Bytes>& disk) {
  const auto stored = disk.find(key_of(KeyKind::kHeader));
  StoredHeader header;
  if (stored == disk.end() || !decode_entry({stored->first, stored->second}, header)) return 0;
  const std::vector<NodeId>& members = header.standing.members;
  return header.standing.write_counters.at(std::ranges::find(members, member) - members.begin());
}

// A client would notice only if a cancel or an erasure had been in the part that is lost.
void check_salvage_is_distrusted(SimCluster& cluster, const SimNode& node) {
  if (!node.process || node.disk.is_damaged()) return;
  const ReplicaHealth health = node.process->control->coordinator().streams().replica().health();
  if (!health.damage.empty() && health.has_majority && health.store_error.empty() && !health.disk_suspect &&
      !health.recovered)
    cluster.violation(fmt::format("durability: {} takes its salvaged disk for intact", node.name));
}

}  // namespace

Faults::Faults(SimCluster& cluster, Clients& clients, bool long_faults)
    : cluster_(cluster),
      clients_(clients),
      dice_(cluster.dice),
      network_(cluster.network),
      longest_(dice_.pick({kSecond / 5, 2 * kSecond, 8 * kSecond, 30 * kSecond})),
      coordinator_percent_(dice_.pick({10, 50, 90})),
      declares_(dice_.one_in(4)) {
  cluster.observers.emplace_back([this](Address to, const Envelope& envelope) { on_send(to, envelope); });
  while (kinds_.empty()) {
    for (const auto kind : {&Faults::crash,
                            &Faults::crash,
                            &Faults::lose_power,
                            &Faults::crash_many,
                            &Faults::pause,
                            &Faults::pause_for_long,
                            &Faults::freeze_gateway,
                            &Faults::clog_gateways_links,
                            &Faults::cut_off,
                            &Faults::split,
                            &Faults::reset_links,
                            &Faults::slow_link,
                            &Faults::lag_node,
                            &Faults::lose_packets,
                            &Faults::move_site_away,
                            &Faults::slow_cores,
                            &Faults::lose_site,
                            &Faults::damage_disk,
                            &Faults::damage_disk,
                            &Faults::fill_disk,
                            &Faults::slow_disk,
                            &Faults::skew_clock,
                            &Faults::pass_a_wrong_time_on,
                            &Faults::drain,
                            &Faults::terminate,
                            &Faults::hang_disk,
                            &Faults::roll_back_behind_a_peers_back,
                            &Faults::roll_back_with_the_page,
                            &Faults::add_worker,
                            &Faults::corrupt_entries,
                            &Faults::cut_the_log,
                            &Faults::crash_two_holders,
                            &Faults::restart_all_workers,
                            &Faults::hang_checkpoint_disk,
                            &Faults::restart_onto_a_hung_disk,
                            &Faults::split_workers,
                            &Faults::drop_large_packets,
                            &Faults::harm_checkpoints,
                            &Faults::harm_checkpoints}) {
      if (dice_.one_in(3)) kinds_.push_back(kind);
    }
  }
  // These take long, so they are mostly for the seeds in which time shows.
  const bool short_lives = cluster.scenario.short_deadline || cluster.scenario.short_retention;
  for (const auto kind :
       {&Faults::suspend_machine, &Faults::suspend_gateway, &Faults::restart_beside_a_waking_peer,
        &Faults::jump_clock, &Faults::leave_wrong_clocks_alone}) {
    if (long_faults && dice_.one_in(short_lives ? 3 : 8)) kinds_.push_back(kind);
  }
  for (const auto kind : {&Faults::lose_workers_of_a_group, &Faults::cut_between_groups,
                          &Faults::strike_a_visit, &Faults::switch_groups}) {
    if (!cluster.neighbours.empty()) kinds_.insert(kinds_.end(), dice_.between(0, 4), kind);
  }
  if (declares_) kinds_.insert(kinds_.end(), {&Faults::declare_lost, &Faults::let_a_declaration_lapse});
  // One that is declared lost could be left behind on the old release, which then refuses its group.
  if (!declares_ && dice_.one_in(3)) kinds_.push_back(&Faults::upgrade);
}

void Faults::inflict_one() {
  if (healed_ || faults_left_ == 0) return;
  --faults_left_;
  SimNode& backed_up = *dice_.pick(cluster_.coordinators);
  backed_up.backups.push_back(backed_up.disk.contents);
  if (SimNode& worker = *dice_.pick(cluster_.workers); !worker.checkpoints.files.empty())
    worker.backups.push_back(worker.checkpoints.files);
  (this->*dice_.pick(kinds_))();
  victim_ = nullptr;
}

void Faults::lay_ambush() {
  if (!kinds_seen_.empty()) ambushes_[dice_.pick(kinds_seen_)] = dice_.between(1, 6);
}

void Faults::on_send(Address to, const Envelope& envelope) {
  note_host(envelope);
  const auto [ambush, first_seen] = ambushes_.try_emplace(envelope.kind);
  if (first_seen) kinds_seen_.push_back(envelope.kind);
  if (ambush->second == 0) return;
  if (--ambush->second > 0) return;
  const NodeId target = dice_.pick({to, envelope.from}).node();
  after(dice_.duration(1, 2 * cluster_.scenario.delay.least + cluster_.scenario.disk_latency),
        [this, target] {
          MOEHUB_PROBE("fault.ambush");
          const auto found = std::ranges::find(cluster_.nodes, target, &SimNode::id);
          if (found != cluster_.nodes.end()) victim_ = &*found;
          inflict_one();
          if (dice_.one_in(2)) inflict_one();
        });
}

void Faults::heal() {
  cluster_.note("heal");
  healed_ = true;
  network_.link_timeout = cluster_.scenario.link_timeout;
  network_.heal();
  network_.set_delay(cluster_.scenario.delay);
  thaw_gateway();
  size_t may_stay_down = dice_.one_in(3) ? cluster_.minority() - cluster_.damaged_disks() : 0;
  bool worker_may_stay_down =
      dice_.one_in(3) && !cluster_.scenario.tight_memory && !cluster_.scenario.small_workers;
  for (SimNode& node : cluster_.nodes) {
    node.disk.full = node.disk.low = node.disk.hung = false;
    if (node.process && node.process->disk_executor) node.process->disk_executor->set_hung(false);
    node.disk.max_latency = cluster_.scenario.disk_latency;
    cluster_.resume(node);
    network_.set_slowness(node.id, 0);
    network_.set_wall_error(node.id, 0);
    let_the_scan_finish(node);
    if (node.is_home_coordinator() && may_stay_down > 0 && (!node.process || dice_.one_in(4))) {
      MOEHUB_PROBE("sim.coordinator_stayed_down");
      --may_stay_down;
      cluster_.crash(node);
    } else if (!node.is_coordinator && !node.process && std::exchange(worker_may_stay_down, false)) {
      MOEHUB_PROBE("sim.worker_stayed_down");
    } else {
      cluster_.start(node);
    }
  }
  // A start may have met no witness until now, and their leases run out.
  for (SimNode* worker : cluster_.workers) {
    if (worker->process) worker->process->heard_current.clear();
  }
  cluster_.refresh_disk_states();
}

SimNode& Faults::any_node() {
  if (victim_ != nullptr) return *std::exchange(victim_, nullptr);
  if (!cluster_.neighbours.empty() && dice_.one_in(5)) return *dice_.pick(cluster_.neighbours);
  return *dice_.pick(dice_.between(1, 100) <= coordinator_percent_ ? cluster_.coordinators
                                                                   : cluster_.workers);
}

SimNode& Faults::any_coordinator() {
  return victim_ != nullptr && victim_->is_home_coordinator() ? any_node()
                                                              : *dice_.pick(cluster_.coordinators);
}

void Faults::after(Micros delay, std::function<void()> action) {
  network_.after(delay, [this, action = std::move(action)] {
    if (!healed_) action();
  });
}

void Faults::undo_later(std::function<void()> undo) {
  after(dice_.duration(dice_.pick({kMillisecond, longest_ / 8}), longest_), std::move(undo));
}

void Faults::heal_links_later() {
  undo_later([this] {
    cluster_.note("heal the links");
    network_.heal();
  });
}

void Faults::crash_for_a_while(SimNode& node) {
  cluster_.crash(node);
  undo_later([this, &node] {
    cluster_.start(node);
    // Recovery is when a second fault hurts most.
    if (dice_.one_in(4))
      after(dice_.duration(10, cluster_.scenario.answer_time()), [this] { inflict_one(); });
  });
}

void Faults::crash() {
  MOEHUB_PROBE("fault.crash");
  crash_for_a_while(any_node());
}

void Faults::lose_power() {
  MOEHUB_PROBE("fault.silent_death");
  SimNode& node = any_node();
  cluster_.note("isolate {}", node.name);
  network_.isolate(node.id);
  cluster_.reboot(node);
  crash_for_a_while(node);
  heal_links_later();
}

void Faults::crash_many() {
  MOEHUB_PROBE("fault.crash_many");
  const bool coordinators = dice_.one_in(2);
  const bool workers = !coordinators || dice_.one_in(2);
  const SimNode* spared = dice_.one_in(2) ? &any_node() : nullptr;
  for (SimNode& node : cluster_.nodes) {
    if (&node != spared && (node.is_coordinator ? coordinators : workers)) crash_for_a_while(node);
  }
}

void Faults::pause() {
  MOEHUB_PROBE("fault.pause");
  SimNode& node = any_node();
  cluster_.pause(node);
  undo_later([this, &node] { cluster_.resume(node); });
}

// It wakes to messages about streams that have since ended, been erased or expired.
void Faults::pause_for_long() {
  MOEHUB_PROBE("fault.long_pause");
  SimNode& node = any_coordinator();
  cluster_.pause(node);
  after(dice_.duration(kShortRetention, 20 * kShortRetention), [this, &node] { cluster_.resume(node); });
}

void Faults::cut_off() {
  MOEHUB_PROBE("fault.one_way_partition");
  const SimNode& node = any_node();
  const bool deaf = dice_.one_in(2);
  const uint32_t one_peer_in = dice_.between(1, 3);
  for (const NodeId gateway : {kGatewayNode, kApiGatewayNode}) {
    if (dice_.one_in(2))
      deaf ? network_.cut_one_way(gateway, node.id) : network_.cut_one_way(node.id, gateway);
  }
  for (const SimNode& peer : cluster_.nodes) {
    if (&peer == &node || !dice_.one_in(one_peer_in)) continue;
    const auto [from, to] = deaf ? std::pair(&peer, &node) : std::pair(&node, &peer);
    cluster_.note("cut {} -> {}", from->name, to->name);
    network_.cut_one_way(from->id, to->id);
  }
  heal_links_later();
}

void Faults::split() {
  MOEHUB_PROBE("fault.two_way_partition");
  // Side 2 reaches both others.
  const uint32_t last_side = dice_.between(1, 2);
  std::map<NodeId, uint32_t> sides{{kRemoteFrontNode, 0}};
  for (const NodeId gateway : {kGatewayNode, kApiGatewayNode}) sides[gateway] = dice_.between(0, last_side);
  for (const SimNode& node : cluster_.nodes) {
    sides[node.id] = dice_.between(0, last_side);
    cluster_.note("split: {} is on side {}", node.name, sides[node.id]);
  }
  for (const auto& [first, first_side] : sides) {
    for (const auto& [second, second_side] : sides) {
      if (first_side == 0 && second_side == 1) network_.cut(first, second);
    }
  }
  heal_links_later();
}

void Faults::reset_links() {
  MOEHUB_PROBE("fault.link_reset");
  const SimNode& node = any_node();
  cluster_.note("reset links of {}", node.name);
  for (const NodeId front : {kRemoteFrontNode, kGatewayNode, kApiGatewayNode}) {
    if (dice_.one_in(2)) network_.reset_links(node.id, front);
  }
  for (const SimNode& peer : cluster_.nodes) {
    if (dice_.one_in(2)) network_.reset_links(node.id, peer.id);
  }
}

void Faults::slow_link() {
  MOEHUB_PROBE("fault.slow_link");
  const SimNode& from = any_node();
  const SimNode& to = any_node();
  if (&from == &to && from.is_home_coordinator()) return slow_down_for_good(from);
  const Micros delay = dice_.duration(kMillisecond, kSecond / 2);
  cluster_.note("delay {} -> {} by {} us", from.name, to.name, delay);
  network_.set_delay(from.id, to.id, {delay, delay});
  undo_later([this, &from, &to] { network_.set_delay(from.id, to.id, cluster_.scenario.delay); });
}

void Faults::slow_down_for_good(const SimNode& coordinator) {
  MOEHUB_PROBE("fault.slow_peer");
  const Micros delay = dice_.duration(kSecond / 5, kSecond);
  cluster_.slow_peer_delay = std::max(cluster_.slow_peer_delay, delay);
  cluster_.note("delay {} to and from its peers by {} us", coordinator.name, delay);
  for (const SimNode* peer : cluster_.coordinators) {
    network_.set_delay(coordinator.id, peer->id, {delay});
    network_.set_delay(peer->id, coordinator.id, {delay});
  }
}

void Faults::restart_beside_a_slow_peer() {
  slow_down_for_good(any_coordinator());
  for (SimNode* node : cluster_.coordinators) {
    if (dice_.one_in(2)) cluster_.crash(*node);
    cluster_.start(*node);
  }
}

void Faults::damage_disk() {
  SimNode& node = any_coordinator();
  const bool wipe = node.backups.empty() || dice_.one_in(2);
  if (!replace_disk(node, wipe ? std::map<std::string, Bytes>{} : dice_.pick(node.backups))) return crash();
  crash_for_a_while(node);
}

// The order of faults that can hide a cancel, which faults at random almost never come in.
void Faults::roll_back_behind_a_peers_back() {
  SimNode& node = any_coordinator();
  std::vector<SimNode*> unaware;
  std::vector<SimNode*> witnesses;
  for (SimNode* peer : cluster_.coordinators) {
    if (peer != &node) (unaware.size() < cluster_.minority() ? unaware : witnesses).push_back(peer);
  }
  for (SimNode* peer : unaware) cluster_.crash(*peer);
  // They can notice an earlier copy, and then it must hide nothing.
  const auto old = !node.backups.empty() && dice_.one_in(3) ? dice_.pick(node.backups) : node.disk.contents;
  after(dice_.duration(1, 4) * cluster_.scenario.answer_time() / 2, [=, this, &node] {
    for (SimNode* peer : witnesses) crash_for_a_while(*peer);
    replace_disk(node, old);
    cluster_.start(node);
    for (SimNode* peer : unaware) cluster_.start(*peer);
  });
}

// A snapshot of a machine whose coordinator is stopped. Some workers hear nothing of the run that it undoes.
void Faults::roll_back_with_the_page() {
  if (cluster_.minority() == 0) return crash();
  const std::vector<SimNode*> order = shuffled_coordinators();
  SimNode& node = *order.front();
  const std::vector unaware(order.begin() + 1, order.begin() + 1 + cluster_.minority());
  const std::vector aware(order.begin() + 1 + cluster_.minority(), order.end());
  for (SimNode* peer : unaware) cluster_.crash(*peer);
  cluster_.crash(node);
  std::vector<SimNode*> hearing;
  for (SimNode* worker : cluster_.workers) {
    dice_.one_in(2) ? network_.cut(node.id, worker->id) : hearing.push_back(worker);
  }
  const Micros time = 2 * kSecond + cluster_.scenario.answer_time();
  busy_until_ = std::max(busy_until_, network_.now() + time + 5 * kSecond);
  after(time - cluster_.scenario.answer_time(), [this] { clients_.add_user(); });
  after(time, [=, this, &node, old = node.disk.contents, page = *node.page] {
    for (SimNode* peer : aware) crash_for_a_while(*peer);
    for (SimNode* worker : hearing) crash_for_a_while(*worker);
    // It is excused from what a reboot would be, and from no more.
    cluster_.reboot(node);
    if (replace_disk(node, old)) {
      MOEHUB_PROBE("fault.stale_page");
      *node.page = page;
    }
    network_.heal();
    cluster_.start(node);
    for (SimNode* peer : unaware) cluster_.start(*peer);
  });
  cluster_.start(node);
}

void Faults::corrupt_entries() {
  SimNode& node = any_coordinator();
  if (node.disk.contents.empty() || !may_corrupt(node)) return crash();
  MOEHUB_PROBE("fault.damaged_entries");
  cluster_.note("damage entries of {}", node.name);
  const uint32_t one_in = dice_.pick({1, 3, 10});
  node.disk.bad_keys.insert(node.disk.contents.rbegin()->first);
  for (const auto& [key, value] : node.disk.contents) {
    if (dice_.one_in(one_in)) node.disk.bad_keys.insert(key);
  }
}

// What is written from now on is lost when the store is next opened, as it is after a failed write. Peers
// that are away meanwhile cannot tell.
void Faults::cut_the_log() {
  SimNode& node = any_coordinator();
  if (!may_corrupt(node)) return crash();
  MOEHUB_PROBE("fault.cut_log");
  cluster_.note("cut the log of {}", node.name);
  node.disk.left_at_reopening = node.disk.contents;
  std::vector<SimNode*> peers = cluster_.coordinators;
  std::erase(peers, &node);
  SimNode& unaware = *dice_.pick(peers);
  const bool unseen = !dice_.one_in(3);
  if (unseen) cluster_.crash(unaware);
  after(dice_.duration(1, 4) * cluster_.scenario.answer_time() / 2, [=, this, &node, &unaware] {
    // They remember its write counter, and would show the loss whatever the salvage says.
    if (unseen && dice_.one_in(2)) restart_all_workers();
    if (dice_.one_in(3)) {
      node.disk.full = true;
      after(dice_.duration(kMillisecond, kSecond), [&node] { node.disk.full = false; });
    } else {
      cluster_.crash(node);
      cluster_.start(node);
    }
    if (unseen || dice_.one_in(2)) {
      for (SimNode* peer : peers) {
        if (peer != &unaware) crash_for_a_while(*peer);
      }
    }
    cluster_.start(unaware);
    after(kSecond / 2, [this, &node] { check_salvage_is_distrusted(cluster_, node); });
  });
}

bool Faults::may_damage(SimNode& node) {
  if (cluster_.damaged_disks() + (node.disk_damaged ? 0 : 1) > cluster_.minority()) return false;
  for (SimNode* peer : cluster_.coordinators) peer->witnesses.erase(node.id);
  cluster_.disk_damaged_until = kNever;
  return cluster_.disk_was_damaged = node.disk_damaged = true;
}

bool Faults::may_corrupt(SimNode& node) {
  if (!may_damage(node)) return false;
  undo_later([this, &node] { let_the_scan_finish(node); });
  return node.ever_corrupted = true;
}

void Faults::let_the_scan_finish(SimNode& node) {
  if (!node.process || !node.disk.is_damaged()) return;
  node.process->store->scan_for_damage();
  network_.lane(Address::of(node.id)).wake();
}

bool Faults::replace_disk(SimNode& node, std::map<std::string, Bytes> contents) {
  if (!may_damage(node)) return false;
  cluster_.crash(node);
  node.disk.bad_keys.clear();
  node.disk.left_at_reopening.reset();
  const bool wiped = contents.empty();
  if (wiped) MOEHUB_PROBE("fault.wiped_disk");
  if (!wiped) MOEHUB_PROBE("fault.rolled_back_disk");
  cluster_.note("{} {}", wiped ? "wipe" : "roll back", node.name);
  node.disk_damaged = true;  // the crash looked again
  const bool copied = !wiped && (declares_ || dice_.one_in(3));
  if (copied) MOEHUB_PROBE("fault.copied_files");
  if (copied) node.disk.place = dice_.bits();
  const auto cannot_notice = [&](const SimNode* peer) {
    if (peer == &node || copied) return false;
    if (peer->disk.is_damaged()) return true;
    return wiped ? peer->disk_new
                 : write_counter_of(node.id, peer->disk.contents) <= write_counter_of(node.id, contents);
  };
  if (std::ranges::any_of(cluster_.coordinators, cannot_notice)) {
    (wiped || node.page->is_blank() ? node.damaged_unseen_at : node.damage_only_the_page_sees_at) =
        network_.now();
  }
  node.witnesses.clear();
  node.starts_before_damage = node.starts;
  for (SimNode* peer : cluster_.coordinators) {
    if (peer != &node && !cannot_notice(peer) && !wiped) node.witnesses.insert(peer->id);
  }
  for (const auto& [key, value] : node.disk.contents) {
    if (key.starts_with(key_of(KeyKind::kErased)) && (!contents.contains(key) || contents.at(key) != value))
      MOEHUB_CHECK(decode_entry({key, value}, node.lost_erasures.emplace_back()));
  }
  node.disk.contents = std::move(contents);
  return true;
}

void Faults::fill_disk() {
  MOEHUB_PROBE("fault.full_disk");
  SimNode& node = any_coordinator();
  (dice_.one_in(3) ? node.disk.low : node.disk.full) = true;
  cluster_.note("fill the disk of {}", node.name);
  undo_later([&node] { node.disk.low = node.disk.full = false; });
}

void Faults::slow_disk() {
  MOEHUB_PROBE("fault.slow_disk");
  SimNode& node = any_coordinator();
  node.disk.max_latency = dice_.duration(cluster_.scenario.disk_latency + 1, kSecond);
  cluster_.note("slow the disk of {} to {} us", node.name, node.disk.max_latency);
  undo_later([this, &node] { node.disk.max_latency = cluster_.scenario.disk_latency; });
}

void Faults::hang_disk() {
  MOEHUB_PROBE("fault.hung_disk");
  SimNode& node = any_coordinator();
  cluster_.note("hang the disk of {}", node.name);
  node.disk.hung = true;
  undo_later([&node] { node.disk.hung = false; });
}

void Faults::skew_clock() {
  MOEHUB_PROBE("fault.clock_skew");
  SimNode& node = any_coordinator();
  const Micros most = cluster_.minority() > 0 && dice_.one_in(2) ? kLargeSkew : kSmallSkew;
  const Micros skew = dice_.duration(kMillisecond, most) * dice_.pick({-1, 1});
  set_clock(node, skew);
  undo_later([this, &node] { set_clock(node, 0); });
}

// One clock after another shows the same wrong time, and each is stopped or cut off while it does.
void Faults::pass_a_wrong_time_on() {
  if (cluster_.minority() == 0) return skew_clock();
  MOEHUB_PROBE("fault.wrong_time_passed_on");
  const Micros skew = kLargeSkew * dice_.pick({-1, 1, 1});
  Micros delay = 0;
  for (size_t turn = 0; turn <= cluster_.minority(); ++turn) {
    SimNode& node = *dice_.pick(cluster_.coordinators);
    after(delay, [=, this, &node] { set_clock(node, skew); });
    delay += dice_.duration(kSecond / 5, 4 * kSecond);
    after(delay, [this, &node] {
      victim_ = &node;
      (this->*dice_.pick({&Faults::crash, &Faults::lose_power, &Faults::pause, &Faults::cut_off}))();
      set_clock(node, 0);
    });
  }
}

// The operator is wrong, and the coordinator comes back.
void Faults::declare_lost() {
  MOEHUB_PROBE("fault.declared_lost");
  SimNode& node = any_coordinator();
  crash_for_a_while(node);
  for (uint32_t copies = dice_.between(1, 3); copies > 0; --copies) {
    after(dice_.duration(1, longest_), [this, &node] {
      cluster_.note("declare {} lost", node.name);
      clients_.send_admin_command(*dice_.pick(cluster_.coordinators), AdminAction::kDeclareLost, node);
    });
  }
}

// A peer is away while the lost coordinator returns, and another that saw that then loses its disk.
void Faults::let_a_declaration_lapse() {
  if (cluster_.coordinators.size() != 3) return declare_lost();
  MOEHUB_PROBE("fault.lapsed_declaration");
  const size_t first = dice_.between(0, 2);
  SimNode& lost = *cluster_.coordinators[first];
  SimNode& unaware = *cluster_.coordinators[(first + 1) % 3];
  SimNode& witness = *cluster_.coordinators[(first + 2) % 3];
  cluster_.crash(lost);
  after(kSecond / 50, [&] { clients_.send_admin_command(unaware, AdminAction::kDeclareLost, lost); });
  after(kSecond / 20, [&] {
    cluster_.crash(unaware);
    cluster_.start(lost);
  });
  after(dice_.duration(kSecond, 3 * kSecond), [&] { clients_.add_user(); });
  after(3 * kSecond + cluster_.scenario.answer_time(), [&] {
    crash_for_a_while(lost);
    replace_disk(witness, {});
    cluster_.start(witness);
    cluster_.start(unaware);
  });
}

void Faults::drain() {
  MOEHUB_PROBE("fault.drain");
  const SimNode& node = any_node();
  cluster_.note("drain {}", node.name);
  clients_.send_admin_command(cluster_.any_coordinator_of(node.group), AdminAction::kDrain, node);
  undo_later([this, &node] {
    clients_.send_admin_command(cluster_.any_coordinator_of(node.group), AdminAction::kUndrain, node);
  });
}

// SIGTERM, then a restart.
void Faults::terminate() {
  SimNode& node = any_node();
  if (!node.process) return;
  MOEHUB_PROBE("fault.terminate");
  cluster_.note("terminate {}", node.name);
  if (node.is_coordinator) {
    node.process->control->membership().drain();
  } else {
    node.process->worker->agent().drain();
  }
  network_.lane(Address::of(node.id)).wake();
  network_.after(cluster_.scenario.config.settings.drain_time, [this, &node, starts = node.starts] {
    if (node.starts != starts || !node.process) return;
    cluster_.crash(node);
    cluster_.start(node);
  });
}

void Faults::add_worker() {
  if (cluster_.workers.size() >= 7) return crash();
  MOEHUB_PROBE("fault.added_worker");
  cluster_.add_worker();
}

}  // namespace moehub
