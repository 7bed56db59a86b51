#include "engine/hub/even_runners.h"

#include <random>

#include <gtest/gtest.h>

namespace moehub {
namespace {

constexpr NodeId kRunners = 15;

// One hub's tracks, with mirrors round a ring.
struct Stage {
  Stage(const auto& draw_work, uint32_t first_runners_ns) {
    for (NodeId track = 0; track < 8 * kRunners; ++track) {
      const auto runner = [&](NodeId step) { return Address::of(1 + (track + step) % kRunners); };
      tracks.push_back({std::round(draw_work()), runner(0), {runner(1), runner(2)}});
      paces[runner(0)].work_ns = track % kRunners == 0 ? first_runners_ns : 1000;
    }
    count();
  }

  void count() {
    for (auto& [runner, pace] : paces) pace.work = 0;
    for (const TrackWork& track : tracks) paces[track.runner].work += track.work;
  }

  int even_out() {
    const std::vector<TrackWork> before = tracks;
    even_runners(tracks, paces, 0);
    int moves = 0;
    for (size_t index = 0; index < tracks.size(); ++index) {
      moves += tracks[index].runner != before[index].runner;
      std::ranges::replace(tracks[index].could_run, tracks[index].runner, before[index].runner);
    }
    count();
    return moves;
  }

  double latest_over_mean() const {
    double latest = 0;
    double all = 0;
    for (const auto& [runner, pace] : paces) {
      latest = std::max(latest, 1.0 * pace.work * pace.work_ns);
      all += 1.0 * pace.work * pace.work_ns;
    }
    return latest * kRunners / all;
  }

  std::vector<TrackWork> tracks;
  std::map<Address, RunnerPace> paces;
};

TEST(EvenRunners, UnevenContextsAreEvenedAndThenNothingMoves) {
  double before = 0;
  double after = 0;
  constexpr int kSeeds = 50;
  for (int seed = 0; seed < kSeeds; ++seed) {
    std::mt19937 random(seed);
    Stage stage([&] { return 10 + 30 * std::exponential_distribution()(random); }, 1000);
    before += stage.latest_over_mean() / kSeeds;
    for (int turn = 0; turn < 12; ++turn) stage.even_out();
    after += stage.latest_over_mean() / kSeeds;
    EXPECT_EQ(stage.even_out(), 0);
  }
  EXPECT_GT(before, 1.45);
  EXPECT_LT(after, 1.2);
}

TEST(EvenRunners, ASlowRunnerShedsTracksAndANearlyEqualOneNone) {
  Stage slow([] { return 10; }, 2000);
  slow.even_out();
  EXPECT_LT(slow.latest_over_mean(), 1.25);
  EXPECT_EQ(Stage([] { return 10; }, 1200).even_out(), 0);
}

}  // namespace
}  // namespace moehub
