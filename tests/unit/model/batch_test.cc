// The batched path against the reference, however rows, experts and caches are arranged.

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>

#include "kernels/put_off.h"
#include "model/layers.h"
#include "model/presets.h"
#include "model/reference.h"
#include "model/self_test.h"
#include "model/synthetic.h"
#include "model/whole_model.h"

namespace moehub {
namespace {

// Nothing in it is a whole panel, block or vector.
ModelConfig ragged_config() {
  return {.name = "ragged",
          .layers = 3,
          .experts = 7,
          .experts_per_token = 3,
          .hidden = 144,
          .expert_width = 80,
          .query_heads = 10,
          .kv_heads = 2,
          .head_size = 48,
          .vocabulary = 259,
          .window = 21,
          .full_attention_period = 2,
          .seed = 5};
}

// The nearest shape that the wide arithmetic allows, with its options turned away from the narrow one's.
ModelConfig widened(ModelConfig config) {
  config.arithmetic = Arithmetic::kWide;
  config.layers = std::min(config.layers, 8U);
  config.hidden = round_up(config.hidden, kBlockSize);
  config.expert_width = round_up(config.expert_width, kBlockSize);
  config.head_size = config.head_size == 48 ? 128 : 64;
  config.shared_expert = config.experts_per_token == 2;
  config.head_norms = config.head_size == 128;
  config.rope_base = 1'500'000;
  config.norm_epsilon = 268;
  return config;
}

// The same in version 4. Between them, the shapes of these tests turn each of its options both ways.
ModelConfig in_whole_rows(const ModelConfig& shape) {
  ModelConfig config = widened(shape);
  config.layers = std::min(config.layers, 3U);
  config.shared_expert = true;
  config = with_four_bit_experts(config).value();
  if (config.head_norms) {
    config.dense_layers = 1;
    config.dense_width = 320;
    config.shared_width = 64;
    config.key_bits = 12;
    config.sigmoid_router = true;
    config.gating = {.gate_limit = 20'000, .up_limit = 25'000, .up_offset = 5'000};
  } else if (shape.name != "medium") {
    config.expert_bits = 8;
    config.expert_codes.clear();
    config.expert_outliers = 0;
  }
  return config;
}

// A random text, and the reference's checksum after each of its tokens.
struct Text {
  Text(const TensorSource& source, size_t length, uint64_t seed) {
    const ReferenceModel model(source);
    ReferenceStream stream(model);
    for (size_t i = 0; i < length; ++i) {
      tokens.push_back(random_at(seed, i) % source.config().vocabulary);
      EXPECT_TRUE(stream.feed(tokens.back()));
      checksums.push_back(stream.checksum());
    }
  }

  std::vector<Token> tokens;
  std::vector<uint64_t> checksums;
};

class BatchTest : public testing::TestWithParam<std::tuple<Isa, Arithmetic>> {
 protected:
  void SetUp() override { force_isa(std::get<Isa>(GetParam())); }
  void TearDown() override { force_isa(*configured_isa()); }

  void use(const ModelConfig& config) {
    const Arithmetic arithmetic = std::get<Arithmetic>(GetParam());
    source_ = SyntheticWeights(arithmetic == Arithmetic::kNarrow ? config
                               : arithmetic == Arithmetic::kWide ? widened(config)
                                                                 : in_whole_rows(config));
    model_ = WholeModel::load(source_).value();
  }
  const ModelConfig& config() const { return source_.config(); }
  SpanCache make_cache(uint32_t capacity) const { return {config(), 0, config().layers, capacity}; }

  // Runs positions [from, to) in pieces, and checks every row.
  void expect_reference(const Text& text, SpanCache& cache, uint32_t from, uint32_t to, uint32_t piece = 64,
                        ThreadPool* pool = nullptr) const {
    Batch batch(config(), pool);
    for (; from < to; from += piece) {
      batch.clear();
      model_.add_tokens(batch, cache, from, std::span(text.tokens).subspan(from, std::min(piece, to - from)));
      model_.run_layers(batch);
      for (size_t row = 0; row < batch.rows(); ++row) {
        ASSERT_EQ(hidden_checksum(batch.hidden(row)), text.checksums[from + row])
            << "position " << from + row;
      }
    }
  }

  // Each choice goes to one of three servers, so a reply has both sums and single outputs.
  void expect_reference_from_replies(const Text& text, uint32_t seed, ThreadPool* pool) const {
    SpanCache cache = make_cache(text.tokens.size());
    Batch batch(config(), pool);
    const PartialSizes sizes(config(), true);
    ExpertBatch server(config(), pool, sizes);
    std::mt19937 random(seed);
    model_.add_tokens(batch, cache, 0, text.tokens);
    for (uint32_t layer = 0; layer < config().layers; ++layer) {
      if (layer > 0 && (seed + layer) % 2 == 0) {
        batch.finish_and_attend(model_.layers[layer]);
      } else {
        if (layer > 0) batch.finish_layer();
        batch.attend_and_route(model_.layers[layer]);
      }
      std::array<std::vector<ExpertChoice>, 3> calls;
      for (uint32_t row = 0; row < batch.rows(); ++row) {
        for (const Choice& choice : batch.choices(row))
          calls[random() % calls.size()].push_back({row, choice});
      }
      for (const std::vector<ExpertChoice>& visits : calls) {
        if (visits.empty()) continue;
        std::map<uint32_t, std::vector<Choice>> by_row;
        for (const auto& [row, choice] : visits) by_row[row].push_back(choice);
        server.clear();
        for (const auto& [row, choices] : by_row) server.add_row(batch.expert_input(row), choices);
        server.run(model_.experts[layer]);
        const ByteView reply = server.partials(0, server.rows());
        std::vector<Partial> partials;
        EXPECT_FALSE(sizes.split(reply.subspan(1), visits, partials));
        EXPECT_FALSE(sizes.split(reply, std::span(visits).first(visits.size() / 2), partials));
        ASSERT_TRUE(sizes.split(reply, visits, partials));
        batch.add_partials(partials);
      }
      batch.add_shared_expert(model_.layers[layer]);
    }
    batch.finish_layer();
    for (size_t row = 0; row < batch.rows(); ++row)
      EXPECT_EQ(hidden_checksum(batch.hidden(row)), text.checksums[row]);
  }

  SyntheticWeights source_{{}};
  WholeModel model_;
};

std::string case_name(const testing::TestParamInfo<BatchTest::ParamType>& info) {
  const auto [isa, arithmetic] = info.param;
  return std::string(isa_name(isa)) + (arithmetic == Arithmetic::kNarrow ? "_narrow"
                                       : arithmetic == Arithmetic::kWide ? "_wide"
                                                                         : "_whole_rows");
}

INSTANTIATE_TEST_SUITE_P(EveryIsa, BatchTest,
                         testing::Combine(testing::ValuesIn(supported_isas()),
                                          testing::Values(Arithmetic::kNarrow, Arithmetic::kWide,
                                                          Arithmetic::kWholeRow)),
                         case_name);

TEST_P(BatchTest, SelfTestPasses) {
  const Result<> outcome = arithmetic_self_test().and_then(whole_row_self_test);
  EXPECT_TRUE(outcome) << outcome.error().message;
}

TEST_P(BatchTest, AnyCutOfAPromptGivesTheReferenceBits) {
  for (const ModelConfig& shape : {ragged_config(), *find_preset("tiny"), *find_preset("fernhollow")}) {
    use(shape);
    const uint32_t length = shape.layers > 8 ? 150 : 700;
    const Text text(source_, length, 1);
    for (const uint32_t piece : {1, 7, 192}) {
      SpanCache cache = make_cache(length);
      expect_reference(text, cache, 0, length, piece);
    }
  }
}

TEST_P(BatchTest, StreamsShareBatchesAndStepBack) {
  use(ragged_config());
  constexpr uint32_t kLength = 400;
  struct Stream {
    Text text;
    SpanCache cache;
    uint32_t reached = 0;
  };
  std::vector<Stream> streams;
  streams.reserve(4);
  for (uint64_t seed = 0; seed < 4; ++seed)
    streams.push_back({Text(source_, kLength, seed), make_cache(kLength)});
  std::mt19937 random(1);
  Batch batch(config(), nullptr);
  while (streams[0].reached < kLength) {
    batch.clear();
    std::vector<uint64_t> expected;
    for (auto& [text, cache, reached] : streams) {
      const uint32_t first = reached - (random() % 4 == 0 ? std::min(reached, ring_slack(ModelConfig())) : 0);
      const uint32_t count = std::min<uint32_t>(random() % 40, kLength - first);
      model_.add_tokens(batch, cache, first, std::span(text.tokens).subspan(first, count));
      expected.insert(expected.end(), text.checksums.begin() + first, text.checksums.begin() + first + count);
      reached = std::max(reached, first + count);
    }
    model_.run_layers(batch);
    for (size_t row = 0; row < batch.rows(); ++row)
      ASSERT_EQ(hidden_checksum(batch.hidden(row)), expected[row]);
  }
}

TEST_P(BatchTest, RemoteExpertsCombineInAnyOrderWhileOtherBatchesRun) {
  use(ragged_config());
  const Text text(source_, 30, 2);
  SpanCache cache = make_cache(30);
  Batch batch(config(), nullptr);
  ExpertBatch server(config(), nullptr);
  model_.add_tokens(batch, cache, 0, text.tokens);
  for (uint32_t layer = 0; layer < config().layers; ++layer) {
    const auto slice = [&](uint32_t first, uint32_t count) {
      return *ExpertWeights::load(source_, layer, first, count, 1 + layer % 3);
    };
    batch.attend_and_route(model_.layers[layer]);
    SpanCache other = make_cache(30);
    expect_reference(text, other, 0, 9);
    for (const auto& held : {std::vector{slice(5, 2), slice(0, 1)}, std::vector{slice(1, 2)}}) {
      server.clear();
      for (size_t row = 0; row < batch.rows(); ++row)
        server.add_row(batch.expert_input(row), batch.choices(row));
      server.run(ExpertShards(std::array{&held.front(), &held.back()}).first(held.size()));
      for (size_t row = 0; row < batch.rows(); ++row) batch.add_partial(row, server.partial(row));
    }
    batch.add_experts(slice(3, 2));
    batch.add_shared_expert(model_.layers[layer]);
    batch.finish_layer();
  }
  for (size_t row = 0; row < batch.rows(); ++row)
    EXPECT_EQ(hidden_checksum(batch.hidden(row)), text.checksums[row]);
}

TEST_P(BatchTest, RepliesKeepTheBitsHoweverARowsExpertsAreDealt) {
  use(ragged_config());
  const Text text(source_, 60, 7);
  expect_reference_from_replies(text, 1, nullptr);
}

TEST_P(BatchTest, ThreadsChangeNothing) {
  ModelConfig wide = ragged_config();
  wide.layers = 2;
  wide.hidden = 528;
  wide.expert_width = 400;
  use(wide);
  const Text text(source_, 300, 3);
  SpanCache cache = make_cache(300);
  ThreadPool pool(3);
  expect_reference(text, cache, 0, 300, 150, &pool);
}

TEST_P(BatchTest, ThreadsShareAServersShardsWhileSumsArriveDuringTheSharedExpert) {
  ModelConfig shape = *find_preset("scale");
  shape.layers = 2;
  shape.experts = 9;
  shape.vocabulary = 259;
  use(shape);
  constexpr uint32_t kRows = 70;
  const Text text(source_, kRows, 4);
  SpanCache cache = make_cache(kRows);
  ThreadPool pool(4);
  Batch batch(config(), &pool);
  ExpertBatch server(config(), &pool);
  model_.add_tokens(batch, cache, 0, text.tokens);
  for (const LayerWeights& layer : model_.layers) {
    batch.attend_and_route(layer);
    std::thread lane([&] {
      const std::array shards{*ExpertWeights::load(source_, layer.layer(), 4, 5),
                              *ExpertWeights::load(source_, layer.layer(), 0, 4)};
      server.clear();
      for (size_t row = 0; row < kRows; ++row) server.add_row(batch.expert_input(row), batch.choices(row));
      server.run(std::array{&shards[0], &shards[1]});
      for (size_t row = 0; row < kRows; ++row) batch.add_partial(row, server.partial(row));
    });
    batch.add_shared_expert(layer, 0, 33);
    batch.add_shared_expert(layer, 33, kRows);
    lane.join();
    batch.finish_layer();
  }
  for (size_t row = 0; row < kRows; ++row) EXPECT_EQ(hidden_checksum(batch.hidden(row)), text.checksums[row]);
}

TEST_P(BatchTest, ThreadsShareOneRowsLongContext) {
  constexpr uint32_t kContext = 5000;
  ModelConfig shape = *find_preset("scale");
  shape.layers = shape.full_attention_period = 1;
  shape.experts = 4;
  shape.vocabulary = 259;
  use(shape);
  SpanCache cache = make_cache(kContext + 9);
  const Text text(source_, 50, 5);
  expect_reference(text, cache, 0, 50);
  Bytes rows;
  cache.export_rows(0, 50, true, rows);
  for (uint32_t from = 50; from < kContext; from += 50)
    ASSERT_TRUE(cache.import_rows(from, from + 50, true, seal(rows)));
  const auto checksum_on = [&](ThreadPool* pool, uint32_t first, uint32_t rows) {
    Batch batch(config(), pool);
    model_.add_tokens(batch, cache, first, std::span(text.tokens).first(rows));
    model_.run_layers(batch);
    return hidden_checksum({batch.hidden(0).data(), rows * batch.hidden(0).size()});
  };
  ThreadPool pool(3);
  const uint64_t shared = checksum_on(&pool, kContext, 1);
  EXPECT_EQ(shared, checksum_on(nullptr, kContext, 1));
  // With guesses, and then with some that begin a chunk.
  ThreadPool many(9);
  for (const uint32_t first : {kContext, kContext / kChunkRows * kChunkRows - 1}) {
    for (const uint32_t rows : {2, 5, 8}) {
      const uint64_t with_guesses = checksum_on(&many, first, rows);
      EXPECT_EQ(with_guesses, checksum_on(nullptr, first, rows)) << rows << " rows from " << first;
    }
  }
}

// By panels and groups of rows, and with the scratch that the pool lends.
TEST_P(BatchTest, ThreadsShareLargeMatrices) {
  ModelConfig large = *find_preset("full");
  large.layers = 1;
  large.experts = 3;
  large.experts_per_token = 2;
  large.vocabulary = 259;
  use(large);
  const Text text(source_, 17, 3);
  SpanCache cache = make_cache(17);
  ThreadPool pool(3);
  expect_reference(text, cache, 0, 17, 16, &pool);
}

// Threads split such a layer's rows, where they split a wider layer's products.
TEST_P(BatchTest, ThreadsShareAMediumLayersPromptsAndDecodingRows) {
  ModelConfig medium = *find_preset("medium");
  medium.layers = 2;
  medium.full_attention_period = 2;
  use(medium);
  constexpr uint32_t kLength = 100;
  const std::array texts{Text(source_, kLength, 1), Text(source_, kLength, 2), Text(source_, kLength, 3)};
  for (const size_t threads : {2, 3, 7}) {
    ThreadPool pool(threads);
    std::vector<SpanCache> caches;
    caches.reserve(12);
    for (size_t stream = 0; stream < 12; ++stream) caches.push_back(make_cache(kLength));
    std::vector<uint32_t> reached(caches.size());
    std::mt19937 random(threads);
    Batch batch(config(), &pool);
    while (std::ranges::min(reached) < kLength) {
      batch.clear();
      std::vector<uint64_t> expected;
      for (size_t stream = 0; stream < caches.size(); ++stream) {
        const Text& text = texts[stream % texts.size()];
        const uint32_t first = reached[stream];
        const uint32_t count = std::min<uint32_t>(random() % 8 == 0 ? random() % 40 : 1, kLength - first);
        model_.add_tokens(batch, caches[stream], first, std::span(text.tokens).subspan(first, count));
        std::copy_n(text.checksums.begin() + first, count, std::back_inserter(expected));
        reached[stream] += count;
      }
      model_.run_layers(batch);
      for (size_t row = 0; row < batch.rows(); ++row)
        ASSERT_EQ(hidden_checksum(batch.hidden(row)), expected[row]) << threads << " threads";
    }
  }
}

TEST_P(BatchTest, ThreadsThatStallAtRandomPointsChangeNothing) {
  ModelConfig shape = *find_preset("scale");
  shape.layers = 3;
  shape.experts = 9;
  shape.vocabulary = 259;
  use(shape);
  constexpr uint32_t kLength = 60;
  const Text text(source_, kLength, 6);
  for (uint32_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    ThreadPool pool(2 + random() % 11);
    const std::jthread host =
        put_off_at_random(pool, 0.3, std::chrono::microseconds(100 + random() % 900), seed);
    SpanCache cache = make_cache(kLength);
    expect_reference(text, cache, 0, kLength, 1 + random() % 40, &pool);
    expect_reference_from_replies(text, seed, &pool);
  }
}

TEST_P(BatchTest, ThreadsShareSingleRowsOfOneStreamInAnyOrder) {
  ModelConfig medium = *find_preset("medium");
  medium.layers = 2;
  use(medium);
  constexpr uint32_t kLength = 40;
  const Text text(source_, kLength, 1);
  SpanCache cache = make_cache(kLength);
  ThreadPool pool(3);
  Batch batch(config(), &pool);
  for (uint32_t position = kLength; position-- > 0;)
    model_.add_tokens(batch, cache, position, std::span(text.tokens).subspan(position, 1));
  model_.run_layers(batch);
  for (size_t row = 0; row < kLength; ++row)
    EXPECT_EQ(hidden_checksum(batch.hidden(row)), text.checksums[kLength - 1 - row]);
}

TEST_P(BatchTest, SamplerDrawsTheReferenceTokens) {
  use(ragged_config());
  const ReferenceModel reference(source_);
  ReferenceStream stream(reference);
  std::vector<Bytes> hiddens(30);
  std::vector<Sampler::Draw> draws;
  std::vector<Token> expected;
  for (uint32_t i = 0; i < hiddens.size(); ++i) {
    ASSERT_TRUE(stream.feed(i));
    hiddens[i].assign(stream.hidden().begin(), stream.hidden().end());
    const Sampling sampling{.seed = i, .temperature = i * 5000, .top_p = 60000, .top_k = i % 3 * 20};
    draws.push_back({hiddens[i], sampling, i + 1});
    expected.push_back(*stream.next_token(sampling));
  }
  std::vector<Token> tokens(draws.size());
  Sampler().next_tokens(model_.head, draws, tokens);
  EXPECT_EQ(tokens, expected);
}

TEST_P(BatchTest, RowsOfAnotherTextPastTheStepDoNotMatter) {
  use(ragged_config());
  SpanCache cache = make_cache(100);
  expect_reference(Text(source_, 100, 1), cache, 0, 100);
  expect_reference(Text(source_, 100, 2), cache, 0, 100, 3);
}

TEST_P(BatchTest, AMirrorCarriesOn) {
  use(ragged_config());
  const Text text(source_, 520, 4);
  SpanCache primary = make_cache(520);
  SpanCache mirror = make_cache(600);
  expect_reference(text, primary, 0, 500);
  for (const auto& [from, to, with_windows] :
       {std::tuple{0, 470, false}, {470, 499, true}, {499, 500, true}}) {
    Bytes rows;
    primary.export_rows(from, to, with_windows, rows);
    ASSERT_TRUE(mirror.import_rows(from, to, with_windows, seal(rows)));
  }
  expect_reference(text, mirror, 500, 520);
}

TEST_P(BatchTest, ABatchHasTheRowsThatItsCachesWouldExport) {
  use(ragged_config());
  const Text text(source_, 300, 6);
  std::array caches{make_cache(300), make_cache(300), make_cache(300)};
  const std::array<uint32_t, 3> counts{1, 30, 7};
  Batch batch(config(), nullptr);
  for (uint32_t step = 0; step < 10; ++step) {
    batch.clear();
    for (size_t i = 0; i < caches.size(); ++i) {
      const uint32_t first = step * counts[i];
      model_.add_tokens(batch, caches[i], first, std::span(text.tokens).subspan(first, counts[i]));
    }
    model_.run_layers(batch);
    for (size_t i = 0, row = 0; i < caches.size(); row += counts[i++]) {
      Bytes exported;
      caches[i].export_rows(step * counts[i], (step + 1) * counts[i], true, exported);
      ASSERT_TRUE(std::ranges::equal(batch.cache_rows(row).bytes, exported))
          << "step " << step << ", stream " << i;
    }
  }
}

// Single rows wait for a whole tile, so each way of reading a cache is tried at each place in a tile.
TEST_P(BatchTest, RowsImportedOneByOneCanBeSteppedCopiedAndExportedAtOnce) {
  use(ragged_config());
  constexpr uint32_t kLength = 300;
  const Text text(source_, kLength, 7);
  SpanCache primary = make_cache(kLength);
  std::vector<Bytes> rows(kLength);
  for (uint32_t position = 0; position < kLength; ++position) {
    expect_reference(text, primary, position, position + 1);
    primary.export_rows(position, position + 1, true, rows[position]);
  }
  const auto mirror_of = [&](uint32_t length) {
    SpanCache mirror = make_cache(kLength);
    const auto import = [&](uint32_t from, uint32_t to) {
      for (; from < to; ++from) EXPECT_TRUE(mirror.import_rows(from, from + 1, true, seal(rows[from])));
    };
    import(0, length - 2);
    import(length - 5, length);  // a step that was sent again
    return mirror;
  };
  for (uint32_t length = 270; length <= 270 + kTile; ++length) {
    SpanCache stepped = mirror_of(length);
    expect_reference(text, stepped, length, length + 2);

    SpanCache original = mirror_of(length);
    SpanCache copy = make_cache(kLength);
    // What waits in the copy must not land on top of what it takes.
    ASSERT_TRUE(copy.import_rows(length - 1, length, true, seal(rows[0])));
    copy.copy_from(original, length);
    expect_reference(text, copy, length, length + 2);

    Bytes exported;
    Bytes expected;
    mirror_of(length).export_rows(length - 20, length, true, exported);
    primary.export_rows(length - 20, length, true, expected);
    ASSERT_EQ(exported, expected) << length;
  }
}

TEST_P(BatchTest, ACopiedPrefixCarriesOnAtAnyCapacity) {
  use(ragged_config());
  const Text text(source_, 520, 5);
  for (const auto& [filled, length, capacity] : {std::tuple{50, 45, 520}, {500, 333, 400}, {200, 33, 60}}) {
    SpanCache original = make_cache(filled);
    expect_reference(text, original, 0, filled);
    SpanCache copy = make_cache(capacity);
    copy.copy_from(original, length);
    expect_reference(text, copy, length, capacity);
  }
}

TEST(SpanCacheTest, RefusesRowsThatCannotBeAnExport) {
  SpanCache cache(ragged_config(), 1, 2, 10);
  Bytes rows;
  cache.export_rows(8, 10, true, rows);
  EXPECT_TRUE(cache.import_rows(8, 10, true, seal(rows)));
  EXPECT_FALSE(cache.import_rows(9, 11, true, seal(rows)));
  EXPECT_FALSE(cache.import_rows(10, 8, true, seal(rows)));
  EXPECT_FALSE(cache.import_rows(8, 9, true, seal(rows)));
  EXPECT_FALSE(cache.import_rows(8, 10, false, seal(rows)));

  const Bytes before = rows;
  rows.front() ^= 1;
  rows.back() = kCacheExponentLimit + 1;
  EXPECT_FALSE(cache.import_rows(8, 10, true, seal(rows)));
  rows.clear();
  cache.export_rows(8, 10, true, rows);
  EXPECT_EQ(rows, before);
}

}  // namespace
}  // namespace moehub
