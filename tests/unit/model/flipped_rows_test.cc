// A flipped bit in a cache's memory is reported, or changes no output, exported row or saved block.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "model/presets.h"
#include "model/synthetic.h"
#include "model/whole_model.h"
#include "support/flip_reports.h"

namespace moehub {
namespace {

using testing::HasSubstr;

// A window layer and a full one, of two KV heads.
ModelConfig two_layers(Arithmetic arithmetic) {
  ModelConfig config{.name = "flips",
                     .layers = 2,
                     .experts = 4,
                     .experts_per_token = 2,
                     .hidden = 64,
                     .expert_width = 64,
                     .query_heads = 8,
                     .kv_heads = 2,
                     .head_size = arithmetic == Arithmetic::kNarrow ? 16U : 64U,
                     .vocabulary = 259,
                     .window = 40,
                     .full_attention_period = 2};
  if (arithmetic == Arithmetic::kWide) config.arithmetic = arithmetic;
  if (arithmetic != Arithmetic::kWholeRow) return config;
  config = with_four_bit_experts(config).value();
  config.key_bits = 12;
  return config;
}

class FlippedRowsTest : public testing::TestWithParam<std::tuple<Isa, Arithmetic>> {
 protected:
  static constexpr uint32_t kLength = kBlockRows + 21;
  static constexpr uint32_t kPiece = 24;

  // The second stream shares the first's full block.
  FlippedRowsTest() {
    force_isa(std::get<Isa>(GetParam()));
    run(first_, 0, kLength);
    for (const LayerKind kind : kLayerKinds) second_.put_pages(kind, 0, first_.pages(kind, 0));
    run(second_, kBlockRows, kLength - kBlockRows);
  }
  ~FlippedRowsTest() override { force_isa(*configured_isa()); }

  SpanCache make_cache() const { return {model_.config, 0, model_.config.layers, 2 * kBlockRows}; }
  void add(SpanCache& cache, uint32_t from, uint32_t count) {
    std::vector<Token> tokens;
    while (tokens.size() < count)
      tokens.push_back(random_at(1, from + tokens.size()) % model_.config.vocabulary);
    model_.add_tokens(batch_, cache, from, tokens);
  }
  void run(SpanCache& cache, uint32_t from, uint32_t count) {
    batch_.clear();
    add(cache, from, count);
    model_.run_layers(batch_);
  }

  Bytes outputs_of_both(uint32_t count) {
    batch_.clear();
    add(first_, kLength, count);
    add(second_, kLength, count);
    model_.run_layers(batch_);
    return {batch_.hidden(0).begin(), batch_.hidden(batch_.rows() - 1).end()};
  }
  Bytes exported() {
    Bytes rows;
    first_.export_rows(0, kLength, true, rows);
    return rows;
  }
  // As the disk gets them, from pages that were copied for writing.
  Bytes saved(LayerKind kind) const {
    const PageSet pages(*first_.pages(kind, 0));
    Bytes copy(first_.shape().copy_bytes(kind));
    pages.copy_to(copy.data());
    pages.check_copy(copy.data());
    return copy;
  }
  void flip_in(ByteView bytes) {
    const_cast<uint8_t&>(bytes[random_() % bytes.size()]) ^= 1 << random_() % 8;
  }

  FlipReports reports_;
  std::mt19937_64 random_{1};
  const WholeModel model_ =
      WholeModel::load(SyntheticWeights(two_layers(std::get<Arithmetic>(GetParam())))).value();
  ThreadPool pool_{2};
  Batch batch_{model_.config, &pool_};
  SpanCache first_ = make_cache();
  SpanCache second_ = make_cache();
};

INSTANTIATE_TEST_SUITE_P(EveryIsa, FlippedRowsTest,
                         testing::Combine(testing::ValuesIn(supported_isas()),
                                          testing::Values(Arithmetic::kNarrow, Arithmetic::kWide,
                                                          Arithmetic::kWholeRow)),
                         [](const auto& info) {
                           return std::string(isa_name(std::get<Isa>(info.param))) + "_version_" +
                                  std::to_string(static_cast<int>(std::get<Arithmetic>(info.param)));
                         });

TEST_P(FlippedRowsTest, AFlipInAPageIsReportedOrChangesNothing) {
  const std::vector<std::function<Bytes()>> uses{
      [&] { return outputs_of_both(1); }, [&] { return outputs_of_both(kPiece); }, [&] { return exported(); },
      [&] { return saved(kFullLayers); }, [&] { return saved(kWindowLayers); }};
  std::vector<Bytes> expected;
  expected.reserve(uses.size());
  for (const auto& use : uses) expected.push_back(use());
  ASSERT_EQ(reports_.take(), "");

  std::vector<size_t> harmful(uses.size());
  for (int trial = 0; trial < 200; ++trial) {
    const std::span page(first_.pages(kLayerKinds[random_() % 2], random_() % 2)->pages()[0],
                         first_.row_shape(0).page_bytes());
    const Bytes before(page.begin(), page.end());
    // Parities and exponents are few, and begin a page.
    flip_in(trial % 4 == 0 ? page.first(size_t{3} * kBlockRows) : page);
    for (size_t use = 0; use < uses.size(); ++use) {
      const bool has_changed = uses[use]() != expected[use];
      ASSERT_TRUE(!reports_.take().empty() || !has_changed) << "trial " << trial << ", use " << use;
      harmful[use] += has_changed;
    }
    std::ranges::copy(before, page.begin());
    // The rows that were made from the flipped one are made again.
    ASSERT_EQ(outputs_of_both(kPiece), expected[1]);
    ASSERT_EQ(reports_.take(), "");
  }
  EXPECT_THAT(harmful, testing::Each(testing::Gt(0)));
}

// Single rows wait in a line before they are placed.
TEST_P(FlippedRowsTest, AFlipOnTheWayToAnotherCacheIsReportedBeforeItsRowsAreUsed) {
  for (int trial = 0; trial < 64; ++trial) {
    const uint32_t count = trial % 2 == 0 ? 1 : kPiece;
    const bool is_flipped = trial % 8 >= 4;
    Bytes buffer;
    run(first_, kLength, count);
    const SealedRows rows =
        trial % 4 < 2 ? batch_.cache_rows(0) : first_.export_rows(kLength, kLength + count, true, buffer);
    if (is_flipped) flip_in(rows.bytes);
    SpanCache mirror = make_cache();
    const bool is_taken = mirror.import_rows(kLength, kLength + count, true, rows);
    mirror.place_imported();
    EXPECT_EQ(!is_taken || !reports_.take().empty(), is_flipped) << trial;
    EXPECT_EQ(accept_rows(rows.bytes, rows.parity).has_value(), !is_flipped) << trial;
  }
}

TEST_P(FlippedRowsTest, ACrewsRowsAreCheckedByLayerAndHead) {
  run(first_, kLength, kPiece);
  const SealedRows layer = batch_.cache_rows(0, 1);
  EXPECT_TRUE(std::ranges::equal(layer.bytes, batch_.cache_rows(0).bytes.last(layer.bytes.size())));
  EXPECT_EQ(layer.parity, seal(layer.bytes).parity);
  const SealedRows head = seal(layer.bytes.first(layer.bytes.size() / 2));
  EXPECT_TRUE(second_.import_head(1, 0, kLength, head));
  EXPECT_EQ(reports_.take(), "");
  flip_in(head.bytes.first(1));
  EXPECT_TRUE(second_.import_head(1, 0, kLength, head));
  EXPECT_THAT(reports_.take(), HasSubstr("positions 149 to 172"));
}

TEST_P(FlippedRowsTest, ABlockComesBackFromItsCopyWithItsParities) {
  const Bytes expected = outputs_of_both(1);
  for (const LayerKind kind : kLayerKinds) {
    const auto pages = std::make_shared<PageSet>(first_.shape(), kind);
    pages->copy_from(saved(kind).data());
    first_.put_pages(kind, 0, pages);
  }
  EXPECT_EQ(outputs_of_both(1), expected);
  EXPECT_EQ(reports_.take(), "");
}

TEST_P(FlippedRowsTest, PagesThatAreUsedAgainRaiseNoFalseAlarm) {
  for (const LayerKind kind : kLayerKinds) {
    for (uint8_t& byte : std::span(first_.pages(kind, 1)->pages()[0], first_.row_shape(0).page_bytes()))
      byte = random_();
    first_.put_pages(kind, 1, nullptr);
    first_.put_pages(kind, 1, std::make_shared<PageSet>(first_.shape(), kind));
  }
  run(first_, kBlockRows, 1);
  EXPECT_EQ(reports_.take(), "");
}

}  // namespace
}  // namespace moehub
