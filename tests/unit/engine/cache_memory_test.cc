// What a runner keeps when its memory and its disk run short.

#include "unit/engine/desk_rig.h"

namespace moehub {
namespace {

using CacheMemory = DeskRig;

TEST_F(CacheMemory, AStreamIsOfferedYoungerStreamsRoomOnlyIfItsStepWillGetIt) {
  const Step older = first_step("ab");
  const CachePtr younger = compute("cd");
  holdings_.cache_capacity_bytes = holdings_.cache_leased_bytes;
  Located located;
  network_.on_send = [&](Address, const Envelope& envelope) { std::ignore = envelope.read(located); };
  for (const bool has_waited : {false, true}) {
    deliver(Locate{older.name(), older.stamp, older.capacity, names_of("ab"), has_waited});
    EXPECT_EQ(located.offers.at(0).room, has_waited ? RoomOffer::kOfYoungerStreams : RoomOffer::kLater);
    EXPECT_EQ(desk_->open(older, 0) != nullptr, has_waited);
  }
}

TEST_F(CacheMemory, StreamsThatBeginAlikeHaveOneCopyAndPayForOne) {
  const std::string document(100, 'd');
  const CachePtr first = compute(document + "a");
  const CachePtr second = compute(document + "b");
  EXPECT_EQ(holdings_.cache_leased_bytes,
            2 * shape_.bytes_for(101 * kBlockRows) - 100 * shape_.block_bytes(kFullLayers));
  run_for(kSecond);
  EXPECT_EQ(first->lease().blocks()[0]->halves[kFullLayers].pages.use_count(), 3);
}

TEST_F(CacheMemory, KeptBlocksFillOnlyWhatRunningStreamsLeave) {
  holdings_.cache_capacity_bytes = shape_.bytes_for(200 * kBlockRows);
  for (char letter = 'a'; letter <= 'z'; ++letter) finish(std::string(10, letter));
  run_for(kSecond);
  EXPECT_GT(holdings_.cache_kept_bytes, holdings_.cache_capacity_bytes / 3 * 2);
  const CachePtr running = compute(std::string(150, '1'));
  run_for(kSecond);
  EXPECT_GT(holdings_.cache_kept_bytes, 0);
  EXPECT_LE(holdings_.cache_kept_bytes + holdings_.cache_leased_bytes, holdings_.cache_capacity_bytes);
}

TEST_F(CacheMemory, TheLeastRecentlyUsedLeavesMemoryFirstAndThenTheDisk) {
  settings_.checkpoint_disk_mib = 1;
  holdings_.cache_capacity_bytes = (600 << 10) + CacheRows::kRunBytes;
  const auto add_others = [&](char first, char last) {
    for (char letter = first; letter <= last; ++letter) {
      finish(std::string(10, letter));
      run_for(kSecond);
      EXPECT_EQ(blocks_offered("aaaaaaaaaa", true), 10);
    }
  };
  add_others('a', 'k');
  EXPECT_FALSE(is_in_memory('b'));
  const CachePtr restored = begin_restore("bbbbbbbbbb");
  run_for(kSecond);
  EXPECT_EQ(restored->rows().length(), 10 * kBlockRows);
  add_others('l', 'z');
  EXPECT_EQ(blocks_offered("cccccccccc"), 0);
  EXPECT_TRUE(is_on_disk('a') && is_on_disk('z') && !is_on_disk('c'));
  EXPECT_LE(holdings_.checkpoint_bytes, 1 << 20);
}

TEST_F(CacheMemory, ALongStreamKeepsFewWindowsOnDiskAndComesBack) {
  const std::string text(100, 'a');
  size_t largest_write = 0;
  disk_.meanwhile = [&](ByteView contents) { largest_write = std::max(largest_write, contents.size()); };
  finish(text);
  run_for(kSecond);
  EXPECT_LT(largest_write, shape_.bytes_for(kBlockRows));
  EXPECT_LT(holdings_.checkpoint_bytes,
            100 * shape_.block_bytes(kFullLayers) + 8 * shape_.block_bytes(kWindowLayers));
  restart();
  run_for(kSecond);
  EXPECT_EQ(blocks_offered(text.substr(0, 90)), 80);
  const CachePtr restored = begin_restore(text);
  run_for(kSecond);
  EXPECT_TRUE(restored->can_step(100 * kBlockRows));
}

}  // namespace
}  // namespace moehub
