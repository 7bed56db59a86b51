#pragma once

// Random attentions, for the tests of its kernels.

#include "kernels/pages.h"
#include "kernels/vector/plain_tiles.h"
#include "kernels/whole_row.h"
#include "unit/kernels/dice.h"

namespace moehub {

using plain::Values;
using plain::ValueView;

// One KV head, kept both for the kernels and for the plain loops.
class SomeHistory {
 public:
  SomeHistory(Dice& dice, Arithmetic arithmetic, const Kernels& kernel, HeadShape shape, uint32_t length)
      : arithmetic_(arithmetic), pages_(2 * size_t{length / kBlockRows + 1}), rotations_(length) {
    // The second head of every other page, in falling order.
    const size_t page_bytes = 2 * shape.bytes_in_a_page();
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

struct PromptSizes {
  uint32_t heads;
  uint32_t length;
  uint32_t rows;
  uint32_t window;
};

// The last rows of a history, each with its own window.
struct SomePrompt {
  SomePrompt(Dice& dice, Arithmetic arithmetic, const Kernels& kernel, HeadShape shape, PromptSizes sizes)
      : history(dice, arithmetic, kernel, shape, sizes.length) {
    const auto [heads, length, rows, window] = sizes;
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

  SomeHistory history;
  Values queries;
  Values sinks;
  Values out;
  std::vector<Attention> attentions;
};

// Few prompts of any size go to tiles, so those that do are also drawn by themselves.
enum class Prompts : uint8_t { kAny, kForTiles };

class AttentionTest : public testing::TestWithParam<std::tuple<Isa, Arithmetic, Prompts>> {
 protected:
  HeadShape draw_shape(Dice& dice) const {
    if (arithmetic_ == Arithmetic::kNarrow)
      return HeadShape::of(arithmetic_, is_for_tiles_ ? 64 : dice.one_of({16, 32, 48, 64, 64, 64}));
    return HeadShape::of(arithmetic_, dice.one_of({64, 128}),
                         arithmetic_ == Arithmetic::kWholeRow ? dice.one_of({8, 12}) : 8);
  }

  PromptSizes draw_sizes(Dice& dice, uint32_t heads) const {
    if (is_for_tiles_) return draw_sizes_for_tiles(dice, heads);
    const uint32_t length = draw_length(dice, 1);
    const uint32_t rows = heads > 20 ? 1 : std::min(dice.one_of({1, 1, 2, 11}), length);
    return {heads, length, rows,
            dice.between(0, 1) == 0 ? dice.between(1, length) : dice.one_of({1, 5, 16, 128, 256, 9999})};
  }

  // Of whole prompts. Their parts may be too small for tiles.
  void attend_whole(std::span<const Attention> attentions) const {
    const size_t uses = plain_tiles::Tiles::uses;
    attend(attentions);
    // AMX makes the same choice.
    if (is_for_tiles_ && std::get<Isa>(GetParam()) == Isa::kPlainTiles)
      RC_ASSERT(plain_tiles::Tiles::uses > uses);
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
  const bool is_for_tiles_ = std::get<Prompts>(GetParam()) == Prompts::kForTiles;

 private:
  uint32_t draw_length(Dice& dice, uint32_t least) const {
    if (dice.between(0, 3) == 0) return kChunkRows * dice.between(1, 2) + dice.between(0, 8);
    return dice.between(
        least, dice.one_of({164, 164, 420, 420, 1316, arithmetic_ == Arithmetic::kNarrow ? 7000U : 2300U}));
  }

  // Only the last row's context must be long, so tiles also get a prompt's first positions.
  PromptSizes draw_sizes_for_tiles(Dice& dice, uint32_t heads) const {
    constexpr uint32_t kLeastContext = 101;
    const uint32_t length = draw_length(dice, kLeastContext);
    const uint32_t least_rows = (kTile + heads - 1) / heads;
    const bool is_whole = heads < 6 && length <= 164 && dice.between(0, 1) == 0;
    return {heads, length, is_whole ? length : least_rows + (heads > 20 ? 0 : dice.one_of({0, 0, 1, 10})),
            dice.between(0, 1) == 0 ? dice.between(kLeastContext, length) : dice.one_of({128, 256, 9999})};
  }
};

inline bool has_tiles(Isa isa) { return isa == Isa::kAmx || isa == Isa::kPlainTiles; }

inline std::vector<AttentionTest::ParamType> attention_cases(const std::vector<Isa>& isas) {
  std::vector<AttentionTest::ParamType> cases;
  for (const Isa isa : isas) {
    for (const Arithmetic arithmetic : {Arithmetic::kNarrow, Arithmetic::kWide, Arithmetic::kWholeRow}) {
      cases.emplace_back(isa, arithmetic, Prompts::kAny);
      if (has_tiles(isa)) cases.emplace_back(isa, arithmetic, Prompts::kForTiles);
    }
  }
  return cases;
}

inline std::string name_of(const testing::TestParamInfo<AttentionTest::ParamType>& info) {
  return std::string(isa_name(std::get<Isa>(info.param))) + "_version_" +
         std::to_string(static_cast<int>(std::get<Arithmetic>(info.param))) +
         (std::get<Prompts>(info.param) == Prompts::kForTiles ? "_for_tiles" : "");
}

}  // namespace moehub
