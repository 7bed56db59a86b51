#include "sim/workload.h"

#include "base/check.h"
#include "model/answer.h"
#include "model/presets.h"
#include "model/span_cache.h"
#include "plan/cost_model.h"
#include "sim/dice.h"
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

Workload::Workload(const ModelConfig& config) : source_(config) {
  const ReferenceModel reference(source_);
  Dice dice(1);
  const auto add = [&](std::vector<Token> prompt, uint32_t new_tokens, uint32_t max_tokens) {
    while (new_tokens-- > 0) prompt.push_back(dice.between(0, model().vocabulary - 1));
    const Generation generation{.prompt = std::move(prompt),
                                .sampling = {.seed = dice.bits()},
                                .max_tokens = max_tokens,
                                .ignore_eos = !dice.one_in(3)};
    const Answer answer = reference_answer(reference, nullptr, generation).value();
    samples_.push_back({generation, {answer.tokens, answer.finish}, answer.checksums});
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
