// The kernels of latent attention give the bits of the plain loops, and notice a flipped bit in what they
// read.

#include <gmock/gmock.h>

#include <deque>
#include <numeric>
#include <random>

#include "kernels/latent_rows.h"
#include "kernels/pages.h"
#include "support/flip_reports.h"
#include "unit/kernels/flip_during_reads.h"

namespace moehub {
namespace {

using latent::Quantized;

struct Sizes {
  LatentShape shape;
  uint32_t heads;
  uint32_t index_heads;
  uint32_t index_count;
  uint32_t most_positions;
};

// A few streams' neighbouring rows. Every third seed has the largest operands that a cache can hold.
class SomeRows {
 public:
  SomeRows(uint64_t seed, const Sizes& sizes, uint32_t most_rows)
      : random_(seed), seed_(seed), sizes_(sizes) {
    for (uint32_t streams = between(1, std::min(most_rows, 3U)); streams > 0; --streams) {
      const uint32_t length = between(1, sizes.most_positions);
      const Stream& stream = add_stream(length);
      for (uint32_t position = length - between(1, std::min(length, most_rows)); position < length;
           ++position)
        add_row(stream, position);
    }
  }

  uint32_t between(uint32_t least, uint32_t most) { return least + random_() % (most + 1 - least); }
  const latent::Row& last() const { return rows_.back(); }

  bool come_out_right(ThreadPool* pool = nullptr) {
    for (Row& row : owned_) {
      row.selection.clear();
      std::ranges::fill(row.out, 0);
    }
    Chain chain(pool);
    latent::select(chain, rows_, sizes_.index_count);
    latent::attend(chain, rows_, sizes_.shape.latent);
    return std::ranges::all_of(owned_, [](const Row& row) {
      return row.selection == row.expected_selection && row.out == row.expected;
    });
  }

  // A wrong rank seldom changes a selection.
  bool last_has_right_ranks() const {
    const std::vector<int64_t>& expected = owned_.back().expected_ranks;
    std::vector<int64_t> ranks(round_up(expected.size(), kChunkRows));
    for (uint32_t first = 0; first < expected.size(); first += kChunkRows) {
      const latent::Chunk chunk{&last().cache, nullptr, first,
                                std::min<uint32_t>(expected.size() - first, kChunkRows)};
      latent::chunk_kernels().rank(*last().queries, chunk, chunk, &ranks[first]);
    }
    return std::equal(expected.begin(), expected.end(), ranks.begin());
  }

 private:
  struct Stream {
    Pages memory;
    std::vector<uint8_t*> pages;
    std::vector<latent::Position> history;
  };
  struct Row {
    latent::RowQueries queries;
    latent::Selection selection;
    latent::Selection expected_selection;
    std::vector<int64_t> expected_ranks;
    latent::Values out;
    latent::Values expected;
  };

  Quantized draw(size_t size, int32_t limit) {
    const bool is_extreme = seed_ % 3 == 0;
    // Small steps keep the scores close, so that every position counts.
    const uint32_t most_exponent = seed_ % 3 == 1 ? (limit == whole_row::kByteLimit ? 6 : 2) : 26;
    Quantized vector{
        std::vector<int16_t>(size, between(0, 1) == 0 ? limit : -limit),
        whole_row::Step::numbered(8 * between(0, most_exponent) + (is_extreme ? 15 : between(1, 15)))};
    for (size_t i = 0; !is_extreme && i < size; ++i) vector.values[i] = between(0, 2 * limit) - limit;
    return vector;
  }

  std::vector<Quantized> draw_heads(uint32_t heads, size_t size, int32_t limit, latent::HeadVectors& packed) {
    packed.reshape(heads, limit == whole_row::kByteLimit ? size : 2 * size);
    std::vector<Quantized> all;
    for (uint32_t head = 0; head < heads; ++head) packed.set(head, all.emplace_back(draw(size, limit)));
    return all;
  }

  LatentCache cache_of(const Stream& stream) const { return {stream.pages.data(), 1, sizes_.shape}; }

  // Some rows after its end are written too, as those of a rejected guess would be.
  const Stream& add_stream(uint32_t length) {
    const LatentShape shape = sizes_.shape;
    const size_t pages = round_up(length, kBlockRows) / kBlockRows;
    Stream& stream = streams_.emplace_back(Stream{allocate_lazy_pages(pages * shape.bytes_in_a_page())});
    for (size_t page = pages; page-- > 0;)
      stream.pages.push_back(stream.memory.get() + page * shape.bytes_in_a_page());
    Bytes row(shape.row_bytes());
    for (uint32_t position = 0; position < std::min<size_t>(length + 5, pages * kBlockRows); ++position) {
      write_latent_row(
          stream.history.emplace_back(latent::Position{draw(shape.latent, whole_row::kByteLimit),
                                                       draw(shape.rotated, latent::kRotatedLimit),
                                                       draw(latent::kIndexSize, whole_row::kByteLimit)}),
          row.data());
      cache_of(stream).write(position, row.data());
    }
    return stream;
  }

  void add_row(const Stream& stream, uint32_t position) {
    Row& row = owned_.emplace_back();
    const auto history = std::span(stream.history).first(position + 1);
    latent::Selection read(history.size());
    std::iota(read.begin(), read.end(), 0);
    const bool selects = position >= sizes_.index_count;
    if (selects) {
      const auto queries =
          draw_heads(sizes_.index_heads, latent::kIndexSize, whole_row::kByteLimit, row.queries.index);
      const int32_t sign = between(0, 1) == 0 ? 1 : -1;
      for (size_t head = 0; head < queries.size(); ++head)
        row.queries.index_weights.push_back(seed_ % 3 == 0 ? sign * 1023
                                                           : static_cast<int32_t>(between(0, 2046)) - 1023);
      row.expected_ranks = latent::rank(queries, row.queries.index_weights, history);
      latent::select(row.expected_ranks, sizes_.index_count, read);
      row.expected_selection = read;
    }
    const auto folded =
        draw_heads(sizes_.heads, sizes_.shape.latent, whole_row::kByteLimit, row.queries.folded);
    const auto rotated =
        draw_heads(sizes_.heads, sizes_.shape.rotated, latent::kRotatedLimit, row.queries.rotated);
    for (size_t head = 0; head < folded.size(); ++head)
      std::ranges::copy(latent::attend(folded[head], rotated[head], history, read),
                        std::back_inserter(row.expected));
    row.out.resize(row.expected.size());
    rows_.push_back(
        {cache_of(stream), position, &row.queries, selects ? &row.selection : nullptr, row.out.data()});
  }

  std::mt19937_64 random_;
  uint64_t seed_;
  Sizes sizes_;
  std::deque<Stream> streams_;
  std::deque<Row> owned_;
  std::vector<latent::Row> rows_;
};

class LatentTwinsTest : public testing::Test {
 protected:
  void TearDown() override { force_isa(*configured_isa()); }

  // Sets with tiles use the kernels of one of these.
  static void in_each_isa(const auto& check) {
    for (const Isa isa : supported_isas()) {
      if (isa == Isa::kPlainTiles) continue;
      force_isa(isa);
      SCOPED_TRACE(isa_name(isa));
      check();
    }
  }

  FlipReports reports_;
};

TEST_F(LatentTwinsTest, RowsGetTheBitsOfThePlainLoops) {
  ThreadPool pool(2);
  std::mt19937 random(1);
  const auto one_of = [&](std::initializer_list<uint16_t> all) { return all.begin()[random() % all.size()]; };
  for (uint64_t seed = 0; seed < 90; ++seed) {
    // Each size is at its largest in some seeds, but not all at once.
    const bool is_wide = seed % 10 == 0;
    const bool has_many_heads = seed % 10 == 1;
    const Sizes sizes{
        .shape = is_wide ? LatentShape{1024, 512, true} : LatentShape{one_of({64, 128, 192}), 64, true},
        .heads =
            has_many_heads ? one_of({33, 49, 128}) : static_cast<uint32_t>(1 + random() % (is_wide ? 4 : 21)),
        .index_heads = one_of({1, 2, 3, 5, 6, 7, 8, 17, 64}),
        .index_count = one_of({1, 33, 257, 2048, 2048}),
        .most_positions = is_wide || has_many_heads ? uint16_t{400} : one_of({3, 40, 300, 1100})};
    SomeRows rows(seed, sizes, seed % 4 == 2 && !is_wide ? 11 : 2);
    in_each_isa([&] {
      EXPECT_TRUE(rows.come_out_right(seed % 7 < 3 ? &pool : nullptr)) << "seed " << seed;
      EXPECT_TRUE(rows.last_has_right_ranks()) << "seed " << seed;
    });
  }
  EXPECT_EQ(reports_.take(), "");
}

TEST_F(LatentTwinsTest, NarrowingRanksDownChangesNoSelection) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const size_t count = 1 + random() % 300;
    std::vector<int64_t> ranks(count + random() % (20 * count));
    const uint64_t distinct = trial % 2 == 0 ? 1 + random() % 40 : uint64_t{1} << 61;
    // Some periods show the sample only the best ranks, or only the worst.
    const size_t period = std::max<size_t>(count / 32, 1);
    for (size_t t = 0; t < ranks.size(); ++t)
      ranks[t] =
          static_cast<int64_t>(random() % distinct + (t % period == 0 ? (trial % 3 - 1) * distinct : 0));
    latent::Selection quick;
    latent::Selection expected;
    latent::select_among_many(ranks, count, quick);
    latent::select(ranks, count, expected);
    ASSERT_EQ(quick, expected) << trial;
  }
}

// Half of the seeds select. Then all index keys are read, and else all of the rest.
Sizes small_sizes(uint64_t seed) {
  return {{128, 64, true}, seed % 4 < 2 ? 7U : 35U, 7, seed % 2 == 0 ? 1U : 2048U, 300};
}

// Mostly near an end of what the last row reads, and often a step or a parity.
uint8_t* draw_read_byte(SomeRows& rows) {
  const latent::Row& row = rows.last();
  const uint32_t inwards =
      rows.between(0, rows.between(0, 1) == 0 ? row.position : std::min(row.position, 2U));
  const uint32_t position = rows.between(0, 1) == 0 ? inwards : row.position - inwards;
  const bool is_in_tail = rows.between(0, 3) == 0;
  if (!row.selection) {
    const uint32_t bytes = row.cache.shape.attended_bytes();
    return row.cache.attended(position) + rows.between(is_in_tail ? bytes - 2 : 0, bytes);
  }
  const IndexPage page = row.cache.index_page(position);
  const size_t slot = position % kBlockRows;
  if (is_in_tail) return (rows.between(0, 1) == 0 ? page.steps() : page.parities()) + slot;
  return page.key(slot) + size_t{rows.between(0, 31)} * 4 * kTile + rows.between(0, 3);
}

TEST_F(LatentTwinsTest, AFlipInWhatIsReadIsReported) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SomeRows rows(seed, small_sizes(seed), 1);
    in_each_isa([&] {
      for (int trial = 0; trial < 16; ++trial) {
        uint8_t* const byte = draw_read_byte(rows);
        const uint8_t bit = 1 << rows.between(0, 7);
        *byte ^= bit;
        rows.come_out_right();
        *byte ^= bit;
        ASSERT_NE(reports_.take(), "") << "seed " << seed << ", trial " << trial;
      }
    });
  }
}

#ifdef __x86_64__
// A kernel that checks a row and then reads it again fails here.
TEST_F(LatentTwinsTest, AFlipBetweenAnyTwoReadsIsReportedOrChangesNothing) {
  for (const uint64_t seed : {1, 4, 7, 10}) {
    Sizes sizes = small_sizes(seed);
    sizes.most_positions = 64;
    SomeRows rows(seed, sizes, 1);
    in_each_isa([&] {
      const latent::Row& row = rows.last();
      uint8_t* const byte = row.selection ? row.cache.index_page(0).key(0) + 1024 : row.cache.attended(0);
      uint8_t* const watched = byte - reinterpret_cast<uintptr_t>(byte) % kWatchedBytes;
      bool is_right = false;
      const auto run = [&] {
        is_right = row.selection ? rows.last_has_right_ranks() : rows.come_out_right();
      };
      const auto reads = static_cast<uint32_t>(flip_during_reads(watched, SIZE_MAX, run));
      ASSERT_GT(reads, 0);
      for (const uint32_t read :
           {reads - 1, rows.between(reads * 3 / 4, reads - 1), rows.between(0, reads - 1)}) {
        flip_during_reads(watched, read, run);
        ASSERT_TRUE(!reports_.take().empty() || is_right)
            << "seed " << seed << ", read " << read << " of " << reads;
      }
    });
  }
}
#endif

}  // namespace
}  // namespace moehub
