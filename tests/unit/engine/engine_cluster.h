#pragma once

// The engine's actors on a simulated network, with the least control lane that can drive them.

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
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
#include "support/known_answers.h"
#include "support/sim_executor.h"
#include "support/sim_network.h"

namespace moehub {

// Keeps the tokens that its hub makes, and calls each one saved.
class FakeControl final : public Actor {
 public:
  explicit FakeControl(SimLane& lane) : lane_(lane) { lane.add(*this); }

  void on_message(const Envelope& envelope) override;
  Micros poll() override { return kNever; }

  std::map<StreamId, std::vector<TokenMade>> made;
  bool saves = true;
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
  // By the number of sure rows up to it, and the guessed tokens after those.
  using Checksums = std::map<std::tuple<StreamId, uint32_t, std::vector<Token>>, uint64_t>;

  HiddenWatcher(Checksums& checksums, size_t row_bytes) : checksums_(checksums), row_bytes_(row_bytes) {}

  void on_message(const Envelope& envelope) override;
  Micros poll() override { return kNever; }

 private:
  void note(const StreamId& id, uint32_t end, std::vector<Token> guessed, ByteView hidden);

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
                const ModelConfig& model = *find_preset("tiny"), const Settings& settings = {});

  void boot(NodeId id);

  // Before anything else. Arithmetic takes no time here, and nor would the steps of a runner that needs no
  // hub. Attention then takes as long. Only if jobs `are_timed` can workers measure that.
  void let_draws_take(Micros time, bool are_timed = false);

  // Before any stream starts. KnownAnswers then makes every guess.
  void script_guesses();

  // Before any stream starts.
  void give_every_worker(PartId part);

  void kill(NodeId id);

  void publish_roster(NodeId leaving = 0);

  // Before a stream is started again with other tokens.
  void forget_hidden_states() { checksums_.clear(); }
  Generation random_generation(uint32_t prompt_length, uint32_t max_tokens);

  StreamId start(const Generation& generation, OwnerId owner = 0, NodeId hub = kHub);

  // Whatever had that id before is forgotten here, but not by the workers.
  void start_as(const StreamId& id, const Generation& generation, OwnerId owner = 0, NodeId hub = kHub);

  // As a coordinator does: it starts, and counts among the streams, only once it has its room.
  StreamId request(const Generation& generation, NodeId hub = kHub, OwnerId owner = 0,
                   const std::string& salt = {});
  size_t started() const { return generations_.size(); }
  size_t unsaved() const { return unsaved_.size(); }

  void start_many(uint32_t count, uint32_t longest_prompt, uint32_t max_tokens);

  // Hands every stream to the other hub, less its last `unsaved` tokens.
  void take_over(uint32_t unsaved);

  [[nodiscard]] bool run_to_token(uint32_t count, NodeId hub = kHub);

  void expect_reference_answers(NodeId hub = kHub);

  void drop_buffers();

  FakeControl& control(NodeId hub = kHub) { return *nodes_.at(hub).control; }
  Holdings& holdings(NodeId node) { return *nodes_.at(node).holdings; }
  std::map<std::string, Bytes>& checkpoints(NodeId node) { return disks_[node].files; }
  SimExecutor& disk_thread(NodeId node) { return *nodes_.at(node).disk_executor; }
  const ModelConfig& config() const { return source_.config(); }

  SimNetwork network;
  std::map<StreamId, uint32_t> cached_tokens;  // of each request()
  std::set<NodeId> unlisted;                   // by the next roster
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
  void check_hidden_states(const StreamId& id, uint32_t prompt_length, const Answer& expected) const;
  void send_start(NodeId hub, const StartStream& start);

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
  std::unique_ptr<KnownAnswers> guesses_;
  Micros draw_time_ = 0;
  bool are_jobs_timed_ = false;
  uint64_t last_driver_ = 0;
};

}  // namespace moehub
