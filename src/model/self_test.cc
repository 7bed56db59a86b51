#include "model/self_test.h"

#include <numeric>

#include <fmt/format.h>

#include "kernels/product_check.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "model/whole_model.h"

namespace moehub {
namespace {

// Of every hidden state of a sampled text, so that one wrong bit anywhere shows.
uint64_t text_checksum(const WholeModel& model) {
  std::vector<Token> text(40);
  std::iota(text.begin(), text.end(), 0);
  const auto answer = model.generate(text, {.seed = 1, .temperature = 52429, .top_p = 62259, .top_k = 50}, 8);
  text.insert(text.end(), answer.begin(), answer.end());
  SpanCache cache(model.config, 0, model.config.layers, text.size());
  Batch batch(model.config, nullptr);
  model.add_tokens(batch, cache, 0, text);
  model.run_layers(batch);
  return hidden_checksum({batch.hidden(0).data(), text.size() * hidden_bytes(model.config)});
}

Result<> expect_checksum(const ModelConfig& config, uint64_t expected) {
  return WholeModel::load(SyntheticWeights(config))
      .map(text_checksum)
      .and_then([&](uint64_t checksum) -> Result<> {
        if (checksum == expected) return {};
        return fail(
            fmt::format("the arithmetic self-test gave {:016x} instead of {:016x} with the {} kernels; this "
                        "machine or this build computes wrong answers",
                        checksum, expected, isa_name(active_isa())));
      });
}

// Large enough for both one block and several, with a window layer and a full one.
ModelConfig narrow_model() {
  return {.name = "self-test",
          .layers = 2,
          .experts = 8,
          .experts_per_token = 2,
          .hidden = 128,
          .expert_width = 32,
          .query_heads = 4,
          .kv_heads = 1,
          .head_size = 16,
          .vocabulary = 256,
          .window = 16,
          .full_attention_period = 2};
}

ModelConfig wide_model() {
  ModelConfig wide = narrow_model();
  wide.arithmetic = Arithmetic::kWide;
  wide.expert_width = wide.head_size = 64;
  wide.head_norms = true;
  return wide;
}

}  // namespace

Result<> arithmetic_self_test() {
  if (const auto isa = configured_isa(); !isa) return tl::unexpected(isa.error());
  return check_products(active_isa())
      .and_then([] { return expect_checksum(narrow_model(), 0x454943006b9daacd); })
      .and_then([] { return expect_checksum(wide_model(), 0xfd1a9ef18b1c70f9); });
}

Result<> latent_self_test() {
  ModelConfig config = with_latent_attention(wide_model(), {64, 128, 64, 64}, {2, 16, {0}});
  config.head_norms = false;
  return expect_checksum(config, 0xf4cbaa13d91f235d);
}

Result<> whole_row_self_test() {
  return with_four_bit_experts(wide_model()).and_then([](const ModelConfig& config) {
    return expect_checksum(config, 0xf3584cfce95a778b);
  });
}

}  // namespace moehub
