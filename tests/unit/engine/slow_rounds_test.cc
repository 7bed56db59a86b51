// Open bugs of the engine in step, which show once rows are as wide as a real model's and rounds are slow.
// Each has a page in journal/bugs.

#include <gtest/gtest-spi.h>

#include "engine_cluster.h"
#include "plan/planner.h"
#include "protocol/experts.h"

namespace moehub {
namespace {

constexpr NodeId kWorker = EngineCluster::kFirstWorker;

// As cheap as it can be with `full`'s hidden states and pieces.
ModelConfig wide_model() {
  ModelConfig model = *find_preset("tiny");
  model.layers = 2;
  model.full_attention_period = 1;
  model.hidden = 2560;
  model.experts = 64;
  model.vocabulary = 64;
  model.counts_as_large = true;
  return model;
}

// Its cache rows are nearly as large as `full`'s.
ModelConfig model_with_large_rows() {
  ModelConfig model = wide_model();
  model.layers = 16;
  model.hidden = 32;
  model.query_heads = model.kv_heads = 8;
  model.head_size = 64;
  return model;
}

class SlowRounds : public testing::Test {
 protected:
  void make(const ModelConfig& model, uint32_t workers) {
    Layout layout = make_layout({LayoutKind::kMixed, 1, workers}, model);
    layout.in_step = true;
    cluster_.emplace(layout, workers, 2, 1, model, Settings{.checkpoint_disk_mib = 0});
    cluster().let_draws_take(400 * kMillisecond / model.layers, /*are_timed=*/true);
    cluster().give_every_worker(0);
    cluster().network.on_send = [this](Address to, const Envelope& envelope) {
      envelope.handle<StepBatch>([this](const StepBatch& batch) {
        for (const Step& step : batch.steps) piece_rows_ += batch.decoding ? 0 : step.count;
      });
      if (envelope.kind == Locate::kKind) asked_.insert(to);
    };
  }

  void start(uint32_t streams, uint32_t prompt_length) {
    for (; streams > 0; --streams)
      ids_.push_back(cluster().start(cluster().random_generation(prompt_length, 1000)));
  }

  // Until each stream has one more token.
  double rounds_until_all_go_on() {
    std::map<StreamId, size_t> before;
    for (const StreamId& id : ids_) before[id] = cluster().control().made[id].size();
    const auto has_gone_on = [&](const StreamId& id) {
      return cluster().control().made[id].size() > before[id];
    };
    const Micros began = cluster().network.now();
    EXPECT_TRUE(
        cluster().network.run_until([&] { return std::ranges::all_of(ids_, has_gone_on); }, 600 * kSecond));
    return static_cast<double>(cluster().network.now() - began) / kRound;
  }

  void restart(NodeId worker) {
    cluster().kill(worker);
    cluster().boot(worker);
    cluster().publish_roster();
  }

  EngineCluster& cluster() { return *cluster_; }

  static constexpr Micros kRound = 500 * kMillisecond;
  uint64_t piece_rows_ = 0;
  std::set<Address> asked_;

 private:
  std::optional<EngineCluster> cluster_;
  std::vector<StreamId> ids_;
};

TEST_F(SlowRounds, ABurstOfShortPromptsFillsEveryWorker) {
  make(wide_model(), 15);
  start(160, 96);
  const double rounds = rounds_until_all_go_on();
  // A piece for each worker a round would take four.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(rounds, 8), "rounds");
}

TEST_F(SlowRounds, ReplaysAfterAnOutageFillEveryWorker) {
  make(wide_model(), 15);
  start(30, 380);
  rounds_until_all_go_on();
  for (NodeId worker = kWorker; worker < kWorker + 15; ++worker) cluster().kill(worker);
  for (NodeId worker = kWorker; worker < kWorker + 15; ++worker) cluster().boot(worker);
  cluster().publish_roster();
  const double rounds = rounds_until_all_go_on();
  // A piece for each worker a round would take three.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(rounds, 9), "rounds");
}

TEST_F(SlowRounds, MirrorsAreWholeAgainTwentyRoundsAfterARestart) {
  make(model_with_large_rows(), 3);
  start(60, 200);
  rounds_until_all_go_on();
  piece_rows_ = 0;
  for (NodeId worker = kWorker; worker < kWorker + 3; ++worker) {
    restart(worker);
    cluster().network.run_for(20 * kRound);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(piece_rows_, 0), "piece_rows_");
}

TEST_F(SlowRounds, NoStreamLeavesAWholeCacheOnAWorkerThatIsOnlySlow) {
  make(model_with_large_rows(), 3);
  start(60, 200);
  rounds_until_all_go_on();
  piece_rows_ = 0;
  for (NodeId slow = kWorker; slow < kWorker + 3; ++slow) {
    for (const Micros delay : {30 * kMillisecond, Micros{100}}) {
      for (const NodeId other : {EngineCluster::kHub, kWorker, kWorker + 1, kWorker + 2}) {
        if (other != slow) cluster().network.set_delay(slow, other, {delay, 0});
      }
      if (delay > kMillisecond) cluster().network.run_for(8 * kRound);
    }
  }
  rounds_until_all_go_on();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(piece_rows_, 0), "piece_rows_");
}

TEST_F(SlowRounds, AStreamThatMovesToItsMirrorAsksNoOtherWorker) {
  make(wide_model(), 15);
  start(1, 20);
  rounds_until_all_go_on();
  asked_.clear();
  for (NodeId worker = kWorker; asked_.empty() && worker < kWorker + 15; ++worker) {
    cluster().publish_roster(/*leaving=*/worker);
    cluster().network.run_for(4 * kRound);
  }
  ASSERT_FALSE(asked_.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(asked_.size(), 4), "asked_");
}

// The pass holds its streams' rows, which may have been erased long ago.
TEST_F(SlowRounds, AWorkerThatIsCutOffGivesItsPassUp) {
  make(model_with_large_rows(), 5);
  cluster().start_many(10, 4, 10);
  ASSERT_TRUE(cluster().run_to_token(2));
  cluster().network.run_for(kRound / 3);
  for (NodeId other = EngineCluster::kHub; other < kWorker + 5; ++other) {
    if (other != kWorker) cluster().network.cut(kWorker, other);
  }
  cluster().network.run_for(350 * kSecond);
  cluster().expect_reference_answers();
  size_t rows_sent = 0;
  cluster().network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<ExpertCall>([&](const ExpertCall& call) { rows_sent += call.choices.size(); });
  };
  cluster().network.heal();
  cluster().network.run_for(60 * kSecond);
  cluster().network.on_send = nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rows_sent, 0), "rows_sent");
}

}  // namespace
}  // namespace moehub
