#include "model/reference.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <numeric>
#include <thread>

#include "model/answer.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "model/tensors.h"
#include "model/whole_model.h"

namespace moehub {
namespace {

using testing::HasSubstr;

struct Known {
  uint64_t prompt_checksum = 0;
  std::vector<Token> tokens;

  bool operator==(const Known&) const = default;
};

Known known_request(const ReferenceModel& model) {
  ReferenceStream stream(model);
  for (Token token = 1; token <= 5; ++token) EXPECT_TRUE(stream.feed(token));
  Known answer{stream.checksum(), {}};
  while (answer.tokens.size() < 6) {
    answer.tokens.push_back(*stream.next_token({.seed = 1, .temperature = 52429, .top_p = 62259}));
    EXPECT_TRUE(stream.feed(answer.tokens.back()));
  }
  return answer;
}

// The tiny model, with the bytes of one tensor replaced.
class TamperedSource final : public TensorSource {
 public:
  explicit TamperedSource(std::string victim = {}) : victim_(std::move(victim)) {}

  const ModelConfig& config() const override { return honest_.config(); }
  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override {
    ++reads;
    if (tensor.name != victim_) return honest_.read(tensor, out);
    std::ranges::fill(out, 0x7f);
    return {};
  }

  mutable std::atomic<size_t> reads = 0;

 private:
  SyntheticWeights honest_{*find_preset("tiny")};
  std::string victim_;
};

// docs/reference/model.md lists these. They come from the NumPy implementation in tests/spec.
TEST(ReferenceTest, GivesTheKnownAnswers) {
  const std::pair<const char*, Known> known[] = {
      {"tiny", {0xac386ff1a22501f5, {3023, 3413, 1625, 1332, 713, 1760}}},
      {"fernhollow", {0xed8b2925c9c0b845, {3142, 2872, 2248, 1210, 1050, 2747}}},
      {"medium", {0x60bc24fae2302347, {3081, 1721, 1979, 284, 1691, 3950}}}};
  for (const auto& [preset, answer] : known) {
    const SyntheticWeights weights(*find_preset(preset));
    EXPECT_EQ(known_request(ReferenceModel(weights)), answer) << preset;
  }
}

TEST(ReferenceTest, ReadsAgainWhatItHasNoRoomToKeep) {
  const TamperedSource roomy;
  const TamperedSource cramped;
  EXPECT_EQ(known_request(ReferenceModel(cramped, 20'000)), known_request(ReferenceModel(roomy)));
  EXPECT_LE(roomy.reads, model_tensors(roomy.config()).size());
  EXPECT_GT(cramped.reads, 2 * roomy.reads);
}

TEST(ReferenceTest, ThreadsShareOneModel) {
  const SyntheticWeights weights(*find_preset("tiny"));
  const Known expected = known_request(ReferenceModel(weights));
  const ReferenceModel shared(weights, 400'000);
  std::vector<std::jthread> threads(4);
  for (auto& thread : threads) thread = std::jthread([&] { EXPECT_EQ(known_request(shared), expected); });
}

TEST(ReferenceTest, ManyPositionsOnManyThreadsEqualOneAtATime) {
  ModelConfig config = *find_preset("medium");
  config.layers = 2;
  config.experts = 20;
  config.hidden = config.expert_width = 448;
  std::vector<Token> text(40);
  std::iota(text.begin(), text.end(), 100);
  for (const ModelConfig& variant : {config, *with_four_bit_experts(config)}) {
    const SyntheticWeights weights(variant);
    const ReferenceModel alone(weights, ReferenceModel::kDefaultMemoryLimit, 1);
    const ReferenceModel threaded(weights, 0, 5);
    ReferenceStream together(threaded);
    ASSERT_TRUE(together.feed(std::span(text).first(7)) && together.feed(std::span(text).subspan(7)));
    ReferenceStream apart(alone);
    for (const Token token : text) ASSERT_TRUE(apart.feed(token));
    EXPECT_EQ(together.checksum(), apart.checksum());
    EXPECT_EQ(together.logits(together.hidden_states())->back(), *apart.logits());
  }
}

TEST(ReferenceTest, AGuessSavesReadingAndNeverChangesTheAnswer) {
  const Generation generation{{300, 301, 302}, {.seed = 3, .temperature = 52429}, 50, true};
  const auto answer_with = [&](std::span<const Token> guess) {
    const TamperedSource source;
    Answer answer = *reference_answer(ReferenceModel(source, 0), nullptr, generation, guess);
    return std::pair(std::move(answer), source.reads.load());
  };
  const auto [right, reads] = answer_with({});
  EXPECT_LT(answer_with(right.tokens).second, reads / 10);
  for (const auto& [index, token] :
       {std::pair(0, 7U), {1, 7U}, {33, 7U}, {49, 7U}, {20, 1U << 30}, {55, 7U}}) {
    std::vector<Token> guess = right.tokens;
    guess.resize(60);
    guess[index] = token;
    const Answer answer = answer_with(guess).first;
    EXPECT_EQ(answer.tokens, right.tokens) << index;
    EXPECT_EQ(answer.checksums, right.checksums) << index;
  }
}

TEST(ReferenceTest, RefusesUnknownTokensAndTooLongATextButCarriesOn) {
  ModelConfig config = *find_preset("tiny");
  config.context_limit = 2;
  const SyntheticWeights weights(config);
  const ReferenceModel model(weights);
  ReferenceStream stream(model);
  EXPECT_THAT(stream.feed(config.vocabulary).error().message, HasSubstr("vocabulary"));
  EXPECT_TRUE(stream.feed(1) && stream.feed(2));
  EXPECT_THAT(stream.feed(3).error().message, HasSubstr("context limit"));
  EXPECT_EQ(stream.length(), 2);
}

TEST(TensorsTest, ScalesAndGainsThatCouldOverflowAreRefusedByName) {
  for (const char* name : {"embedding.scale", "layers.2.expert_norm.gain", "layers.7.shared.down.scale"}) {
    const TamperedSource source(name);
    const ReferenceModel model(source);
    EXPECT_THAT(ReferenceStream(model).feed(1).error().message, HasSubstr(name));
    EXPECT_THAT(WholeModel::load(source).error().message, HasSubstr(name));
  }
}

TEST(TensorsTest, UnsupportedShapesAreRefusedByField) {
  for (const std::string& name : preset_names()) EXPECT_TRUE(check_supported(*find_preset(name)));
  const std::tuple<const char*, uint32_t ModelConfig::*, uint32_t> faults[] = {
      {"hidden_size", &ModelConfig::hidden, 40},
      {"hidden_size", &ModelConfig::hidden, 8208},
      {"head_dim", &ModelConfig::head_size, 128},
      {"num_key_value_heads", &ModelConfig::kv_heads, 0},
      {"num_attention_heads", &ModelConfig::query_heads, 6},
      {"num_experts_per_tok", &ModelConfig::experts_per_token, 17},
      {"vocab_size", &ModelConfig::vocabulary, 65537},
      {"eos_token_id", &ModelConfig::eos_token, 4096},
      {"full_attention_interval", &ModelConfig::full_attention_period, 0}};
  for (const auto& [name, field, value] : faults) {
    ModelConfig config = *find_preset("full");
    config.*field = value;
    EXPECT_THAT(check_supported(config).error().message, testing::StartsWith(name));
  }
}

}  // namespace
}  // namespace moehub
