// An erased stream's rows leave memory whatever the disk does, and the disk once its fault has passed.

#include "unit/engine/desk_rig.h"

namespace moehub {
namespace {

using ErasedCheckpoints = DeskRig;

TEST_F(ErasedCheckpoints, OnlyTheBlocksThatAKeptStreamContainsStay) {
  const StreamId first = finish("ddddeeee");
  const StreamId second = finish("ddddoo");
  run_for(600 * kSecond);
  EXPECT_EQ(blocks_offered("ddddeeee"), 8);
  ASSERT_TRUE(is_on_disk('e') && is_in_memory('e'));

  erased_.insert(first);
  run_for(15 * kSecond);
  EXPECT_FALSE(is_on_disk('e') || is_in_memory('e'));
  EXPECT_EQ(blocks_offered("ddddoo"), 6);

  erased_.insert(second);
  run_for(15 * kSecond);
  EXPECT_FALSE(is_in_memory('d'));
  EXPECT_TRUE(disk_.files.empty());
}

TEST_F(ErasedCheckpoints, ARunnerThatIsCutOffDropsThousandsOfStreamsInTime) {
  settings_.checkpoint_disk_mib = 4;
  for (int stream = 0; stream < 1200; ++stream)
    finish(std::string{'e', static_cast<char>(stream % 40), static_cast<char>(stream / 40)});
  run_for(10 * kSecond);
  ASSERT_TRUE(is_in_memory('e') && !disk_.files.empty());
  is_cut_off_ = true;
  run_for(250 * kSecond);
  EXPECT_EQ(holdings_.cache_kept_bytes, 0);
  EXPECT_TRUE(disk_.files.empty());
}

TEST_F(ErasedCheckpoints, ARestartedRunnerAsksBeforeItOffersWhatItsDiskHas) {
  const StreamId first = finish("eeee");
  finish("oooo");
  run_for(kSecond);
  is_cut_off_ = true;
  restart();
  erased_.insert(first);
  run_for(10 * kSecond);
  EXPECT_EQ(blocks_offered("eeee") + blocks_offered("oooo"), 0);
  is_cut_off_ = false;
  run_for(kSecond);
  EXPECT_EQ(blocks_offered("eeee"), 0);
  EXPECT_EQ(blocks_offered("oooo"), 4);
  run_for(15 * kSecond);
  EXPECT_FALSE(is_on_disk('e'));
}

TEST_F(ErasedCheckpoints, ARestartedRunnerAnswersOnlyOnceASlowDiskHasToldItsLabels) {
  finish("eeee");
  run_for(kSecond);
  restart(/*disk_hangs=*/true);
  run_for(1500 * kMillisecond);
  EXPECT_FALSE(answers_a_hub());
  disk_thread_->set_hung(false);
  run_for(100 * kMillisecond);
  EXPECT_TRUE(answers_a_hub());
}

TEST_F(ErasedCheckpoints, RowsWhoseLabelsAPowerCutLostAreWiped) {
  for (const char* text : {"aa", "ee", "oo", "zz"}) {
    finish(text);
    run_for(kSecond);
  }
  for (auto& [name, contents] : disk_.files) {
    if (!name.ends_with(".labels")) continue;
    std::fill_n(contents.data() + contents.size() / 4, contents.size() / 4, 0);
    contents.resize(contents.size() / 4 * 3);
  }
  restart();
  run_for(kSecond);
  EXPECT_FALSE(is_on_disk('e') || is_on_disk('z'));
  EXPECT_EQ(blocks_offered("oo"), 2);
}

TEST_F(ErasedCheckpoints, ThoseThatWaitAreFreedAndNeverWritten) {
  disk_thread_->set_hung(true);
  erased_.insert(finish("eeeeeeee"));
  run_for(20 * kSecond);
  EXPECT_FALSE(is_in_memory('e'));

  finish("oooooooo");
  disk_.meanwhile = [](ByteView contents) { EXPECT_LT(std::ranges::count(contents, 'e'), 9); };
  disk_thread_->set_hung(false);
  run_for(kSecond);
  restart();
  run_for(kSecond);
  const CachePtr other = begin_restore("oooooooo");
  run_for(kSecond);
  EXPECT_EQ(other->rows().length(), 8 * kBlockRows);
}

TEST_F(ErasedCheckpoints, TheOneBeingWrittenIsOverwritten) {
  int writes = 0;
  disk_.meanwhile = [&](ByteView contents) {
    ++writes;
    run_for(20 * kSecond);
    EXPECT_EQ(std::ranges::count(contents, 0), contents.size());
    EXPECT_FALSE(is_in_memory('e'));
  };
  erased_.insert(finish("eeeeeeee"));
  run_for(2 * kSecond);
  EXPECT_EQ(writes, 1);
  EXPECT_TRUE(disk_.files.empty());
}

TEST_F(ErasedCheckpoints, ARestoreThatIsGivenUpReadsNoMore) {
  const StreamId id = finish("eeeeeeee");
  run_for(kSecond);
  restart();
  run_for(kSecond);
  const CachePtr cache = begin_restore("eeeeeeee");
  int reads = 0;
  disk_.meanwhile = [&](ByteView) {
    ++reads;
    run_for(4 * kSecond);
    EXPECT_FALSE(cache->is_busy());
    run_for(16 * kSecond);
  };
  run_for(kSecond);
  EXPECT_EQ(reads, 1);
  EXPECT_EQ(cache->rows().length(), 0);
  deliver(Release{cache->name()});
  erased_ = {id, cache->name().stream};
  run_for(40 * kSecond);
  EXPECT_TRUE(disk_.files.empty());
}

TEST_F(ErasedCheckpoints, ASlowDiskSkipsItsBacklogAndSoDeletesInTime) {
  const StreamId id = finish("eeeeeeee");
  run_for(kSecond);
  disk_.meanwhile = [&](ByteView) { disk_thread_->set_hung(true); };
  for (char other = 1; other <= 50; ++other) finish(std::string(8, other));
  erased_.insert(id);
  // A job every five seconds.
  for (int job = 0; job < 4; ++job) {
    disk_thread_->set_hung(false);
    run_for(5 * kSecond);
  }
  EXPECT_FALSE(is_on_disk('e'));
}

TEST_F(ErasedCheckpoints, RowsThatCouldNotBeWipedGoLater) {
  const StreamId id = finish("eeeeeeee");
  run_for(kSecond);
  disk_.is_read_only = true;
  erased_.insert(id);
  run_for(60 * kSecond);
  ASSERT_TRUE(is_on_disk('e'));
  disk_.is_read_only = false;
  run_for(10 * kSecond);
  EXPECT_TRUE(disk_.files.empty());
  EXPECT_EQ(desk_->poll(lane_.now()), kNever);
}

}  // namespace
}  // namespace moehub
