#include <fstream>

#include <gtest/gtest.h>

#include "base/files.h"
#include "model/embedding.h"
#include "model/model_folder.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

class StoredEmbeddingTest : public testing::TestWithParam<const char*> {
 protected:
  static ModelConfig small_model() {
    ModelConfig config = *find_preset(GetParam());
    config.layers = 1;
    config.experts = config.experts_per_token;
    config.vocabulary = 4096;
    return config;
  }

  // The tokens that it gives, each of which must be right.
  uint32_t count_given(const StoredEmbedding& stored) const {
    uint32_t given = 0;
    for (Token token = 0; token < config_.vocabulary; ++token) {
      const Bytes expected = whole_.hidden(token);
      Bytes hidden(expected.size());
      if (!stored.embed(token, hidden)) continue;
      EXPECT_EQ(hidden, expected);
      ++given;
    }
    return given;
  }

  ModelConfig config_ = small_model();
  Embedding whole_ = *Embedding::read(SyntheticWeights(config_));
  TempDir temp_;
};

INSTANTIATE_TEST_SUITE_P(Model, StoredEmbeddingTest, testing::Values("tiny", "scale"));

TEST_P(StoredEmbeddingTest, GivesEveryRowOfAWeightlessModel) {
  const Result<StoredEmbedding> stored = StoredEmbedding::open(SyntheticWeights(config_));
  EXPECT_EQ(count_given(stored.value()), config_.vocabulary);
}

TEST_P(StoredEmbeddingTest, GivesNoRowThatIsFlippedInItsFileOrCutOff) {
  const std::filesystem::path dir = temp_.path() / "model";
  const std::filesystem::path path = dir / "head.safetensors";
  ASSERT_TRUE(write_model(config_, dir));
  const StoredEmbedding stored = StoredEmbedding::open(*open_model(dir).value().weights).value();
  EXPECT_EQ(count_given(stored), config_.vocabulary);

  // The embedding's values follow only the header and the final norm.
  const std::streamoff offset = std::streamoff{1000} * config_.hidden;
  const char flipped = static_cast<char>(read_file(path)->at(offset) ^ 32);
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary).seekp(offset).put(flipped);
  EXPECT_EQ(count_given(stored), config_.vocabulary - 1);
  std::filesystem::resize_file(path, 0);
  EXPECT_EQ(count_given(stored), 0);
}

}  // namespace
}  // namespace moehub
