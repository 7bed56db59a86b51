// Attention's kernels against their plain twins, in every arithmetic and on every instruction set.

#include <pthread.h>

#include <deque>

#include "base/wiping.h"
#include "kernels/attention_parts.h"
#include "unit/kernels/amx_traps.h"
#include "unit/kernels/some_attention.h"

namespace moehub {
namespace {

class AttentionTwinsTest : public AttentionTest {};

INSTANTIATE_TEST_SUITE_P(EveryIsa, AttentionTwinsTest, testing::ValuesIn(attention_cases(testable_isas())),
                         name_of);

TEST_P(AttentionTwinsTest, AttendAcrossPages) {
  check_with_dice(arithmetic_, [&](Dice& dice) {
    const HeadShape shape = draw_shape(dice);
    const uint32_t heads = dice.between(1, dice.one_of({9, 9, 9, 9, 20, 70}));
    std::deque<SomePrompt> prompts;
    std::vector<Attention> all;
    for (uint32_t left = dice.one_of({1, 1, 1, 2}); left > 0; --left) {
      const SomePrompt& prompt =
          prompts.emplace_back(dice, arithmetic_, kernel_, shape, draw_sizes(dice, heads));
      all.insert(all.end(), prompt.attentions.begin(), prompt.attentions.end());
    }
    AttentionParts parts;
    dice.between(0, 2) == 0 ? attend(parts.cut(all, dice.between(1, 3000))) : attend_whole(all);
    std::ranges::for_each(parts.to_fold(), kernel_.fold_chunks);
    for (const SomePrompt& prompt : prompts) prompt.expect_plain_outputs();
  });
}

class LongAttentionTwinsTest : public AttentionTwinsTest {};

// Tiles have no kernel of their own for long contexts.
std::vector<Isa> isas_without_tiles() {
  std::vector<Isa> isas = testable_isas();
  std::erase_if(isas, has_tiles);
  return isas;
}

INSTANTIATE_TEST_SUITE_P(EveryIsa, LongAttentionTwinsTest,
                         testing::Combine(testing::ValuesIn(isas_without_tiles()),
                                          testing::Values(Arithmetic::kNarrow, Arithmetic::kWide),
                                          testing::Values(Prompts::kAny)),
                         name_of);

// Here sums outgrow 32 bits, and some groups of heads must be scored again while others need not.
TEST_P(LongAttentionTwinsTest, SeveralGroupsOfHeadsReadALongContext) {
  check_with_dice(arithmetic_, [&](Dice& dice) {
    const auto shape = HeadShape::of(arithmetic_, arithmetic_ == Arithmetic::kNarrow ? 16 : 64);
    const uint32_t context = dice.between(1025, 1200);
    SomePrompt prompt(dice, arithmetic_, kernel_, shape, {8, context, 1, context});
    std::ranges::copy(dice.saturated(prompt.queries.size() / 2), prompt.queries.begin());
    attend(prompt.attentions);
    prompt.expect_plain_outputs();
  });
}

#ifndef __SANITIZE_ADDRESS__
// A sheet is the largest thing on a worker's stack.
TEST_P(AttentionTwinsTest, WipingAThreadReachesAllOfItsStack) {
  Dice dice(1, arithmetic_);
  const auto shape = HeadShape::of(arithmetic_, arithmetic_ == Arithmetic::kNarrow ? 64 : 128,
                                   arithmetic_ == Arithmetic::kWholeRow ? 12 : 8);
  const SomePrompt prompt(dice, arithmetic_, kernel_, shape, draw_sizes(dice, 64));
  std::function<void()> work = [&] {
    Values scratch(prompt.attentions[0].scratch_values());
    kernel_.attend(prompt.attentions, scratch.data());
    wipe_thread();
  };

  constexpr size_t kStackBytes = 1 << 20;
  const Pages stack = allocate_lazy_pages(kStackBytes);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack.get(), kStackBytes);
  pthread_t thread{};
  const auto call = [](void* function) -> void* {
    (*static_cast<std::function<void()>*>(function))();
    return nullptr;
  };
  ASSERT_EQ(pthread_create(&thread, &attributes, call, &work), 0);
  pthread_join(thread, nullptr);
  pthread_attr_destroy(&attributes);

  // The thread's own beginning is left, and below the wiped part, the frames of what wiped it.
  const std::span below(stack.get(), kStackBytes - (16 << 10));
  EXPECT_LT(below.size() - std::ranges::count(below, 0), 2048);
}
#endif

TEST(AttentionPartsTest, OnlyTheLongContextOfAStepsFewRowsIsCut) {
  const int32_t sinks[8] = {};
  const auto row = [&](uint32_t last, const int32_t* own_sinks) {
    return Attention{.last = last, .heads = 8, .sinks = own_sinks};
  };
  constexpr size_t kMostScores = size_t{8} * 1024;
  AttentionParts parts;
  EXPECT_EQ(parts.cut(std::array{row(4000, sinks), row(1000, sinks)}, kMostScores).size(), 4 + 1);
  EXPECT_EQ(parts.to_fold().size(), 1);
  EXPECT_EQ(parts.cut(std::array{row(4000, nullptr)}, kMostScores).size(), 2);
  const auto guessed = parts.cut(std::array{row(4000, sinks), row(4001, sinks)}, kMostScores);
  ASSERT_EQ(guessed.size(), 2 * 4);
  EXPECT_TRUE(std::ranges::is_sorted(guessed, {}, &Attention::first));
  EXPECT_EQ(parts.cut(std::array{row(4000, nullptr), row(4001, nullptr)}, kMostScores).size(), 2);
  std::vector<Attention> prompt;
  for (uint32_t last = 4000; last < 4009; ++last) prompt.push_back(row(last, sinks));
  EXPECT_EQ(parts.cut(prompt, kMostScores).size(), prompt.size());
  EXPECT_TRUE(parts.to_fold().empty());
}

}  // namespace
}  // namespace moehub
