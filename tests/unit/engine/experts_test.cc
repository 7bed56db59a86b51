#include <bit>
#include <numeric>
#include <random>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/experts/cost_meter.h"
#include "engine/experts/lockstep.h"
#include "engine/experts/owners.h"
#include "engine/experts/pace_meter.h"
#include "engine/experts/rendezvous.h"
#include "model/presets.h"
#include "plan/planner.h"
#include "support/sim_network.h"

namespace moehub {
namespace {

using testing::Each;
using testing::Le;

constexpr uint32_t kServers = 15;
constexpr ExpertCosts kOnlyReads{1000, 0};
constexpr ExpertCosts kMostlyRows{5000, 1000};

// 128 experts in 15 shards, each on `copies` neighbours but never on `dead`.
struct Ring {
  uint32_t copies = 2;
  std::vector<ServerLoad> servers = std::vector<ServerLoad>(kServers, {kOnlyReads});
  std::vector<double> rows = std::vector<double>(128, 19);
  uint32_t dead = kServers;
  std::vector<OwnerSet> owners;

  // Of each server, in microseconds.
  std::vector<double> ends() {
    std::vector<std::vector<uint32_t>> holders(kServers);
    for (uint32_t shard = 0; shard < kServers; ++shard) {
      for (uint32_t copy = 0; copy < copies; ++copy) holders[shard].push_back((shard + copy) % kServers);
      std::erase(holders[shard], dead);
    }
    std::vector<ExpertDemand> experts;
    experts.reserve(rows.size());
    for (const double count : rows)
      experts.push_back({count, holders[experts.size() * kServers / rows.size()]});
    owners = share_experts(experts, servers);
    std::vector<double> ends;
    ends.reserve(kServers);
    for (const ServerLoad& server : servers) ends.push_back(server.late_ns / 1000.0);
    for (size_t expert = 0; expert < rows.size(); ++expert) {
      EXPECT_NE(owners[expert], 0);
      for (uint32_t slot = 0; const uint32_t server : experts[expert].holders) {
        if ((owners[expert] >> slot++ & 1) != 0)
          ends[server] += servers[server].costs.ns(1, rows[expert] / std::popcount(owners[expert])) / 1000;
      }
    }
    return ends;
  }

  double latest_over_mean() {
    const std::vector<double> all = ends();
    return std::ranges::max(all) * kServers / std::reduce(all.begin(), all.end());
  }
};

TEST(Owners, ADeadWorkersExpertsArePassedAllTheWayRound) {
  EXPECT_THAT(Ring{}.ends(), Each(Le(9)));
  EXPECT_THAT(Ring{.dead = 3}.ends(), Each(Le(10)));
}

TEST(Owners, AWorkerAtHalfSpeedReadsHalfAsMany) {
  Ring ring{3};
  ring.servers[5].costs.read_ns *= 2;
  EXPECT_EQ(ring.ends()[5], 2 * 4);
  EXPECT_THAT(ring.ends(), Each(Le(9)));
}

TEST(Owners, UnevenRowsAndALateWorkerAreEvenedOut) {
  std::minstd_rand random(1);
  for (const uint32_t copies : {2, 3}) {
    constexpr int kLayers = 100;
    double total = 0;
    for (int layer = 0; layer < kLayers; ++layer) {
      Ring ring{copies, {kServers, {kMostlyRows}}};
      for (double& rows : ring.rows) rows = std::gamma_distribution(1.7, 11.0)(random);
      ring.servers[layer % kServers].late_ns = 100'000;
      total += ring.latest_over_mean();
    }
    EXPECT_LT(total / kLayers, copies == 2 ? 1.06 : 1.03) << copies;
  }
}

TEST(Owners, OnlyAnExpertThatIsTooHotForOneHolderIsShared) {
  Ring ring{3, {kServers, {kMostlyRows}}};
  ring.rows[40] = 500;
  EXPECT_LT(ring.latest_over_mean(), 1.1);
  for (size_t expert = 0; expert < 128; ++expert)
    EXPECT_EQ(std::popcount(ring.owners[expert]), expert == 40 ? 3 : 1);
}

TEST(CostMeter, TellsReadsFromRowsAndFollowsALastingChangeButNotAFreeze) {
  std::minstd_rand random(1);
  CostMeter meter;
  const auto work = [&](int jobs, Micros slowness) {
    for (int job = 0; job < jobs; ++job) {
      const uint32_t reads = 5 + random() % 8;
      const uint32_t rows = 130 + random() % 60;
      meter.add_job(reads, rows, slowness * (60 * reads + 15 * rows + random() % 100 - 50));
    }
    return meter.costs();
  };
  EXPECT_NEAR(work(300, 1).read_ns, 60'000, 6000);
  EXPECT_NEAR(work(1, 100).row_ns, 15'000, 1500);
  EXPECT_NEAR(work(64, 2).ns(8, 160), 2 * (8 * 60'000 + 160 * 15'000), 300'000);
}

TEST(PaceMeter, ARunnersPaceDoesNotDependOnTheSizeOfItsPasses) {
  const ModelConfig model = *find_preset("full");
  for (const uint32_t rows : {2, 27, 256}) {
    PaceMeter meter;
    while (meter.expert_ns() == 0) meter.add_pass(model, rows, 10, 10 * 200 * layer_work(model, rows));
    EXPECT_NEAR(meter.expert_ns(), 200'000, 100) << rows;
  }
}

TEST(Ticks, StreamsCatchUpALittleAndOtherPassesWaitForTheNextRound) {
  const Span span{10, 6};
  constexpr Tick kLayer = kMostMicroBatches;
  EXPECT_EQ(tick_of(span, 10, 0, kNoTick, false), kLayer);
  const Tick front = tick_of(span, 13, 0, 600, false);
  for (uint32_t batch = 0; batch < kMostMicroBatches; ++batch) {
    for (const Tick seen : {front, front + 1}) {
      EXPECT_EQ(tick_of(span, 14, batch, seen, false), front + batch + kLayer);
      EXPECT_EQ(tick_of(span, 12, batch, seen, false), front + batch - kLayer);
      EXPECT_EQ(tick_of(span, 11, batch, seen, false), front + batch + 4 * kLayer);
      EXPECT_EQ(tick_of(span, 11, batch, seen, true), front + batch - 2 * kLayer);
      EXPECT_EQ(tick_of(span, 10, batch, seen, true), front + batch + 3 * kLayer);
    }
  }
  EXPECT_EQ(tick_of({4, 1}, 4, 0, 77 * kLayer, true), 78 * kLayer);
}

class RendezvousTest : public testing::Test {
 protected:
  static constexpr Micros kAsk = 1000;
  const Address late_ = Address::of(2);
  SimNetwork network_;
  Mailbox late_runner_{network_.lane(late_)};
  Rendezvous rendezvous_{0, {0, 6}, kAsk, network_.lane(Address::of(1))};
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
  EXPECT_EQ(late_runner_.count<AskNextCalls>(), 2);
}

TEST_F(RendezvousTest, AServerThatIsSeldomCalledIsNoMorePatient) {
  for (Tick layer = 10; layer <= 1000; layer += 10) rendezvous_.hold(layer * kMostMicroBatches, layer * kAsk);
  rendezvous_.on_promise(late_, 1001 * kMostMicroBatches, 1000 * kAsk);
  EXPECT_EQ(rendezvous_.hold(1001 * kMostMicroBatches, 1001 * kAsk), 1003 * kAsk);
}

}  // namespace
}  // namespace moehub
