// Every worker stops for a moment now and then, as on shared hosts.

#include <gtest/gtest-spi.h>

#include "base/quantile.h"
#include "engine_cluster.h"
#include "plan/planner.h"

namespace moehub {
namespace {

constexpr uint32_t kWorkers = 7;
constexpr Micros kHiccup = 20 * kMillisecond;

void hiccup_now_and_then(SimNetwork& network, NodeId worker, Micros mean_run) {
  const double run = std::exponential_distribution(1.0 / mean_run)(network.random());
  network.after(std::lround(run), [&network, worker, mean_run] {
    network.pause(worker);
    network.after(kHiccup, [&network, worker, mean_run] {
      network.resume(worker);
      hiccup_now_and_then(network, worker, mean_run);
    });
  });
}

std::vector<Micros> gaps_in(SimNetwork& network, Micros duration) {
  std::vector<Micros> gaps;
  std::map<StreamId, Micros> last;
  network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<TokensMade>([&](const TokensMade& made) {
      for (const TokenMade& token : made.tokens) {
        if (const Micros before = std::exchange(last[token.id], network.now()))
          gaps.push_back(network.now() - before);
      }
    });
  };
  network.run_for(duration);
  network.on_send = nullptr;
  return gaps;
}

// In times the healthy median.
struct Gaps {
  double median = 0;
  double p99 = 0;
};

Gaps gaps_with_a_hiccup_in_one_layer_of_a_hundred(uint64_t seed) {
  ModelConfig model = *find_preset("tiny");
  model.layers = 48;
  model.vocabulary = 64;
  Layout layout = make_layout({LayoutKind::kMixed, 1, kWorkers}, model);
  layout.in_step = true;
  EngineCluster cluster(layout, kWorkers, 3, seed, model, {.speculation = Speculation::kOff});
  cluster.give_every_worker(0);
  cluster.network.set_delay({900, 100});
  cluster.start_many(2 * kWorkers, 4, 2000);
  cluster.network.run_for(kSecond);
  const double healthy = quantile(gaps_in(cluster.network, kSecond), 0.5);
  for (NodeId worker = 0; worker < kWorkers; ++worker)
    hiccup_now_and_then(cluster.network, EngineCluster::kFirstWorker + worker, 100 * healthy / model.layers);
  const std::vector<Micros> gaps = gaps_in(cluster.network, 20 * kSecond);
  return {quantile(gaps, 0.5) / healthy, quantile(gaps, 0.99) / healthy};
}

using Hiccups = testing::TestWithParam<uint64_t>;

TEST_P(Hiccups, InOneLayerOfAHundredCostNoMoreThanWaitingThemOut) {
  const Gaps gaps = gaps_with_a_hiccup_in_one_layer_of_a_hundred(GetParam());
  EXPECT_LT(gaps.median, 2);
  EXPECT_LT(gaps.p99, 4);
}

TEST(Hiccups, InOneLayerOfAHundredCostLessThanWaitingThemOut) {
  double worst = 0;
  for (const uint64_t seed : {1, 2, 3})
    worst = std::max(worst, gaps_with_a_hiccup_in_one_layer_of_a_hundred(seed).median);
  // See journal/bugs/hiccups-of-all-workers-add-up.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(worst, 1.6), "worst");
}

INSTANTIATE_TEST_SUITE_P(Seeds, Hiccups, testing::Values(1, 2, 3));

}  // namespace
}  // namespace moehub
