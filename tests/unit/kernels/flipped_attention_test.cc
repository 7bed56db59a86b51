// Every kernel of attention notices a flipped bit in the cache rows that it reads.

#include <numeric>

#include "kernels/attention_parts.h"
#include "support/flip_reports.h"
#include "unit/kernels/flip_during_reads.h"
#include "unit/kernels/some_attention.h"

namespace moehub {
namespace {

// A prompt, and sometimes the same rows of a second stream that shares all of its pages.
struct SomeStreams {
  SomeStreams(Dice& dice, Arithmetic arithmetic, const Kernels& kernel, HeadShape shape, PromptSizes sizes)
      : prompt(dice, arithmetic, kernel, shape, sizes),
        cache(prompt.history.cache),
        first(prompt.attentions.front().first),
        last(prompt.attentions.back().last),
        second_table(cache.pages, cache.pages + (last / kBlockRows + 1) * cache.stride),
        all(prompt.attentions) {
    if (dice.between(0, 1) == 0) return;
    for (Attention attention : prompt.attentions) {
      attention.cache.pages = second_table.data();
      all.push_back(attention);
    }
  }

  // Mostly near an end of what is read.
  uint32_t draw_position(Dice& dice) const {
    const uint32_t inwards = dice.between(0, std::min(last - first, dice.one_of({0, 20, 300, 9999})));
    return dice.between(0, 1) == 0 ? first + inwards : last - inwards;
  }
  // Whatever the layout, and as memory would: the parity stays. A second call undoes it.
  void flip_in_row(uint32_t position, size_t bit) const {
    Bytes row(cache.shape.row_bytes());
    const uint8_t parity = cache.read(position, row.data());
    row[bit / 8] ^= 1 << bit % 8;
    cache.write(position, row.data());
    cache.page_of(position).parities()[position % kBlockRows] = parity;
  }

  SomePrompt prompt;
  HeadCache cache;
  uint32_t first;
  uint32_t last;
  std::vector<uint8_t*> second_table;
  std::vector<Attention> all;
};

class FlippedAttentionTest : public AttentionTest {
 protected:
  // Whole, or in parts that each have a call of their own, as on a pool. True if that reports a flip.
  bool reports(const SomeStreams& streams, size_t most_scores) {
    if (most_scores == 0) {
      attend_whole(streams.all);
    } else {
      AttentionParts parts;
      for (const Attention& part : parts.cut(streams.all, most_scores)) attend({&part, 1});
      std::ranges::for_each(parts.to_fold(), kernel_.fold_chunks);
    }
    return !reports_.take().empty();
  }

  FlipReports reports_;
};

INSTANTIATE_TEST_SUITE_P(EveryIsa, FlippedAttentionTest, testing::ValuesIn(attention_cases(supported_isas())),
                         name_of);

TEST_P(FlippedAttentionTest, AFlipInARowThatIsReadIsReportedAndAnyOtherChangesNothing) {
  check_with_dice(arithmetic_, [&](Dice& dice) {
    const HeadShape shape = draw_shape(dice);
    const uint32_t heads = dice.between(1, dice.one_of({4, 9, 9, 20, 70}));
    const SomeStreams streams(dice, arithmetic_, kernel_, shape, draw_sizes(dice, heads));
    const size_t most_scores = dice.between(0, 3) == 0 ? dice.between(1, 3000) : 0;
    RC_ASSERT_FALSE(reports(streams, most_scores));
    const Values expected = streams.prompt.out;

    // The key, the value, the exponents, and any high bytes.
    const std::array<size_t, 5> starts{0, shape.size, 2U * shape.size, 2U * shape.size + shape.exponent_bytes,
                                       shape.row_bytes()};
    for (size_t part = 0; part <= shape.planes(); ++part) {
      const uint32_t position = streams.draw_position(dice);
      const size_t bit = dice.between(8 * starts[part], 8 * starts[part + 1] - 1);
      streams.flip_in_row(position, bit);
      RC_ASSERT(reports(streams, most_scores));
      streams.flip_in_row(position, bit);
    }

    // The slots that are unwritten or out of reach lie in the pages at the ends.
    const HeadPage page = streams.cache.page_of(streams.draw_position(dice));
    const size_t bytes = dice.between(0, 1) == 0 ? page.keys() - page.parities() : shape.bytes_in_a_page();
    page.parities()[dice.between(0, bytes - 1)] ^= 1 << dice.between(0, 7);
    RC_ASSERT(reports(streams, most_scores) || streams.prompt.out == expected);
  });
}

#ifdef __x86_64__
// A kernel that checks a row and then reads it again fails here.
TEST_P(FlippedAttentionTest, AFlipBetweenAnyTwoReadsIsReportedOrChangesNothing) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    Dice dice(seed, arithmetic_);
    const HeadShape shape = draw_shape(dice);
    const SomeStreams streams(dice, arithmetic_, kernel_, shape, draw_sizes(dice, dice.between(1, 9)));
    const HeadPage page = streams.cache.page_of(streams.draw_position(dice));
    uint8_t* const byte =
        page.data + dice.between(0, dice.one_of({0, static_cast<uint32_t>(page.bytes() - 1)}));
    uint8_t* const watched = byte - reinterpret_cast<uintptr_t>(byte) % kWatchedBytes;
    Values scratch(std::ranges::max(streams.all | std::views::transform(&Attention::scratch_values)));
    const auto run = [&] { kernel_.attend(streams.prompt.attentions, scratch.data()); };
    const auto reads = static_cast<int32_t>(flip_during_reads(watched, SIZE_MAX, run));
    if (reads == 0) continue;
    const Values expected = streams.prompt.out;
    for (const int32_t read :
         {reads - 1, dice.between(reads * 3 / 4, reads - 1), dice.between(0, reads - 1)}) {
      flip_during_reads(watched, read, run);
      ASSERT_TRUE(!reports_.take().empty() || streams.prompt.out == expected)
          << "seed " << seed << ", read " << read << " of " << reads;
    }
  }
}
#endif

TEST(HeadPageTest, FillingGivesEachRowTheParityThatWritingDoes) {
  Dice dice(1, Arithmetic::kNarrow);
  for (const HeadShape shape : {HeadShape{16, 1}, {48, 1}, {64, 2}, {64, 2, 12}, {128, 2, 12}}) {
    Bytes written(shape.bytes_in_a_page());
    Bytes filled(written.size());
    uint8_t* const pages[] = {written.data(), filled.data()};
    const HeadCache cache{pages, 1, 0, shape};
    for (uint32_t position = 0; position < kBlockRows; ++position) {
      const Bytes row = dice.values<uint8_t>(shape.row_bytes(), 0, 255);
      EXPECT_EQ(cache.write(position, row.data()), std::reduce(row.begin(), row.end(), 0, std::bit_xor()));
    }
    cache.page_of(kBlockRows).fill(cache.page_of(0).data);
    EXPECT_EQ(filled, written);
  }
}

}  // namespace
}  // namespace moehub
