// Latent attention's fast path gives the reference's bits, and its rows survive every way that they travel.

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "kernels/latent.h"
#include "model/config_json.h"
#include "model/presets.h"
#include "model/reference.h"
#include "model/self_test.h"
#include "model/synthetic.h"
#include "model/tensors.h"
#include "model/whole_model.h"
#include "support/flip_reports.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Its rows have two sizes, and neither its heads nor its index's fill a block of the kernels.
ModelConfig latent_model(uint32_t index_count) {
  ModelConfig config = with_latent_attention({"latent", 4, 8, 2, 64, 64, 5, 1, 64, 259},
                                             {.query = 128, .cached = 192, .plain_key = 64, .value = 128},
                                             index_count > 0 ? Index{3, index_count, {0, 2}} : Index());
  config.expert_groups = {4, 2};
  config.dense_layers = 1;
  config.dense_width = 128;
  return config;
}

// More turns than one Rotation holds.
ModelConfig with_wide_rotation() {
  ModelConfig config = latent_model(0);
  config.layers = 2;
  config.head_size = 192;
  while (config.rope_turns.size() < 96) config.rope_turns.push_back(random_at(1, config.rope_turns.size()));
  return config;
}

// A random text, and the model on both paths.
class Twins {
 public:
  Twins(const ModelConfig& config, size_t length)
      : model(WholeModel::load(SyntheticWeights(config)).value()) {
    EXPECT_TRUE(check_supported(config));
    // Few ids, so that ranks in the first layer tie unless the rotation tells them apart.
    while (tokens_.size() < length) tokens_.push_back(random_at(2, tokens_.size()) % 7);
    const SyntheticWeights source(config);
    const ReferenceModel reference(source, SIZE_MAX, 1);
    ReferenceStream stream(reference);
    // In two parts, so that the second finds a history.
    for (const std::span<const Token> part :
         {std::span(tokens_).first(length / 3), std::span(tokens_).subspan(length / 3)}) {
      EXPECT_TRUE(stream.feed(part));
      for (const Bytes& hidden : stream.hidden_states()) checksums_.push_back(hidden_checksum(hidden));
    }
  }

  SpanCache make_cache() const {
    return {model.config, 0, model.config.layers, static_cast<uint32_t>(tokens_.size())};
  }
  void add(Batch& batch, SpanCache& cache, uint32_t from, uint32_t count) const {
    model.add_tokens(batch, cache, from, std::span(tokens_).subspan(from, count));
  }
  bool is_right(const Batch& batch, size_t row, uint32_t position) const {
    return hidden_checksum(batch.hidden(row)) == checksums_[position];
  }
  // Whether all of positions [from, to) come out right.
  bool run(Batch& batch, SpanCache& cache, uint32_t from, uint32_t to, uint32_t piece = 100) const {
    bool are_right = true;
    for (; from < to; from += piece) {
      batch.clear();
      add(batch, cache, from, std::min(piece, to - from));
      model.run_layers(batch);
      for (size_t row = 0; row < batch.rows(); ++row) are_right &= is_right(batch, row, from + row);
    }
    return are_right;
  }

  const WholeModel model;

 private:
  std::vector<Token> tokens_;
  std::vector<uint64_t> checksums_;
};

TEST(LatentTest, AnyCutOfAPromptGivesTheReferenceBitsFarBeyondTheSelection) {
  ThreadPool pool(3);
  ModelConfig never_turning = latent_model(20);
  std::ranges::fill(never_turning.rope_turns, 0);
  for (const auto& [config, length] : {std::pair{latent_model(0), 530},
                                       {latent_model(1), 70},
                                       {latent_model(20), 700},
                                       {latent_model(300), 900},
                                       {never_turning, 300},
                                       {with_wide_rotation(), 40}}) {
    const Twins twins(config, length);
    for (uint32_t round = 0; const Isa isa : supported_isas()) {
      force_isa(isa);
      SpanCache cache = twins.make_cache();
      Batch batch(config, round % 2 == 0 ? &pool : nullptr);
      EXPECT_TRUE(twins.run(batch, cache, 0, length - 5, std::array{150, 7, 64}[round++ % 3]) &&
                  twins.run(batch, cache, length - 5, length, 1))
          << isa_name(isa) << ", selecting " << config.index.count;
    }
  }
  force_isa(*configured_isa());
}

TEST(LatentTest, AContextWithinTheCountGetsTheBitsOfNoSelection) {
  const auto last_hidden = [](uint32_t index_count, size_t length) {
    const SyntheticWeights source(latent_model(index_count));
    const ReferenceModel model(source);
    ReferenceStream stream(model);
    std::vector<Token> tokens(length);
    std::iota(tokens.begin(), tokens.end(), 0);
    EXPECT_TRUE(stream.feed(tokens));
    return stream.checksum();
  };
  EXPECT_EQ(last_hidden(30, 30), last_hidden(0, 30));
  EXPECT_NE(last_hidden(30, 31), last_hidden(0, 31));
}

TEST(LatentTest, SelfTestPasses) {
  const Result<> outcome = latent_self_test();
  EXPECT_TRUE(outcome) << outcome.error().message;
}

TEST(LatentTest, TiesGoToTheEarlierPosition) {
  latent::Selection selection;
  latent::select(std::array<int64_t, 7>{-1, 4, 4, 9, 4, 4, 5}, 4, selection);
  EXPECT_THAT(selection, ElementsAre(1, 2, 3, 6));
}

TEST(LatentTest, ARouterKeepsToTheGroupsWithTheBestTwoExperts) {
  const plain::Values preferences{9, 0, 5, 5, 6, 4, 2, 8};
  const auto chosen = [&](ExpertGroups groups) {
    std::vector<int> experts;
    for (const Choice choice : plain::route(plain::Values(8), 3, preferences, groups))
      experts.push_back(choice.expert);
    return experts;
  };
  EXPECT_THAT(chosen({}), ElementsAre(0, 7, 4));
  EXPECT_THAT(chosen({4, 2}), ElementsAre(4, 2, 3));
}

TEST(LatentTest, OnlyTheMechanismsThatAModelUsesAreInItsConfig) {
  const std::string text = config_to_json(latent_model(20));
  EXPECT_EQ(config_to_json(config_from_json(text).value()), text);
  EXPECT_THAT(text, HasSubstr("index_layers"));
  EXPECT_THAT(config_to_json(latent_model(0)), testing::Not(HasSubstr("index")));
  EXPECT_THAT(config_to_json(find_preset("medium", 0, 4).value()),
              testing::Not(testing::ContainsRegex("latent|groups")));
}

TEST(LatentTest, AShapeThatCouldNotBeComputedIsNamed) {
  const std::pair<const char*, void (*)(ModelConfig&)> cases[] = {
      {"latent_size", [](ModelConfig& it) { it.latent.cached = 1088; }},
      {"query_latent_size", [](ModelConfig& it) { it.latent.cached = 0; }},
      {"value_size", [](ModelConfig& it) { it.latent.value = 96; }},
      {"head_dim", [](ModelConfig& it) { it.head_size = 128; }},
      {"index_heads", [](ModelConfig& it) { it.index.heads = 65; }},
      {"index_heads", [](ModelConfig& it) { it.index.count = 0; }},
      {"index_layers", [](ModelConfig& it) { it.index.layers = {}; }},
      {"index_layers", [](ModelConfig& it) { it.index.layers = {1, 2}; }},
      {"index_layers", [](ModelConfig& it) { it.index.layers = {0, 2, 2}; }},
      {"index_layers", [](ModelConfig& it) { it.index.layers = {0, 4}; }},
      {"full_attention_interval", [](ModelConfig& it) { it.full_attention_period = 2; }},
      {"expert_groups", [](ModelConfig& it) { it.expert_groups = {8, 4}; }},
      {"expert_groups", [](ModelConfig& it) { it.sigmoid_router = false; }},
      {"num_experts", [](ModelConfig& it) { it.expert_groups = {3, 2}; }},
      {"chosen_groups", [](ModelConfig& it) { it.experts_per_token = 5; }},
  };
  for (const auto& [field, change] : cases) {
    ModelConfig config = latent_model(20);
    change(config);
    const Result<> outcome = check_supported(config);
    EXPECT_THAT(outcome ? "" : outcome.error().message, HasSubstr(field));
  }
}

class LatentRowsTest : public testing::Test {
 protected:
  static constexpr uint32_t kLength = kBlockRows + 21;
  static constexpr uint32_t kEnd = kLength + 24;

  LatentRowsTest() { EXPECT_TRUE(twins_.run(batch_, cache_, 0, kLength)); }

  bool goes_on_rightly(SpanCache& cache) { return twins_.run(batch_, cache, kLength, kEnd); }
  Bytes exported() {
    Bytes rows;
    cache_.export_rows(0, kLength, true, rows);
    return rows;
  }
  Bytes saved() const {
    const PageSet pages(*cache_.pages(kFullLayers, 0));
    Bytes copy(cache_.shape().copy_bytes(kFullLayers));
    pages.copy_to(copy.data());
    pages.check_copy(copy.data());
    return copy;
  }

  FlipReports reports_;
  const Twins twins_{latent_model(20), kEnd};
  ThreadPool pool_{2};
  Batch batch_{twins_.model.config, &pool_};
  SpanCache cache_ = twins_.make_cache();
};

TEST_F(LatentRowsTest, AMirrorGoesOnFromTheRowsOfAMixedBatch) {
  SpanCache mirror = twins_.make_cache();
  mirror.copy_from(cache_, kLength);
  SpanCache other = twins_.make_cache();
  for (uint32_t position = kLength; position < kEnd - 1; ++position) {
    batch_.clear();
    twins_.add(batch_, other, 3 * (position - kLength), 3);
    twins_.add(batch_, cache_, position, 1);
    twins_.model.run_layers(batch_);
    ASSERT_TRUE(twins_.is_right(batch_, 2, 3 * (position - kLength) + 2) &&
                twins_.is_right(batch_, 3, position));
    ASSERT_TRUE(mirror.import_rows(position, position + 1, true, batch_.cache_rows(3)));
  }
  EXPECT_TRUE(twins_.run(batch_, mirror, kEnd - 1, kEnd));
  EXPECT_EQ(reports_.take(), "");
}

TEST_F(LatentRowsTest, ACrewPassesRowsOnByLayer) {
  SpanCache other = twins_.make_cache();
  other.copy_from(cache_, kLength);
  ASSERT_TRUE(twins_.run(batch_, cache_, kLength, kLength + 10));
  for (uint32_t layer = 0; layer < twins_.model.config.layers; ++layer)
    ASSERT_TRUE(other.import_head(layer, 0, kLength, batch_.cache_rows(0, layer)));
  EXPECT_TRUE(twins_.run(batch_, other, kLength + 10, kEnd));
  EXPECT_EQ(reports_.take(), "");
}

TEST_F(LatentRowsTest, ABlockComesBackFromItsCopy) {
  const auto pages = std::make_shared<PageSet>(cache_.shape(), kFullLayers);
  pages->copy_from(saved().data());
  cache_.put_pages(kFullLayers, 0, pages);
  EXPECT_TRUE(goes_on_rightly(cache_));
  EXPECT_EQ(reports_.take(), "");
}

// Of an index's key, its step and their parity.
uint8_t& index_byte(const LatentCache& cache, uint32_t position, size_t index) {
  const IndexPage page = cache.index_page(position);
  const size_t slot = position % kBlockRows;
  if (index < IndexPage::kKeyBytes) return page.key(slot)[index / 4 * 4 * kTile + index % 4];
  return (index == IndexPage::kKeyBytes ? page.steps() : page.parities())[slot];
}

TEST_F(LatentRowsTest, AFlippedBitInAPageIsReportedOrChangesNothing) {
  const Bytes export_before = exported();
  const Bytes saved_before = saved();
  const std::vector<std::function<bool()>> is_unchanged{[&] { return goes_on_rightly(cache_); },
                                                        [&] { return exported() == export_before; },
                                                        [&] { return saved() == saved_before; }};
  std::mt19937 random(1);
  std::vector<std::string> places;
  for (int trial = 0; trial < 300; ++trial) {
    const LatentCache layer = cache_.latents(random() % twins_.model.config.layers);
    const uint32_t position = random() % kLength;
    const bool is_in_key = layer.shape.has_index_key && random() % 2 == 0;
    const size_t bytes = is_in_key ? LatentShape::kIndexKeyBytes : layer.shape.attended_bytes();
    // Steps and parities are few, and end a row.
    const size_t from_end = random() % (trial % 3 == 0 ? 3 : bytes + 1);
    uint8_t& byte = is_in_key ? index_byte(layer, position, bytes - from_end)
                              : layer.attended(position)[bytes - from_end];
    const uint8_t bit = 1 << random() % 8;
    byte ^= bit;
    for (const auto& use : is_unchanged) {
      const bool is_harmless = use();
      places.push_back(reports_.take());
      ASSERT_TRUE(is_harmless || !places.back().empty()) << trial;
    }
    byte ^= bit;
  }
  for (const char* place : {"in attention", "in selecting", "in copying", "disk"})
    EXPECT_THAT(places, testing::Contains(HasSubstr(place)));
}

}  // namespace
}  // namespace moehub
