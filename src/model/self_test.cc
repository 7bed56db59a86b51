#include "model/self_test.h"

#include <numeric>

#include <fmt/format.h>

#include "model/sampler.h"
#include "model/synthetic.h"
#include "model/whole_model.h"

namespace moehub {
namespace {

constexpr uint32_t kPromptLength = 40;
constexpr uint32_t kAnswerLength = 8;
// Of the last hidden state, which depends on every sampled token.
constexpr uint64_t kExpectedChecksum = 0x4b18da1d88e53f26;

uint64_t generate(const WholeModel& model) {
  const Sampling sampling{.seed = 1, .temperature = 52429, .top_p = 62259, .top_k = 50};
  SpanCache cache(model.config, 0, model.config.layers, kPromptLength + kAnswerLength);
  Batch batch(model.config, nullptr);
  Sampler sampler;
  std::vector<Token> tokens(kPromptLength);
  std::iota(tokens.begin(), tokens.end(), 0);
  for (uint32_t length = 0; length < cache.capacity();) {
    batch.clear();
    model.add_tokens(batch, cache, length, tokens);
    model.run_layers(batch);
    length += tokens.size();
    tokens = {sampler.next_token(model.head, batch.hidden(batch.rows() - 1), sampling, length)};
  }
  return hidden_checksum(batch.hidden(0));
}

}  // namespace

Result<> arithmetic_self_test() {
  if (const auto isa = configured_isa(); !isa) return tl::unexpected(isa.error());
  // Wide enough for both one block and several, with a window layer and a full one.
  const SyntheticWeights weights({.name = "self-test",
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
                                  .full_attention_period = 2});
  return WholeModel::load(weights).map(generate).and_then([](uint64_t checksum) -> Result<> {
    if (checksum == kExpectedChecksum) return {};
    return fail(
        fmt::format("the arithmetic self-test gave {:016x} instead of {:016x} with the {} kernels; this "
                    "machine or this build computes wrong answers",
                    checksum, kExpectedChecksum, isa_name(active_isa())));
  });
}

}  // namespace moehub
