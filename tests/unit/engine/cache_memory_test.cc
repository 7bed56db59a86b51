// What a runner copies of a cache must stay small beside the cache itself.

#include <gtest/gtest.h>

#include "engine/cache/cache_table.h"
#include "model/presets.h"
#include "support/sim_executor.h"
#include "support/sim_network.h"

namespace moehub {
namespace {

constexpr uint32_t kLongPrompt = 8192;

class CacheMemory : public testing::Test {
 protected:
  // About 16 KiB a position in the one full layer.
  static ModelConfig with_large_rows() {
    ModelConfig config = *find_preset("tiny");
    config.query_heads = config.kv_heads = 128;
    config.head_size = 64;
    config.full_attention_period = 2;
    return config;
  }

  CacheMemory() { holdings_.parts[0].weights = std::make_shared<PartWeights>(); }

  CachePtr filled(const StreamId& id, uint32_t length, uint32_t capacity) {
    const CachePtr cache = table_.open({id}, 0, capacity, {1});
    const Bytes rows(kPrefixBlock * cache->rows().row_bytes(true), 1);
    for (uint32_t from = 0; from < length; from += kPrefixBlock)
      EXPECT_TRUE(cache->import_block({from, from + kPrefixBlock, true}, rows));
    return cache;
  }

  bool keeps(const PrefixKey& key) {
    return !table_.locate({.name = {{9, 9}}, .capacity = 1, .prefixes = {key}}, 0)
                .offers[0]
                .prefix_lengths.empty();
  }

  void let_the_disk_work() {
    network_.run_for(kSecond);
    checkpoints_.poll();
  }

  const ModelConfig config_ = with_large_rows();
  const Layout layout_{LayoutKind::kSpans, {{0, 2}}, {}};
  const uint64_t long_cache_bytes_ = CacheRows::bytes_for(config_, layout_.spans[0], kLongPrompt);
  const Settings settings_;
  SimNetwork network_;
  SimLane& lane_ = network_.lane(Address::of(1));
  MemoryCheckpointDisk disk_;
  SimExecutor disk_executor_{network_, lane_, 1, kMillisecond};
  LinkDelays delays_{lane_, lane_};
  const EngineContext context_{
      config_, layout_, settings_, lane_, lane_, delays_, {nullptr, nullptr, &disk_, &disk_executor_}};
  Holdings holdings_{layout_};
  Checkpoints checkpoints_{context_};
  CacheTable table_{context_, holdings_, checkpoints_};
};

TEST_F(CacheMemory, APrefixThatCannotFitIsNotCopiedAndDisplacesNone) {
  holdings_.cache_capacity_bytes = long_cache_bytes_ * 5 / 4;
  const PrefixKey small{1};
  table_.keep_prefix(*filled({1, 1}, kPrefixBlock, kPrefixBlock), {small, kPrefixBlock}, 0);
  ASSERT_TRUE(keeps(small));

  constexpr uint32_t kUsed = kLongPrompt / 2 - kPrefixBlock;
  table_.keep_prefix(*filled({2, 2}, kUsed, kLongPrompt), {{2}, kUsed}, 0);
  EXPECT_TRUE(keeps(small));
  table_.release({.name = {{2, 2}}, .stamp = {1}, .keep_as = PrefixKey{2}, .keep_length = kUsed}, 0);
  EXPECT_TRUE(keeps(small));
}

TEST_F(CacheMemory, AWholeCacheIsCheckpointedInSmallFilesAndComesBack) {
  holdings_.cache_capacity_bytes = long_cache_bytes_;
  const StreamId id{1, 1};
  const CachePtr cache = filled(id, kLongPrompt, kLongPrompt);
  checkpoints_.note_step(*cache, 1, false, 0);
  EXPECT_LT(checkpoints_.bytes(), long_cache_bytes_ * 3 / 4)
      << "more was copied at once than the disk may owe";
  for (int step = 0; step < 3; ++step) {
    let_the_disk_work();
    checkpoints_.note_step(*cache, 1, false, 0);
  }
  let_the_disk_work();
  for (const auto& [name, bytes] : disk_.list()) EXPECT_LT(bytes, long_cache_bytes_ / 4) << name;

  Checkpoints restarted(context_);
  ASSERT_EQ(restarted.positions({id}, 0, 0), std::vector<uint32_t>{kLongPrompt});
  restarted.restore(cache, kLongPrompt, [] {});
  EXPECT_EQ(cache->rows().length(), 0) << "the old rows stay beside the new";
  let_the_disk_work();
  restarted.poll();
  EXPECT_TRUE(cache->can_step(kLongPrompt));
}

}  // namespace
}  // namespace moehub
