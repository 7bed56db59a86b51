#include "import/architecture.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include <fmt/format.h>

#include "base/files.h"
#include "base/json_text.h"
#include "import/checkpoint_settings.h"
#include "import/rope_settings.h"
#include "import/row_encoding.h"
#include "kernels/latent.h"
#include "model/tensors.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr size_t kMaxValues = 1 << 16;
constexpr double kValueOne = 1 << kWideRanges.value_bits;
// Keys with a bias have a large common part, which would take most of 8 bits.
constexpr uint32_t kBiasedKeyBits = 12;

// The first stays first if it is among them.
void set_end_tokens(CheckpointSettings& settings, ModelConfig& config) {
  std::vector<Token> ends;
  // A lone number reads as a list of one.
  for (const json& end : settings.get("eos_token_id")) {
    const Token token = settings.whole("eos_token_id", end);
    if (std::ranges::count(ends, token) == 0) ends.push_back(token);
  }
  if (ends.empty()) return;
  if (std::ranges::count(ends, config.eos_token) == 0) config.eos_token = ends.front();
  std::erase(ends, config.eos_token);
  config.other_end_tokens = std::move(ends);
}

Result<> check(const CheckpointSettings& settings, const ModelConfig& config) {
  return settings.outcome().and_then([&] {
    return check_supported(config).map_error([&](const Error& error) {
      return Error{"is not supported: " + settings.with_source(error.message)};
    });
  });
}

ExpertNames fused_experts(std::string router) {
  return {std::move(router), "mlp.experts.gate_up_proj", "mlp.experts.down_proj"};
}

// The rest of a family's description, which becomes part of the ModelConfig once its arithmetic is known.
struct Family : Architecture {
  RopeSettings rope;
  double epsilon = 1e-6;  // of the norms
  double residual_scale = 1;
  // GLM's makers train so, whereas transformers gives every family's latents DeepSeek's fixed epsilon.
  bool latents_take_epsilon = false;
};

void read_granite(CheckpointSettings& settings, Family& family) {
  ModelConfig& config = family.config;
  config.expert_width = settings.count_as("moe_intermediate_size", "intermediate_size");
  config.kv_heads = settings.count("num_key_value_heads", config.query_heads);
  settings.expect("attention_bias", false);
  family.expert_names = {{"block_sparse_moe.router.layer", "block_sparse_moe.input_linear.weight",
                          "block_sparse_moe.output_linear.weight"},
                         {"block_sparse_moe.router", "block_sparse_moe.experts.gate_up_proj",
                          "block_sparse_moe.experts.down_proj"}};
  family.embedding_multiplier = settings.positive("embedding_multiplier", 1);
  family.query_multiplier = settings.positive("attention_multiplier", 1) * std::sqrt(config.head_size);
  family.residual_multiplier = settings.positive("residual_multiplier", 1);
  family.logit_multiplier = 1 / settings.positive("logits_scaling", 1);
}

void read_qwen3(CheckpointSettings& settings, Family& family) {
  ModelConfig& config = family.config;
  config.expert_width = settings.count("moe_intermediate_size");
  config.kv_heads = settings.count("num_key_value_heads", 4);
  config.head_norms = true;
  settings.expect("attention_bias", false);
  settings.expect("norm_topk_prob", true, false);
  settings.expect("use_sliding_window", false);
  settings.expect("decoder_sparse_step", 1);
  settings.expect("mlp_only_layers", json::array());
  family.expert_names = {{"mlp.gate"}, fused_experts("mlp.gate")};
}

// GLM and DeepSeek have the same kind of experts. The arguments are the family's defaults.
void read_sigmoid_experts(CheckpointSettings& settings, Family& family, uint32_t dense_layers,
                          double routed_multiplier, ExpertGroups groups = {}) {
  ModelConfig& config = family.config;
  config.arithmetic = Arithmetic::kWholeRow;
  config.expert_width = settings.count("moe_intermediate_size");
  config.shared_width =
      std::min<uint64_t>(uint64_t{config.expert_width} * settings.count("n_shared_experts", 1), UINT32_MAX);
  settings.note_source("shared_intermediate_size", "n_shared_experts times moe_intermediate_size");
  config.dense_layers = settings.count_as("dense_layers", "first_k_dense_replace", dense_layers);
  config.dense_width =
      config.dense_layers > 0 ? settings.count_as("dense_intermediate_size", "intermediate_size") : 0;
  config.sigmoid_router = true;
  groups = {settings.count_as("expert_groups", "n_group", groups.count),
            settings.count_as("chosen_groups", "topk_group", groups.chosen)};
  if (groups.chosen > groups.count) settings.refuse("topk_group", groups.chosen, "at most `n_group`");
  if (groups.chosen < groups.count) config.expert_groups = groups;
  settings.expect("norm_topk_prob", true);
  family.expert_names = {{"mlp.gate"}, fused_experts("mlp.gate")};
  family.draft_layers = settings.count(settings.spelling({"num_nextn_predict_layers", "num_mtp_layers"}), 1);
  family.routed_multiplier = settings.positive("routed_scaling_factor", routed_multiplier);
}

void read_glm(CheckpointSettings& settings, Family& family) {
  read_sigmoid_experts(settings, family, 1, 1);
  family.config.kv_heads = settings.count("num_key_value_heads", 8);
  family.config.head_norms = settings.flag("use_qk_norm", false);
  family.attention_input_biases = settings.flag("attention_bias", false);
  family.rope.turned_share = 0.5;
  family.epsilon = 1e-5;
}

// One name for each layer.
json for_each_layer(const ModelConfig& config, const auto& name_of) {
  json names = json::array();
  for (uint32_t layer = 0; layer < std::min(config.layers, 1024U); ++layer) names.push_back(name_of(layer));
  return names;
}

// After the experts.
void read_latent_attention(CheckpointSettings& settings, Family& family) {
  ModelConfig& config = family.config;
  settings.note_source("latent_size", "kv_lora_rank");
  config.latent = {.query = settings.count_as("query_latent_size", "q_lora_rank"),
                   .cached = settings.at_least_one("kv_lora_rank"),
                   .plain_key = settings.count_as("plain_key_size", "qk_nope_head_dim"),
                   .value = settings.count_as("value_size", "v_head_dim")};
  // These families' `head_dim` means nothing.
  config.head_size = settings.count_as("head_dim", "qk_rope_head_dim");
  config.kv_heads = 1;
  config.key_bits = latent::kRotatedBits;
  family.rope.is_latent = true;
  settings.expect("num_key_value_heads", config.query_heads);
  settings.expect("rope_interleave", true);
  settings.expect("attention_bias", false);
  settings.expect("mlp_bias", false);
  // The makers' own code reads these, and transformers assumes them.
  settings.expect("scoring_func", "sigmoid");
  settings.expect("topk_method", "noaux_tc");
  settings.expect("moe_layer_freq", 1);
  settings.expect("mlp_layer_types", for_each_layer(config, [&](uint32_t layer) {
                    return config.is_dense(layer) ? "dense" : "sparse";
                  }));
}

// `types` says for each layer whether it has an index.
void read_index(CheckpointSettings& settings, const json& types, ModelConfig& config) {
  settings.note_source("index_count", "index_topk");
  config.index = {.heads = settings.count_as("index_heads", "index_n_heads"),
                  .count = settings.at_least_one("index_topk")};
  for (uint32_t layer = 0; types.is_array() && layer < types.size(); ++layer) {
    if (types[layer] == "full") config.index.layers.push_back(layer);
  }
  if (types !=
      for_each_layer(config, [&](uint32_t layer) { return config.has_index(layer) ? "full" : "shared"; }))
    settings.refuse("indexer_types", types, R"("full" or "shared" for each layer)");
  if (!config.has_index(0)) settings.refuse("indexer_types", types, R"(the first to be "full")");
  settings.expect("index_head_dim", latent::kIndexSize);
}

void read_glm_lite(CheckpointSettings& settings, Family& family) {
  read_sigmoid_experts(settings, family, 1, 1.8);
  read_latent_attention(settings, family);
  family.epsilon = 1e-5;
  family.latents_take_epsilon = true;
}

void read_glm_5(CheckpointSettings& settings, Family& family) {
  read_sigmoid_experts(settings, family, 3, 2.5);
  read_latent_attention(settings, family);
  family.epsilon = 1e-5;
  family.latents_take_epsilon = true;
  settings.expect("indexer_rope_interleave", true);
  json types = settings.get("indexer_types");
  if (types.is_null()) {
    settings.expect("index_topk_pattern", nullptr);
    const uint32_t period = std::max(settings.count("index_topk_freq", 1), 1U);
    const uint32_t offset = settings.count("index_skip_topk_offset", 2);
    if (offset == 0 && period > 1) settings.refuse("index_skip_topk_offset", offset, "at least 1");
    types = for_each_layer(family.config, [&](uint32_t layer) {
      return layer < offset || (layer + 1 - offset) % period == 0 ? "full" : "shared";
    });
  }
  read_index(settings, types, family.config);
}

void read_deepseek(CheckpointSettings& settings, Family& family) {
  read_sigmoid_experts(settings, family, 3, 2.5, {8, 4});
  read_latent_attention(settings, family);
}

void read_deepseek_with_index(CheckpointSettings& settings, Family& family) {
  read_deepseek(settings, family);
  read_index(settings, for_each_layer(family.config, [](uint32_t /*layer*/) { return "full"; }),
             family.config);
  family.index_pairs_halves = true;
}

void read_gpt_oss(CheckpointSettings& settings, Family& family) {
  ModelConfig& config = family.config;
  config.arithmetic = Arithmetic::kWholeRow;
  config.expert_width = settings.count_as("moe_intermediate_size", "intermediate_size");
  config.kv_heads = settings.count("num_key_value_heads", 8);
  config.head_size = settings.count_as("head_dim", "head_dim", 64);
  config.window = settings.count("sliding_window", 128);
  config.full_attention_period = 2;
  const json layer_types = for_each_layer(config, [&](uint32_t layer) {
    return config.attends_to_all(layer) ? "full_attention" : "sliding_attention";
  });
  if (const json given = settings.get("layer_types", layer_types); given != layer_types)
    settings.refuse("layer_types", given, "sliding and full attention by turns");
  if (settings.get("rope_scaling").empty() && settings.get("rope_parameters").empty())
    settings.refuse("rope_parameters", nullptr, "them to be given");

  family.gate_slope = settings.positive("swiglu_alpha", 1.702);
  const double limit = settings.positive("swiglu_limit", 7);
  const auto value_of = [](double real) {
    return static_cast<int32_t>(std::rint(std::min<double>(real * kValueOne, kWholeRowRanges.value_limit)));
  };
  config.gating = {value_of(limit * family.gate_slope), value_of(limit), value_of(1)};
  family.expert_names = {fused_experts("mlp.router")};
  family.attention_input_biases = family.attention_output_bias = settings.flag("attention_bias", true);
  family.sinks = family.gpt_oss_experts = true;
  family.rope.base = 150'000;
  family.epsilon = 1e-5;
  // Its residual is reported to reach 93,000, and a value stops at 32,000. Norms undo a common factor.
  family.residual_scale = 1.0 / 16;
}

const std::map<std::string, void (*)(CheckpointSettings&, Family&)> kFamilies = {
    {"granitemoe", read_granite},
    {"qwen3_moe", read_qwen3},
    {"glm4_moe", read_glm},
    {"glm4_moe_lite", read_glm_lite},
    {"glm_moe_dsa", read_glm_5},
    {"deepseek_v3", read_deepseek},
    {"deepseek_v32", read_deepseek_with_index},
    {"gpt_oss", read_gpt_oss}};

ModelConfig read_common(CheckpointSettings& settings) {
  settings.expect("transformers_weights", nullptr);
  settings.expect("hidden_act", "silu");
  const std::string experts = settings.spelling({"num_experts", "num_local_experts", "n_routed_experts"});
  ModelConfig config{.name = settings.get("model_type"),
                     .layers = settings.at_least_one("num_hidden_layers"),
                     .experts = settings.count_as("num_experts", experts),
                     .experts_per_token = settings.count("num_experts_per_tok"),
                     .hidden = settings.count("hidden_size"),
                     .query_heads = settings.at_least_one("num_attention_heads"),
                     .vocabulary = settings.count("vocab_size"),
                     .context_limit = std::min(settings.count("max_position_embeddings"), kLongestContext),
                     .full_attention_period = 1,
                     .arithmetic = Arithmetic::kWide};
  config.head_size = settings.count("head_dim", config.hidden / std::max(config.query_heads, 1U));
  if (settings.get("head_dim").is_null())
    settings.note_source("head_dim", "hidden_size / num_attention_heads");
  const json ends = settings.get("eos_token_id");
  config.eos_token = settings.whole("eos_token_id", ends.empty() ? ends : ends.front());
  set_end_tokens(settings, config);
  return config;
}

void read_quantization(CheckpointSettings& settings, Family& family) {
  const json given = settings.get("quantization_config");
  const auto has = [&](const char* key, const json& value) {
    return given.contains(key) && given[key] == value;
  };
  family.mxfp4 = family.gpt_oss_experts && has("quant_method", "mxfp4");
  const bool fp8 = has("quant_method", "fp8") && has("weight_block_size", {128, 128});
  if (!given.is_null() && !family.mxfp4 && !fp8)
    settings.refuse("quantization_config", given, "none, FP8 in blocks of 128 x 128, or gpt-oss's MXFP4");
}

// Until now, the family has the oldest arithmetic that can compute it.
void settle_arithmetic(CheckpointSettings& settings, const Encoding& encoding, Family& family) {
  ModelConfig& config = family.config;
  const RopeSettings rope = read_rope(settings, family.rope);
  const uint32_t expert_bits = encoding.expert_bits.value_or(family.mxfp4 ? 4 : 8);
  if (rope.yarn || expert_bits == 4 || encoding.arithmetic_version == 4)
    config.arithmetic = Arithmetic::kWholeRow;
  if (rope.yarn) {
    const double stretched =
        std::min<double>(rope.yarn->factor * rope.yarn->trained_context, kLongestContext);
    config.context_limit = std::max(config.context_limit, static_cast<uint32_t>(stretched));
  }
  if (config.full_attention_period == 1) config.window = config.context_limit;
  config.shared_expert = config.shared_width > 0;

  const double epsilon = settings.positive("rms_norm_eps", family.epsilon);
  if (epsilon < 1e-6 || epsilon > 1e-3) settings.refuse("rms_norm_eps", epsilon, "1e-6 to 1e-3");
  const double unit = kValueOne * family.residual_scale;
  config.norm_epsilon = std::lround(std::min(epsilon, 1.0) * unit * unit);
  if (config.is_latent() && config.norm_epsilon != kFixedEpsilonUnits)
    config.latent_norm_epsilon = family.latents_take_epsilon ? config.norm_epsilon : kFixedEpsilonUnits;
  family.embedding_multiplier *= family.residual_scale;
  family.residual_multiplier *= family.residual_scale;
  family.turned_pairs = rope.turned_pairs(config.head_size);
  family.turned_multiplier = rope.strength;
  family.query_multiplier *= rope.score_strength;

  if (!config.is_whole_row()) {
    config.rope_base = rope.base;
    config.dithers_long_attention = config.context_limit > kLongestRoundedAttention;
    return;
  }
  // check_supported() names a larger head.
  config.rope_turns = rope.turns(std::min(config.head_size, 1024U));
  if (family.attention_input_biases) config.key_bits = kBiasedKeyBits;
  if (expert_bits == 8) return;
  const auto& codes = family.mxfp4 ? kMxfp4Codes : kRoundedCodes;
  config.expert_bits = expert_bits;
  config.expert_codes.assign(codes.begin(), codes.end());
  config.expert_outliers = outliers_for(config.hidden);
  settings.note_source("expert_outliers", "with 4-bit experts this narrow, hidden_size / 128");
}

Result<Architecture> architecture_from_json(std::string_view text, const Encoding& encoding) {
  Result<json> object = parse_json_object(without_bom(text), kMaxValues);
  if (!object) return tl::unexpected(object.error());
  CheckpointSettings settings(std::move(*object));
  const json type = settings.get("model_type");
  if (type == "moehub") return fail("is that of a moehub model, which needs no import");
  Family family;
  if (type.is_string() && kFamilies.contains(type)) {
    family.config = read_common(settings);
    family.tied_head = settings.flag("tie_word_embeddings", false);
    kFamilies.at(type)(settings, family);
    read_quantization(settings, family);
    settle_arithmetic(settings, encoding, family);
    if (encoding.arithmetic_version != 4 && family.config.is_whole_row())
      return fail(
          "needs version 4 of the arithmetic, as gpt-oss, GLM, DeepSeek, YaRN and 4-bit experts all do");
  } else {
    settings.refuse("model_type", type,
                    fmt::format("one of {}", fmt::join(std::views::keys(kFamilies), ", ")));
  }
  return check(settings, family.config).map([&]() -> Architecture { return family; });
}

}  // namespace

Result<Architecture> read_architecture(const std::filesystem::path& dir, const Encoding& encoding) {
  const std::filesystem::path path = dir / "config.json";
  return read_file(path).and_then([&](const std::string& text) {
    return architecture_from_json(text, encoding).map_error([&](const Error& error) {
      return Error{path.string() + " " + error.message};
    });
  });
}

Result<> set_end_tokens(std::string_view text, ModelConfig& config) {
  return parse_json_object(without_bom(text), kMaxValues).and_then([&](json object) {
    CheckpointSettings settings(std::move(object));
    set_end_tokens(settings, config);
    return check(settings, config);
  });
}

}  // namespace moehub
