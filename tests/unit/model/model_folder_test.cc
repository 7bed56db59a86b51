#include "model/model_folder.h"

#include <fstream>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "model/tensors.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;

Result<std::vector<uint8_t>> read_tensor(const TensorSource& source, const TensorSpec& tensor) {
  std::vector<uint8_t> values(tensor_bytes(tensor));
  return source.read(tensor, values).map([&] { return values; });
}

class ModelFolderTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(write_model(config_, dir_)); }

  std::string problem() { return open_model(dir_).and_then(verify_weights).error().message; }
  uint64_t fingerprint() { return open_model(dir_).value().fingerprint; }
  void replace(const fs::path& name, const std::string& contents) { std::ofstream(dir_ / name) << contents; }
  void edit(const char* name, const char* pointer, const json& value) {
    json object = json::parse(*read_file(dir_ / name));
    object[json::json_pointer(pointer)] = value;
    replace(name, object.dump());
  }

  void forget_fingerprint() { edit("manifest.json", "/fingerprint", ""); }

  TempDir temp_;
  fs::path dir_ = temp_.path() / "model";
  ModelConfig config_ = *find_preset("tiny", 7);
};

TEST_F(ModelFolderTest, HoldsTheSyntheticWeights) {
  const ModelFolder model = open_model(dir_).value();
  EXPECT_EQ(model.config.seed, 7);
  for (const TensorSpec& tensor : model_tensors(config_)) {
    ASSERT_EQ(read_tensor(*model.weights, tensor).value(),
              read_tensor(SyntheticWeights(config_), tensor).value());
  }
}

TEST_F(ModelFolderTest, GivesParitiesToCheckMemoryBy) {
  const ModelFolder model = open_model(dir_).value();
  EXPECT_TRUE(model.config.sealed_parity && model.weights->config().sealed_parity);
  for (const TensorSpec& tensor : model_tensors(config_)) {
    std::vector<uint8_t> values(tensor_bytes(tensor));
    const uint8_t parity = model.weights->read_with_parity(tensor, values).value();
    ASSERT_EQ(parity, byte_parity(parity_of(values))) << tensor.name;
  }
}

TEST_F(ModelFolderTest, AWeightlessFolderIsTheSameModel) {
  ASSERT_TRUE(write_model(config_, temp_.path() / "bare", {.with_weights = false}));
  const ModelFolder bare = open_model(temp_.path() / "bare").value();
  EXPECT_EQ(std::distance(fs::directory_iterator(temp_.path() / "bare"), {}), 3);
  EXPECT_EQ(bare.fingerprint, fingerprint());
  const TensorSpec tensor = model_tensors(config_).back();
  EXPECT_EQ(read_tensor(*bare.weights, tensor).value(),
            read_tensor(*open_model(dir_)->weights, tensor).value());
}

TEST_F(ModelFolderTest, TheFingerprintFollowsMeaningNotSpelling) {
  const uint64_t original = fingerprint();
  replace("config.json", "\xEF\xBB\xBF" + json::parse(*read_file(dir_ / "config.json")).dump() + "\r\n");
  EXPECT_EQ(fingerprint(), original);

  forget_fingerprint();
  // Seed 7's weights under seed 8's configuration are neither model.
  ASSERT_TRUE(write_model(*find_preset("tiny", 8), temp_.path() / "other"));
  const uint64_t other = open_model(temp_.path() / "other")->fingerprint;
  edit("config.json", "/seed", 8);
  EXPECT_THAT(fingerprint(), AllOf(testing::Ne(original), testing::Ne(other)));
  EXPECT_NE(other, original);

  edit("config.json", "/seed", 7);
  edit("manifest.json", "/files/head.safetensors/header_xxh3", "0123456789abcdef");
  EXPECT_NE(fingerprint(), original);
}

TEST_F(ModelFolderTest, ReadsOnlyTheFilesAskedFor) {
  fs::remove(dir_ / "layer-003.safetensors");
  const ModelFolder model = open_model(dir_).value();
  EXPECT_TRUE(read_tensor(*model.weights, layer_spec(config_, 2).attention_norm));
  EXPECT_THAT(problem(), HasSubstr("layer-003.safetensors: No such file"));
}

TEST_F(ModelFolderTest, AFlippedOrMissingByteNamesItsFile) {
  for (const char* name : {"layer-001-experts-000.safetensors", "tokenizer.model"}) {
    const std::string intact = *read_file(dir_ / name);
    for (const size_t offset : {size_t{0}, size_t{7}, size_t{100}, intact.size() / 2, intact.size() - 1}) {
      std::string flipped = intact;
      flipped[offset] ^= 1;
      replace(name, flipped);
      EXPECT_THAT(problem(), HasSubstr(std::string(name) + " is damaged"));
      replace(name, intact.substr(0, offset));
      EXPECT_THAT(problem(), HasSubstr(std::string(name) + " is damaged"));
    }
    ASSERT_TRUE(write_model(config_, dir_));
    EXPECT_TRUE(open_model(dir_).and_then(verify_weights));
  }
}

TEST_F(ModelFolderTest, RefusesAFileOfAnotherModelWithTheSameShape) {
  ASSERT_TRUE(write_model(*find_preset("tiny", 8), temp_.path() / "other"));
  replace("head.safetensors", *read_file(temp_.path() / "other/head.safetensors"));
  EXPECT_THAT(problem(), HasSubstr("head.safetensors is damaged"));
}

TEST_F(ModelFolderTest, ABadSettingNamesItsFileAndKey) {
  forget_fingerprint();
  const std::tuple<const char*, const char*, json> cases[] = {
      {"config.json", "/hidden_size", nullptr},     {"config.json", "/hidden_size", "32"},
      {"config.json", "/hidden_size", 0},           {"config.json", "/num_experts", (1ULL << 32) + 16},
      {"config.json", "/num_experts_per_tok", 17},  {"config.json", "/full_attention_interval", 0},
      {"config.json", "/name", "two\nlines"},       {"config.json", "/model_type", "llama"},
      {"config.json", "/eos_token_id", 1},          {"config.json", "/moe_intermediate_size", 64},
      {"manifest.json", "/arithmetic_version", 99}, {"manifest.json", "/format_version", 99},
  };
  for (const auto& [name, pointer, value] : cases) {
    const std::string intact = *read_file(dir_ / name);
    edit(name, pointer, value);
    const bool only_the_weights_disagree = value == 64;
    EXPECT_THAT(problem(),
                AllOf(HasSubstr(name), HasSubstr(only_the_weights_disagree ? "safetensors" : pointer + 1)));
    replace(name, intact);
  }
}

TEST_F(ModelFolderTest, NeverWritesOverAnotherModel) {
  const uint64_t original = fingerprint();
  EXPECT_THAT(write_model(*find_preset("tiny", 8), dir_).error().message, HasSubstr("holds another model"));
  EXPECT_EQ(fingerprint(), original);
}

TEST_F(ModelFolderTest, ProgressReachesTheTotal) {
  std::vector<double> shares;
  const auto record = [&](uint64_t done, uint64_t total) {
    shares.push_back(static_cast<double>(done) / total);
  };
  ASSERT_TRUE(write_model(config_, dir_, {.progress = record}));
  EXPECT_TRUE(std::ranges::is_sorted(shares));
  EXPECT_EQ(shares.back(), 1);
}

}  // namespace
}  // namespace moehub
