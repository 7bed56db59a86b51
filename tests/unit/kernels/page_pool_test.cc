#include "kernels/page_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <thread>
#include <utility>

#include <gtest/gtest.h>

namespace moehub {
namespace {

struct Block {
  Pages pages;
  size_t bytes = 0;
  uint8_t mark = 0;
};

TEST(PagePool, BlocksKeepTheirContentsWhileOthersComeAndGo) {
  PagePool pool(12 * kHugePage);
  const std::jthread ahead([&](const std::stop_token& stop) { pool.stay_ahead(stop); });
  std::mt19937 random(1);
  std::vector<Block> blocks(40);
  for (int turn = 0; turn < 1000; ++turn) {
    Block& block = blocks[random() % blocks.size()];
    ASSERT_EQ(std::count(block.pages.get(), block.pages.get() + block.bytes, block.mark), block.bytes);
    const size_t bytes = 1 + random() % (turn % 50 == 0 ? 3 * kHugePage : 200'000);
    block = {pool.take(bytes), bytes, static_cast<uint8_t>(1 + turn % 255)};
    std::memset(block.pages.get(), block.mark, bytes);
  }
}

TEST(PagePool, FreedMemoryIsUsedAgain) {
  PagePool pool(kHugePage);
  const uint8_t* const first = pool.take(100'000).get();
  EXPECT_EQ(pool.take(50'000).get(), first);
}

TEST(PagePool, AFewScatteredBlocksDoNotHoldOnToTheRest) {
  constexpr size_t kBlockBytes = kHugePage / 8;
  PagePool pool(kHugePage);
  std::vector<Pages> blocks(160);
  for (Pages& block : blocks) std::memset((block = pool.take(kBlockBytes)).get(), 1, kBlockBytes);
  size_t resident_pages = 0;
  std::vector<uint8_t*> freed;
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (i % 8 != 0) freed.push_back(std::exchange(blocks[i], nullptr).get());
  }
  // MADV_COLLAPSE: at once, what the kernel would do in the background.
  constexpr int kCollapse = 25;
  for (const Pages& block : blocks) {
    if (block)
      madvise(block.get() - reinterpret_cast<uintptr_t>(block.get()) % kHugePage, kHugePage, kCollapse);
  }
  std::vector<unsigned char> flags(kBlockBytes / getpagesize());
  for (uint8_t* start : freed) {
    ASSERT_EQ(mincore(start, kBlockBytes, flags.data()), 0);
    resident_pages += std::ranges::count_if(flags, [](unsigned char flag) { return (flag & 1) != 0; });
  }
  EXPECT_LE(resident_pages * getpagesize(), kHugePage);
}

}  // namespace
}  // namespace moehub
