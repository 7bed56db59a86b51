#include "import/recipes.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include <fmt/format.h>

namespace moehub {
namespace {

using Keeps = NormShare::Keeps;
using Kind = Recipe::Kind;

constexpr const char* kEmbedding = "model.embed_tokens";
constexpr const char* kHead = "lm_head";
constexpr double kSinkUnit = 256 * std::numbers::log2e;
constexpr double kPreferenceUnit = 1 << 24;

Ingredient times(double multiplier, Ingredient ingredient) {
  ingredient.multiplier *= multiplier;
  return ingredient;
}

// `made` has the maker's span, period and width.
void link(Ingredient& maker, Ingredient& user, ChannelEnd made, uint64_t used_span, bool used_by_columns) {
  made.link = fmt::format("{} {}", maker.tensor, maker.slice);
  made.makes = true;
  user.channels = {made.link, false, used_by_columns, used_span, made.period, made.width};
  maker.channels = std::move(made);
}

struct ExpertIngredients {
  Ingredient gate;
  Ingredient up;
  Ingredient down;
};

class RecipeWriter {
 public:
  RecipeWriter(const Architecture& architecture, const Checkpoint& checkpoint)
      : architecture_(architecture), config_(architecture.config), checkpoint_(checkpoint) {}

  Recipes write() && {
    add_head();
    for (uint32_t layer = 0; layer < config_.layers; ++layer) {
      config_.is_latent() ? add_latent_attention(layer) : add_attention(layer);
      add_experts(layer);
    }
    return std::move(recipes_);
  }

 private:
  bool has(const std::string& tensor) const { return checkpoint_.tensors().contains(tensor); }
  // Version 4 leaves it to the weights that a logit has fewer fraction bits than a value.
  double logit_unit() const {
    return config_.is_whole_row() ? std::ldexp(1, kLogitBits - config_.ranges().value_bits) : 1;
  }

  NormShare add_norm(const TensorSpec& spec, NormShare norm) {
    return (recipes_[spec.name] = {.kind = Kind::kNormGains, .norm = std::move(norm)}).norm;
  }

  Recipe& add_matrix(const MatrixSpec& spec, std::vector<Ingredient> ingredients,
                     const NormShare& norm = {}) {
    return recipes_[spec.weight().name] = {Kind::kMatrix, std::move(ingredients), norm, spec};
  }

  void add_head() {
    const HeadSpec spec = head_spec(config_);
    const auto of_tokens = [&](const char* name) { return linear(name, config_.vocabulary, config_.hidden); };
    const bool tied = architecture_.tied_head && !has(of_tokens(kHead).tensor);
    Recipe& embedding =
        add_matrix(spec.embedding, {times(architecture_.embedding_multiplier, of_tokens(kEmbedding))});
    if (config_.is_whole_row()) embedding.kind = Kind::kCompactRows;
    add_matrix(spec.output,
               {times(architecture_.logit_multiplier * logit_unit(), of_tokens(tied ? kEmbedding : kHead))},
               add_norm(spec.norm, {"model.norm.weight", Keeps::kNothing}));
  }

  // Makes the two that RoPE turns give scores in the arithmetic's units, and links their pairs.
  void prepare_scores(Ingredient& query, Ingredient& key) const {
    const uint64_t head = config_.head_size;
    if (config_.is_whole_row()) {
      // A score counts octaves. The two share that factor, so that neither gets small.
      const double root = std::sqrt(architecture_.query_multiplier / std::sqrt(head) * std::numbers::log2e);
      query.multiplier *= root;
      key.multiplier *= root;
    } else {
      query.multiplier *= architecture_.query_multiplier;
    }
    link(key, query, {.span = head, .period = head / 2, .width = 2}, query.rows / key.rows * head, false);
    query.turned =
        key.turned = {config_.head_size, architecture_.turned_pairs, architecture_.turned_multiplier};
  }

  void add_attention(uint32_t layer) {
    const LayerSpec spec = layer_spec(config_, layer);
    const std::string at = layer_prefix(layer) + "self_attn.";
    const uint64_t head = config_.head_size;
    const auto projection = [&](const char* name, uint64_t heads) {
      return linear(at + name, heads * head, config_.hidden, architecture_.attention_input_biases);
    };
    Ingredient query = projection("q_proj", config_.query_heads);
    Ingredient key = projection("k_proj", config_.kv_heads);
    Ingredient value = projection("v_proj", config_.kv_heads);
    Ingredient output =
        times(architecture_.residual_multiplier,
              linear(at + "o_proj", config_.hidden, query.rows, architecture_.attention_output_bias));
    link(value, output, {.span = head, .period = head}, query.rows / config_.kv_heads, true);
    if (spec.head_norms) {
      const double unit = 1 << config_.ranges().gain_bits;
      Ingredient query_gains = numbers(at + "q_norm.weight", head, unit);
      Ingredient key_gains = numbers(at + "k_norm.weight", head, unit);
      prepare_scores(query_gains, key_gains);
      recipes_[spec.head_norms->name] = {Kind::kVector, {query_gains, key_gains}};
      query.turned = key.turned = {config_.head_size, architecture_.turned_pairs};
    } else {
      prepare_scores(query, key);
    }
    add_matrix(spec.qkv, {query, key, value},
               add_norm(spec.attention_norm, {layer_prefix(layer) + "input_layernorm.weight"}));
    add_matrix(spec.attention_output, {output}).mixed_heads = config_.head_size;
    if (!spec.sinks) return;
    Recipe& sinks = recipes_[spec.sinks->name] = {Kind::kVector};
    if (architecture_.sinks) sinks.ingredients = {numbers(at + "sinks", config_.query_heads, kSinkUnit)};
  }

  void add_latent_attention(uint32_t layer) {
    const LayerSpec spec = layer_spec(config_, layer);
    const LatentSpec& latent = spec.latent.value();
    const LatentIngredients from(architecture_, layer);
    const auto add_vector = [&](const TensorSpec& vector, const Ingredient& ingredient,
                                LatentPart::Tensor tensor) {
      recipes_[vector.name] = {
          .kind = Kind::kVector, .ingredients = {ingredient}, .latent_part = {{layer, tensor}}};
    };
    const auto add_part = [&](const MatrixSpec& matrix, std::vector<Ingredient> ingredients,
                              LatentPart::Tensor tensor) -> Recipe& {
      Recipe& recipe = add_matrix(matrix, std::move(ingredients));
      recipe.latent_part = {layer, tensor};
      return recipe;
    };
    Recipe& latents = add_part(spec.qkv, {from.q_a_proj, from.kv_a_proj_with_mqa}, LatentPart::kLatents);
    latents.norm = add_norm(spec.attention_norm, {from.input_layernorm.tensor});
    add_vector(latent.query_norm, from.q_a_layernorm, LatentPart::kQueryNorm);
    add_vector(latent.latent_norm, from.kv_a_layernorm, LatentPart::kLatentNorm);
    Recipe& queries = add_part(latent.queries, {from.q_b_proj}, LatentPart::kQueries);
    add_part(latent.fold, {from.kv_b_proj}, LatentPart::kFold);
    add_part(latent.unfold, {from.kv_b_proj}, LatentPart::kUnfold).mixed_heads = config_.latent.cached;
    add_part(spec.attention_output, {from.o_proj}, LatentPart::kOutput);
    if (!latent.index_norm || !latent.index_bias) return;
    latents.ingredients.insert(latents.ingredients.end(), {from.wk, from.weights_proj});
    queries.ingredients.push_back(from.wq_b);
    add_vector(*latent.index_norm, from.k_norm, LatentPart::kIndexNorm);
    add_vector(*latent.index_bias, from.k_norm_bias, LatentPart::kIndexBias);
  }

  ExpertIngredients separate_expert(const std::string& at, uint64_t width) const {
    return {linear(at + "gate_proj", width, config_.hidden), linear(at + "up_proj", width, config_.hidden),
            linear(at + "down_proj", config_.hidden, width)};
  }

  ExpertIngredients routed_expert(const std::string& at, const ExpertNames& names, uint32_t id) const {
    const uint64_t width = config_.expert_width;
    if (names.fused_downs.empty()) return separate_expert(fmt::format("{}mlp.experts.{}.", at, id), width);
    const bool gpt_oss = architecture_.gpt_oss_experts;
    const auto slice = [&](const std::string& name, uint64_t rows, uint64_t columns) {
      return Ingredient{.tensor = at + name,
                        .shape = {config_.experts, rows, columns},
                        .slice = id,
                        .rows = rows,
                        .transposed = gpt_oss && !architecture_.mxfp4,
                        .bias = gpt_oss ? at + name + "_bias" : ""};
    };
    Ingredient gate = slice(names.fused_gates_and_ups, 2 * width, config_.hidden);
    gate.rows = width;
    gate.row_step = gpt_oss ? 2 : 1;
    Ingredient up = gate;
    up.first_row = gpt_oss ? 1 : width;
    return {gate, up, slice(names.fused_downs, config_.hidden, width)};
  }

  void add_expert(const ExpertSpec& spec, ExpertIngredients expert, const NormShare& norm,
                  double multiplier = 1) {
    auto& [gate, up, down] = expert;
    // The arithmetic's gate has no slope. With it in the gate's rows, down's inputs are that much too large.
    gate.multiplier = architecture_.gate_slope;
    down.input_multiplier = 1 / architecture_.gate_slope;
    down.multiplier = multiplier * architecture_.residual_multiplier;
    // gpt-oss clamps and offsets its ups, so their scale matters.
    if (!architecture_.gpt_oss_experts) link(up, down, {.span = up.rows, .period = up.rows}, up.rows, true);
    add_matrix(spec.gate_up, {gate, up}, norm);
    add_matrix(spec.down, {down});
  }

  void add_experts(uint32_t layer) {
    const LayerSpec spec = layer_spec(config_, layer);
    const std::string at = layer_prefix(layer);
    const bool keeps_mxfp4 = architecture_.mxfp4 && config_.expert_bits == 4;
    const NormShare norm = add_norm(
        spec.expert_norm, {at + "post_attention_layernorm.weight", keeps_mxfp4 ? Keeps::kAll : Keeps::kRoot});
    const bool dense = config_.is_dense(layer);
    if (spec.shared)
      add_expert(*spec.shared,
                 separate_expert(at + (dense ? "mlp." : "mlp.shared_experts."), spec.shared->down.inputs),
                 norm);
    if (dense) return;
    const std::vector<ExpertNames>& known = architecture_.expert_names;
    const ExpertNames& names = has(at + known.back().fused_downs) ? known.back() : known.front();
    const std::string router = at + names.router;
    add_matrix(
        spec.router,
        {times(logit_unit(), linear(router, config_.experts, config_.hidden, architecture_.gpt_oss_experts))},
        norm);
    if (spec.preferences) {
      recipes_[spec.preferences->name] = {
          Kind::kCentredVector,
          {numbers(router + ".e_score_correction_bias", config_.experts, kPreferenceUnit)}};
    }
    for (uint32_t id = 0; id < config_.experts; ++id)
      add_expert(expert_spec(config_, layer, id), routed_expert(at, names, id), norm,
                 architecture_.routed_multiplier);
  }

  const Architecture& architecture_;
  const ModelConfig& config_;
  const Checkpoint& checkpoint_;
  Recipes recipes_;
};

std::map<std::string, std::vector<uint64_t>> shapes_needed(const Recipes& recipes, uint64_t hidden) {
  std::map<std::string, std::vector<uint64_t>> needed;
  for (const auto& [name, recipe] : recipes) {
    if (!recipe.norm.gains.empty()) needed[recipe.norm.gains] = {hidden};
    for (const Ingredient& ingredient : recipe.ingredients) {
      std::vector<uint64_t> shape = ingredient.shape;
      if (!ingredient.bias.empty()) needed[ingredient.bias].assign(shape.begin(), shape.end() - 1);
      if (ingredient.transposed) std::ranges::reverse(std::span(shape).last(2));
      needed[ingredient.tensor] = std::move(shape);
    }
  }
  return needed;
}

bool changes_no_answer(const std::string& tensor, const Architecture& architecture) {
  for (uint32_t draft = 0; draft < std::min(architecture.draft_layers, architecture.config.layers); ++draft) {
    if (tensor.starts_with(layer_prefix(architecture.config.layers + draft))) return true;
  }
  return tensor.ends_with("rotary_emb.inv_freq");
}

Result<> check_against(const Recipes& recipes, const Architecture& architecture,
                       const Checkpoint& checkpoint) {
  const auto needed = shapes_needed(recipes, architecture.config.hidden);
  for (const auto& [name, shape] : needed) {
    const auto found = checkpoint.tensors().find(name);
    if (found == checkpoint.tensors().end())
      return fail(fmt::format("the checkpoint has no tensor {}", name));
    // A square one would be read transposed, and nothing else would show it.
    if (architecture.gpt_oss_experts && shape.size() == 3 &&
        (found->second.format == Checkpoint::Format::kMxfp4) != architecture.mxfp4)
      return fail(fmt::format("{} and config.json's `quantization_config` disagree on MXFP4", name));
    if (found->second.shape != shape) {
      return fail(fmt::format("{} is {}, but config.json makes it {}", name,
                              fmt::join(found->second.shape, " x "), fmt::join(shape, " x ")));
    }
  }
  for (const auto& [name, tensor] : checkpoint.tensors()) {
    if (!needed.contains(name) && !changes_no_answer(name, architecture))
      return fail(
          fmt::format("{} has the tensor {:.100}, which moehub would leave out", tensor.file.string(), name));
  }
  return {};
}

}  // namespace

Result<Recipes> recipes_for(const Architecture& architecture, const Checkpoint& checkpoint) {
  Recipes recipes = RecipeWriter(architecture, checkpoint).write();
  return check_against(recipes, architecture, checkpoint).map([&] { return std::move(recipes); });
}

}  // namespace moehub
