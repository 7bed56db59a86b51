// Runners that share a prompt, on a simulated network.

#include "protocol/crews.h"

#include <ranges>

#include <gtest/gtest-spi.h>

#include "engine/tuning/waits.h"
#include "engine_cluster.h"
#include "plan/planner.h"
#include "protocol/experts.h"

namespace moehub {
namespace {

constexpr uint32_t kWorkers = 6;

ModelConfig small_model(uint32_t layers = 8) {
  ModelConfig model = *find_preset("tiny");
  model.layers = layers;
  model.kv_heads = 2;
  model.full_attention_period = 2;
  model.vocabulary = 64;
  return model;
}

// Every worker is a runner, and each has streams that are decoding.
class CrewCluster : public EngineCluster {
 public:
  explicit CrewCluster(uint64_t seed = 1, uint32_t answer = 30, const ModelConfig& model = small_model(),
                       Micros delay = 150, Micros attention_takes = 0)
      : EngineCluster(one_stage(model), kWorkers, 2, seed, model) {
    if (attention_takes > 0) let_draws_take(attention_takes, /*are_timed=*/true);
    give_every_worker(0);
    network.set_delay({delay, 100});
    network.on_send = [this](Address to, const Envelope& envelope) {
      envelope.handle<SlicePlan>([&](const SlicePlan& plan) { plans[plan.slice] = plan; });
      given_up += envelope.kind == SliceGivenUp::kKind;
      on_send(to, envelope);
    };
    start_many(2 * kWorkers, 2, answer);
    EXPECT_TRUE(run_to_token(2));
  }

  bool run_to_plan(size_t count) {
    return network.run_until([&] { return plans.size() >= count; }, 60 * kSecond);
  }
  Micros time_to_first_token(uint32_t prompt_length) {
    const Micros began = network.now();
    const StreamId id = start(random_generation(prompt_length, 1));
    EXPECT_TRUE(network.run_until([&] { return !control().made[id].empty(); }, 60 * kSecond));
    return network.now() - began;
  }
  // Only two workers have the prefix.
  Generation prompt_with_kept_prefix(uint32_t length, uint32_t prefix_length) {
    const auto set_room = [this](uint64_t bytes) {
      for (NodeId worker = 2; worker < kWorkers; ++worker)
        holdings(kFirstWorker + worker).cache_capacity_bytes = bytes;
    };
    Generation generation = random_generation(length, 1);
    Generation prefix = generation;
    prefix.prompt.resize(prefix_length);
    set_room(0);
    start(prefix);
    EXPECT_TRUE(run_to_token(2));
    set_room(1 << 30);
    plans.clear();
    return generation;
  }
  uint64_t leased_bytes() {
    uint64_t bytes = 0;
    for (NodeId worker = 0; worker < kWorkers; ++worker)
      bytes += holdings(kFirstWorker + worker).cache_leased_bytes;
    return bytes;
  }
  uint32_t shared_rows() const {
    uint32_t rows = 0;
    for (const auto& [id, plan] : plans) {
      for (const SlicePart& part : plan.parts) rows += part.rows;
    }
    return rows;
  }

  std::map<uint64_t, SlicePlan> plans;
  uint32_t given_up = 0;
  std::function<void(Address, const Envelope&)> on_send = [](Address, const Envelope&) {};

  static Layout one_stage(const ModelConfig& model) {
    Layout layout = make_layout({LayoutKind::kMixed, 1, 3}, model);
    layout.in_step = true;
    return layout;
  }
};

TEST(Crews, APromptIsSpreadOverTheRunnersAndLeavesNoLeaseBehind) {
  CrewCluster cluster;
  cluster.start(cluster.random_generation(500, 3));
  cluster.expect_reference_answers();
  EXPECT_EQ(cluster.shared_rows(), 500);
  EXPECT_EQ(cluster.given_up, 0);
  for (const auto& [id, plan] : cluster.plans) {
    for (const SlicePart& part : plan.parts) EXPECT_LE(part.rows, 24);
  }
  EXPECT_EQ(cluster.leased_bytes(), 0);
}

TEST(Crews, AShortTailTakesNoRoundOfItsOwn) {
  CrewCluster cluster;
  cluster.start(cluster.random_generation(2 * prompt_rows_in_a_pass(cluster.config()) + 4, 1));
  cluster.expect_reference_answers();
  EXPECT_LT(cluster.plans.rbegin()->second.position, 2 * prompt_rows_in_a_pass(cluster.config()));
  EXPECT_EQ(cluster.shared_rows(), 2 * prompt_rows_in_a_pass(cluster.config()) + 4);
}

TEST(Crews, AidesTakeAPieceWithItsTailAsOneSliceOverSlowLinks) {
  CrewCluster cluster(1, 30, small_model(), 3 * kMillisecond);
  const uint32_t length = Tuning(cluster.config(), CrewCluster::one_stage(cluster.config())).longest_piece();
  cluster.start(cluster.random_generation(length, 1));
  cluster.expect_reference_answers();
  EXPECT_EQ(cluster.plans.size(), 1);
  EXPECT_EQ(cluster.shared_rows(), length);
  EXPECT_EQ(cluster.given_up, 0);
}

// With so many experts for each chosen one, a piece with its tail is longer than a cache's rings can take.
ModelConfig model_with_long_pieces() {
  ModelConfig model = small_model(2);
  model.experts = 64;
  model.counts_as_large = true;
  return model;
}

TEST(Crews, APromptOfAnyLengthIsAnsweredOverLinksOfAnyDelay) {
  std::mt19937 random(1);
  for (const ModelConfig& model : {small_model(2), model_with_long_pieces()}) {
    const Tuning tuning(model, CrewCluster::one_stage(model));
    for (const Micros delay : {Micros{150}, 3 * kMillisecond, 20 * kMillisecond}) {
      for (const uint32_t limit : {tuning.pass_prompt_rows, ring_slack(model), tuning.longest_piece()}) {
        for (const uint32_t length : {limit, limit + 1, limit + tuning.pass_prompt_rows}) {
          SCOPED_TRACE(testing::Message() << length << " tokens, " << delay << " us");
          CrewCluster cluster(random(), 4, model, delay);
          for (uint32_t prompts = 1 + random() % 8; prompts > 0; --prompts)
            cluster.start(cluster.random_generation(length, 1));
          cluster.expect_reference_answers();
        }
      }
    }
  }
}

TEST(Crews, AnAideRefusesASliceThatItsRingsCannotTake) {
  CrewCluster cluster(1, 4, model_with_long_pieces());
  const uint32_t slack = ring_slack(cluster.config());
  const Address aide = Address::of(EngineCluster::kFirstWorker);
  SimLane& lead = cluster.network.lane(Address::of(99));
  Mailbox mail(lead);
  cluster.expect_reference_answers();
  const Step step{{1}, 0, {2, 1}, 0, slack + 2, 8 * kBlockRows, Outline{.names = {{1, 1}, {2, 2}}}};
  lead.send(aide, AskForAid{step, {lead.self(), {aide}}});
  const Bytes hidden((slack + 1) * hidden_bytes(cluster.config()));
  lead.send(aide, SlicePlan{1, step.name(), 0, {{aide, slack + 1}, {lead.self(), 1}}, hidden});
  cluster.network.run_for(10 * kMillisecond);
  EXPECT_EQ(mail.count<SliceGivenUp>(), 1);
}

// An earlier lead died while it was catching this mirror up, and the new one has come just as far.
TEST(Crews, AnAideThatLacksItsWindowsTakesNoSlice) {
  CrewCluster cluster;
  const ModelConfig& model = cluster.config();
  const Address aide = Address::of(EngineCluster::kFirstWorker);
  SimLane& lead = cluster.network.lane(Address::of(99));
  Mailbox mail(lead);
  cluster.expect_reference_answers();
  for (uint32_t length = kBlockRows; length < kBlockRows + model.window; length += model.window - 2) {
    const Step step{
        {length}, 0, {2, 1}, length, 8, 8 * kBlockRows, Outline{.names = {{1, 1}, {2, 2}, {3, 3}}}};
    for (const RowBlock block : {RowBlock{0, kBlockRows, false}, RowBlock{kBlockRows, length, true}}) {
      const Bytes rows((block.to - block.from) *
                       SpanShape(model, 0, model.layers).row_bytes(block.with_window_layers));
      const MirrorEntry entry{.name = step.name(),
                              .stamp = {1, 1},
                              .capacity = step.capacity,
                              .block = block,
                              .bytes = static_cast<uint32_t>(rows.size()),
                              .outline = step.outline};
      lead.send(aide, MirrorRows{{entry}, rows, Bytes{seal(rows).parity}});
    }
    lead.send(aide, AskForAid{step, {lead.self(), {aide}}});
    lead.send(
        aide,
        SlicePlan{
            length, step.name(), length, {{aide, 4}, {lead.self(), 4}}, Bytes(4 * hidden_bytes(model))});
    lead.send(aide, Dismissal{step.name()});
    cluster.network.run_for(10 * kMillisecond);
    EXPECT_EQ(mail.count<MirrorLength>(), 0) << "it has taken all the rows";
    EXPECT_EQ(mail.count<SliceGivenUp>(), 1);
    EXPECT_EQ(mail.count<SliceRows>(), 0);
    mail.clear();
  }
}

TEST(Crews, MirrorsInTheCrewAreSentNothingTwiceAndCanTakeOver) {
  CrewCluster cluster;
  const StreamId id = cluster.start(cluster.random_generation(500, 8));
  cluster.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<MirrorRows>([&](const MirrorRows& rows) {
      for (const MirrorEntry& entry : rows.entries)
        EXPECT_TRUE(entry.name.stream != id || entry.block.from >= 500);
    });
  };
  ASSERT_TRUE(cluster.run_to_token(3));
  cluster.network.on_send = nullptr;
  cluster.kill(cluster.plans.begin()->second.parts.back().runner.node());
  cluster.expect_reference_answers();
  EXPECT_EQ(cluster.control().report.replays, 0);
}

TEST(Crews, AidesThatLackAPrefixAreSentIt) {
  CrewCluster cluster(1, 60);
  cluster.start(cluster.prompt_with_kept_prefix(900, 300));
  cluster.expect_reference_answers();
  EXPECT_EQ(cluster.shared_rows(), 900 - 256);
  EXPECT_TRUE(
      std::ranges::any_of(cluster.plans, [](auto& it) { return it.second.parts.size() == kWorkers; }));
}

TEST(Crews, ALongPrefixIsNotSentForTheSakeOfAFewRows) {
  CrewCluster cluster(1, 200);
  const Generation generation = cluster.prompt_with_kept_prefix(1100, 1025);
  std::set<Address> receivers;
  const StreamId id = cluster.start(generation);
  cluster.on_send = [&](Address to, const Envelope& envelope) {
    envelope.handle<MirrorRows>([&](const MirrorRows& rows) {
      if (std::ranges::any_of(rows.entries, [&](auto& it) { return it.name.stream == id; }))
        receivers.insert(to);
    });
  };
  cluster.expect_reference_answers();
  EXPECT_LE(receivers.size(), 2);
}

TEST(Crews, ASecondPromptTakesAidesFromTheFirst) {
  CrewCluster cluster(1, 60);
  cluster.start(cluster.random_generation(2000, 1));
  ASSERT_TRUE(cluster.run_to_plan(1));
  ASSERT_EQ(cluster.plans.begin()->second.parts.size(), kWorkers);
  const StreamId second = cluster.start(cluster.random_generation(800, 1));
  cluster.expect_reference_answers();
  EXPECT_TRUE(std::ranges::any_of(cluster.plans, [&](auto& it) {
    return it.second.name.stream == second && it.second.parts.size() == 3;
  }));
}

TEST(Crews, ALeadWhoseAidesCannotReachEachOtherTriesEverLessOften) {
  CrewCluster cluster(1, 60);
  cluster.start(cluster.random_generation(2000, 1));
  ASSERT_TRUE(cluster.run_to_plan(1));
  const std::vector<SlicePart> parts = cluster.plans.begin()->second.parts;
  cluster.network.cut_one_way(parts[0].runner.node(), parts[1].runner.node());
  cluster.expect_reference_answers();
  EXPECT_GT(cluster.given_up, 0);
  EXPECT_LT(cluster.plans.size(), 8);
}

TEST(Crews, ARunnerWithALongContextIsRelievedOfOtherStreams) {
  CrewCluster cluster(1, 150);
  const StreamId id = cluster.start(cluster.random_generation(1500, 100));
  ASSERT_TRUE(cluster.run_to_token(90));
  std::map<StreamId, Address> runner_of;
  cluster.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<BatchDone>([&](const BatchDone& batch) {
      for (const Step& step : batch.steps) runner_of[step.id] = envelope.from;
    });
  };
  ASSERT_TRUE(cluster.run_to_token(93));
  cluster.network.on_send = nullptr;
  ASSERT_EQ(runner_of.size(), cluster.started());
  EXPECT_EQ(std::ranges::count(runner_of | std::views::values, runner_of[id]), 1);
  cluster.expect_reference_answers();
  EXPECT_EQ(cluster.control().report.replays, 0);
}

TEST(Crews, ShortPromptsAndStreamsKeepTheirPaceWhileALongPromptIsRead) {
  CrewCluster cluster(1, 120, small_model(), 150, 200);
  ASSERT_TRUE(cluster.run_to_token(4));
  const Micros began = cluster.network.now();
  ASSERT_TRUE(cluster.run_to_token(14));
  const Micros round = (cluster.network.now() - began) / 10;
  const Micros first_token = cluster.time_to_first_token(50);
  cluster.control().longest_pause = 0;
  const StreamId id = cluster.start(cluster.random_generation(4000, 2));
  for (uint32_t sent = 0; sent < 4 * kWorkers; ++sent)
    EXPECT_LT(cluster.time_to_first_token(50), 3 * first_token) << sent;
  ASSERT_TRUE(cluster.control().made[id].empty()) << "all of them have passed it";
  EXPECT_GT(std::ranges::count_if(cluster.plans, [&](auto& it) { return it.second.name.stream == id; }),
            2 * kWorkers);
  ASSERT_TRUE(cluster.run_to_token(120));
  EXPECT_LT(cluster.control().longest_pause, 5 * round);
  cluster.expect_reference_answers();
}

TEST(Crews, ShortPromptsDoNotTakeALongOnesCrew) {
  CrewCluster cluster(1, 2000, small_model(), 150, 200);
  ASSERT_TRUE(cluster.run_to_token(4));
  const Micros alone = cluster.time_to_first_token(4000);
  const Micros began = cluster.network.now();
  const StreamId id = cluster.start(cluster.random_generation(4000, 1));
  while (cluster.control().made[id].empty()) cluster.time_to_first_token(50);
  // See journal/bugs/short-prompts-take-a-long-ones-crew.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(cluster.network.now() - began, 1.5 * alone), "alone");
}

TEST(Crews, RandomFaultsChangeNoTokenAndLeaveNoLease) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    CrewCluster cluster(seed, 60);
    cluster.network.set_delay({100, 1500});
    std::mt19937 random(seed);
    Generation generation;
    for (int fault = 0; fault < 24; ++fault) {
      if (fault % 8 == 0) generation = cluster.random_generation(700, 3);
      if (fault % 4 == 0) cluster.start(generation);
      generation.prompt[random() % 700] = 1;
      cluster.network.run_for(random() % (40 * kMillisecond));
      const NodeId worker = EngineCluster::kFirstWorker + random() % kWorkers;
      const NodeId other = EngineCluster::kFirstWorker +
                           (worker + 1 + random() % (kWorkers - 1) - EngineCluster::kFirstWorker) % kWorkers;
      const uint32_t kind = random() % 6;
      if (kind == 0) cluster.kill(worker);
      if (kind == 1) cluster.network.pause(worker);
      if (kind == 2) cluster.network.cut_one_way(worker, other);
      if (kind == 3) cluster.network.reset_links(worker, other);
      if (kind == 4) cluster.drop_buffers();
      if (kind == 5) cluster.publish_roster(worker);
      cluster.network.run_for(random() % (30 * kMillisecond));
      if (kind == 0) cluster.boot(worker);
      cluster.network.resume(worker);
      cluster.network.heal();
      cluster.publish_roster();
    }
    cluster.expect_reference_answers();
    cluster.network.run_for(waits::kCacheIdle + waits::kSeatLife);
    EXPECT_EQ(cluster.leased_bytes(), 0) << seed;
  }
}

TEST(Crews, NoPauseExceedsThreeRoundsWhicheverOfACrewStopsAndWhen) {
  constexpr int kMoments = 12;
  for (int trial = 0; trial < 2 * kMoments; ++trial) {
    CrewCluster cluster(trial, 14, small_model(48), 3 * kMillisecond);
    ASSERT_TRUE(cluster.run_to_token(4));
    const Micros began = cluster.network.now();
    ASSERT_TRUE(cluster.run_to_token(5));
    const Micros round = cluster.network.now() - began;
    cluster.start(cluster.random_generation(250, 2));
    ASSERT_TRUE(cluster.run_to_plan(1));
    const std::vector<SlicePart> parts = cluster.plans.begin()->second.parts;
    cluster.network.run_for(round * (trial / 2) / (kMoments - 1));
    const NodeId victim = parts[trial / 2 % parts.size()].runner.node();
    trial % 2 == 0 ? cluster.network.pause(victim) : cluster.kill(victim);
    ASSERT_TRUE(cluster.run_to_token(10));
    if (trial % 2 == 0) cluster.network.resume(victim);
    cluster.expect_reference_answers();
    EXPECT_LT(cluster.control().longest_pause, 3 * round) << trial;
  }
}

}  // namespace
}  // namespace moehub
