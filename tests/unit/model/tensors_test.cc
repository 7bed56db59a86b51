#include "model/tensors.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>

#include "model/presets.h"
#include "model/synthetic.h"
#include "model/whole_model.h"

namespace moehub {
namespace {

// Synthetic weights, but for the first number of one tensor.
class Planted final : public TensorSource {
 public:
  Planted(const ModelConfig& config, std::string name, int32_t value)
      : source_(config), name_(std::move(name)), value_(value) {}

  const ModelConfig& config() const override { return source_.config(); }
  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override {
    return source_.read(tensor, out).map([&] {
      if (tensor.name == name_) std::memcpy(out.data(), &value_, tensor.type == TensorType::kInt32 ? 4 : 1);
    });
  }

 private:
  SyntheticWeights source_;
  std::string name_;
  int32_t value_;
};

TEST(TensorsTest, Version4RefusesEachNumberThatCouldOverflowAndTakesTheOneBeside) {
  constexpr int32_t kLimit = kWholeRowRanges.value_limit;
  ModelConfig config = with_four_bit_experts(*find_preset("medium")).value();
  config.layers = 1;
  config.experts = 4;
  config.vocabulary = 16;
  config.sigmoid_router = true;
  const std::tuple<const char*, int32_t, int32_t> cases[] = {
      {"layers.0.qkv.weight", -127, -128},
      {"layers.0.qkv.scale", (1 << 23) - 1, 1 << 23},
      {"head.scale", 0, -1},
      {"layers.0.qkv.bias", kLimit, kLimit + 1},
      {"layers.0.sinks", -kLimit, -kLimit - 1},
      {"final_norm.gain", kLimit, kLimit + 1},
      {"layers.0.router.preference", kLimit, kLimit + 1},
      {"layers.0.experts.3.down.factor", 10, 11},
      {"layers.0.experts.3.down.factor", 16, 15},
      {"layers.0.experts.3.gate_up.factor", -10, -11},
  };
  for (const auto& [name, allowed, refused] : cases) {
    EXPECT_TRUE(WholeModel::load(Planted(config, name, allowed))) << name;
    const Result<WholeModel> model = WholeModel::load(Planted(config, name, refused));
    ASSERT_FALSE(model) << name;
    EXPECT_THAT(model.error().message, testing::HasSubstr(name));
  }
}

}  // namespace
}  // namespace moehub
