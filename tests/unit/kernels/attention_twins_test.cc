// Attention's kernels against their plain twins, in every arithmetic and on every instruction set.

#include <pthread.h>

#include <deque>

#include "base/wiping.h"
#include "kernels/attention_parts.h"
#include "kernels/pages.h"
#include "kernels/whole_row.h"
#include "unit/kernels/amx_traps.h"
#include "unit/kernels/dice.h"

namespace moehub {
namespace {

using plain::Values;
using plain::ValueView;

// One KV head, kept both for the kernels and for the plain loops.
class SomeHistory {
 public:
  SomeHistory(Dice& dice, Arithmetic arithmetic, const Kernels& kernel, HeadShape shape, uint32_t length)
      : arithmetic_(arithmetic), pages_(2 * size_t{length / kBlockRows + 1}), rotations_(length) {
    // The second head of every other page, in falling order.
    const size_t page_bytes = 2 * shape.row_bytes() * kBlockRows;
    storage_ = allocate_lazy_pages(pages_.size() * page_bytes);
    for (size_t i = 0; i < pages_.size(); ++i) pages_.rbegin()[i] = storage_.get() + i * page_bytes;
    cache = {pages_.data(), 2, 1, shape};

    const size_t size = shape.size;
    const Rope rope(by_blocks() ? arithmetic : Arithmetic::kWide, size, 65536);
    const Values keys = dice.saturated(length * size);
    const Values values = dice.saturated(length * size);
    const uint32_t turning = dice.one_of({0, 1, 1});
    rows_.resize(length * shape.row_bytes());
    for (uint32_t position = 0; position < length; ++position) {
      const auto key = std::span(keys).subspan(position * size, size);
      const auto value = std::span(values).subspan(position * size, size);
      Rotation rotation{};
      rope.at(position * turning, rotations_[position], rotation);
      Bytes row(shape.row_bytes());
      kernel.make_cache_row(key.data(), value.data(), rotation, shape, row.data());
      cache.write(position, row.data());
      if (by_blocks()) {
        history_.append(steps().quantize_head(steps().rotate(key, rotation)), steps().quantize_head(value));
      } else {
        whole_row::make_cache_row(whole_row::rotate(key, rotation), value, shape,
                                  &rows_[position * row.size()]);
        RC_ASSERT(std::equal(row.begin(), row.end(), &rows_[position * row.size()]));
      }
    }
  }

  void drop_pages_outside(uint32_t first, uint32_t last) {
    for (size_t page = 0; page < pages_.size(); ++page) {
      if (page / 2 < first / kBlockRows || page / 2 > last / kBlockRows) pages_[page] = nullptr;
    }
  }
  const Rotation* rotation(uint32_t position) const { return &rotations_[position]; }

  Values attend(const Attention& attention) const {
    const size_t size = cache.shape.size;
    Values out;
    for (size_t head = 0; head < attention.heads; ++head) {
      const ValueView query(attention.queries + head * size, size);
      const Values own =
          by_blocks() ? steps().attend(steps().quantize_head(steps().rotate(query, *attention.rotation)),
                                       history_, attention.first, attention.dithers, attention.last + 1)
                      : whole_row::rotate(query, *attention.rotation);
      out.insert(out.end(), own.begin(), own.end());
    }
    if (by_blocks()) return out;
    const size_t bytes = cache.shape.row_bytes();
    return whole_row::attend(out, {attention.sinks, attention.heads}, cache.shape, attention.first,
                             attention.last, [&](uint32_t from, uint32_t to) {
                               return ByteView(rows_).subspan(from * bytes, (to - from) * bytes);
                             });
  }

  HeadCache cache;

 private:
  bool by_blocks() const { return arithmetic_ != Arithmetic::kWholeRow; }
  plain::Steps steps() const { return plain::Steps(arithmetic_); }

  Arithmetic arithmetic_;
  std::vector<uint8_t*> pages_;
  Pages storage_;
  std::vector<Rotation> rotations_;
  plain::History history_;
  Bytes rows_;
};

// The last few rows of a history, each with its own window.
struct SomePrompt {
  static uint32_t draw_length(Dice& dice, Arithmetic arithmetic) {
    if (dice.between(0, 3) == 0) return kChunkRows * dice.between(1, 2) + dice.between(0, 8);
    return dice.between(
        1, dice.one_of({164, 164, 420, 420, 1316, arithmetic == Arithmetic::kNarrow ? 7000U : 2300U}));
  }
  static uint32_t draw_window(Dice& dice, uint32_t length) {
    return dice.between(0, 1) == 0 ? dice.between(1, length) : dice.one_of({1, 5, 16, 128, 256, 9999});
  }

  // With a `context`, it is one row that attends to so many positions.
  SomePrompt(Dice& dice, Arithmetic arithmetic, const Kernels& kernel, HeadShape shape, uint32_t heads,
             std::optional<uint32_t> context = {})
      : length(context ? *context : draw_length(dice, arithmetic)),
        history(dice, arithmetic, kernel, shape, length) {
    const uint32_t rows = context || heads > 20 ? 1 : std::min(dice.one_of({1, 1, 2, 11}), length);
    const uint32_t window = context ? *context : draw_window(dice, length);
    const bool dithers = arithmetic == Arithmetic::kWide && dice.between(0, 1) == 1;
    const size_t width = size_t{heads} * shape.size;
    queries = dice.saturated(rows * width);
    out.resize(queries.size());
    if (arithmetic == Arithmetic::kWholeRow)
      sinks = dice.within(heads, dice.one_of({1000, 1000, 32'000 << 14}));
    for (uint32_t row = 0, last = length - rows; row < rows; ++row, ++last) {
      attentions.push_back({history.cache, last - std::min(last, window - 1), last, heads,
                            &queries[row * width], history.rotation(last), &out[row * width], dithers,
                            sinks.data()});
    }
    history.drop_pages_outside(attentions.front().first, length - 1);
  }

  void expect_plain_outputs() const {
    for (const Attention& attention : attentions) {
      const Values expected = history.attend(attention);
      RC_ASSERT(std::equal(expected.begin(), expected.end(), attention.out));
    }
  }

  uint32_t length;
  SomeHistory history;
  Values queries;
  Values sinks;
  Values out;
  std::vector<Attention> attentions;
};

class AttentionTwinsTest : public testing::TestWithParam<std::tuple<Isa, Arithmetic>> {
 protected:
  HeadShape draw_shape(Dice& dice) const {
    if (arithmetic_ == Arithmetic::kNarrow)
      return HeadShape::of(arithmetic_, dice.one_of({16, 32, 48, 64, 64, 64}));
    return HeadShape::of(arithmetic_, dice.one_of({64, 128}),
                         arithmetic_ == Arithmetic::kWholeRow ? dice.one_of({8, 12}) : 8);
  }

  void attend(std::span<const Attention> attentions) const {
    const size_t room = std::ranges::max(attentions | std::views::transform(&Attention::scratch_values));
    Values scratch(room + kTile * Attention::kScoresInAChunk, -1);
    kernel_.attend(attentions, scratch.data());
    RC_ASSERT(std::ranges::count(std::span(scratch).subspan(room), -1) ==
              std::ssize(scratch) - static_cast<ptrdiff_t>(room));
  }

  const Arithmetic arithmetic_ = std::get<Arithmetic>(GetParam());
  const Kernels& kernel_ = kernels_for(std::get<Isa>(GetParam()), arithmetic_);
};

std::string name_of(const testing::TestParamInfo<AttentionTwinsTest::ParamType>& info) {
  return std::string(isa_name(std::get<Isa>(info.param))) + "_version_" +
         std::to_string(static_cast<int>(std::get<Arithmetic>(info.param)));
}

INSTANTIATE_TEST_SUITE_P(EveryIsa, AttentionTwinsTest,
                         testing::Combine(testing::ValuesIn(testable_isas()),
                                          testing::Values(Arithmetic::kNarrow, Arithmetic::kWide,
                                                          Arithmetic::kWholeRow)),
                         name_of);

TEST_P(AttentionTwinsTest, AttendAcrossPages) {
  check_with_dice(arithmetic_, [&](Dice& dice) {
    const HeadShape shape = draw_shape(dice);
    const uint32_t heads = dice.between(1, dice.one_of({9, 9, 9, 9, 20, 70}));
    std::deque<SomePrompt> prompts;
    std::vector<Attention> all;
    for (uint32_t left = dice.one_of({1, 1, 1, 2}); left > 0; --left) {
      const SomePrompt& prompt = prompts.emplace_back(dice, arithmetic_, kernel_, shape, heads);
      all.insert(all.end(), prompt.attentions.begin(), prompt.attentions.end());
    }
    AttentionParts parts;
    attend(dice.between(0, 2) == 0 ? parts.cut(all, dice.between(1, 3000)) : all);
    std::ranges::for_each(parts.to_fold(), kernel_.fold_chunks);
    for (const SomePrompt& prompt : prompts) prompt.expect_plain_outputs();
  });
}

class LongAttentionTwinsTest : public AttentionTwinsTest {};

// Tiles have no kernel of their own for long contexts.
std::vector<Isa> isas_without_tiles() {
  std::vector<Isa> isas = testable_isas();
  std::erase_if(isas, [](Isa isa) { return isa == Isa::kAmx || isa == Isa::kPlainTiles; });
  return isas;
}

INSTANTIATE_TEST_SUITE_P(EveryIsa, LongAttentionTwinsTest,
                         testing::Combine(testing::ValuesIn(isas_without_tiles()),
                                          testing::Values(Arithmetic::kNarrow, Arithmetic::kWide)),
                         name_of);

// Here sums outgrow 32 bits, and some groups of heads must be scored again while others need not.
TEST_P(LongAttentionTwinsTest, SeveralGroupsOfHeadsReadALongContext) {
  check_with_dice(arithmetic_, [&](Dice& dice) {
    const auto shape = HeadShape::of(arithmetic_, arithmetic_ == Arithmetic::kNarrow ? 16 : 64);
    SomePrompt prompt(dice, arithmetic_, kernel_, shape, 8, dice.between(1025, 1200));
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
  const SomePrompt prompt(dice, arithmetic_, kernel_, shape, 64);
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

TEST(AttentionPartsTest, OnlyALoneRowsLongContextIsCut) {
  const int32_t sinks[8] = {};
  const auto row = [&](uint32_t last, const int32_t* own_sinks) {
    return Attention{.last = last, .heads = 8, .sinks = own_sinks};
  };
  constexpr size_t kMostScores = size_t{8} * 1024;
  AttentionParts parts;
  EXPECT_EQ(parts.cut(std::array{row(4000, sinks), row(1000, sinks)}, kMostScores).size(), 4 + 1);
  EXPECT_EQ(parts.to_fold().size(), 1);
  EXPECT_EQ(parts.cut(std::array{row(4000, nullptr)}, kMostScores).size(), 2);
  EXPECT_EQ(parts.cut(std::array{row(4000, sinks), row(4001, sinks)}, kMostScores).size(), 2);
  EXPECT_TRUE(parts.to_fold().empty());
}

}  // namespace
}  // namespace moehub
