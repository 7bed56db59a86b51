#include "sim/changing_groups.h"

#include "api/shapes/presentation.h"
#include "base/probe.h"
#include "groups/gossiper.h"
#include "groups/lookout.h"
#include "groups/relay.h"
#include "sim/cluster.h"

namespace moehub {
namespace {

constexpr uint32_t kGroups = 3;
constexpr NodeId kGateway = 7;
constexpr NodeId kOperator = 8;
constexpr OwnerId kOwner = 1;
// Enough for a claim to lapse, and for the coordinators to catch up.
constexpr Micros kRetryLimit = 120 * kSecond;

struct Key {
  uint64_t hash = 0;
  std::set<StreamId> attempts;
  std::optional<StreamId> stream;  // that a client has been shown
  bool may_be_erased = false;
  bool erased = false;
  bool given_up = false;  // with a group that was removed
  bool answered = false;
};

class ChangingGroups {
 public:
  ChangingGroups(Workload& workload, uint64_t seed, bool verbose)
      : cluster_(workload, seed, {.groups = kGroups, .has_room_to_spare = true}, verbose) {
    cluster_.scenario.broken_machines = 0;
    cluster_.on_coordinator_start = [this](SimNode& node) {
      open_door(node.id, table_of(*node.own_file, node.group));
    };
    cluster_.on_coordinator_crash = [this](SimNode& node) { doors_.erase(node.id); };
    cluster_.observers.emplace_back(std::bind_front(&ChangingGroups::observe, this));
  }

  Verdict run() {
    for (SimNode& node : cluster_.nodes) node.own_file = file();
    lookout_.emplace(file(), lane_of(kGateway), lane_of(kGateway), dice_.bits());
    lane_of(kGateway).add(*lookout_);
    open_door(kGateway, gateway_table_of(file()));
    add_group();
    for (uint32_t steps = dice_.between(8, 24); steps > 0; --steps) take_step();
    heal();
    push(/*may_miss=*/false);
    demand_answers();
    return {cluster_.violations, cluster_.trace_hash()};
  }

 private:
  struct Call {
    Key* key = nullptr;
    bool was_saved = false;  // these two when it began
    bool was_erased = false;
    Trip trip;
  };

  // A node's API lane.
  struct Door final : RelayListener {
    Door(ChangingGroups& simulation, SimLane& lane, GroupTable table)
        : owner(simulation), relay(std::move(table), lane, lane, *this, simulation.dice_.bits()) {
      lane.add(relay);
    }

    void on_moved(ReaderId /*reader*/, const StreamId& /*id*/) override {}
    void on_opened(Opened opened, Micros /*as_of*/) override { owner.on_shown(calls.at(opened.reader)); }
    void on_delivered(const Delivered& /*delivered*/, Micros /*as_of*/) override {}
    void on_ended(const Ended& /*ended*/, Micros /*as_of*/) override {}
    void on_erased(const EraseAnswer& answer) override { calls.at(answer.reader).key->erased = true; }
    void on_refused(const Refused& refused) override { owner.on_refused(calls.at(refused.reader), refused); }

    ChangingGroups& owner;
    std::map<ReaderId, Call> calls;
    Relay relay;
  };

  SimLane& lane_of(NodeId node, Lane lane = kControlLane) { return network_.lane(Address::of(node, lane)); }

  void open_door(NodeId node, const GroupTable& table) {
    doors_.try_emplace(node, *this, lane_of(node, kFirstApiLane), table);
  }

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

  // The others must have heard of a group before it gets streams, but one of their members may be away.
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
    for (SimNode& node : cluster_.nodes) {
      if (node.group != group) continue;
      node.own_file = file();
      cluster_.start(node);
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
    groups_.erase(group);
    for (Key& key : keys_) key.given_up |= std::ranges::count(key.attempts, group, &StreamId::group) > 0;
    for (const SimNode* node : coordinators()) {
      lane_of(kOperator).send(Address::of(node->id), AdminCommand{.action = AdminAction::kForgetGroup,
                                                                  .node = std::to_string(group)});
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
      if (keys_.empty() || dice_.one_in(5)) keys_.push_back({dice_.bits()});
      use(dice_.pick(keys_));
      network_.run_for(dice_.duration(10, 200 * kMillisecond));
    }
    network_.run_for(dice_.one_in(4) ? 30 * kSecond : dice_.duration(kMillisecond, 10 * kSecond));
  }

  void use(Key& key) {
    if (key.attempts.empty() || !dice_.one_in(3)) return submit(key);
    if (key.stream && dice_.one_in(6)) {
      key.may_be_erased = true;
      return call(key, any_door(), Erase{.id = *key.stream, .owner = kOwner});
    }
    read_every_attempt(key);
  }

  void read_every_attempt(Key& key) {
    for (const StreamId& id : key.attempts) call(key, any_door(), Attach{.id = id, .owner = kOwner});
  }

  // An erasure goes to the groups of a table that is whole.
  Door& any_door() {
    auto& [node, door] = *std::next(doors_.begin(), dice_.between(0, doors_.size() - 1));
    const GroupTable& table = door.relay.table();
    for (const GroupId group : groups_) {
      if (table.is_whole_for(network_.now()) && table.find(group) == nullptr)
        cluster_.violation(
            fmt::format("groups: node {} would leave group {} out of an erasure", node, group));
    }
    return door;
  }

  void submit(Key& key) {
    Door& door = any_door();
    const StreamId id = door.relay.place({key.hash, key.hash}, key.hash, 1);
    key.attempts.insert(id);
    const Generation& generation =
        cluster_.workload.samples()[key.hash % Workload::kFirstLongSample].generation;
    call(key, door,
         Submit{.id = id,
                .request = {generation, kOwner, 1, /*background=*/true, Presentation{}.encode()},
                .idempotent = true,
                .key = {.digest = key.hash}});
  }

  void call(Key& key, Door& door, StreamOrder order) {
    if (key.given_up) return;
    std::visit([this](auto& one) { one.reader = ++readers_; }, order);
    Call& call = door.calls[readers_] = {
        .key = &key, .was_erased = key.erased, .trip = Trip(std::move(order), {.key_hash = key.hash})};
    call.was_saved = key.stream && (call.trip.has<Submit>() || call.trip.id() == key.stream);
    cluster_.note("call {}: {} {}", readers_, call.trip.has<Submit>() ? "submit" : "use",
                  call.trip.id().to_string());
    door.relay.begin_round(call.trip);
  }

  void on_shown(const Call& call) {
    Key& key = *call.key;
    const std::string id = call.trip.id().to_string();
    cluster_.note("call {} is shown {}", call.trip.reader(), id);
    if (key.given_up) return;
    if (call.was_erased) cluster_.violation(fmt::format("erased: {} was shown after its key's erasure", id));
    if (key.stream && key.stream != call.trip.id())
      cluster_.violation(fmt::format("keys: one key has {} and {}", key.stream->to_string(), id));
    key.stream = call.trip.id();
    key.answered = true;
  }

  void on_refused(const Call& call, const Refused& refused) {
    Key& key = *call.key;
    cluster_.note("call {} is refused: {}", call.trip.reader(), refused.message);
    if (refused.why != Refusal::kNotFound || key.given_up) return;
    if (!key.may_be_erased && (call.was_saved || call.trip.has<Submit>()))
      cluster_.violation(fmt::format("saved: {} was not found", call.trip.id().to_string()));
    key.answered |= call.trip.has<Submit>();
  }

  void demand_answers() {
    for (Key& key : keys_) key.answered = key.given_up;
    for (const Micros began = network_.now(); !std::ranges::all_of(keys_, &Key::answered);) {
      if (network_.now() - began > kRetryLimit)
        return cluster_.violation("progress: a key got no answer though every node has the same file");
      for (Key& key : keys_) submit(key);
      network_.run_for(5 * kSecond);
    }
    for (Key& key : keys_) read_every_attempt(key);
    network_.run_for(10 * kSecond);
    for (const auto& [node, door] : doors_) {
      if (door.relay.table().groups.size() != groups_.size())
        cluster_.violation(fmt::format("groups: node {} still waits for a removed group", node));
    }
  }

  SimCluster cluster_;
  Dice& dice_ = cluster_.dice;
  SimNetwork& network_ = cluster_.network;
  // These three are the operator's cluster file.
  std::set<GroupId> groups_{kHomeGroup};
  uint32_t key_groups_ = 1;
  std::optional<GroupId> standby_;
  std::optional<Lookout> lookout_;
  std::map<NodeId, Door> doors_;
  std::deque<Key> keys_;
  ReaderId readers_ = 0;
  bool cuts_off_next_saver_ = false;
};

}  // namespace

Verdict simulate_changing_groups(Workload& workload, uint64_t seed, bool verbose) {
  return ChangingGroups(workload, seed, verbose).run();
}

}  // namespace moehub
