// The engine's pure decisions.

#include <gmock/gmock.h>

#include "engine/executor.h"
#include "engine/hub/route_table.h"
#include "engine/hub/start_point.h"
#include "engine/runner/pass_choice.h"
#include "engine/tuning/model_tuning.h"
#include "engine/tuning/waits.h"
#include "model/presets.h"

namespace moehub {
namespace {

using testing::ElementsAre;

Tuning tuning_of(const char* preset) { return {*find_preset(preset), {LayoutKind::kSpans, {{0, 48}}, {}}}; }

std::optional<PassChoice> light_pass(const RunnerLoad& load) {
  return choose_pass(load, tuning_of("fernhollow"));
}

TEST(PassChoice, OnlyALongBatchIsSplitAmongTheThreads) {
  const auto choice = light_pass({.decoding = {70}, .threads = 7, .row_us = 50, .leading_rows = 63});
  EXPECT_EQ(choice->decoding_rows, 9);
  EXPECT_FALSE(choice->on_lane);
  EXPECT_EQ(light_pass({.decoding = {70}, .threads = 7, .row_us = 50, .leading_rows = 12})->decoding_rows,
            12);
}

TEST(PassChoice, DecodingJoinsAPromptOnTheThreadsOnlyIfItIsFarBehind) {
  RunnerLoad load{.decoding = {40, 1, true}, .threads = 2, .row_us = 50, .leading_rows = 9};
  EXPECT_TRUE(light_pass(load));
  load.pieces.passes = 1;
  EXPECT_FALSE(light_pass(load));
  load.decoding.ready_rows = 200;
  EXPECT_TRUE(light_pass(load));
}

TEST(PassChoice, AmongManyThreadsTheLaneTakesOnlyTheShortestPass) {
  EXPECT_TRUE(light_pass({.decoding = {1}, .threads = 7, .row_us = 30, .leading_rows = 1})->on_lane);
  EXPECT_FALSE(light_pass({.decoding = {1}, .threads = 7, .row_us = 900, .leading_rows = 1})->on_lane);
}

TEST(PassChoice, AmongFewThreadsTheLaneGoesFirstAndHandsOverABacklog) {
  RunnerLoad load{.decoding = {10}, .threads = 2, .row_us = 20, .leading_rows = 10};
  EXPECT_TRUE(light_pass(load)->on_lane);
  load.decoding = {40, 1, true};
  EXPECT_FALSE(light_pass(load));
  load.decoding = {60, 1, true};
  EXPECT_FALSE(light_pass(load)->on_lane);
  load.decoding = {220, 2, true};
  EXPECT_FALSE(light_pass(load));
  load.decoding = {280, 2, true};
  EXPECT_TRUE(light_pass(load));
}

TEST(PassChoice, AnIdleLaneHelpsFewThreadsWithABacklogOfPrompts) {
  EXPECT_FALSE(light_pass({.pieces = {512, 2}, .threads = 2})->on_lane);
  EXPECT_TRUE(light_pass({.pieces = {512, 3}, .threads = 2})->on_lane);
  EXPECT_FALSE(light_pass({.decoding = {0, 1, true}, .pieces = {512, 3}, .threads = 2}));
  EXPECT_FALSE(light_pass({.pieces = {512, 3}, .threads = 2, .piece_position = 20'000}));
}

TEST(PassChoice, LongPiecesRunSideBySideAndOnlyIdleThreadsHelp) {
  RunnerLoad load{.pieces = {128}, .threads = 2, .piece_position = 20'000};
  EXPECT_TRUE(light_pass(load)->welcomes_help);
  EXPECT_FALSE(light_pass(load)->takes_team);
  load.pieces.passes = 1;
  EXPECT_FALSE(light_pass(load)->welcomes_help);
  load.threads = 7;
  EXPECT_TRUE(light_pass(load)->welcomes_help);
  load.piece_position = 128;
  EXPECT_FALSE(light_pass(load)->welcomes_help);
}

TEST(PassChoice, HeavyPiecesBeyondTheFirstTakeOneThreadEach) {
  EXPECT_TRUE(choose_pass({.pieces = {512, 0}, .threads = 8}, tuning_of("medium"))->takes_team);
  EXPECT_FALSE(choose_pass({.pieces = {512, 1}, .threads = 8}, tuning_of("medium"))->takes_team);
  EXPECT_TRUE(choose_pass({.pieces = {512, 1}, .threads = 8, .piece_position = 4096}, tuning_of("medium"))
                  ->takes_team);
  EXPECT_FALSE(choose_pass({.pieces = {512, 5}, .threads = 8}, tuning_of("medium")));
}

TEST(PassChoice, HeavyRowsGatherWhileAPassRuns) {
  EXPECT_FALSE(choose_pass({.decoding = {40, 1}, .threads = 8}, tuning_of("medium")));
  const auto choice = choose_pass({.decoding = {40}, .threads = 8}, tuning_of("medium"));
  EXPECT_TRUE(choice->takes_team);
  EXPECT_GE(choice->decoding_rows, 40);
}

TEST(PassChoice, PromptsRideAlongOnlyWithRemoteHeavyExperts) {
  const RunnerLoad load{.decoding = {20}, .pieces = {500}, .threads = 8};
  EXPECT_EQ(choose_pass(load, tuning_of("medium"))->piece_rows, 0);
  Tuning with_shards = tuning_of("medium");
  with_shards.remote_experts = true;
  EXPECT_GT(choose_pass(load, with_shards)->piece_rows, 0);
}

struct IdleJob final : Job {
  bool run_slice() override { return false; }
};

TEST(JobQueue, BackgroundJobsGetTheirShareOfABusyThread) {
  for (const uint32_t share : {12, 33, 50}) {
    JobQueue queue;
    queue.set_background_share(share);
    IdleJob urgent;
    IdleJob background;
    background.is_urgent = false;
    queue.add(urgent);
    queue.add(background);
    Micros spent[2]{};
    for (int slice = 0; slice < 1000; ++slice) {
      Job* job = queue.take();
      const Micros took = job->is_urgent ? 700 : 160;
      spent[job->is_urgent] += took;
      queue.give_back(*job, took, false);
    }
    EXPECT_NEAR(100.0 * spent[0] / (spent[0] + spent[1]), share, 2);
  }
}

TEST(JobQueue, OneJobAtATimeHasTheTeam) {
  JobQueue queue;
  IdleJob jobs[3];
  jobs[0].takes_team = jobs[1].takes_team = true;
  for (Job& job : jobs) queue.add(job);
  EXPECT_EQ(queue.take(), &jobs[0]);
  EXPECT_EQ(queue.take(), &jobs[2]);
  EXPECT_EQ(queue.take(), nullptr);
  queue.give_back(jobs[0], 1, true);
  EXPECT_EQ(queue.take(), &jobs[1]);
}

TEST(Tracks, OnlyThoseOfALostHolderMove) {
  EXPECT_THAT(deal_tracks({2, 2, 2}), ElementsAre(0, 1, 2, 0, 1, 2));
  EXPECT_THAT(deal_tracks({3, 0, 3}), ElementsAre(0, 0, 2, 0, 2, 2));
}

TEST(StartPoint, AFewRowsAreRepeatedToGetTheWantedPrimaryButNoMore) {
  const Address old = Address::of(1);
  const Address wanted = Address::of(2);
  const auto start_with = [&](uint32_t mirrored) {
    return *find_start_point(
        {{old, {.earliest = 800, .length = 1000}}, {wanted, {.earliest = 700, .length = mirrored}}},
        {{wanted, {old}}}, 1000);
  };
  EXPECT_EQ(start_with(990).position, 990);
  EXPECT_EQ(start_with(990).route, (Route{{wanted, {old}}}));
  EXPECT_EQ(start_with(900).position, 1000);
  EXPECT_EQ(start_with(900).route, (Route{{old, {wanted}}}));
}

TEST(Waits, ALostBatchIsSentAgainBeforeItsReaderIsToldOfAStall) {
  const Micros stall_timeout = Settings().stall_timeout;
  for (const Micros wire_us : {Micros{100}, kSecond, 100 * kSecond})
    EXPECT_LT(2 * waits::until_lost(wire_us, 9, stall_timeout), stall_timeout);
}

}  // namespace
}  // namespace moehub
