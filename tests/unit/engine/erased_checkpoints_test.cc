// No fault of a worker's disk may keep an erased stream's rows in memory, or in files once it has passed.

#include <malloc.h>

#include <gtest/gtest.h>

#include "engine/cache/checkpoints.h"
#include "model/presets.h"
#include "support/sim_executor.h"

namespace moehub {
namespace {

constexpr CacheName kErased{{1, 1}};
constexpr CacheName kOther{{2, 2}};
constexpr uint32_t kLength = 1024;

// Calls `meanwhile` where a real disk would hang.
struct SlowDisk final : CheckpointDisk {
  std::map<std::string, uint64_t> list() override { return inner.list(); }
  void write(const std::string& name, ByteView contents) override {
    meanwhile(contents);
    inner.write(name, contents);
  }
  bool rename(const std::string& from, const std::string& to) override {
    return !is_read_only && inner.rename(from, to);
  }
  Bytes read(const std::string& name, uint64_t bytes) override {
    meanwhile({});
    return inner.read(name, bytes);
  }
  bool erase(const std::string& name) override { return !is_read_only && inner.erase(name); }

  MemoryCheckpointDisk inner;
  bool is_read_only = false;
  std::function<void(ByteView)> meanwhile = [](ByteView) {};
};

int64_t allocated_bytes() {
  const auto info = mallinfo2();
  return static_cast<int64_t>(info.uordblks + info.hblkhd);
}

class ErasedCheckpoints : public testing::Test {
 protected:
  // In two files, the first of which grows once.
  CachePtr save(const CacheName& name) {
    const CachePtr cache(new StreamCache(name, 0, CacheRows(config_, layout_.spans[0], kLength), {}));
    const Bytes rows(256 * cache->rows().row_bytes(true), 1);
    for (uint32_t from = 0; from < kLength; from += 256) {
      EXPECT_TRUE(cache->import_block({from, from + 256, true}, rows));
      checkpoints_.note_step(*cache, 1, false, network_.now());
    }
    return cache;
  }
  void let_the_disk_work(int seconds = 1) {
    while (seconds-- > 0) {
      network_.run_for(kSecond);
      checkpoints_.poll();
    }
  }

  const ModelConfig config_ = *find_preset("tiny");
  const Layout layout_{LayoutKind::kSpans, {{0, config_.layers}}, {}};
  const Settings settings_;
  SimNetwork network_;
  SimLane& lane_ = network_.lane(Address::of(1));
  SlowDisk disk_;
  SimExecutor disk_thread_{network_, lane_, 1, kMillisecond};
  LinkDelays delays_{lane_, lane_};
  const EngineContext context_{
      config_, layout_, settings_, lane_, lane_, delays_, {nullptr, nullptr, &disk_, &disk_thread_}};
  Checkpoints checkpoints_{context_};
};

TEST_F(ErasedCheckpoints, ThoseThatWaitAreFreedAndNeverWritten) {
  disk_thread_.set_hung(true);
  save(kErased);
  const auto saved_bytes = static_cast<int64_t>(checkpoints_.bytes());
  checkpoints_.erase(kErased, 0);
  const int64_t before = allocated_bytes();
  let_the_disk_work(20);
  // A sanitizer's allocator tells nothing.
  if (before > saved_bytes) {
    EXPECT_GE(before - allocated_bytes(), saved_bytes);
  }

  const CachePtr other = save(kOther);
  int writes = 0;
  disk_.meanwhile = [&](ByteView contents) { writes += !contents.empty(); };
  disk_thread_.set_hung(false);
  let_the_disk_work();
  EXPECT_EQ(writes, 4);
  EXPECT_EQ(disk_.list().size(), 2);
  checkpoints_.restore(other, kLength, [] {});
  let_the_disk_work();
  EXPECT_EQ(other->rows().length(), kLength);
}

TEST_F(ErasedCheckpoints, TheOneBeingWrittenIsOverwritten) {
  int writes = 0;
  disk_.meanwhile = [&](ByteView contents) {
    ++writes;
    checkpoints_.erase(kErased, 0);
    let_the_disk_work(20);
    EXPECT_EQ(std::ranges::count(contents, 0), contents.size());
  };
  save(kErased);
  let_the_disk_work(30);
  EXPECT_EQ(writes, 1);
  EXPECT_TRUE(disk_.list().empty());
}

TEST_F(ErasedCheckpoints, ARestoreThatIsGivenUpReadsNoMore) {
  const CachePtr cache = save(kErased);
  let_the_disk_work();
  int reads = 0;
  disk_.meanwhile = [&](ByteView) {
    ++reads;
    disk_thread_.set_hung(true);
  };
  bool is_over = false;
  checkpoints_.restore(cache, kLength, [&] { is_over = true; });
  let_the_disk_work(4);
  ASSERT_TRUE(is_over);
  disk_thread_.set_hung(false);
  let_the_disk_work();
  EXPECT_EQ(reads, 1);
  EXPECT_EQ(cache->rows().length(), 0);
  EXPECT_TRUE(disk_.list().empty());
}

TEST_F(ErasedCheckpoints, ASlowDiskSkipsItsBacklogAndSoDeletesInTime) {
  save(kErased);
  let_the_disk_work();
  disk_.meanwhile = [&](ByteView) { disk_thread_.set_hung(true); };
  for (uint64_t other = 0; other < 50; ++other) save({3, other});
  checkpoints_.erase(kErased, 0);
  // A file a second.
  for (int second = 0; second < 30; ++second) {
    disk_thread_.set_hung(false);
    let_the_disk_work();
  }
  for (const auto& [name, size] : disk_.list()) EXPECT_FALSE(name.starts_with(kErased.stream.to_string()));
}

TEST_F(ErasedCheckpoints, FilesThatCouldNotBeDeletedOrRenamedGoLater) {
  disk_.is_read_only = true;
  save(kErased);
  checkpoints_.erase(kErased, 0);
  let_the_disk_work(60);
  ASSERT_EQ(disk_.list().size(), 4);
  disk_.is_read_only = false;
  let_the_disk_work(10);
  EXPECT_TRUE(disk_.list().empty());
  EXPECT_EQ(checkpoints_.poll(), kNever);
}

}  // namespace
}  // namespace moehub
