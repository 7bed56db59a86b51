#include "plan/planner.h"

#include <map>
#include <random>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/head_share.h"
#include "model/presets.h"
#include "model/span_cache.h"
#include "plan/cost_model.h"
#include "plan/pools.h"
#include "support/cluster_configs.h"

namespace moehub {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::HasSubstr;

ModelConfig preset(const char* name) { return find_preset(name).value(); }

// Checks every limit, and returns the number of machines that hold each part.
std::vector<size_t> checked_copies(const std::vector<PartNeed>& needs, const std::vector<WorkerSeat>& seats) {
  std::vector<std::set<uint32_t>> machines(needs.size());
  for (const WorkerSeat& seat : seats) {
    uint64_t bytes = 0;
    uint32_t experts = 0;
    for (const PartId part : seat.parts) {
      bytes += needs[part].bytes();
      experts += needs[part].experts;
      machines[part].insert(seat.machine);
    }
    EXPECT_LE(bytes, seat.memory);
    EXPECT_LE(experts, seat.max_experts);
  }
  std::vector<size_t> copies;
  for (PartId part = 0; part < needs.size(); ++part) {
    if (needs[part].max_copies > 0) copies.push_back(machines[part].size());
  }
  return copies;
}

struct Planned {
  Planned(ClusterConfig cluster, const ModelConfig& model)
      : config(std::move(cluster)),
        layout(settle_layout(config, model).value()),
        seats(place_group(config, 0, model, layout).value()),
        copies(checked_copies(part_needs(config, 0, model, layout), seats)),
        token_us(predict(config, model, layout, seats, 400).token_us) {}

  ClusterConfig config;
  Layout layout;
  std::vector<WorkerSeat> seats;
  std::vector<size_t> copies;
  double token_us;
};

ClusterConfig with(ClusterConfig config, const std::vector<std::string>& overrides) {
  EXPECT_TRUE(apply_overrides(config, overrides));
  return config;
}

TEST(Planner, FernhollowIsFiveSpansOfThreeCopies) {
  const Planned plan(cluster_of(15, {10, 48}), preset("fernhollow"));
  EXPECT_THAT(plan.layout.spans,
              ElementsAre(Span{0, 10}, Span{10, 10}, Span{20, 10}, Span{30, 9}, Span{39, 9}));
  EXPECT_THAT(plan.copies, Each(3));
  EXPECT_EQ(plan.config.cut, (Cut{LayoutKind::kSpans, 5, 0}));
  EXPECT_EQ(plan.config.settings.hub_lanes, 2);
}

TEST(Planner, PerLayerInterleavesWholeLayers) {
  const Planned plan(with(cluster_of(15, {10, 48}), {"layout=per-layer"}), preset("fernhollow"));
  EXPECT_EQ(plan.layout.shards.size(), 48);
  EXPECT_THAT(plan.copies, Each(Ge(3)));
  EXPECT_EQ(plan.config.settings.hub_lanes, 4);
  for (const WorkerSeat& seat : plan.seats) EXPECT_GE(layers_of(plan.layout, seat.parts).size(), 7);
}

ClusterConfig sixteen_machines() {
  return with(cluster_of(15), {"workers.memory=28GiB", "workers.threads=8", "coordinators.memory=9GiB",
                               "coordinators.threads=8"});
}

TEST(Planner, LargeExpertsGoInOneStageUnlessLinksAreSlow) {
  EXPECT_EQ(Planned(sixteen_machines(), preset("full")).config.cut, (Cut{LayoutKind::kMixed, 1, 30}));
  EXPECT_EQ(Planned(with(sixteen_machines(), {"workers.memory=56GiB"}), preset("full")).config.cut,
            (Cut{LayoutKind::kMixed, 1, 15}));
  EXPECT_EQ(Planned(with(sixteen_machines(), {"network_mbit_s=100"}), preset("full")).layout.kind,
            LayoutKind::kSpans);
  const ClusterConfig cloud =
      with(sixteen_machines(), {"core_multiply_adds_per_us=180000", "network_round_trip_us=2200",
                                "network_spread_us=1100", "network_mbit_s=1450"});
  EXPECT_EQ(Planned(with(cloud, {"planned_streams=2"}), preset("full")).config.cut,
            (Cut{LayoutKind::kSpans, 5, 0}));
}

// There `spans` has the shorter mean gap at a light load, but every prompt holds its streams up.
TEST(Planner, TheJobInSlowMotionGoesInOneStage) {
  const ClusterConfig wire = with(cluster_of(15), {"workers.threads=2", "rtt_ms=2.4", "planned_context=800"});
  const ModelConfig scale = find_preset("scale", 0, 4).value();
  const Cut one_stage{LayoutKind::kMixed, 1, 15};
  EXPECT_EQ(Planned(wire, scale).config.cut, one_stage);
  EXPECT_EQ(
      Planned(with(wire, {"core_multiply_adds_per_us=64000", "core_bytes_per_us=4000"}), scale).config.cut,
      one_stage);
}

NodeConfig& draw_hardware(NodeConfig& worker, std::mt19937& random) {
  worker.threads = 1 << random() % 8;
  worker.speed = 50 + random() % 100;
  worker.memory = uint64_t{64} << 30;
  return worker;
}

ClusterConfig draw_unequal_servers(std::mt19937& random) {
  ClusterConfig config = cluster_of(4 + random() % 12);
  for (NodeConfig& node : config.nodes) draw_hardware(node, random);
  config.rtt_ms = random() % 20 / 10.0;
  config.settings.network_mbit_s = 1000 << random() % 8;
  config.settings.planned_streams = 1 << random() % 10;
  return config;
}

ModelConfig eight_large_layers() {
  ModelConfig model = preset("full");
  model.layers = 8;
  return model;
}

TEST(Planner, TheOrderOfTheWorkersChangesNothing) {
  const ModelConfig model = eight_large_layers();
  for (uint32_t seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    ClusterConfig config = draw_unequal_servers(random);
    const Planned listed(config, model);
    std::ranges::shuffle(config.nodes, random);
    const Planned shuffled(config, model);
    EXPECT_EQ(shuffled.config.cut, listed.config.cut) << seed;
    EXPECT_DOUBLE_EQ(shuffled.token_us, listed.token_us) << seed;
  }
}

TEST(Planner, AnotherWorkerNeverLowersTheRate) {
  const ModelConfig model = eight_large_layers();
  const auto token_us = [&](const ClusterConfig& config) {
    const Planned plan(config, model);
    return predict(plan.config, model, plan.layout, plan.seats, config.settings.planned_streams).token_us;
  };
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    ClusterConfig config = draw_unequal_servers(random);
    config.cut = {static_cast<LayoutKind>(random() % 3), static_cast<uint32_t>(1 + random() % 2), 4};
    const double before = token_us(config);
    draw_hardware(add_node(config, "another", Role::kWorker), random);
    EXPECT_LE(token_us(config), before * (1 + 1e-9)) << seed;
  }
}

TEST(Planner, AnotherWorkerNeverLowersTheRateOfSmallTeams) {
  const ModelConfig model = eight_large_layers();
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    ClusterConfig config = cluster_of(2 + random() % 4);
    for (NodeConfig& node : config.nodes) draw_hardware(node, random);
    config.cut = {LayoutKind::kMixed, 3, 4};
    const double before = Planned(config, model).token_us;
    draw_hardware(add_node(config, "another", Role::kWorker), random);
    EXPECT_LE(Planned(config, model).token_us, before * (1 + 1e-9)) << seed;
  }
}

TEST(Planner, BetterHardwareNeverLowersTheRate) {
  const ModelConfig model = eight_large_layers();
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    ClusterConfig config = draw_unequal_servers(random);
    config.cut = {static_cast<LayoutKind>(random() % 3), static_cast<uint32_t>(1 + random() % 2), 4};
    const Planned plan(config, model);
    const auto token_us = [&] {
      return predict(config, model, plan.layout, plan.seats, config.settings.planned_streams).token_us;
    };
    const std::vector<uint32_t*> rates{
        &config.nodes[random() % config.nodes.size()].threads, &config.settings.core_bytes_per_us,
        &config.settings.core_multiply_adds_per_us, &config.settings.network_mbit_s};
    for (uint32_t* rate : rates) {
      const double before = token_us();
      *rate *= 2;
      EXPECT_LE(token_us(), before * (1 + 1e-9)) << seed;
    }
  }
}

// Such machines made 217 tokens/s in `spans`, and 90 in one stage.
TEST(Planner, AnEvenGapIsNotWorthMostOfTheRate) {
  const ClusterConfig cloud =
      with(sixteen_machines(), {"core_multiply_adds_per_us=180000", "network_round_trip_us=2200",
                                "network_spread_us=1100", "network_mbit_s=1450"});
  for (const char* streams : {"planned_streams=8", "planned_streams=16", "planned_streams=32"})
    EXPECT_EQ(Planned(with(cloud, {streams}), preset("full")).layout.kind, LayoutKind::kSpans) << streams;
  EXPECT_EQ(Planned(cloud, preset("full")).layout.spans.size(), 1);
}

TEST(Planner, LargeExpertsGoPerLayerOnlyIfNothingElseFits) {
  const ModelConfig model = eight_large_layers();
  for (const uint32_t workers : {1, 2, 4}) {
    for (const char* streams : {"planned_streams=2", "planned_streams=32", "planned_streams=400"}) {
      const Planned plan(with(cluster_of(workers), {"workers.memory=64GiB", streams}), model);
      EXPECT_NE(plan.layout.kind, LayoutKind::kPerLayer) << workers << streams;
      EXPECT_TRUE(workers > 1 || plan.config.cut == (Cut{LayoutKind::kSpans, 1, 0})) << streams;
    }
  }
  const ClusterConfig no_room_for_caches =
      with(cluster_of(2), {"workers.memory=20GiB", "coordinators.memory=64GiB", "planned_streams=4000"});
  EXPECT_EQ(Planned(no_room_for_caches, model).layout.kind, LayoutKind::kPerLayer);
}

// Releases may choose differently, so only a written cut is safe from an upgrade.
TEST(Planner, ANodeKeepsAWrittenCutThatItWouldNotChoose) {
  ClusterConfig written = with(sixteen_machines(), {"layout=spans", "spans=7"});
  EXPECT_EQ(settle_pool(written, preset("full")).value().spans.size(), 7);
}

TEST(Planner, EachWorkerOfAStageRunsItsSpanAndHoldsAFairShareOfEachLayer) {
  for (const uint32_t stages : {1, 3, 5}) {
    const Planned plan(with(sixteen_machines(), {"layout=mixed", "spans=" + std::to_string(stages)}),
                       preset("full"));
    for (const WorkerSeat& seat : plan.seats) {
      std::map<uint32_t, uint32_t> shards_in_layer;
      for (const PartId part : std::span(seat.parts).subspan(1)) {
        ASSERT_FALSE(plan.layout.is_span(part));
        EXPECT_EQ(plan.layout.span_of(plan.layout.shard(part).first_layer), seat.parts.front());
        ++shards_in_layer[plan.layout.shard(part).first_layer];
      }
      EXPECT_EQ(shards_in_layer.size(), plan.layout.spans[seat.parts.front()].layer_count);
      EXPECT_THAT(shards_in_layer, Each(testing::Pair(testing::_, Ge(2)))) << stages;
    }
  }
}

TEST(Planner, WithTwoCopiesFourWorkersCanStandInForEach) {
  const Planned plan(with(sixteen_machines(), {"workers.max_expert_share=14/100"}), preset("full"));
  for (const std::vector<PartId>& shards : shards_by_layer(plan.layout)) {
    for (const WorkerSeat& seat : plan.seats) {
      const auto shares_a_shard = [&](const WorkerSeat& other) {
        return other.node != seat.node && std::ranges::any_of(shards, [&](PartId shard) {
                 return holds(seat.parts, shard) && holds(other.parts, shard);
               });
      };
      ASSERT_GE(std::ranges::count_if(plan.seats, shares_a_shard), 4);
    }
  }
}

TEST(Planner, AWorkerThatStartsLateGetsItsTeamsExperts) {
  const Planned plan(with(sixteen_machines(), {"layout=mixed", "spans=5"}), preset("full"));
  const std::vector<PartNeed> needs = part_needs(plan.layout, preset("full"), plan.config.settings);
  std::vector<WorkerSeat> seats = plan.seats;
  // A worker of another team has taken its copies.
  seats[0].memory *= 2;
  const std::vector<PartId> late_parts = std::exchange(seats[1].parts, {});
  seats[0].parts.insert(seats[0].parts.end(), late_parts.begin() + 1, late_parts.end());
  place_required_copies(needs, seats, Moves::kNone);
  place_extra_copies(needs, seats);
  EXPECT_EQ(seats[1].parts, late_parts);
}

TEST(Planner, ShardsCoverEveryExpertOnce) {
  const ModelConfig model = preset("tiny");
  std::map<std::pair<uint32_t, uint32_t>, int> covered;
  for (const Shard& shard : make_layout({LayoutKind::kMixed, 3, 5}, model).shards) {
    for (uint32_t i = 0; i < shard.expert_count; ++i) ++covered[{shard.first_layer, shard.first_expert + i}];
  }
  EXPECT_EQ(covered.size(), model.layers * model.experts);
  EXPECT_THAT(covered, Each(testing::Pair(testing::_, 1)));
}

TEST(Planner, StandInWorkersAlwaysFit) {
  for (const char* name : {"tiny", "fernhollow"}) {
    for (const uint32_t workers : {1, 2, 3, 4, 5, 6, 7, 9, 14, 15, 16, 200}) {
      for (const char* layout : {"layout=spans", "layout=per-layer", "layout=mixed"}) {
        const ModelConfig model = preset(name);
        const Planned plan(with(cluster_of(workers, stand_in_expert_share(model, workers)), {layout}), model);
        EXPECT_THAT(plan.copies, Each(Ge(std::min(2U, workers)))) << name << workers << layout;
      }
    }
  }
}

TEST(Planner, OneWorkerWithHalfTheMemoryStillFits) {
  for (const auto& [workers, gib] :
       {std::pair(3, 128), std::pair(7, 48), std::pair(14, 32), std::pair(15, 32)}) {
    const Planned plan(with(cluster_of(workers), {"workers.memory=" + std::to_string(gib) + "GiB",
                                                  "w1.memory=" + std::to_string(gib / 2) + "GiB"}),
                       preset("full"));
    EXPECT_THAT(plan.copies, Each(Ge(2))) << workers;
  }
}

TEST(Planner, TooLittleMemoryIsRefusedWithTheShortfall) {
  ClusterConfig config = with(cluster_of(9), {"workers.memory=32GiB", "layout=spans", "spans=5"});
  const ModelConfig model = preset("full");
  const uint64_t lacking = part_needs(make_layout(config.cut, model), model, config.settings)[3].bytes();
  EXPECT_THAT(settle_layout(config, model).error().message,
              HasSubstr("short of " + std::to_string(lacking) + " bytes"));
  config =
      with(cluster_of(15), {"workers.memory=32GiB", "layout=per-layer", "c1.memory=1GiB", "c0.memory=32GiB"});
  EXPECT_THAT(settle_layout(config, model).error().message, HasSubstr("coordinator c1 is short of"));
}

// Otherwise a request that the API accepts would wait for room until its deadline.
TEST(Planner, EveryRunnerHasRoomForOneWholeContext) {
  const ModelConfig model = preset("fernhollow");
  const Settings settings{.hub_lanes = 4, .planned_streams = 1, .planned_context = 100};
  const uint64_t context = SpanCache::bytes_for(model, 0, model.layers, model.context_limit);
  EXPECT_EQ(part_needs(make_layout({LayoutKind::kSpans, 1, 0}, model), model, settings)[0].cache_bytes,
            context);
  EXPECT_EQ(part_needs(make_layout({LayoutKind::kPerLayer, 1, 1}, model), model, settings)[0].cache_bytes,
            4 * context);
}

// As 0.13.1 did wherever it ran every worker, so that no upgrade takes room from caches.
TEST(Planner, RunnersInStepKeepRoomForAllTheStreamsIfTheyCan) {
  const ModelConfig model = preset("full");
  const Planned plan(sixteen_machines(), model);
  EXPECT_EQ(part_needs(plan.config, 0, model, plan.layout)[0].cache_bytes,
            400 * SpanCache::bytes_for(model, 0, model.layers, 3000));
}

TEST(Planner, OtherwiseHalfOfATeamHasRoomForEveryStreamAndItsMirror) {
  const ModelConfig model = eight_large_layers();
  uint32_t larger_than_a_worker = 0;
  for (uint32_t seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    ClusterConfig config = with(cluster_of(5 + random() % 20), {"layout=mixed", "spans=1"});
    config.settings.planned_streams = 4000 + random() % 40'000;
    for (NodeConfig& node : config.nodes) node.memory = (uint64_t{24} + random() % 16) << 30;
    const Result<Layout> layout = settle_layout(config, model);
    if (!layout) continue;
    const uint64_t all = part_needs(*layout, model, config.settings)[0].cache_bytes;
    const uint64_t each = part_needs(config, 0, model, *layout)[0].cache_bytes;
    const auto runs = [](const WorkerSeat& seat) { return holds(seat.parts, 0); };
    const size_t runners = std::ranges::count_if(place_group(config, 0, model, *layout).value(), runs);
    EXPECT_GE(runners * each + runners, 2 * all) << seed;
    larger_than_a_worker += all > uint64_t{40} << 30;
  }
  EXPECT_GE(larger_than_a_worker, 10);
}

TEST(Planner, TheRunnersOfOneSpanHoldASmallHead) {
  const ModelConfig model = preset("full");
  const auto span_bytes = [&](uint32_t spans) {
    uint64_t bytes = 0;
    for (const PartNeed& need : part_needs(make_layout({LayoutKind::kSpans, spans}, model), model, {}))
      bytes += need.weight_bytes;
    return bytes;
  };
  EXPECT_EQ(span_bytes(1) - span_bytes(2), HeadShare::bytes_for(model, {0, model.vocabulary}));
}

TEST(Planner, LatentAttentionsScratchMustFitToo) {
  const ModelConfig model = preset("latent");
  ClusterConfig config = with(cluster_of(2), {"layout=spans", "spans=1", "workers.threads=16"});
  const uint64_t span = part_needs(make_layout(config.cut, model), model, config.settings)[0].bytes();
  const auto fits_in = [&](uint64_t memory) {
    for (NodeConfig& node : config.nodes) node.memory = memory;
    return settle_layout(config, model).has_value();
  };
  EXPECT_FALSE(fits_in(span + (1 << 20)));
  EXPECT_TRUE(fits_in(span + scratch_bytes(model, 16)));
}

TEST(Planner, LayersAreCutWhenNoWorkerCanHoldOne) {
  const Planned plan(cluster_of(200, {1, 80}), preset("fernhollow"));
  EXPECT_GE(plan.config.cut.shards_per_layer, 2);
  EXPECT_THAT(plan.copies, Each(Ge(2)));
}

TEST(Planner, AWrittenCutSurvivesNewWorkers) {
  const Planned before(cluster_of(10, {10, 48}), preset("fernhollow"));
  ClusterConfig config = parse_cluster_config(format_cluster_config(before.config), "/c.toml").value();
  for (const char* name : {"big0", "big1", "big2"}) add_node(config, name, Role::kWorker);
  EXPECT_EQ(Planned(config, preset("fernhollow")).layout, before.layout);
}

TEST(Planner, CopiesAvoidSharingAMachine) {
  ClusterConfig config = with(cluster_of(10, {10, 48}), {"layout=spans"});
  for (int i = 0; i < 10; ++i) node_named(config, "w" + std::to_string(i)).machine = std::to_string(i % 5);
  EXPECT_THAT(Planned(config, preset("fernhollow")).copies, Each(2));
}

TEST(Planner, EveryPartGetsAThirdCopyBeforeTheHeaviestGetsAFourth) {
  EXPECT_THAT(Planned(with(cluster_of(6, {1, 2}), {"spans=2"}), preset("tiny")).copies, ElementsAre(3, 3));
  EXPECT_THAT(Planned(with(cluster_of(7, {1, 2}), {"spans=2"}), preset("tiny")).copies, ElementsAre(3, 4));
}

TEST(Planner, SlowWorkersBringTheirSpanMoreCopies) {
  const Planned plan(with(cluster_of(11, {10, 48}), {"w1.speed=20", "w2.speed=20"}), preset("fernhollow"));
  std::vector<uint32_t> speed(5);
  for (const WorkerSeat& seat : plan.seats) speed[seat.parts.at(0)] += seat.speed;
  EXPECT_THAT(speed, Each(Ge(120)));
}

TEST(CostModel, RoundTripsSetAFloor) {
  const ModelConfig model = preset("fernhollow");
  const Planned spans(with(cluster_of(15, {10, 48}), {"rtt_ms=2"}), model);
  const Planned per_layer(with(cluster_of(15, {10, 48}), {"rtt_ms=2", "layout=per-layer"}), model);
  EXPECT_GT(spans.token_us, 3 * 2000);
  EXPECT_GT(per_layer.token_us, 48 * 2000);
  EXPECT_LT(spans.token_us, per_layer.token_us / 5);
  EXPECT_GT(predict(spans.config, model, spans.layout, spans.seats, 4000).token_us, spans.token_us);
}

// Eleven machines with a 2 ms round trip made 126 tokens/s in spans and 87 per layer with 32 streams.
TEST(CostModel, RanksTheFullModelsLayoutsAsRealMachinesDid) {
  const ClusterConfig machines =
      with(cluster_of(10), {"workers.memory=28GiB", "workers.threads=8", "workers.speed=80",
                            "coordinators.memory=9GiB", "coordinators.threads=8", "coordinators.speed=80",
                            "rtt_ms=0", "network_round_trip_us=2000", "network_mbit_s=2600"});
  const auto token_us = [&](const char* layout, const char* streams) {
    const Planned plan(with(machines, {layout, streams}), preset("full"));
    return predict(plan.config, preset("full"), plan.layout, plan.seats, 32).token_us;
  };
  EXPECT_GT(token_us("layout=per-layer", "planned_streams=32"),
            1.08 * token_us("layout=spans", "planned_streams=32"));
}

// The rates are preflight's, and the tokens/s were measured on the same machines.
TEST(CostModel, RanksTheFullModelsLayoutsAsSixteenRealMachinesDid) {
  const ClusterConfig machines = with(
      sixteen_machines(), {"rtt_ms=0", "core_bytes_per_us=11577", "core_multiply_adds_per_us=200677",
                           "network_round_trip_us=2307", "network_spread_us=1410", "network_mbit_s=1414"});
  const auto rate = [&](const std::vector<std::string>& cut, uint32_t streams) {
    const Planned plan(with(machines, cut), preset("full"));
    return 1e6 * streams / predict(plan.config, preset("full"), plan.layout, plan.seats, streams).token_us;
  };
  const std::vector<std::string> spans{"layout=spans"};
  const std::vector<std::string> one_stage{"layout=mixed", "spans=1"};
  const std::vector<std::string> five_stages{"layout=mixed", "spans=5"};
  const std::vector<std::string> per_layer{"layout=per-layer"};
  // 217, 140, 90 and 56.
  EXPECT_GT(rate(spans, 32), 1.2 * rate(five_stages, 32));
  EXPECT_GT(rate(five_stages, 32), 1.2 * rate(one_stage, 32));
  EXPECT_GT(rate(one_stage, 32), rate(per_layer, 32));
  // 438 to 507 and 372 to 598, against 356 and 358. One stage had no micro-batches then.
  for (const auto& slower : {five_stages, per_layer})
    EXPECT_LT(rate(slower, 400), std::min(rate(spans, 400), rate(one_stage, 400)));
}

TEST(CostModel, PredictsOneStageOnSixteenRealMachines) {
  const ModelConfig model = find_preset("full", 0, 4).value();
  const Planned plan(
      with(sixteen_machines(), {"layout=mixed", "spans=1", "rtt_ms=0", "core_bytes_per_us=8800",
                                "core_multiply_adds_per_us=60000", "network_round_trip_us=2790",
                                "network_spread_us=2450", "network_mbit_s=519"}),
      model);
  const auto at = [&](uint32_t streams) {
    return predict(plan.config, model, plan.layout, plan.seats, streams);
  };
  EXPECT_NEAR(400e6 / at(400).token_us / 297, 1, 0.2);
  EXPECT_NEAR(at(400).first_token_us / 19.8e6, 1, 0.2);
  EXPECT_NEAR(32e6 / at(32).token_us / 83, 1, 0.25);
}

TEST(Placement, ALargeWorkerTakesACopyOfEverythingWhenOnlyThatFits) {
  const std::vector<PartNeed> needs(6, PartNeed{10, 0, 1, 1.0, 2, 100});
  std::vector<WorkerSeat> seats{{1, 1, 20, 6}, {2, 2, 20, 6}, {3, 3, 20, 6}, {4, 4, 60, 6}};
  EXPECT_THAT(place_required_copies(needs, seats, Moves::kAny), Each(0));
  EXPECT_THAT(checked_copies(needs, seats), Each(2));
}

TEST(Placement, RandomGroupsKeepEveryLimitAndNeverGiveUpARequiredCopy) {
  std::mt19937 random(7);
  for (int round = 0; round < 2000; ++round) {
    std::vector<PartNeed> needs(1 + random() % 8);
    for (PartNeed& need : needs) need = {1 + random() % 5, 0, 1, 1.0 + random() % 9, 2, 100};
    std::vector<WorkerSeat> seats(3 + random() % 8);
    for (uint32_t i = 0; i < seats.size(); ++i) seats[i] = {i + 1, i / 2, 3 + random() % 12, 4, 100};
    const std::vector<uint32_t> missing = place_required_copies(needs, seats, Moves::kAny);
    place_extra_copies(needs, seats);
    const std::vector<size_t> before = checked_copies(needs, seats);
    for (PartId part = 0; part < needs.size(); ++part) ASSERT_GE(before[part] + missing[part], 2);

    for (PartNeed& need : needs) need.load = 1.0 + random() % 30;
    const Loads loads = round % 2 == 0 ? Loads::kEstimated : Loads::kMeasured;
    for (int moves = 0; move_copy_to_hottest(needs, seats, loads); ++moves)
      ASSERT_LT(moves, 100) << "it flaps";
    place_required_copies(needs, seats, Moves::kOneEach);
    const std::vector<size_t> after = checked_copies(needs, seats);
    for (PartId part = 0; part < needs.size(); ++part)
      ASSERT_GE(after[part], std::min<size_t>(2, before[part]));
  }
}

}  // namespace
}  // namespace moehub
