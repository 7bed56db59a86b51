#pragma once

// The engine's actors on a simulated network, with the least control lane that can drive them.

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <vector>

#include <gtest/gtest.h>

#include "base/answer_layout.h"
#include "engine/actors.h"
#include "model/answer.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "protocol/driving.h"
#include "protocol/roster.h"
#include "protocol/steps.h"
#include "support/sim_executor.h"
#include "support/sim_network.h"

namespace moehub {

// Keeps the tokens that its hub makes, and calls each one saved.
class FakeControl final : public Actor {
 public:
  explicit FakeControl(SimLane& lane) : lane_(lane) { lane.add(*this); }

  void on_message(const Envelope& envelope) override {
    envelope.handle<TokensMade>([&](const TokensMade& batch) {
      TokensSaved saved;
      for (const TokenMade& token : batch.tokens) {
        made[token.id].push_back(token);
        Micros& last = last_token_at_.try_emplace(token.id, lane_.now()).first->second;
        longest_pause = std::max(longest_pause, lane_.now() - std::exchange(last, lane_.now()));
        saved.streams.push_back({token.id, token.index + 1});
      }
      lane_.send(envelope.from, saved);
    });
    envelope.handle<Superseded>([&](const Superseded&) { ++superseded; });
    envelope.handle<RoomFound>(on_room_found);
    envelope.handle<HubReport>([&](const HubReport& latest) { report = latest; });
  }
  Micros poll() override { return kNever; }

  std::map<StreamId, std::vector<TokenMade>> made;
  Micros longest_pause = 0;
  int superseded = 0;
  HubReport report;
  std::function<void(const RoomFound&)> on_room_found = [](const RoomFound&) {};

 private:
  SimLane& lane_;
  std::map<StreamId, Micros> last_token_at_;
};

// Beside a hub, it notes each hidden state that comes back, since a wrong one seldom changes the next token.
class HiddenWatcher final : public Actor {
 public:
  using Checksums = std::map<std::pair<StreamId, uint32_t>, uint64_t>;  // by the number of rows before it

  HiddenWatcher(Checksums& checksums, size_t row_bytes) : checksums_(checksums), row_bytes_(row_bytes) {}

  void on_message(const Envelope& envelope) override {
    envelope.handle<BatchDone>([&](const BatchDone& done) {
      for (size_t index = 0; const Step& step : done.steps) {
        const size_t size = done.hidden.size() / done.steps.size();
        note(step.id, step.position + step.count, done.hidden.subspan(index++ * size, size).last(row_bytes_));
      }
    });
  }
  Micros poll() override { return kNever; }

 private:
  void note(const StreamId& id, uint32_t end, ByteView hidden) {
    const uint64_t checksum = hidden_checksum(hidden);
    EXPECT_EQ(checksums_.try_emplace({id, end}, checksum).first->second, checksum);
  }

  Checksums& checksums_;
  size_t row_bytes_;
};

class EngineCluster {
 public:
  static constexpr NodeId kHub = 1;
  static constexpr NodeId kOtherHub = 2;
  static constexpr NodeId kFirstWorker = 10;

  static Layout spans_layout() { return {LayoutKind::kSpans, {{0, 3}, {3, 5}}, {}}; }
  static Layout per_layer_layout() { return {LayoutKind::kPerLayer, {{0, 8}}, shards()}; }
  static Layout mixed_layout() { return {LayoutKind::kMixed, {{0, 3}, {3, 5}}, shards()}; }

  // The copies of each part in turn are dealt round the workers.
  EngineCluster(Layout layout, uint32_t workers, uint32_t copies, uint64_t seed = 1,
                const ModelConfig& model = *find_preset("tiny"), const Settings& settings = {})
      : network(seed), source_(model), layout_(std::move(layout)), random_(seed), settings_(settings) {
    const bool spans_on_hubs = layout_.kind == LayoutKind::kPerLayer;
    for (PartId part = 0; part < layout_.part_count(); ++part) {
      weights_.push_back(*load_part(source_, layout_, part));
      for (uint32_t copy = 0; copy < copies && !(spans_on_hubs && part == 0); ++copy) {
        parts_of_[kFirstWorker + (part * copies + copy) % workers].push_back(part);
      }
    }
    for (const NodeId hub : {kHub, kOtherHub})
      parts_of_[hub] = spans_on_hubs ? std::vector<PartId>{0} : std::vector<PartId>{};
    for (const auto& [node, parts] : parts_of_) boot(node);
    publish_roster();
  }

  void boot(NodeId id) {
    Node& node = nodes_[id] = Node{std::make_unique<Holdings>(layout_)};
    node.holdings->cache_capacity_bytes = 1 << 30;
    for (const PartId part : parts_of_[id]) node.holdings->parts[part].weights = weights_[part];
    const bool is_hub = id < kFirstWorker;
    SimLane& lane = network.lane(Address::of(id, is_hub ? kFirstHubLane : kControlLane));
    // With two threads the lane computes too, and with three it does not.
    if (!is_hub && id % 2 == 1)
      node.executor = std::make_unique<SimExecutor>(network, lane, 2 + id / 2 % 2, 100);
    if (!is_hub) node.disk_executor = std::make_unique<SimExecutor>(network, lane, 1, kMillisecond);
    const EngineMachine machine{nullptr, node.executor.get(), is_hub ? nullptr : &disks_[id],
                                node.disk_executor.get()};
    auto delays = std::make_unique<LinkDelays>(lane, lane);
    const EngineContext context{source_.config(), layout_, settings_, lane, lane,
                                *delays,          machine, random_()};
    if (!is_hub || layout_.kind == LayoutKind::kPerLayer)
      node.actors.push_back(make_span_runner(context, *node.holdings));
    node.actors.push_back(is_hub ? make_hub(context, head_, nullptr)
                                 : make_expert_server(context, *node.holdings));
    if (!is_hub) node.actors.push_back(make_head_server(context, *node.holdings));
    if (is_hub) node.actors.push_back(std::make_unique<HiddenWatcher>(checksums_, hidden_bytes(config())));
    node.actors.push_back(std::move(delays));
    for (const auto& actor : node.actors) lane.add(*actor);
    if (is_hub) node.control = std::make_unique<FakeControl>(network.lane(Address::of(id)));
  }

  // Before any stream starts.
  void give_every_worker(PartId part) {
    for (auto& [id, parts] : parts_of_) {
      if (id < kFirstWorker || holdings(id).holds(part)) continue;
      parts.insert(std::ranges::lower_bound(parts, part), part);
      holdings(id).parts[part].weights = weights_[part];
    }
    publish_roster();
  }

  void kill(NodeId id) {
    network.crash(id);
    nodes_.erase(id);
    publish_roster();
  }

  void publish_roster(NodeId leaving = 0) {
    Roster roster;
    for (const auto& [id, node] : nodes_) {
      Holder& holder = roster.holders.emplace_back(Holder{id, id});
      (id == leaving ? holder.leaving : holder.parts) = parts_of_[id];
    }
    for (const auto& [id, node] : nodes_) {
      network.lane(Address::of(id))
          .send(Address::of(id, node.control ? kFirstHubLane : kControlLane), roster);
    }
  }

  Generation random_generation(uint32_t prompt_length, uint32_t max_tokens) {
    Generation generation{.sampling = {.seed = random_()}, .max_tokens = max_tokens, .ignore_eos = true};
    for (uint32_t i = 0; i < prompt_length; ++i)
      generation.prompt.push_back(random_() % source_.config().vocabulary);
    return generation;
  }

  StreamId start(const Generation& generation, OwnerId owner = 0, NodeId hub = kHub) {
    const StreamId id{random_(), random_()};
    start_as(id, generation, owner, hub);
    return id;
  }

  // Whatever had that id before is forgotten here, but not by the workers.
  void start_as(const StreamId& id, const Generation& generation, OwnerId owner = 0, NodeId hub = kHub) {
    std::erase_if(checksums_, [&](const auto& entry) { return entry.first.first == id; });
    generations_[id] = generation;
    send_start(hub, {id, ++last_driver_, owner, generation, {}, true});
  }

  // As a coordinator does: it starts, and counts among the streams, only once it has its room.
  StreamId request(const Generation& generation, NodeId hub = kHub, OwnerId owner = 0,
                   const std::string& salt = {}) {
    const StreamId id{random_(), random_()};
    unsaved_[id] = {.id = id, .owner = owner, .generation = generation, .fresh = true, .cache_salt = salt};
    control(hub).on_room_found = [this, hub](const RoomFound& found) {
      const auto waiting = unsaved_.extract(found.id);
      if (!waiting || !found.fits) return;
      StartStream& start = waiting.mapped();
      while_saving(start);
      generations_[found.id] = start.generation;
      start.driver = ++last_driver_;
      start.cached_tokens = cached_tokens[found.id] = found.cached_tokens;
      if (saving_takes == 0) return send_start(hub, start);
      network.after(saving_takes, [this, hub, start] { send_start(hub, start); });
    };
    network.lane(Address::of(hub))
        .send(Address::of(hub, kFirstHubLane), FindRoom{id, generation, ++last_driver_, false, owner, salt});
    return id;
  }
  size_t started() const { return generations_.size(); }
  size_t unsaved() const { return unsaved_.size(); }

  void start_many(uint32_t count, uint32_t longest_prompt, uint32_t max_tokens) {
    for (uint32_t i = 0; i < count; ++i) start(random_generation(1 + random_() % longest_prompt, max_tokens));
  }

  // Hands every stream to the other hub, less its last `unsaved` tokens.
  void take_over(uint32_t unsaved) {
    for (auto [id, made] : control().made) {
      made.resize(made.size() - unsaved);
      StartStream start{id, ++last_driver_, 0, generations_[id]};
      for (const TokenMade& token : made) start.tokens.push_back(token.token);
      control(kOtherHub).made[id] = made;
      send_start(kOtherHub, start);
    }
  }

  [[nodiscard]] bool run_to_token(uint32_t count, NodeId hub = kHub) {
    const auto reached = [&](const auto& stream) {
      const Generation& generation = stream.second;
      const auto all =
          AnswerLayout(generation).words_before(generation.prompt.size() + generation.max_tokens);
      return control(hub).made[stream.first].size() >= std::min<uint64_t>(count, all);
    };
    return network.run_until([&] { return std::ranges::all_of(generations_, reached); }, 60 * kSecond);
  }

  void expect_reference_answers(NodeId hub = kHub) {
    ASSERT_TRUE(run_to_token(UINT32_MAX, hub));
    for (const auto& [id, generation] : generations_) {
      const Answer expected = *reference_answer(reference_, nullptr, generation);
      Answer made;
      for (const TokenMade& token : control(hub).made[id]) {
        EXPECT_EQ(token.index, made.words.size());
        made.words.push_back(token.token);
      }
      for (size_t index = 0; index < expected.tokens.size(); ++index)
        made.checksums.push_back(checksums_[{id, generation.prompt.size() + index}]);
      EXPECT_EQ(made.words, expected.words);
      EXPECT_EQ(made.checksums, expected.checksums);
      EXPECT_EQ(control(hub).made[id].back().finish, expected.finish);
    }
    network.run_for(kSecond);
  }

  void drop_buffers() {
    for (auto& [id, node] : nodes_) {
      for (const auto& actor : node.actors) actor->drop_buffers();
    }
  }

  FakeControl& control(NodeId hub = kHub) { return *nodes_.at(hub).control; }
  Holdings& holdings(NodeId node) { return *nodes_.at(node).holdings; }
  std::map<std::string, Bytes>& checkpoints(NodeId node) { return disks_[node].files; }
  SimExecutor& disk_thread(NodeId node) { return *nodes_.at(node).disk_executor; }
  const ModelConfig& config() const { return source_.config(); }

  SimNetwork network;
  std::map<StreamId, uint32_t> cached_tokens;  // of each request()
  Micros saving_takes = 0;
  std::function<void(StartStream&)> while_saving = [](StartStream&) {};

 private:
  struct Node {
    std::unique_ptr<Holdings> holdings;
    std::vector<std::unique_ptr<Actor>> actors;
    std::unique_ptr<FakeControl> control;
    std::unique_ptr<SimExecutor> executor;
    std::unique_ptr<SimExecutor> disk_executor;
  };

  static std::vector<Shard> shards() { return {{0, 5, 0, 16}, {5, 3, 0, 5}, {5, 3, 5, 11}}; }
  void send_start(NodeId hub, const StartStream& start) {
    network.lane(Address::of(hub)).send(Address::of(hub, kFirstHubLane), start);
  }

  SyntheticWeights source_;
  ReferenceModel reference_{source_};
  Layout layout_;
  HeadWeights head_ = *HeadWeights::load(source_, layout_.splits_head);
  std::mt19937_64 random_;
  Settings settings_;
  std::map<NodeId, MemoryCheckpointDisk> disks_;
  std::vector<std::shared_ptr<const PartWeights>> weights_;
  std::map<NodeId, std::vector<PartId>> parts_of_;
  std::map<NodeId, Node> nodes_;
  std::map<StreamId, Generation> generations_;
  std::map<StreamId, StartStream> unsaved_;
  HiddenWatcher::Checksums checksums_;
  uint64_t last_driver_ = 0;
};

}  // namespace moehub
