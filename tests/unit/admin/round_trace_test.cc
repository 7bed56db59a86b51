#include "admin/round_trace.h"

#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace moehub {
namespace {

using testing::ContainsRegex;

enum class Trouble : uint8_t { kLate, kMoreRows, kSlow };

struct Layers {
  size_t workers = 0;
  uint8_t layers = 0;
  uint8_t micro_batches = 0;
  uint32_t jobs = 0;  // in which a worker does one layer
  size_t straggler = 0;
  Trouble trouble = Trouble::kLate;
};

constexpr Micros kTurnUs = 2000;
constexpr size_t kRounds = 6;

// Each worker takes 600 us for 30 rows, but for the straggler, which ends 300 us after the others. Each one's
// recording begins somewhere in the first round.
std::vector<WorkerTrace> traces_of(const Layers& run, std::mt19937& random) {
  std::vector<WorkerTrace> traces(run.workers);
  const size_t turns_in_a_round = size_t{run.layers} * run.micro_batches;
  for (size_t worker = 0; worker < run.workers; ++worker) {
    traces[worker].name = fmt::format("w{}", worker);
    const auto has = [&](Trouble trouble) { return worker == run.straggler && run.trouble == trouble; };
    const uint32_t job_us = (has(Trouble::kMoreRows) || has(Trouble::kSlow) ? 900 : 600) / run.jobs;
    for (size_t turn = random() % 2; turn < kRounds * turns_in_a_round; ++turn) {
      const Micros began = kTurnUs * (turn + 1) + random() % 20 + (has(Trouble::kLate) ? 300 : 0);
      for (uint32_t job = 0; job < run.jobs; ++job) {
        traces[worker].events.push_back(
            {.began = began + Micros{job} * job_us,
             .length_us = job_us,
             .rows = static_cast<uint16_t>((has(Trouble::kMoreRows) ? 45 : 30) / run.jobs),
             .layer = static_cast<uint8_t>(turn / run.micro_batches % run.layers),
             .micro_batch = static_cast<uint8_t>(turn % run.micro_batches),
             .zone = Zone::kExperts});
      }
    }
  }
  return traces;
}

TEST(RoundTrace, NamesAPlantedStragglerAndItsCause) {
  constexpr const char* kCauses[] = {"it began late", "it had more rows", "it was slower"};
  for (uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Layers run{.workers = 3 + random() % 14,
               .layers = static_cast<uint8_t>(4 + random() % 12),
               .micro_batches = static_cast<uint8_t>(1 + random() % 2),
               .jobs = random() % 2 == 0 ? 1U : 3U,
               .trouble = static_cast<Trouble>(random() % 3)};
    run.straggler = random() % run.workers;
    const std::vector<WorkerTrace> traces = traces_of(run, random);
    const Phase phase = find_phase(traces, Zone::kExperts).value();
    EXPECT_NEAR(phase.round_us, kTurnUs * run.layers * run.micro_batches, 20);
    EXPECT_NEAR(phase.layers, kRounds * run.layers * run.micro_batches, 1);
    EXPECT_NEAR(phase.median_work_us, 600, 1);
    EXPECT_NEAR(phase.tail_us, 300, 30);
    EXPECT_GT(phase.stragglers.at(0).share_of_layers, 0.95);
    EXPECT_THAT(describe_trace(traces),
                ContainsRegex(fmt::format("Why\nw{} [^\n]*{}\n", run.straggler,
                                          kCauses[static_cast<size_t>(run.trouble)])));
    EXPECT_FALSE(find_phase(traces, Zone::kAttention));
  }
}

TEST(RoundTrace, GivesEachZonesShareWithItsExtremes) {
  std::vector<WorkerTrace> traces{{"w0"}, {"w1"}};
  traces[0].totals[static_cast<size_t>(Zone::kExperts)] = 10;
  traces[0].totals[static_cast<size_t>(Zone::kBetweenRounds)] = 90;
  traces[1].totals[static_cast<size_t>(Zone::kExperts)] = 300;
  traces[1].totals[static_cast<size_t>(Zone::kBetweenRounds)] = 700;
  EXPECT_THAT(describe_trace(traces), ContainsRegex(R"(experts +20.0% +- +10.0% \(w0\) +30.0% \(w1\))"));
}

}  // namespace
}  // namespace moehub
