#include "import/recipes.h"

#include <fmt/format.h>

#include "model/tensors.h"

namespace moehub {
namespace {

constexpr const char* kEmbedding = "model.embed_tokens.weight";
constexpr const char* kFinalGains = "model.norm.weight";
constexpr const char* kHead = "lm_head.weight";

Ingredient whole(std::string tensor, uint64_t rows, uint64_t columns, double multiplier = 1,
                 bool rotated = false) {
  return {std::move(tensor), {rows, columns}, 0, rows, multiplier, rotated};
}

void add_attention(const Architecture& architecture, const std::string& prefix, const LayerSpec& spec,
                   Recipes& recipes) {
  const ModelConfig& config = architecture.config;
  const uint64_t queries = uint64_t{config.query_heads} * config.head_size;
  const uint64_t keys = uint64_t{config.kv_heads} * config.head_size;
  const auto name = [&](const char* part) { return fmt::format("{}self_attn.{}.weight", prefix, part); };
  const std::string gains = prefix + "input_layernorm.weight";
  recipes[spec.attention_norm.name] = {{}, gains};
  recipes[spec.qkv.name] = {
      {whole(name("q_proj"), queries, config.hidden, architecture.query_multiplier, true),
       whole(name("k_proj"), keys, config.hidden, 1, true), whole(name("v_proj"), keys, config.hidden)},
      gains};
  recipes[spec.attention_output.name] = {
      .ingredients = {whole(name("o_proj"), config.hidden, queries, architecture.residual_multiplier)},
      .mixed_length = config.head_size};
  if (spec.head_norms)
    recipes[spec.head_norms->name] = {
        {{name("q_norm"), {config.head_size}}, {name("k_norm"), {config.head_size}}}};
}

void add_experts(const Architecture& architecture, const std::string& prefix, uint32_t layer,
                 Recipes& recipes) {
  const ModelConfig& config = architecture.config;
  const bool granite = architecture.family == Family::kGraniteMoe;
  const uint64_t hidden = config.hidden;
  const uint64_t width = config.expert_width;
  const std::string gains = prefix + "post_attention_layernorm.weight";
  const std::string block = prefix + (granite ? "block_sparse_moe." : "mlp.");
  const LayerSpec dense = layer_spec(config, layer);
  recipes[dense.expert_norm.name] = {{}, gains};
  recipes[dense.router.name] = {
      {whole(block + (granite ? "router.layer.weight" : "gate.weight"), config.experts, hidden)}, gains};
  for (uint32_t id = 0; id < config.experts; ++id) {
    const ExpertSpec spec = expert_spec(config, layer, id);
    if (granite) {
      const auto slice = [&](const char* name, uint64_t rows, uint64_t columns, double multiplier) {
        return Ingredient{block + name, {config.experts, rows, columns}, id * rows, rows, multiplier};
      };
      recipes[spec.gate_up.name] = {{slice("input_linear.weight", 2 * width, hidden, 1)}, gains};
      recipes[spec.down.name] = {
          {slice("output_linear.weight", hidden, width, architecture.residual_multiplier)}};
    } else {
      const auto name = [&](const char* part) {
        return fmt::format("{}experts.{}.{}_proj.weight", block, id, part);
      };
      recipes[spec.gate_up.name] = {{whole(name("gate"), width, hidden), whole(name("up"), width, hidden)},
                                    gains};
      recipes[spec.down.name] = {{whole(name("down"), hidden, width)}};
    }
  }
}

Result<> check_against(const Recipes& recipes, uint64_t hidden, const Checkpoint& checkpoint) {
  std::map<std::string, std::vector<uint64_t>> needed;
  for (const auto& [name, recipe] : recipes) {
    if (!recipe.gains.empty()) needed[recipe.gains] = {hidden};
    for (const Ingredient& ingredient : recipe.ingredients) needed[ingredient.tensor] = ingredient.shape;
  }
  for (const auto& [name, shape] : needed) {
    const auto found = checkpoint.tensors().find(name);
    if (found == checkpoint.tensors().end())
      return fail(fmt::format("the checkpoint has no tensor {}", name));
    if (found->second.shape != shape) {
      return fail(fmt::format("{} is {}, but config.json makes it {}", name,
                              fmt::join(found->second.shape, " x "), fmt::join(shape, " x ")));
    }
  }
  for (const auto& [name, tensor] : checkpoint.tensors()) {
    if (!needed.contains(name) && !name.ends_with("rotary_emb.inv_freq"))
      return fail(
          fmt::format("{} has the tensor {:.100}, which moehub would leave out", tensor.file.string(), name));
  }
  return {};
}

}  // namespace

Result<Recipes> recipes_for(const Architecture& architecture, const Checkpoint& checkpoint) {
  const ModelConfig& config = architecture.config;
  const HeadSpec head = head_spec(config);
  const bool tied = architecture.tied_head && !checkpoint.tensors().contains(kHead);
  Recipes recipes;
  recipes[head.embedding.name] = {
      {whole(kEmbedding, config.vocabulary, config.hidden, architecture.embedding_multiplier)}};
  recipes[head.norm.name] = {{}, kFinalGains, false};
  recipes[head.output.name] = {
      {whole(tied ? kEmbedding : kHead, config.vocabulary, config.hidden, architecture.logit_multiplier)},
      kFinalGains,
      false};
  for (uint32_t layer = 0; layer < config.layers; ++layer) {
    const std::string prefix = fmt::format("model.layers.{}.", layer);
    add_attention(architecture, prefix, layer_spec(config, layer), recipes);
    add_experts(architecture, prefix, layer, recipes);
  }
  return check_against(recipes, config.hidden, checkpoint).map([&] { return std::move(recipes); });
}

}  // namespace moehub
