#include "model/config_json.h"

#include <algorithm>
#include <span>
#include <utility>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "model/tensors.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr const char* kModelType = "moehub";
constexpr size_t kMaxValues = 4096;
constexpr size_t kMaxNameBytes = 128;

struct Dimension {
  const char* key;
  uint32_t ModelConfig::* member;
};

// The keys follow Hugging Face's configurations.
constexpr Dimension kDimensions[] = {
    {"num_hidden_layers", &ModelConfig::layers},
    {"num_experts", &ModelConfig::experts},
    {"num_experts_per_tok", &ModelConfig::experts_per_token},
    {"hidden_size", &ModelConfig::hidden},
    {"moe_intermediate_size", &ModelConfig::expert_width},
    {"num_attention_heads", &ModelConfig::query_heads},
    {"num_key_value_heads", &ModelConfig::kv_heads},
    {"head_dim", &ModelConfig::head_size},
    {"vocab_size", &ModelConfig::vocabulary},
    {"max_position_embeddings", &ModelConfig::context_limit},
    {"sliding_window", &ModelConfig::window},
    {"full_attention_interval", &ModelConfig::full_attention_period},
    {"eos_token_id", &ModelConfig::eos_token},
};

constexpr Dimension kWideDimensions[] = {
    {"rope_theta", &ModelConfig::rope_base},
    {"rms_norm_eps_units", &ModelConfig::norm_epsilon},
};

constexpr std::pair<const char*, bool ModelConfig::*> kWideSwitches[] = {
    {"shared_expert", &ModelConfig::shared_expert},
    {"qk_norm", &ModelConfig::head_norms},
};

bool is_count(const json& value) { return value.is_number_unsigned() && value.get<uint64_t>() <= UINT32_MAX; }

Result<> read_dimensions(json& object, std::span<const Dimension> dimensions, ModelConfig& config) {
  for (const auto& [key, member] : dimensions) {
    if (!is_count(object[key]))
      return fail(fmt::format("needs `{}` to be an integer from 0 to {}", key, UINT32_MAX));
    config.*member = object[key];
  }
  return {};
}

// A narrow model has none of these keys.
Result<> read_wide_fields(json& object, ModelConfig& config) {
  if (!object.contains("arithmetic_version")) return {};
  config.dithers_long_attention = object["arithmetic_version"] == kDitheredVersion;
  if (object["arithmetic_version"] != Arithmetic::kWide && !config.dithers_long_attention)
    return fail("has an `arithmetic_version` that this program does not know");
  config.arithmetic = Arithmetic::kWide;
  for (const auto& [key, member] : kWideSwitches) {
    if (!object[key].is_boolean()) return fail(fmt::format("needs `{}` to be true or false", key));
    config.*member = object[key];
  }
  const json& ends = object["other_eos_token_ids"];
  if (!ends.is_array() || !std::all_of(ends.begin(), ends.end(), is_count))
    return fail("needs `other_eos_token_ids` to be a list of token ids");
  ends.get_to(config.other_end_tokens);
  return read_dimensions(object, kWideDimensions, config);
}

// The name goes into URLs, metrics and logs.
bool is_plain_name(const json& name) {
  if (!name.is_string()) return false;
  const auto& text = name.get_ref<const std::string&>();
  return !text.empty() && text.size() <= kMaxNameBytes && std::ranges::all_of(text, [](unsigned char letter) {
    return std::isalnum(letter) || std::string_view("._-/:").find(letter) != std::string_view::npos;
  });
}

}  // namespace

std::string config_to_json(const ModelConfig& config) {
  json object = {{"model_type", kModelType}, {"name", config.name}, {"seed", config.seed}};
  for (const Dimension& dimension : kDimensions) object[dimension.key] = config.*dimension.member;
  if (config.arithmetic == Arithmetic::kWide) {
    object["arithmetic_version"] = config.arithmetic_version();
    object["other_eos_token_ids"] = config.other_end_tokens;
    for (const auto& [key, member] : kWideDimensions) object[key] = config.*member;
    for (const auto& [key, member] : kWideSwitches) object[key] = config.*member;
  }
  return object.dump(2) + '\n';
}

Result<ModelConfig> config_from_json(std::string_view text) {
  Result<json> parsed = parse_json_object(text, kMaxValues);
  if (!parsed) return tl::unexpected(parsed.error());
  json& object = *parsed;
  if (object["model_type"] != kModelType)
    return fail(fmt::format("needs `model_type` to be \"{}\"", kModelType));
  if (!is_plain_name(object["name"])) {
    return fail(fmt::format("needs `name` to be 1 to {} letters, digits or any of ._-/:", kMaxNameBytes));
  }
  if (!object["seed"].is_number_unsigned()) return fail("needs `seed` to be an integer, 0 or more");

  ModelConfig config{.name = object["name"], .seed = object["seed"]};
  const Result<> read =
      read_dimensions(object, kDimensions, config).and_then([&] { return read_wide_fields(object, config); });
  if (!read) return tl::unexpected(read.error());
  const Result<> supported = check_supported(config);
  if (!supported) return fail("is not supported: " + supported.error().message);
  return config;
}

}  // namespace moehub
