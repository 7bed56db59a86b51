// An Idempotency-Key that is used again gives a second stream the id of the first, but maybe another prompt.

#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kWorker = EngineCluster::kFirstWorker;
constexpr NodeId kWorkers = 4;
constexpr uint32_t kPrompt = 1100;  // past two checkpoints

class OneIdWithTwoPrompts : public testing::Test {
 protected:
  // The first stream's hub dies, so nothing releases its rows.
  void SetUp() override {
    id_ = cluster_.start(generation_);
    ASSERT_TRUE(cluster_.run_to_token(5));
    cluster_.kill(EngineCluster::kHub);
    cluster_.network.run_for(100 * kMillisecond);
  }

  void expect_the_second_to_be_right() {
    generation_.prompt[kPrompt / 2] ^= 1;
    cluster_.start_as(id_, generation_, 0, EngineCluster::kOtherHub);
    cluster_.expect_reference_answers(EngineCluster::kOtherHub);
  }

  EngineCluster cluster_{EngineCluster::spans_layout(), kWorkers, 2};
  Generation generation_ = cluster_.random_generation(kPrompt, 200);
  StreamId id_;
};

TEST_F(OneIdWithTwoPrompts, ShareNoCache) { expect_the_second_to_be_right(); }

TEST_F(OneIdWithTwoPrompts, ShareNoCheckpointOfWorkersThatWereStopped) {
  for (NodeId worker = kWorker; worker < kWorker + kWorkers; ++worker) cluster_.kill(worker);
  cluster_.network.run_for(3600 * kSecond);
  for (NodeId worker = kWorker; worker < kWorker + kWorkers; ++worker) cluster_.boot(worker);
  cluster_.publish_roster();
  expect_the_second_to_be_right();
}

}  // namespace
}  // namespace moehub
