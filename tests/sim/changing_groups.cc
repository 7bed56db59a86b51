#include "sim/changing_groups.h"

#include "base/probe.h"
#include "groups/gossiper.h"
#include "groups/lookout.h"
#include "protocol/closure.h"
#include "sim/keyed_users.h"
#include "sim/switching_back.h"

namespace moehub {
namespace {

constexpr uint32_t kGroups = 3;
constexpr uint64_t kSeedsPerSwitchBack = 4;
constexpr NodeId kGateway = 7;
constexpr NodeId kOperator = 8;

class ChangingGroups {
 public:
  ChangingGroups(Workload& workload, uint64_t seed, bool verbose)
      : cluster_(workload, seed, {.groups = kGroups, .has_room_to_spare = true}, verbose) {
    cluster_.scenario.broken_machines = 0;
    cluster_.on_coordinator_start = [this](SimNode& node) {
      users_.open_door(node.id, table_of(*node.own_file, node.group));
    };
    cluster_.on_coordinator_crash = [this](SimNode& node) { users_.close_door(node.id); };
    cluster_.observers.emplace_back(std::bind_front(&ChangingGroups::observe, this));
  }

  Verdict run() {
    for (SimNode& node : cluster_.nodes) node.own_file = file();
    lookout_.emplace(file(), lane_of(kGateway), lane_of(kGateway), dice_.bits());
    lane_of(kGateway).add(*lookout_);
    users_.open_door(kGateway, gateway_table_of(file()));
    add_group();
    for (uint32_t steps = dice_.between(8, 24); steps > 0; --steps) take_step();
    heal();
    push(/*may_miss=*/false);
    users_.audit();
    return {cluster_.violations, cluster_.trace_hash()};
  }

 private:
  SimLane& lane_of(NodeId node, Lane lane = kControlLane) { return network_.lane(Address::of(node, lane)); }

  std::vector<SimNode*> coordinators() {
    std::vector<SimNode*> found;
    for (SimNode& node : cluster_.nodes) {
      if (node.is_coordinator && groups_.contains(node.group)) found.push_back(&node);
    }
    return found;
  }

  SimNode& any_coordinator() {
    const std::vector<SimNode*> all = coordinators();
    return *dice_.pick(all);
  }

  ClusterConfig file() const {
    ClusterConfig config = cluster_.scenario.config;
    std::erase_if(config.nodes, [this](const NodeConfig& node) { return !groups_.contains(node.group); });
    config.settings.key_groups = key_groups_;
    for (const GroupId group : groups_) config.group_table(group).standby = standby_ == group;
    return config;
  }

  void push(bool may_miss) {
    for (SimNode* node : coordinators()) {
      if (may_miss && dice_.one_in(3)) {
        MOEHUB_PROBE("fault.push_missed");
        cluster_.note("the push misses {}", node->name);
        continue;
      }
      node->own_file = file();
      cluster_.push_file_to(*node);
    }
    if (!may_miss || !dice_.one_in(3)) lookout_->reconfigure(file());
  }

  void heal() {
    cluster_.note("heal");
    network_.heal();
    cuts_off_next_saver_ = false;
    for (SimNode& node : cluster_.nodes) {
      cluster_.resume(node);
      if (groups_.contains(node.group)) cluster_.start(node);
    }
  }

  // One of the others' members may be away. Or they are cut off from it, and have not had the push.
  void add_group() {
    const auto group = static_cast<GroupId>(dice_.between(0, kGroups - 1));
    if (groups_.contains(group)) return heal();
    heal();
    if (SimNode& away = any_coordinator(); dice_.one_in(2) && file().coordinators(away.group).size() > 1) {
      network_.run_for(3 * kSecond);
      dice_.one_in(2) ? cluster_.crash(away) : network_.isolate(away.id);
    }
    cluster_.note("add group {}", group);
    groups_.insert(group);
    const bool goes_unheard = dice_.one_in(3);
    users_.note_added(group, goes_unheard);
    for (SimNode& node : cluster_.nodes) {
      if (node.group != group) continue;
      node.own_file = file();
      cluster_.start(node);
      for (const SimNode* other : coordinators()) {
        if (goes_unheard && other->group != group) network_.cut(node.id, other->id);
      }
    }
    if (goes_unheard) {
      MOEHUB_PROBE("fault.group_goes_unheard");
      return;
    }
    push(/*may_miss=*/true);
    network_.run_for(2 * kNewsLife);
  }

  void move_keys() {
    key_groups_ = dice_.between(1, kGroups);
    standby_ = dice_.one_in(2) ? std::optional(any_coordinator().group) : std::nullopt;
    cluster_.note("give the keys to groups {}", fmt::join(key_holders_of(file()), ", "));
    push(/*may_miss=*/dice_.one_in(2));
  }

  void remove_group() {
    if (groups_.size() == 1) return;
    const GroupId group = any_coordinator().group;
    heal();
    standby_ = group;
    push(/*may_miss=*/false);
    network_.run_for(2 * kNewsLife);
    cluster_.note("remove group {}", group);
    MOEHUB_PROBE("fault.group_removed");
    for (const SimNode* node : coordinators()) {
      if (node->group == group)
        lane_of(node->id, kFirstApiLane)
            .send(Address::of(node->id), ClosureQuery{0, {1, ClosureState::kStopped}});
    }
    network_.run_for(kSecond);
    users_.take_leave_of(group);
    groups_.erase(group);
    for (const SimNode* node : coordinators()) {
      lane_of(kOperator).send(Address::of(node->id), AdminCommand{.action = AdminAction::kForgetGroup,
                                                                  .node = std::to_string(group),
                                                                  .accepts_undone_erasures = true});
    }
    network_.run_for(kSecond);
    push(/*may_miss=*/true);
    network_.run_for(dice_.duration(kMillisecond, 10 * kSecond));
    for (SimNode& node : cluster_.nodes) {
      if (node.group != group) continue;
      cluster_.crash(node);
      node.disk.contents.clear();
    }
  }

  void inflict_fault() {
    SimNode& victim = any_coordinator();
    const uint32_t kind = dice_.between(0, 4);
    cluster_.note("fault {} at {}", kind, victim.name);
    if (kind == 0) cluster_.crash(victim);
    if (kind == 1) dice_.one_in(2) ? cluster_.pause(victim) : network_.isolate(victim.id);
    if (kind == 2) cuts_off_next_saver_ = true;
    std::vector<SimNode*> members = coordinators();
    std::erase_if(members, [&](const SimNode* node) { return node->group != victim.group; });
    for (SimNode* member : members) {
      if (kind == 3) {
        cluster_.crash(*member);
        cluster_.start(*member);
      }
      for (const SimNode* other : coordinators()) {
        if (kind == 4 && other->group != victim.group) network_.cut(member->id, other->id);
      }
    }
  }

  // Leaves an attempt with the one member that made it.
  void observe(Address /*to*/, const Envelope& envelope) {
    if (envelope.kind != RecordCopies::kKind || !std::exchange(cuts_off_next_saver_, false)) return;
    network_.after(0, [this, node = envelope.from.node()] { network_.isolate(node); });
  }

  void take_step() {
    const uint32_t kind = dice_.between(0, 9);
    if (kind == 0) add_group();
    if (kind == 1) dice_.one_in(2) ? remove_group() : add_group();
    if (kind == 2 || kind == 3) move_keys();
    if (kind == 4 || kind == 5) heal();
    if (kind >= 7) inflict_fault();
    for (uint32_t calls = dice_.between(0, 8); calls > 0; --calls) {
      users_.make_a_call();
      network_.run_for(dice_.duration(10, 200 * kMillisecond));
    }
    network_.run_for(dice_.one_in(4) ? 30 * kSecond : dice_.duration(kMillisecond, 10 * kSecond));
  }

  SimCluster cluster_;
  Dice& dice_ = cluster_.dice;
  SimNetwork& network_ = cluster_.network;
  // These three are the operator's cluster file.
  std::set<GroupId> groups_{kHomeGroup};
  uint32_t key_groups_ = 1;
  std::optional<GroupId> standby_;
  std::optional<Lookout> lookout_;
  KeyedUsers users_{cluster_, groups_};
  bool cuts_off_next_saver_ = false;
};

}  // namespace

Verdict simulate_changing_groups(Workload& workload, uint64_t seed, bool verbose) {
  Verdict verdict = ChangingGroups(workload, seed, verbose).run();
  if (seed % kSeedsPerSwitchBack != 0) return verdict;
  const auto [violations, trace_hash] = simulate_switching_back(workload, seed, verbose);
  std::ranges::copy(violations, std::back_inserter(verdict.violations));
  verdict.trace_hash ^= trace_hash;
  return verdict;
}

}  // namespace moehub
