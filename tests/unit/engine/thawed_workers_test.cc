// Nearly all workers freeze, so their streams begin replays at the one that is left.

#include "engine_cluster.h"
#include "plan/planner.h"

namespace moehub {
namespace {

constexpr NodeId kFirst = EngineCluster::kFirstWorker;
constexpr uint32_t kWorkers = 8;
constexpr uint32_t kStreams = 24;
constexpr uint32_t kPrompt = 350;

// Whether the freeze is so long that the roster drops them.
using ThawedWorkers = testing::TestWithParam<bool>;

TEST_P(ThawedWorkers, GetTheirStreamsBackInsteadOfTheReplaysGoingOn) {
  ModelConfig model = *find_preset("tiny");
  model.vocabulary = 64;
  Layout layout = make_layout({LayoutKind::kMixed, 1, kWorkers}, model);
  layout.in_step = true;
  EngineCluster cluster(layout, kWorkers, 3, 1, model, {.speculation = Speculation::kOff});
  cluster.give_every_worker(0);
  SimNetwork& network = cluster.network;
  for (uint32_t stream = 0; stream < kStreams; ++stream)
    cluster.start(cluster.random_generation(kPrompt, 400));
  ASSERT_TRUE(cluster.run_to_token(4));

  for (NodeId worker = kFirst + 1; worker < kFirst + kWorkers; ++worker) network.pause(worker);
  network.run_for(kSecond / 2);
  if (GetParam()) {
    for (NodeId worker = kFirst + 1; worker < kFirst + kWorkers; ++worker) cluster.unlisted.insert(worker);
    cluster.publish_roster();
    network.run_for(kSecond);
  }
  // A replay's layers now take longer than the hub needs to notice the thaw.
  network.set_delay({2 * kMillisecond});
  uint32_t replayed_rows = 0;
  network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<BatchDone>([&](const BatchDone& done) {
      for (const Step& step : done.steps) replayed_rows += step.count - 1;
    });
  };
  for (NodeId worker = kFirst + 1; worker < kFirst + kWorkers; ++worker) network.resume(worker);
  cluster.unlisted.clear();
  cluster.publish_roster();
  cluster.expect_reference_answers();
  EXPECT_GE(cluster.control().report.replays, kStreams / 3);
  EXPECT_LT(replayed_rows, 2 * kPrompt);
}

INSTANTIATE_TEST_SUITE_P(Engine, ThawedWorkers, testing::Bool());

}  // namespace
}  // namespace moehub
