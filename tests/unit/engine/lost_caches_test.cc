#include <functional>

#include "base/probe.h"
#include "engine/cache/shelf.h"
#include "engine/tuning/waits.h"
#include "protocol/steps.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kWorker = EngineCluster::kFirstWorker;
constexpr NodeId kWorkers = 6;
constexpr uint32_t kStreams = 4;
constexpr uint32_t kPrompt = 1100;  // past two checkpoints

// Restarts every worker, with `meddle` let at each one's files. Returns the earliest position sent
// afterwards.
uint32_t restart_all(EngineCluster& cluster,
                     const std::function<void(std::map<std::string, Bytes>&)>& meddle) {
  for (uint32_t i = 0; i < kStreams; ++i) cluster.start(cluster.random_generation(kPrompt + i, 60));
  EXPECT_TRUE(cluster.run_to_token(20));
  for (NodeId worker = kWorker; worker < kWorker + kWorkers; ++worker) cluster.kill(worker);
  cluster.network.run_for(100 * kMillisecond);
  for (NodeId worker = kWorker; worker < kWorker + kWorkers; ++worker) {
    meddle(cluster.checkpoints(worker));
    cluster.boot(worker);
  }
  uint32_t earliest = UINT32_MAX;
  cluster.network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<StepBatch>(
        [&](const StepBatch& batch) { earliest = std::min(earliest, batch.steps[0].position); });
  };
  cluster.publish_roster();
  cluster.expect_reference_answers();
  cluster.network.on_send = nullptr;
  return earliest;
}

size_t files_left(EngineCluster& cluster) {
  size_t files = 0;
  for (NodeId worker = kWorker; worker < kWorker + kWorkers; ++worker)
    files += cluster.checkpoints(worker).size();
  return files;
}

TEST(LostCaches, TwoHoldersOfASpanDieTogetherAtNoReplay) {
  for (NodeId survivor = kWorker; survivor < kWorker + 3; ++survivor) {
    EngineCluster cluster(EngineCluster::spans_layout(), kWorkers, 3);
    cluster.start_many(9, 500, 150);
    ASSERT_TRUE(cluster.run_to_token(40));
    for (NodeId worker = kWorker; worker < kWorker + 3; ++worker) {
      if (worker != survivor) cluster.kill(worker);
    }
    cluster.expect_reference_answers();
    EXPECT_EQ(cluster.control().report.replays, 0);
    EXPECT_LT(cluster.control().longest_pause, 25 * kMillisecond);
  }
}

TEST(LostCaches, SpareCopiesGiveWayToLeases) {
  EngineCluster cluster(EngineCluster::spans_layout(), kWorkers, 3);
  for (NodeId worker = kWorker; worker < kWorker + kWorkers; ++worker)
    cluster.holdings(worker).cache_capacity_bytes = 8 * SpanCache::bytes_for(cluster.config(), 3, 5, 310);
  const auto evicted_before = probe_counts()["engine.spare_evicted"];
  // Two copies each of twelve streams fill the three holders.
  for (int stream = 0; stream < 12; ++stream) {
    cluster.start(cluster.random_generation(10, 300));
    ASSERT_TRUE(cluster.run_to_token(3));
  }
  for (const auto& [id, made] : cluster.control().made) EXPECT_LT(made.size(), 300);
  EXPECT_GT(probe_counts()["engine.spare_evicted"], evicted_before);
  cluster.expect_reference_answers();
}

TEST(LostCaches, RestartedWorkersGoOnFromTheirLastCheckpoint) {
  EngineCluster cluster(EngineCluster::spans_layout(), kWorkers, 3);
  EXPECT_EQ(restart_all(cluster, [](auto&) {}), 1024);
}

TEST(LostCaches, CheckpointsFollowTheAnswer) {
  EngineCluster cluster(EngineCluster::spans_layout(), 2, 1);
  cluster.start(cluster.random_generation(450, 500));
  ASSERT_TRUE(cluster.run_to_token(400));
  cluster.kill(kWorker);
  cluster.boot(kWorker);
  cluster.publish_roster();
  cluster.expect_reference_answers();
  EXPECT_EQ(cluster.control().report.replays, 0);
}

TEST(LostCaches, AWorkerThatReturnsAfterTheOthersStillSavesTheReplay) {
  for (const Micros lateness : {100 * kMillisecond, 300 * kMillisecond}) {
    EngineCluster cluster(EngineCluster::spans_layout(), 4, 2);
    cluster.start(cluster.random_generation(4000, 200));
    ASSERT_TRUE(cluster.run_to_token(120));
    const NodeId late =
        cluster.checkpoints(kWorker).size() > cluster.checkpoints(kWorker + 1).size() ? kWorker : kWorker + 1;
    cluster.checkpoints(2 * kWorker + 1 - late).clear();
    for (NodeId worker = kWorker; worker < kWorker + 4; ++worker) cluster.kill(worker);
    cluster.network.set_delay({.least = 20 * kMillisecond});
    cluster.network.run_for(100 * kMillisecond);
    uint32_t rows = 0;
    cluster.network.on_send = [&](Address, const Envelope& envelope) {
      envelope.handle<StepBatch>(
          [&](const StepBatch& it) { rows += it.span == 0 && !it.decoding ? it.steps[0].count : 0; });
    };
    for (NodeId worker = kWorker; worker < kWorker + 4; ++worker) {
      if (worker != late) cluster.boot(worker);
    }
    cluster.publish_roster();
    cluster.network.run_for(lateness);
    cluster.boot(late);
    cluster.publish_roster();
    cluster.expect_reference_answers();
    EXPECT_LT(rows, lateness < waits::kNextReturn ? 128 : 2000);
    cluster.network.run_for(250 * kSecond);
    EXPECT_EQ(files_left(cluster), 0);
  }
}

// The slots of a file of rows that hold the block with that number. docs/internals/caches.md has the format.
std::vector<std::span<uint8_t>> slots_of(std::map<std::string, Bytes>& files, const std::string& stem,
                                         uint32_t number) {
  constexpr size_t kLabelBytes = 76;
  std::vector<std::span<uint8_t>> slots;
  const size_t count = files.contains(stem + ".labels") ? files[stem + ".labels"].size() / kLabelBytes : 0;
  for (size_t slot = 0; slot < count; ++slot) {
    SlotLabel label;
    EXPECT_TRUE(wire::decode(
        ByteView(files[stem + ".labels"]).subspan(slot * kLabelBytes + 8, kLabelBytes - 8), label));
    const std::span<uint8_t> rows = files[stem + ".rows"];
    if (label.number == number)
      slots.push_back(rows.subspan(slot * rows.size() / count, rows.size() / count));
  }
  return slots;
}

TEST(LostCaches, ADamagedCheckpointIsComputedAgainFromTheOneBefore) {
  const std::function<void(std::span<uint8_t>)> damages[] = {[](auto slot) { slot[slot.size() / 2] ^= 1; },
                                                             [](auto slot) { slot.back() ^= 1; },
                                                             [](auto slot) { std::ranges::fill(slot, 0); }};
  for (const auto& damage : damages) {
    for (const char* stem : {"layers-0-2-window", "layers-3-7-full"}) {
      EngineCluster cluster(EngineCluster::spans_layout(), kWorkers, 3);
      const auto damage_the_last = [&](auto& files) {
        std::ranges::for_each(slots_of(files, stem, 7), damage);
      };
      EXPECT_EQ(restart_all(cluster, damage_the_last), 512);
    }
  }
}

TEST(LostCaches, AnotherStreamsCheckpointIsNotTrusted) {
  EngineCluster cluster(EngineCluster::spans_layout(), kWorkers, 3);
  const auto swap_streams = [](std::map<std::string, Bytes>& files) {
    const auto slots = slots_of(files, "layers-3-7-full", 1);
    if (slots.size() >= 2) std::ranges::swap_ranges(slots[0], slots[1]);
  };
  EXPECT_EQ(restart_all(cluster, swap_streams), 0);
}

size_t bytes_outside_holes(ByteView file) {
  size_t bytes = 0;
  for (size_t size = 0; !file.empty(); file = file.subspan(size)) {
    size = std::min<size_t>(file.size(), 64);
    bytes += std::ranges::any_of(file.first(size), std::identity()) ? size : 0;
  }
  return bytes;
}

TEST(LostCaches, CheckpointsKeepToTheirRoom) {
  EngineCluster cluster(EngineCluster::spans_layout(), 2, 1, 1, *find_preset("tiny"),
                        {.checkpoint_disk_mib = 1});
  for (int stream = 0; stream < 20; ++stream) cluster.start(cluster.random_generation(kPrompt, 300));
  size_t most_bytes = 0;
  Micros look_at = 0;
  cluster.network.on_send = [&](Address, const Envelope&) {
    if (cluster.network.now() < look_at) return;
    look_at = cluster.network.now() + kMillisecond / 2;
    size_t bytes = 0;
    for (const auto& [name, contents] : cluster.checkpoints(kWorker + 1))
      bytes += bytes_outside_holes(contents);
    most_bytes = std::max(most_bytes, bytes);
  };
  ASSERT_TRUE(cluster.run_to_token(200));
  cluster.network.on_send = nullptr;
  EXPECT_GT(most_bytes, 900 << 10);
  EXPECT_LE(most_bytes, 1 << 20);
}

TEST(LostCaches, CheckpointsAndPrefixesThatNobodyClaimsAreGoneInFiveMinutes) {
  EngineCluster cluster(EngineCluster::spans_layout(), kWorkers, 3);
  const Generation generation = cluster.random_generation(kPrompt, 900);
  cluster.start(generation);
  ASSERT_TRUE(cluster.run_to_token(5));
  cluster.kill(EngineCluster::kHub);
  for (const char* rest : {"-0-00000512-00001024", "-000000000000000f-0-00000512-00001024"})
    cluster.checkpoints(kWorker)[StreamId{1, 2}.to_string() + rest] = {1};
  cluster.kill(kWorker);
  cluster.boot(kWorker);
  cluster.network.run_for(kSecond);
  EXPECT_GT(files_left(cluster), 0);
  cluster.network.run_for(250 * kSecond);
  EXPECT_EQ(files_left(cluster), 0);

  cluster.boot(EngineCluster::kHub);
  cluster.publish_roster();
  const StreamId again = cluster.start(generation);
  ASSERT_TRUE(cluster.network.run_until([&] { return cluster.control().made.contains(again); }));
  cluster.network.run_for(200 * kMillisecond);
  EXPECT_EQ(cluster.control().report.reused_prompt_tokens, 0);
}

TEST(LostCaches, TheCheapestReplaysGoFirstAndTheOthersAreSaidToBeInLine) {
  EngineCluster cluster(EngineCluster::spans_layout(), 4, 2, 1, *find_preset("tiny"),
                        {.checkpoint_disk_mib = 0});
  std::vector<StreamId> long_ones;
  long_ones.reserve(80);
  for (int stream = 0; stream < 80; ++stream)
    long_ones.push_back(cluster.start(cluster.random_generation(2100, 1000)));
  const StreamId cheap = cluster.start(cluster.random_generation(200, 1000));
  ASSERT_TRUE(cluster.run_to_token(2));
  for (NodeId worker = kWorker; worker < kWorker + 4; ++worker) cluster.kill(worker);
  cluster.network.run_for(10 * kMillisecond);
  const auto before = cluster.control().made;
  const auto goes_on = [&](const StreamId& id) {
    return cluster.control().made[id].size() > before.at(id).size();
  };
  std::set<StreamId> in_line;
  cluster.network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<StreamsInLine>(
        [&](const StreamsInLine& it) { in_line.insert(it.ids.begin(), it.ids.end()); });
  };
  cluster.network.set_delay({150 * kMillisecond, 0});
  for (NodeId worker = kWorker; worker < kWorker + 4; ++worker) cluster.boot(worker);
  cluster.publish_roster();
  ASSERT_TRUE(cluster.network.run_until([&] { return goes_on(cheap); }));
  EXPECT_LT(std::ranges::count_if(long_ones, goes_on), 8);
  ASSERT_TRUE(
      cluster.network.run_until([&] { return std::ranges::all_of(long_ones, goes_on); }, 30 * kSecond));
  EXPECT_FALSE(in_line.empty());
}

}  // namespace
}  // namespace moehub
