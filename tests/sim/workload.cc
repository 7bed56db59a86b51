#include "sim/workload.h"

#include "base/check.h"
#include "model/answer.h"
#include "model/presets.h"
#include "model/span_cache.h"
#include "plan/cost_model.h"
#include "protocol/scheduling.h"
#include "support/cold_rows.h"

namespace moehub {
namespace {

ModelConfig micro_model(bool heavy, uint32_t vocabulary) {
  return {.name = heavy ? "heavy" : "light",
          .layers = 3,
          .experts = 4,
          .experts_per_token = 2,
          .hidden = 16,
          .expert_width = heavy ? 704U : 16U,
          .query_heads = 1,
          .kv_heads = 1,
          .head_size = 16,
          .vocabulary = vocabulary,
          .context_limit = 512,
          .window = 16,
          .full_attention_period = 2};
}

}  // namespace

Workload::Workload(bool heavy, uint32_t vocabulary) : Workload(micro_model(heavy, vocabulary)) {
  MOEHUB_CHECK(is_heavy(model()) == heavy);
}

// Its cache rows have two sizes, and its second layer takes the selection of the first.
Workload Workload::with_latent_attention() {
  ModelConfig model = micro_model(/*heavy=*/true, 64);
  model.name = "latent";
  model.hidden = model.head_size = 64;
  model.expert_width = 192;
  model.expert_groups = {2, 1};
  return Workload(moehub::with_latent_attention(model, {64, 64, 64, 64}, {1, 12, {0, 2}}));
}

Workload Workload::with_long_prompts() {
  ModelConfig model = micro_model(/*heavy=*/true, 64);
  model.name = "long";
  model.context_limit = 4096;
  Workload workload(model);
  Dice dice(2);
  constexpr uint32_t kLength = std::max(kLongContext, kShortPromptRows) + 600;
  workload.add_sample({}, kLength, 20, dice);
  const std::vector<Token> first = workload.samples_.back().generation.prompt;
  // The last shares so much that it is long only in its context.
  for (const uint32_t shared : {0U, 300U, kLength - 400})
    workload.add_sample({first.begin(), first.begin() + shared}, kLength - shared + dice.between(1, 200), 20,
                        dice);
  // These decode for as long as such a prompt is read.
  for (int count = 0; count < 8; ++count) workload.add_sample({}, dice.between(1, 40), 200, dice);
  return workload;
}

void Workload::add_sample(std::vector<Token> prompt, uint32_t new_tokens, uint32_t max_tokens, Dice& dice) {
  while (new_tokens-- > 0) prompt.push_back(dice.between(0, model().vocabulary - 1));
  const Generation generation{.prompt = std::move(prompt),
                              .sampling = {.seed = dice.bits()},
                              .max_tokens = max_tokens,
                              .ignore_eos = !dice.one_in(3)};
  const Answer answer = reference_answer(ReferenceModel(source_), nullptr, generation).value();
  samples_.push_back({generation, {answer.tokens, answer.finish}, answer.checksums});
}

Workload::Workload(const ModelConfig& config) : source_(config) {
  Dice dice(1);
  const auto add = [&](std::vector<Token> prompt, uint32_t new_tokens, uint32_t max_tokens) {
    add_sample(std::move(prompt), new_tokens, max_tokens, dice);
  };
  while (samples_.size() < kFirstLongSample) {
    const uint32_t longest = dice.pick({2U, 12U, 40U, 40U, 2 * kRunAhead + 20});
    add({}, dice.between(1, 40), dice.between(longest / 2, longest));
  }

  constexpr uint32_t kLongPrompt = 300;
  MOEHUB_CHECK(model().is_latent() || kLongPrompt > model().window + ring_slack(model()));
  add({}, kLongPrompt, 90);
  const Sample first = samples_.back();
  for (const int shared : {128, 130, 256, 270}) {
    add({first.generation.prompt.begin(), first.generation.prompt.begin() + shared}, dice.between(1, 70), 30);
  }
  std::vector<Token> conversation = first.generation.prompt;
  conversation.insert(conversation.end(), first.answer.tokens.begin(), first.answer.tokens.end());
  add(conversation, 20, 40);
  add({}, 100, 240);
}

const HubWeights& Workload::hub_weights(const Layout& layout) {
  if (!hub_weights_.contains(layout.kind)) {
    hub_weights_.emplace(layout.kind, HubWeights::load(source_, layout).value());
  }
  return hub_weights_.at(layout.kind);
}

const LoadedPart& Workload::part(const Layout& layout, PartId part) {
  LoadedPart& weights = parts_[{layout.kind, layout.spans.size(), layout.shards.size(), part}];
  if (!weights) weights = load_part(ColdRows(source_, /*one_in=*/50), layout, part).value();
  return weights;
}

}  // namespace moehub
