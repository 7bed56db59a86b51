// What a runner keeps when its memory and its disk run short.

#include <gtest/gtest-spi.h>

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

// One Idempotency-Key came with two bodies at once.
TEST_F(CacheMemory, NoPrefixIsHeldInTheRoomOfARequestWithAnotherPrompt) {
  finish("abcdef");
  for (const char* other : {"x", "ax", "uvwxyz"}) {
    reserve_for_a_twin(other);
    EXPECT_EQ(blocks_offered("abcdef"), 0) << other;
  }
  reserve_for_a_twin("abc");
  EXPECT_EQ(blocks_offered("abcdef"), 6);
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

TEST_F(CacheMemory, APromptsOutputsAreFreedOnceItDecodesEndsOrStandsStill) {
  const auto take_step = [](StreamCache& cache, uint32_t rows, uint32_t outputs_to_keep) {
    const uint32_t position = cache.rows().length();
    Bytes hidden(rows);
    cache.begin_step();
    cache.prepare_step({.position = position, .count = rows}, hidden);
    cache.lend(position + rows);
    cache.note_result(position + rows, hidden, 1, outputs_to_keep);
    cache.end_step();
  };
  std::array<CachePtr, 3> caches;
  for (CachePtr& cache : caches) {
    cache = desk_->open(first_step("a"), 0);
    take_step(*cache, 100, 100);
  }
  const auto& [decoding, ended, paused] = caches;
  take_step(*decoding, 1, 0);
  deliver(Release{ended->name(), ended->newest()});
  run_for(settings_.stall_timeout - kSecond);
  EXPECT_EQ(decoding->output_bytes(), 0);
  EXPECT_EQ(ended->output_bytes(), 0);
  EXPECT_GE(paused->output_bytes(), 100);
  run_for(2 * kSecond);
  EXPECT_EQ(paused->output_bytes(), 0);

  std::array<CachePtr, 40> crowd;
  for (CachePtr& cache : crowd) {
    cache = desk_->open(first_step("a"), 0);
    take_step(*cache, 100, 100);
  }
  run_for(2 * kSecond);
  EXPECT_EQ(std::ranges::count_if(crowd, [](const CachePtr& it) { return it->output_bytes() > 0; }), 16);
}

TEST_F(CacheMemory, APersonsRequestGetsTheRoomThatFlexStreamsHaveFilled) {
  Step flex = first_step("ab");
  flex.outline = Outline{.flex = true, .names = names_of("ab")};
  const CachePtr running = desk_->open(flex, 0);
  holdings_.cache_capacity_bytes = holdings_.cache_leased_bytes;
  const Step waiting = first_step("cd");
  deliver(Locate{waiting.name(), waiting.stamp, waiting.capacity, names_of("cd"), true, true});
  const auto reserve = [&](const Step& step, bool is_flex) {
    Reserved answer;
    network_.on_send = [&](Address, const Envelope& envelope) { std::ignore = envelope.read(answer); };
    deliver(Reserve{.name = step.name(), .capacity = step.capacity, .flex = is_flex});
    network_.on_send = [](Address, const Envelope&) {};
    return answer.room;
  };
  const Step person = first_step("ef");
  EXPECT_EQ(reserve(first_step("gh"), true), Room::kLacking);
  EXPECT_EQ(reserve(person, false), Room::kReserved);
  EXPECT_EQ(reserve(first_step("ij"), false), Room::kLacking);
  deliver(Locate{person.name(), person.stamp, person.capacity, names_of("ef"), true});
  EXPECT_NE(desk_->open(person, 0), nullptr);
  EXPECT_TRUE(running->is_retired());
}

TEST_F(CacheMemory, SoItDoesIfTheyShareTheirBlocks) {
  std::vector<CachePtr> running;
  for (const char* end : {"a", "b", "c"}) {
    const std::string text = std::string(100, 'd') + end;
    Step flex = first_step(text);
    flex.outline = Outline{.flex = true, .names = names_of(text)};
    running.push_back(desk_->open(flex, 0));
  }
  holdings_.cache_capacity_bytes = holdings_.cache_leased_bytes;
  const std::string text(100, 'e');
  const Step person = first_step(text);
  Reserved answer;
  network_.on_send = [&](Address, const Envelope& envelope) { std::ignore = envelope.read(answer); };
  deliver(Reserve{.name = person.name(), .capacity = person.capacity});
  EXPECT_EQ(answer.room, Room::kReserved);
  deliver(Locate{person.name(), person.stamp, person.capacity, names_of(text), true});
  EXPECT_NE(desk_->open(person, 0), nullptr);
  for (const CachePtr& cache : running) EXPECT_TRUE(cache->is_retired());
  network_.on_send = [](Address, const Envelope&) {};
}

TEST_F(CacheMemory, LaterStreamsThatAreNotStoredDoNotCostAStoredOneItsPrefix) {
  unstored_.insert(finish("aaaa"));
  run_for(5 * kSecond);
  finish("aaaa");
  for (int later = 0; later < 10; ++later) {
    run_for(5 * kSecond);
    unstored_.insert(finish("aaaa"));
  }
  run_for(10 * kSecond);
  erased_ = unstored_;
  restart();
  run_for(20 * kSecond);
  EXPECT_EQ(blocks_offered("aaaa"), 4);
}

TEST_F(CacheMemory, APrefixShouldOutlastTheErasureOfItsFirstAndLastStreamsAfterARestart) {
  const StreamId first = finish("aaaa");
  run_for(5 * kSecond);
  finish("aaaa");
  run_for(5 * kSecond);
  const StreamId latest = finish("aaaa");
  run_for(10 * kSecond);
  restart();
  erased_ = {first, latest};
  run_for(20 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(blocks_offered("aaaa"), 4), "blocks_offered");
}

TEST_F(CacheMemory, APrefixOutlastsARestartWhicheverOfItsStreamsAreErased) {
  for (uint32_t kept = 0; kept < 3; ++kept) {
    const std::string text(4, static_cast<char>('a' + kept));
    std::vector<StreamId> ids(3);
    for (StreamId& id : ids) {
      id = finish(text);
      run_for(5 * kSecond);
    }
    ids.erase(ids.begin() + kept);
    erased_.insert(ids.begin(), ids.end());
    run_for(20 * kSecond);
    restart();
    run_for(20 * kSecond);
    EXPECT_EQ(blocks_offered(text), 4) << kept;
  }
}

TEST_F(CacheMemory, DenialsWithAVouchingBetweenThemDropNothing) {
  const StreamId id = finish("aaaa");
  run_for(2 * kSecond);
  for (int review = 0; review < 6; ++review) {
    erased_ = review % 2 == 0 ? std::set{id} : std::set<StreamId>{};
    run_for(4 * kSecond);
  }
  EXPECT_EQ(blocks_offered("aaaa"), 4);
}

}  // namespace
}  // namespace moehub
