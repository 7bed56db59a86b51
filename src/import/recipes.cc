#include "import/recipes.h"

#include <fmt/format.h>

#include "model/tensors.h"

namespace moehub {
namespace {

constexpr const char* kEmbedding = "model.embed_tokens.weight";
constexpr const char* kFinalGains = "model.norm.weight";
constexpr const char* kHead = "lm_head.weight";

Ingredient whole(std::string tensor, uint64_t rows, uint64_t columns, double multiplier = 1) {
  return {std::move(tensor), {rows, columns}, 0, rows, multiplier};
}

// `made` has the span and period of the maker's end.
void link(Ingredient& maker, Ingredient& user, ChannelEnd made, uint64_t used_span, bool used_by_columns) {
  made.link = fmt::format("{} {}", maker.tensor, maker.first_row);
  made.makes = true;
  user.channels = {made.link, false, used_by_columns, used_span, made.period};
  maker.channels = std::move(made);
}

void add_attention(const Architecture& architecture, const std::string& prefix, const LayerSpec& spec,
                   Recipes& recipes) {
  const ModelConfig& config = architecture.config;
  const uint64_t head = config.head_size;
  const uint64_t queries = config.query_heads * head;
  const uint64_t keys = config.kv_heads * head;
  const uint64_t queries_of_a_key = queries / config.kv_heads;
  const auto name = [&](const char* part) { return fmt::format("{}self_attn.{}.weight", prefix, part); };
  Ingredient query = whole(name("q_proj"), queries, config.hidden, architecture.query_multiplier);
  Ingredient key = whole(name("k_proj"), keys, config.hidden);
  Ingredient value = whole(name("v_proj"), keys, config.hidden);
  Ingredient output = whole(name("o_proj"), config.hidden, queries, architecture.residual_multiplier);
  query.rotated_head = key.rotated_head = config.head_size;
  link(value, output, {.span = head, .period = head}, queries_of_a_key, true);
  // RoPE turns a pair together, so a pair is one channel.
  if (spec.head_norms) {
    Ingredient query_gains{name("q_norm"), {head}};
    Ingredient key_gains{name("k_norm"), {head}};
    link(key_gains, query_gains, {.along_columns = true, .span = head, .period = head / 2}, head, true);
    recipes[spec.head_norms->name] = {{query_gains, key_gains}};
  } else {
    link(key, query, {.span = head, .period = head / 2}, queries_of_a_key, false);
  }
  const std::string gains = prefix + "input_layernorm.weight";
  recipes[spec.attention_norm.name] = {{}, gains};
  recipes[spec.qkv.name] = {{query, key, value}, gains};
  recipes[spec.attention_output.name] = {.ingredients = {output}, .mixed_length = config.head_size};
}

// How a checkpoint names a layer's router and experts. The experts are in two tensors, or else each has
// three.
struct ExpertNames {
  const char* router;
  const char* all_gates_and_ups = nullptr;
  const char* all_downs = nullptr;
};

// transformers writes a model's published names, or those that it uses itself.
ExpertNames expert_names(Family family, const Checkpoint& checkpoint) {
  const bool granite = family == Family::kGraniteMoe;
  const ExpertNames published =
      granite ? ExpertNames{"block_sparse_moe.router.layer.weight", "block_sparse_moe.input_linear.weight",
                            "block_sparse_moe.output_linear.weight"}
              : ExpertNames{"mlp.gate.weight"};
  const ExpertNames own =
      granite ? ExpertNames{"block_sparse_moe.router.weight", "block_sparse_moe.experts.gate_up_proj",
                            "block_sparse_moe.experts.down_proj"}
              : ExpertNames{"mlp.gate.weight", "mlp.experts.gate_up_proj", "mlp.experts.down_proj"};
  return checkpoint.tensors().contains(fmt::format("model.layers.0.{}", own.all_downs)) ? own : published;
}

void add_experts(const Architecture& architecture, const ExpertNames& names, const std::string& prefix,
                 uint32_t layer, Recipes& recipes) {
  const ModelConfig& config = architecture.config;
  const uint64_t hidden = config.hidden;
  const uint64_t width = config.expert_width;
  const std::string gains = prefix + "post_attention_layernorm.weight";
  const LayerSpec dense = layer_spec(config, layer);
  recipes[dense.expert_norm.name] = {{}, gains};
  recipes[dense.router.name] = {{whole(prefix + names.router, config.experts, hidden)}, gains};
  for (uint32_t id = 0; id < config.experts; ++id) {
    // Matrix `place` of the `places` that an expert has in a fused tensor.
    const auto matrix = [&](const char* part, const char* fused, uint64_t place, uint64_t places,
                            uint64_t rows, uint64_t columns) {
      if (fused == nullptr)
        return whole(fmt::format("{}mlp.experts.{}.{}_proj.weight", prefix, id, part), rows, columns);
      return Ingredient{
          prefix + fused, {config.experts, places * rows, columns}, (id * places + place) * rows, rows};
    };
    const Ingredient gate = matrix("gate", names.all_gates_and_ups, 0, 2, width, hidden);
    Ingredient up = matrix("up", names.all_gates_and_ups, 1, 2, width, hidden);
    Ingredient down = matrix("down", names.all_downs, 0, 1, hidden, width);
    down.multiplier = architecture.residual_multiplier;
    link(up, down, {.span = width, .period = width}, width, true);
    const ExpertSpec spec = expert_spec(config, layer, id);
    recipes[spec.gate_up.name] = {{gate, up}, gains};
    recipes[spec.down.name] = {{down}};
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
  const ExpertNames names = expert_names(architecture.family, checkpoint);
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
    add_experts(architecture, names, prefix, layer, recipes);
  }
  return check_against(recipes, config.hidden, checkpoint).map([&] { return std::move(recipes); });
}

}  // namespace moehub
