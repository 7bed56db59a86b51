#include "sim/switching_back.h"

#include "api/shapes/presentation.h"
#include "base/probe.h"
#include "groups/gossiper.h"
#include "groups/relay.h"
#include "protocol/closure.h"
#include "sim/cluster.h"

namespace moehub {
namespace {

constexpr GroupId kLost = kHomeGroup;
constexpr GroupId kStaying = 1;
constexpr NodeId kOperator = 8;
constexpr OwnerId kOwner = 1;
constexpr Micros kDeadline = 30 * kSecond;
constexpr Micros kRetention = 60 * kSecond;
// Well short of the retention, whatever the clocks say.
constexpr Micros kSurelyKeptFor = 45 * kSecond;
// The lost streams and their erasures have gone long before.
constexpr Micros kLongestReturn = 300 * kSecond;

class SwitchingBack final : private RelayListener {
 public:
  SwitchingBack(Workload& workload, uint64_t seed, bool verbose)
      : cluster_(workload, seed, {.groups = 2, .has_room_to_spare = true}, verbose) {
    cluster_.scenario.broken_machines = 0;
    Settings& settings = cluster_.scenario.config.settings;
    settings.deadline = kDeadline;
    settings.retention = kRetention;
    settings.key_groups = 1;
    cluster_.on_coordinator_start = cluster_.on_coordinator_crash = [](SimNode&) {};
    cluster_.observers.emplace_back([this](Address /*to*/, const Envelope& envelope) {
      envelope.handle<ClosureReply>([this](const ClosureReply& reply) {
        is_open_again_ |= reply.failure.empty() && reply.order.state == ClosureState::kOpen;
      });
    });
  }

  Verdict run() {
    push(file_with_standby(kStaying));
    for (SimNode& node : cluster_.nodes) cluster_.start(node);
    SimLane& lane = api_lane_of(cluster_.any_coordinator_of(kStaying));
    lane.add(relay_.emplace(table_of(cluster_.scenario.config, kStaying), lane, lane,
                            static_cast<RelayListener&>(*this), dice_.bits()));
    network_.run_for(2 * kNewsLife);
    make_streams_to_lose();
    lose_the_group();
    switch_back();
    return {cluster_.violations, cluster_.trace_hash()};
  }

 private:
  struct Key {
    uint64_t hash = 0;
    StreamId lost;
    Micros first_retry_at = kNever;
    std::optional<StreamId> stream;  // that it has had since the loss
  };
  struct Call {
    Key* retried = nullptr;
    Trip trip;
  };

  SimLane& api_lane_of(const SimNode& node) { return network_.lane(Address::of(node.id, kFirstApiLane)); }

  ClusterConfig file_with_standby(GroupId standby) const {
    ClusterConfig file = cluster_.scenario.config;
    file.group_table(standby).standby = true;
    return file;
  }

  void push(const ClusterConfig& file) {
    for (SimNode& node : cluster_.nodes) {
      if (file.find(node.id) == nullptr) continue;
      node.own_file = file;
      if (node.is_coordinator) cluster_.push_file_to(node);
    }
  }

  void order_closure(const ClosureOrder& order) {
    for (const SimNode* node : cluster_.coordinators)
      api_lane_of(*node).send(Address::of(node->id), ClosureQuery{0, order});
  }

  void call(StreamOrder order, Key* retried = nullptr) {
    std::visit([this](auto& one) { one.reader = ++readers_; }, order);
    Call& made = calls_[readers_] = {retried, Trip(std::move(order))};
    relay_->begin_round(made.trip);
  }

  Submit submit_of(const Key& key) {
    return {.id = relay_->place({key.hash, key.hash}, key.hash, 1),
            .request = {cluster_.workload.samples().front().generation, kOwner, 1, /*background=*/true,
                        Presentation{}.encode()},
            .idempotent = true,
            .key = {.digest = key.hash, .key_hash = key.hash, .unsalted_digest = key.hash}};
  }

  void delete_lost_stream(const Key& key) { call(Erase{.id = key.lost, .owner = kOwner}); }

  // In some runs all are deleted, so that only their keys are left.
  void make_streams_to_lose() {
    for (Key& key : keys_) {
      key.hash = dice_.bits();
      const Submit submit = submit_of(key);
      key.lost = submit.id;
      call(submit);
    }
    network_.run_for(2 * kNewsLife);
    const uint32_t one_deleted_in = dice_.pick({1, 4});
    for (const Key& key : keys_) {
      if (dice_.one_in(one_deleted_in)) delete_lost_stream(key);
    }
    network_.run_for(kNewsLife);
  }

  void lose_the_group() {
    cluster_.note("remove group {} with --lose-streams", kLost);
    ClusterConfig file = file_with_standby(kLost);
    push(file);
    network_.run_for(2 * kNewsLife);
    order_closure({1, ClosureState::kStopped});
    network_.run_for(kSecond);
    for (const SimNode* node : cluster_.neighbours) {
      network_.lane(Address::of(kOperator))
          .send(Address::of(node->id), AdminCommand{.action = AdminAction::kForgetGroup,
                                                    .node = std::to_string(kLost),
                                                    .accepts_undone_erasures = true});
    }
    network_.run_for(kSecond);
    std::erase_if(file.nodes, [](const NodeConfig& node) { return node.group == kLost; });
    push(file);
    network_.run_for(2 * kNewsLife);
    for (int seconds = dice_.between(1, 10); seconds > 0; --seconds) use_keys_for_a_second();
  }

  void empty_the_folders() {
    MOEHUB_PROBE("sim.lost_group_emptied");
    for (SimNode* node : cluster_.coordinators) cluster_.crash(*node);
    for (SimNode* node : cluster_.coordinators) {
      node->disk.contents.clear();
      cluster_.start(*node);
    }
  }

  void switch_back() {
    if (dice_.one_in(3)) empty_the_folders();
    push(file_with_standby(kLost));
    const Micros give_up_at = network_.now() + kLongestReturn;
    while (!is_open_again_) {
      if (network_.now() > give_up_at) return cluster_.violation("progress: a removed group never opened");
      order_closure({2, ClosureState::kOpen});
      use_keys_for_a_second();
    }
    cluster_.note("switch back to group {}", kLost);
    push(file_with_standby(kStaying));
    for (int seconds = 0; seconds < 40; ++seconds) {
      if (const Key& key = dice_.pick(keys_); is_live(key) && key.stream != key.lost) delete_lost_stream(key);
      use_keys_for_a_second();
    }
  }

  // Keys run again one by one, so that some are live and some unused whenever the group opens.
  void use_keys_for_a_second() {
    const auto unused = std::ranges::find(keys_, kNever, &Key::first_retry_at);
    if (unused != keys_.end() && dice_.one_in(8)) unused->first_retry_at = network_.now();
    for (Key& key : keys_) {
      if (is_in_use(key) && dice_.one_in(3)) call(submit_of(key), &key);
    }
    network_.run_for(kSecond);
  }

  bool is_in_use(const Key& key) const {
    return key.first_retry_at != kNever && network_.now() < key.first_retry_at + kSurelyKeptFor;
  }
  bool is_live(const Key& key) const { return key.stream && is_in_use(key); }

  void on_opened(Opened opened, Micros /*as_of*/) override {
    Key* key = calls_.at(opened.reader).retried;
    if (key == nullptr || !is_in_use(*key)) return;
    if (is_open_again_ && opened.id != key->lost) MOEHUB_PROBE("sim.key_joined_after_a_switch_back");
    if (const auto first = std::exchange(key->stream, opened.id); first && first != opened.id)
      cluster_.violation(
          fmt::format("keys: one key has {} and {}", first->to_string(), opened.id.to_string()));
  }

  void on_refused(const Refused& refused) override {
    const Key* key = calls_.at(refused.reader).retried;
    if (key == nullptr || !is_in_use(*key) || refused.why != Refusal::kNotFound) return;
    cluster_.violation(fmt::format("saved: the key of the lost {} got 404, though it {}",
                                   key->lost.to_string(), key->stream ? "has a live stream" : "is free"));
  }

  void on_moved(ReaderId /*reader*/, const StreamId& /*id*/) override {}
  void on_delivered(const Delivered& /*delivered*/, Micros /*as_of*/) override {}
  void on_ended(const Ended& /*ended*/, Micros /*as_of*/) override {}
  void on_erased(const EraseAnswer& /*answer*/) override {}

  SimCluster cluster_;
  Dice& dice_ = cluster_.dice;
  SimNetwork& network_ = cluster_.network;
  std::vector<Key> keys_{24};
  std::map<ReaderId, Call> calls_;
  std::optional<Relay> relay_;
  ReaderId readers_ = 0;
  bool is_open_again_ = false;
};

}  // namespace

Verdict simulate_switching_back(Workload& workload, uint64_t seed, bool verbose) {
  return SwitchingBack(workload, seed, verbose).run();
}

}  // namespace moehub
