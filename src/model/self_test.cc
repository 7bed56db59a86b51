#include "model/self_test.h"

#include <numeric>

#include <fmt/format.h>

#include "kernels/isa.h"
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

}  // namespace

Result<> arithmetic_self_test() {
  if (const auto isa = configured_isa(); !isa) return tl::unexpected(isa.error());
  // Large enough for both one block and several, with a window layer and a full one.
  const ModelConfig narrow{.name = "self-test",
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
  ModelConfig wide = narrow;
  wide.arithmetic = Arithmetic::kWide;
  wide.expert_width = wide.head_size = 64;
  wide.head_norms = true;
  return expect_checksum(narrow, 0x454943006b9daacd)
      .and_then([&] { return expect_checksum(wide, 0xfd1a9ef18b1c70f9); })
      .and_then([&] { return with_four_bit_experts(wide); })
      .and_then([](const ModelConfig& whole_row) { return expect_checksum(whole_row, 0xf3584cfce95a778b); });
}

}  // namespace moehub
