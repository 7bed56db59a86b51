#include "import/architecture.h"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/json_text.h"
#include "model/tensors.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr size_t kMaxValues = 1 << 16;

// Reads settings, and keeps the first complaint. A null counts as absent; defaults are those of transformers.
class CheckpointSettings {
 public:
  explicit CheckpointSettings(json object) : object_(std::move(object)) {}

  json get(const std::string& key, const json& fallback = nullptr) const {
    const json value = object_.value(key, json());
    return value.is_null() ? fallback : value;
  }
  uint32_t count(const std::string& key, const json& fallback = nullptr) {
    return whole(key, get(key, fallback));
  }
  uint32_t whole(const std::string& key, const json& value) {
    const double number = value.is_number() ? value.get<double>() : -1;
    if (number >= 0 && number <= UINT32_MAX && number == std::floor(number))
      return static_cast<uint32_t>(number);
    refuse(key, value, "a whole number");
    return 1;
  }
  double positive(const std::string& key, double fallback) {
    const json value = get(key, fallback);
    if (value.is_number() && value > 0) return value;
    refuse(key, value, "a positive number");
    return 1;
  }
  void expect(const std::string& key, const json& wanted) { expect(key, wanted, wanted); }
  void expect(const std::string& key, const json& wanted, const json& fallback) {
    if (const json value = get(key, fallback); value != wanted) refuse(key, value, wanted.dump());
  }
  void refuse(const std::string& key, const json& value, std::string_view wanted) {
    if (outcome_)
      outcome_ =
          fail(fmt::format("has `{}` {:.80}, but moehub needs {}", key, value.dump(-1, ' ', true), wanted));
  }
  const Result<>& outcome() const { return outcome_; }

 private:
  json object_;
  Result<> outcome_;
};

// transformers 5 moved the base from `rope_theta` into `rope_parameters`, and merged `rope_scaling` with it.
uint32_t read_rope_base(CheckpointSettings& settings) {
  json base = settings.get("rope_theta", 10'000);
  for (const char* key : {"rope_parameters", "rope_scaling"}) {
    const json rope = settings.get(key, json::object());
    const auto is_plain = [](const auto& item) {
      return item.key() == "rope_theta" || (item.key().ends_with("type") && item.value() == "default") ||
             (item.key() == "partial_rotary_factor" && item.value() == 1);
    };
    if (!rope.is_object() || !std::all_of(rope.items().begin(), rope.items().end(), is_plain)) {
      settings.refuse(key, rope, "RoPE without scaling");
    } else {
      base = rope.value("rope_theta", base);
    }
  }
  settings.expect("partial_rotary_factor", 1);
  return settings.whole("rope_theta", base);
}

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
    return check_supported(config).map_error(
        [](const Error& error) { return Error{"is not supported: " + error.message}; });
  });
}

ModelConfig read_common(CheckpointSettings& settings) {
  settings.expect("quantization_config", nullptr);
  settings.expect("transformers_weights", nullptr);
  settings.expect("hidden_act", "silu");
  settings.expect("attention_bias", false);
  ModelConfig config{.name = settings.get("model_type"),
                     .layers = settings.count("num_hidden_layers"),
                     .experts = settings.count("num_experts", settings.get("num_local_experts")),
                     .experts_per_token = settings.count("num_experts_per_tok"),
                     .hidden = settings.count("hidden_size"),
                     .query_heads = settings.count("num_attention_heads"),
                     .vocabulary = settings.count("vocab_size"),
                     .context_limit = std::min(settings.count("max_position_embeddings"), kLongestContext),
                     .full_attention_period = 1,
                     .arithmetic = Arithmetic::kWide,
                     .shared_expert = false,
                     .rope_base = read_rope_base(settings)};
  config.window = config.context_limit;
  config.dithers_long_attention = config.context_limit > kLongestRoundedAttention;
  config.head_size = settings.count("head_dim", config.hidden / std::max(config.query_heads, 1U));
  const double epsilon = settings.positive("rms_norm_eps", 1e-6);
  if (epsilon < 1e-6 || epsilon > 1e-3) settings.refuse("rms_norm_eps", epsilon, "1e-6 to 1e-3");
  config.norm_epsilon = std::lround(std::ldexp(std::min(epsilon, 1.0), 2 * kWideRanges.value_bits));
  const json ends = settings.get("eos_token_id");
  config.eos_token = settings.whole("eos_token_id", ends.empty() ? ends : ends.front());
  set_end_tokens(settings, config);
  return config;
}

Architecture read_granite(CheckpointSettings& settings) {
  ModelConfig config = read_common(settings);
  config.expert_width = settings.count("intermediate_size");
  config.kv_heads = settings.count("num_key_value_heads", config.query_heads);
  return {.family = Family::kGraniteMoe,
          .config = config,
          .embedding_multiplier = settings.positive("embedding_multiplier", 1),
          .query_multiplier = settings.positive("attention_multiplier", 1) * std::sqrt(config.head_size),
          .residual_multiplier = settings.positive("residual_multiplier", 1),
          .logit_multiplier = 1 / settings.positive("logits_scaling", 1)};
}

Architecture read_qwen3(CheckpointSettings& settings) {
  ModelConfig config = read_common(settings);
  config.expert_width = settings.count("moe_intermediate_size");
  config.kv_heads = settings.count("num_key_value_heads", 4);
  config.head_norms = true;
  settings.expect("norm_topk_prob", true, false);
  settings.expect("use_sliding_window", false);
  settings.expect("decoder_sparse_step", 1);
  settings.expect("mlp_only_layers", json::array());
  return {.family = Family::kQwen3Moe, .config = config};
}

}  // namespace

Result<Architecture> architecture_from_json(std::string_view text) {
  Result<json> object = parse_json_object(without_bom(text), kMaxValues);
  if (!object) return tl::unexpected(object.error());
  CheckpointSettings settings(std::move(*object));
  const json type = settings.get("model_type");
  Architecture architecture;
  if (type == "granitemoe") {
    architecture = read_granite(settings);
  } else if (type == "qwen3_moe") {
    architecture = read_qwen3(settings);
  } else if (type == "moehub") {
    return fail("is that of a moehub model, which needs no import");
  } else {
    settings.refuse("model_type", type, R"("granitemoe" or "qwen3_moe")");
  }
  architecture.tied_head = settings.get("tie_word_embeddings") == true;
  return check(settings, architecture.config).map([&] { return architecture; });
}

Result<> set_end_tokens(std::string_view text, ModelConfig& config) {
  return parse_json_object(without_bom(text), kMaxValues).and_then([&](json object) {
    CheckpointSettings settings(std::move(object));
    set_end_tokens(settings, config);
    return check(settings, config);
  });
}

}  // namespace moehub
