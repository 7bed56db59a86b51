#include "sim/simulation.h"

#include <ranges>

#include "base/probe.h"
#include "sim/bad_core.h"
#include "sim/changing_groups.h"
#include "sim/faults.h"
#include "streams/ledger/census_rows.h"
#include "streams/ledger/ledger_exchange.h"

namespace moehub {
namespace {

// Without a new token or ending for any audited stream, or a step of a check after a conviction.
constexpr Micros kRecoveryLimit = 30 * kSecond;
// A cache whose release was lost is freed after a minute.
constexpr Micros kCacheIdleLimit = 70 * kSecond;
// Whatever comes from users' text must leave the disks within this time.
constexpr Micros kLeftoverLimit = 300 * kSecond;
// With a short deadline and retention, nothing is left of a stream after this.
constexpr Micros kErasureLimit = 90 * kSecond;
// For parts to be loaded and news to spread.
constexpr Micros kTimeToSettle = 10 * kSecond;
constexpr size_t kPromisedWitnesses = 5;
constexpr Micros kWitnessLimit = 2 * kSecond;

bool is_current(const SimNode* node) {
  return node->process->control->coordinator().streams().replica().health().current;
}

class Simulation {
 public:
  Simulation(Workload& workload, uint64_t seed, SimOptions options)
      : long_faults_(options.long_faults),
        cluster_(workload, seed, options.scenario, options.verbose),
        clients_(cluster_),
        faults_(cluster_, clients_, long_faults_),
        bad_core_(cluster_, options.bad_core) {}

  Verdict run() {
    cluster_.scenario.is_healthy ? run_without_faults() : run_with_faults();
    return {cluster_.violations, cluster_.trace_hash()};
  }

 private:
  void run_without_faults() {
    for (SimNode& node : cluster_.nodes) cluster_.start(node);
    network_.run_for(kTimeToSettle);
    for (uint32_t bursts = dice_.between(1, 3); bursts > 0; --bursts) run_burst();
    clients_.audit();
    demand_progress();
    clients_.check();
  }

  void run_with_faults() {
    const bool begins_with_guests = !cluster_.neighbours.empty() && dice_.one_in(3);
    for (SimNode& node : cluster_.nodes) {
      if (!begins_with_guests || node.is_coordinator || node.group != kHomeGroup) cluster_.start(node);
    }
    const Micros start = cluster_.neighbours.empty() ? kSecond : 2 * kSecond + kCensusLease;
    network_.run_for(dice_.one_in(8) ? dice_.duration(1, start) : start);
    for (uint32_t bursts = dice_.between(2, 6); bursts > 0; --bursts) run_burst();
    if (dice_.one_in(3)) network_.run_for(dice_.duration(kSecond, 12 * kSecond));
    const Scenario& scenario = cluster_.scenario;
    if (scenario.short_retention) network_.run_for(dice_.duration(kSecond, 16 * kShortRetention));
    if (long_faults_ && !dice_.one_in(4))
      network_.run_for(std::max<Micros>(0, faults_.busy_until() - network_.now()));
    faults_.heal();
    bad_core_.demand_conviction([this] { run_burst(); });
    if (dice_.one_in(4)) faults_.hinder_workers();
    if (dice_.one_in(2)) {
      demand_welcomes();
      faults_.hinder_groups();
    }
    clients_.audit();
    demand_progress();
    faults_.stop_hindering_workers();
    // Before a key is reused, since that excuses its stream's first life too.
    clients_.check();
    if (cluster_.violations.empty()) clients_.demand_exact_usage();
    if (scenario.short_retention && cluster_.violations.empty()) {
      // Meanwhile whatever was held up has had its effect.
      network_.run_for(kShortRetention + kSecond);
      clients_.audit();
      demand_progress();
      clients_.check();
    }
    if (scenario.short_retention && scenario.short_deadline && cluster_.violations.empty()) {
      network_.run_for(kErasureLimit);
      clients_.reuse_a_forgotten_key();
      demand_progress();
      clients_.check();
      if (long_faults_) use_a_key_twice();
    }
    if (cluster_.violations.empty()) clients_.demand_erased_bytes_gone();
    cluster_.refresh_disk_states();
    if (cluster_.violations.empty()) demand_witnesses();
    if (cluster_.violations.empty()) demand_rest();
    if (cluster_.violations.empty())
      dice_.one_in(8) ? demand_catching_up_with_a_slow_peer() : demand_short_pauses();
  }

  // Timeouts take seconds and answers milliseconds, so faults at random times would nearly all miss the
  // streams. Arrivals and faults come together instead, with quiet of any length between bursts.
  void run_burst() {
    const Micros span = cluster_.scenario.answer_time();
    const auto soon = [&] { return span * dice_.between(0, 1000) / 1000; };
    for (uint32_t users = dice_.between(1, cluster_.scenario.most_users_in_a_burst); users > 0; --users) {
      network_.after(soon() / 2, [this] { clients_.add_user(); });
    }
    if (dice_.one_in(2 * cluster_.scenario.api_call_one_in))
      network_.after(soon() / 2, [this] { clients_.add_list(); });
    const bool has_faults = !cluster_.scenario.is_healthy;
    for (uint32_t faults = has_faults ? dice_.between(0, 4) : 0; faults > 0; --faults) {
      network_.after(soon(), [this] { faults_.inflict_one(); });
    }
    while (dice_.one_in(3)) network_.after(soon(), [this] { clients_.read_usage(); });
    while (has_faults && !dice_.one_in(3)) faults_.lay_ambush();
    network_.run_for(span + dice_.duration(kMillisecond, 5 * kSecond));
  }

  void use_a_key_twice() {
    const auto is_sound = [](const SimNode* node) { return node->process && !node->disk_new; };
    if (cluster_.minority() == 0 || cluster_.damaged_disks() > 0 || !cluster_.violations.empty() ||
        !std::ranges::all_of(cluster_.coordinators, is_sound))
      return;
    clients_.use_a_key_twice();
    clients_.audit();
    demand_progress();
    clients_.check();
  }

  // A new group serves only once it has reached the others.
  void demand_welcomes() {
    const auto is_welcomed = [](const SimNode& node) {
      return !node.is_coordinator || !node.process ||
             welcome_in(node.process->control->coordinator().replica().ledger().rows()) != 0;
    };
    if (cluster_.neighbours.empty()) return;
    if (!network_.run_until([&] { return std::ranges::all_of(cluster_.nodes, is_welcomed); }, kRecoveryLimit))
      cluster_.violation("progress: a new group was not welcomed after the faults healed");
  }

  void demand_progress() {
    if (await_audits(AdminAction::kUndrain)) return;
    const bool all_up =
        std::ranges::all_of(cluster_.coordinators, [](SimNode* node) { return !!node->process; });
    // An intact majority needs no operator for tokens. Endings by vote, and a disk that seems wiped, do.
    const bool all_intact =
        cluster_.damaged_disks() == 0 && std::ranges::none_of(cluster_.coordinators, [](SimNode* node) {
          return node->process && node->disk_new;
        });
    // Only the absent disk can say which of two versions of a miscomputed stream was saved.
    const bool needs_nobody = cluster_.has_proved_majority() && cluster_.scenario.broken_machines == 0 &&
                              !bad_core_.has_made_a_wrong_token();
    if (!all_up && !needs_nobody && (!all_intact || clients_.only_votes_are_awaited())) {
      MOEHUB_PROBE("sim.operator_declared_a_loss");
      clients_.note_declared_loss();
      if (await_audits(all_intact ? AdminAction::kDeclareLost : AdminAction::kAcceptLoss)) return;
    }
    cluster_.note_holdings();
    cluster_.violation("progress: service did not return after the faults healed");
  }

  // Meanwhile the operator repeats `action` for each node that it suits.
  bool await_audits(AdminAction action) {
    const Micros began = network_.now();
    while (network_.now() - std::max({began, clients_.last_news_at(), bad_core_.last_check_progress_at()}) <
           kRecoveryLimit) {
      for (const SimNode& node : cluster_.nodes) {
        if ((action == AdminAction::kUndrain) != !!node.process) continue;
        clients_.send_admin_command(cluster_.any_coordinator_of(node.group), action, node);
      }
      if (network_.run_until([&] { return clients_.audits_done(); }, kSecond)) return true;
    }
    return false;
  }

  // Otherwise a witness that is never told would excuse every need for an operator.
  void demand_witnesses() {
    const auto is_unwitnessed = [&](const SimNode* member) {
      if (!member->process || !is_current(member)) return false;
      const std::vector<const NodeConfig*> workers = cluster_.scenario.config.workers(kHomeGroup);
      std::vector<NodeId> running;
      for (const NodeConfig* worker : workers | std::views::take(kPromisedWitnesses)) {
        const auto& process = cluster_.node(worker->id()).process;
        if (process && !process->worker->witness().has_heard_current(member->id)) return true;
        if (process) running.push_back(worker->id());
      }
      const ReplicaHealth health = member->process->control->coordinator().streams().replica().health();
      const bool needs_none = cluster_.coordinators.size() == 1 || !health.lost.empty();
      if (needs_none) return false;
      return !std::ranges::is_permutation(running, member->witnesses_on_disk());
    };
    if (!network_.run_until([&] { return std::ranges::none_of(cluster_.coordinators, is_unwitnessed); },
                            kWitnessLimit))
      cluster_.violation("progress: a worker cannot vouch for a coordinator that is current");
  }

  // With no client left, nothing may stay watched, counted or leased.
  void demand_rest() {
    if (!dice_.one_in(8) ||
        !std::ranges::all_of(cluster_.nodes, [](SimNode& node) { return !!node.process; }))
      return;
    for (Micros waited = 0; waited < kCacheIdleLimit && !first_busy_node().empty(); waited += kSecond) {
      network_.run_for(kSecond);
    }
    const std::string busy = first_busy_node();
    if (!busy.empty()) cluster_.violation(fmt::format("leak: {} still holds a stream", busy));
    demand_checkpoints_gone();
  }

  // Audits would pass without this, since the slow one may serve them all.
  void demand_catching_up_with_a_slow_peer() {
    faults_.restart_beside_a_slow_peer();
    for (Micros waited = 0; !std::ranges::all_of(cluster_.coordinators, is_current); waited += kSecond) {
      if (waited >= kRecoveryLimit)
        return cluster_.violation("progress: a coordinator did not catch up beside a slow peer");
      network_.run_for(kSecond);
    }
  }

  // The home group of a whole cluster loses its workers, and then a host.
  void demand_short_pauses() {
    const Scenario& scenario = cluster_.scenario;
    const auto is_up = [](const SimNode* node) { return !!node->process; };
    if (!scenario.has_room_to_spare || !std::ranges::all_of(cluster_.coordinators, is_up)) return;
    for (SimNode& node : cluster_.nodes) cluster_.start(node);
    for (Micros waited = 0; waited < kTimeToSettle; waited += kSecond) {
      for (const SimNode& node : cluster_.nodes)
        clients_.send_admin_command(cluster_.any_coordinator_of(node.group), AdminAction::kUndrain, node);
      network_.run_for(kSecond);
    }
    const Micros limit = kSecond + scenario.answer_time();
    clients_.demand_to_ride_through([this] { faults_.lose_for_good(cluster_.workers_of(kHomeGroup)); },
                                    limit);
    clients_.demand_to_ride_through([this] { faults_.lose_a_host_with_siblings(); }, limit);
    clients_.check();
  }

  void demand_checkpoints_gone() {
    const auto has_files = [](const SimNode& node) {
      return !node.checkpoints.files.empty() || std::ranges::any_of(node.hub_checkpoints, [](const auto& it) {
        return !it.second.files.empty();
      });
    };
    const auto are_gone = [&] { return std::ranges::none_of(cluster_.nodes, has_files); };
    if (are_gone() || !dice_.one_in(4)) return;
    MOEHUB_PROBE("sim.waited_for_leftover_checkpoints");
    // Rows may stay while their streams do. They must go once those are erased, or nobody can vouch for them.
    if (cluster_.scenario.layout.kind == LayoutKind::kPerLayer || dice_.one_in(2)) {
      clients_.end_drills();
      if (dice_.one_in(2)) faults_.cut_groups_apart(1);
      for (const GroupId group : cluster_.scenario.config.groups())
        erase_all_streams(cluster_.any_coordinator_of(group));
    } else {
      for (const SimNode& node : cluster_.nodes) {
        for (const SimNode* worker : cluster_.workers) {
          if (node.is_coordinator) network_.cut(node.id, worker->id);
        }
      }
    }
    if (!network_.run_until(are_gone, kLeftoverLimit))
      cluster_.violation("leak: a runner still keeps a checkpoint");
    network_.heal();
  }

  void erase_all_streams(const SimNode& coordinator) {
    const Address control = Address::of(coordinator.id);
    const Micros wall = coordinator.process->control->coordinator().streams().replica().wall();
    // A clock that jumped may have dated a stream ahead.
    constexpr Micros kAfterEveryStream = kNever / 2;
    for (const OwnerId owner : {OwnerId{1}, OwnerId{2}, kLeavingOwner}) {
      network_.lane(control).send(
          control, Erase{.owner = owner, .all = true, .cut_off_wall = kAfterEveryStream, .sent_wall = wall});
    }
  }

  std::string first_busy_node() const {
    const auto leases = [](const auto& actors) { return actors.holdings().cache_leased_bytes > 0; };
    for (const SimNode& node : cluster_.nodes) {
      const SimProcess& process = *node.process;
      const bool busy = node.is_coordinator ? !process.control->coordinator().streams().idle() ||
                                                  std::ranges::any_of(process.hubs, leases)
                                            : leases(*process.worker);
      if (busy) return node.name;
    }
    return clients_.api_lanes_idle() ? "" : "an API lane";
  }

  const bool long_faults_;
  SimCluster cluster_;
  Dice& dice_ = cluster_.dice;
  SimNetwork& network_ = cluster_.network;
  Clients clients_;
  Faults faults_;
  BadCore bad_core_;
};

}  // namespace

Verdict simulate(Workloads& workloads, uint64_t seed, SimOptions options) {
  if (options.changing_groups) return simulate_changing_groups(workloads.light, seed, options.verbose);
  return Simulation(workloads.for_seed(seed, options.scenario.has_large_experts), seed, options).run();
}

}  // namespace moehub
