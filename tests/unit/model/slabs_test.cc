#include "model/slabs.h"

#include <gtest/gtest.h>

#include <random>

#include "model/page_set.h"
#include "model/presets.h"

namespace moehub {
namespace {

constexpr size_t kPageBytes = 4352;  // fernhollow's

bool lie_in_order(std::span<uint8_t* const> pages) {
  return std::ranges::adjacent_find(pages, [](uint8_t* a, uint8_t* b) { return b != a + kPageBytes; }) ==
         pages.end();
}

// Takes twice so many pages, and frees every other one.
void leave_holes(Slabs& slabs, size_t holes) {
  std::vector<uint8_t*> pages(2 * holes);
  slabs.take(pages);
  for (size_t i = 0; i < pages.size(); i += 2) slabs.give_back({&pages[i], 1});
}

TEST(SlabsTest, ARunSkipsSmallHoles) {
  PagePool pool(0);
  Slabs slabs(pool, kPageBytes);
  leave_holes(slabs, 245);
  std::vector<uint8_t*> run(16);
  slabs.take(run);
  EXPECT_TRUE(lie_in_order(run));
}

TEST(SlabsTest, ManyHolesAreFilledBeforeMemoryGrows) {
  PagePool pool(0);
  Slabs slabs(pool, kPageBytes);
  leave_holes(slabs, 3 * Slabs::kMostSkippedBytes / kPageBytes);
  const size_t before = slabs.free_bytes();
  std::vector<uint8_t*> run(Slabs::kMostSkippedBytes / kPageBytes);
  slabs.take(run);
  EXPECT_EQ(slabs.free_bytes(), before - run.size() * kPageBytes);
}

TEST(SlabsTest, NoPageIsGivenTwiceAndAllSlabsButOneGoBack) {
  // Slabs of the second size follow each other with no room between.
  for (const size_t bytes : {kPageBytes, size_t{4096}, size_t{600'000}}) {
    PagePool pool(0);
    Slabs slabs(pool, bytes);
    std::mt19937 random(1);
    std::vector<uint8_t*> held;
    for (int step = 0; step < 500; ++step) {
      const size_t count = 1 + random() % 30;
      held.resize(held.size() + count);
      slabs.take(std::span(held).last(count));
      const size_t first = random() % held.size();
      const size_t freed = std::min<size_t>(random() % 28, held.size() - first);
      slabs.give_back(std::span(held).subspan(first, freed));
      held.erase(held.begin() + first, held.begin() + first + freed);
    }
    std::ranges::sort(held);
    for (size_t i = 1; i < held.size(); ++i) ASSERT_GE(held[i] - held[i - 1], bytes);
    slabs.give_back(held);
    EXPECT_EQ(slabs.free_bytes(), kHugePage / 2 / bytes * bytes);
  }
}

TEST(PageSetTest, InARunEachLayersPagesLieInOrder) {
  const SpanShape shape(find_preset("fernhollow").value(), 0, 16);
  const std::vector<PageSetPtr> run = PageSet::make_run(shape, kFullLayers, 12);
  ASSERT_EQ(run.size(), 12);
  for (size_t layer = 0; layer < shape.layers[kFullLayers]; ++layer) {
    std::vector<uint8_t*> pages(run.size());
    std::ranges::transform(run, pages.begin(), [&](const PageSetPtr& set) { return set->pages()[layer]; });
    EXPECT_TRUE(lie_in_order(pages));
  }
}

}  // namespace
}  // namespace moehub
