#include <numeric>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/experts/owners.h"
#include "engine/experts/pace_meter.h"
#include "engine/experts/rendezvous.h"
#include "model/presets.h"
#include "support/sim_network.h"

namespace moehub {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Le;

// 128 experts in 15 shards, each on `copies` neighbours but never on `dead`.
std::vector<uint32_t> reads_on_a_ring(uint32_t copies, const std::vector<uint32_t>& paces,
                                      uint32_t dead = 15) {
  std::vector<HeldShard> shards;
  for (uint32_t index = 0; index < 15; ++index) {
    HeldShard& shard = shards.emplace_back(HeldShard{8U + (index < 8)});
    for (uint32_t copy = 0; copy < copies; ++copy) shard.holders.push_back((index + copy) % 15);
    std::erase(shard.holders, dead);
  }
  std::vector<uint32_t> reads(15);
  const auto counts = share_experts(shards, paces);
  for (size_t index = 0; index < shards.size(); ++index) {
    EXPECT_EQ(std::reduce(counts[index].begin(), counts[index].end()), shards[index].experts);
    for (size_t slot = 0; slot < counts[index].size(); ++slot)
      reads[shards[index].holders[slot]] += counts[index][slot];
  }
  return reads;
}

TEST(Owners, ADeadWorkersExpertsArePassedAllTheWayRound) {
  const std::vector<uint32_t> alike(15, kUsualPace);
  EXPECT_THAT(reads_on_a_ring(2, alike), Each(Le(9)));
  EXPECT_THAT(reads_on_a_ring(2, alike, 3), Each(Le(10)));
}

TEST(Owners, AWorkerAtHalfSpeedReadsHalfAsMany) {
  std::vector<uint32_t> paces(15, kUsualPace);
  paces[5] *= 2;
  const std::vector<uint32_t> reads = reads_on_a_ring(3, paces);
  EXPECT_EQ(reads[5], 4);
  EXPECT_THAT(reads, Each(Le(9)));
}

TEST(Owners, SmallDifferencesAndUnknownTimesCountAsUsual) {
  EXPECT_THAT(paces_of(std::vector<uint32_t>{900, 1000, 1100, 2000, 0, 90'000, 950}),
              ElementsAre(100, 100, 100, 200, 100, 600, 100));
}

TEST(PaceMeter, FollowsALastingChangeButNotNoise) {
  PaceMeter meter;
  const auto work = [&](int jobs, Micros each) {
    for (int job = 0; job < jobs; ++job) meter.add_job(std::vector<uint32_t>{30, 0}, each);
    return meter.expert_ns();
  };
  EXPECT_EQ(work(48, 2000), 1'000'000);
  EXPECT_EQ(work(48, 2150), 1'000'000);
  EXPECT_NEAR(work(96, 4000), 2'000'000, 250'000);
}

TEST(PaceMeter, ARunnersPaceDoesNotDependOnTheSizeOfItsPasses) {
  const ModelConfig model = *find_preset("full");
  for (const uint32_t rows : {2, 27, 256}) {
    PaceMeter meter;
    while (meter.expert_ns() == 0) meter.add_pass(model, rows, 10, 10 * 200 * layer_work(model, rows));
    EXPECT_NEAR(meter.expert_ns(), 200'000, 100) << rows;
  }
}

TEST(Ticks, APassCatchesUpALittleAndOtherwiseWaitsForTheNextRound) {
  const Span span{10, 6};
  EXPECT_EQ(tick_of(span, 10, kNoTick), 1);
  const Tick front = tick_of(span, 13, 600);
  EXPECT_EQ(tick_of(span, 14, front), front + 1);
  EXPECT_EQ(tick_of(span, 12, front), front - 1);
  EXPECT_EQ(tick_of(span, 10, front), front + 3);
  EXPECT_EQ(tick_of({4, 1}, 4, 77), 78);
}

class RendezvousTest : public testing::Test {
 protected:
  static constexpr Micros kAsk = 1000;
  const Address late_ = Address::of(2);
  SimNetwork network_;
  Mailbox late_runner_{network_.lane(late_)};
  Rendezvous rendezvous_{{0, 6}, kAsk, network_.lane(Address::of(1))};
};

TEST_F(RendezvousTest, HoldsATickUntilEveryRunnerHasCalled) {
  rendezvous_.on_promise(late_, 5, 0);
  EXPECT_EQ(rendezvous_.hold(4, 10), 10);
  EXPECT_GT(rendezvous_.hold(5, 20), 20);
  EXPECT_EQ(rendezvous_.hold(kNoTick, 25), 25);
  rendezvous_.on_promise(late_, 6, 30);
  EXPECT_EQ(rendezvous_.hold(5, 30), 30);
}

TEST_F(RendezvousTest, WaitsForARunnerThatAnswersButNotForASilentOne) {
  rendezvous_.on_promise(late_, 5, 0);
  EXPECT_EQ(rendezvous_.hold(5, 0), kAsk);
  EXPECT_EQ(rendezvous_.hold(5, kAsk), 2 * kAsk);
  rendezvous_.on_promise(late_, 5, kAsk + 100);
  EXPECT_EQ(rendezvous_.hold(5, 2 * kAsk + 100), 3 * kAsk + 100);
  EXPECT_EQ(rendezvous_.hold(5, 3 * kAsk + 100), 3 * kAsk + 100);
  network_.run_for(kSecond);
  EXPECT_EQ(late_runner_.count<ExpertReply>(), 2);
}

}  // namespace
}  // namespace moehub
