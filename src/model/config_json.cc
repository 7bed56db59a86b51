#include "model/config_json.h"

#include <algorithm>
#include <limits>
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

// Calls `visit(key, field)` for each key that only some arithmetics have.
void visit_fields(auto& config, const auto& visit) {
  if (config.arithmetic == Arithmetic::kNarrow) return;
  visit("other_eos_token_ids", config.other_end_tokens);
  visit("rms_norm_eps_units", config.norm_epsilon);
  visit("qk_norm", config.head_norms);
  if (!config.is_whole_row()) {
    visit("shared_expert", config.shared_expert);
    visit("rope_theta", config.rope_base);
    return;
  }
  visit("shared_intermediate_size", config.shared_width);
  visit("dense_layers", config.dense_layers);
  visit("dense_intermediate_size", config.dense_width);
  visit("rope_turns", config.rope_turns);
  visit("key_bits", config.key_bits);
  visit("sigmoid_router", config.sigmoid_router);
  visit("gate_limit", config.gating.gate_limit);
  visit("up_limit", config.gating.up_limit);
  visit("up_offset", config.gating.up_offset);
  visit("expert_bits", config.expert_bits);
  visit("expert_codes", config.expert_codes);
  visit("expert_outliers", config.expert_outliers);
}

// Calls `visit(key, field, its value if the key is absent)` for each key that only the models which use its
// mechanism have. So adding one changes no other model's fingerprint.
void visit_optional_fields(auto& config, const auto& visit) {
  if (!config.is_whole_row()) return;
  visit("expert_groups", config.expert_groups.count, 1U);
  visit("chosen_groups", config.expert_groups.chosen, 1U);
  visit("query_latent_size", config.latent.query, 0U);
  visit("latent_size", config.latent.cached, 0U);
  visit("plain_key_size", config.latent.plain_key, 0U);
  visit("value_size", config.latent.value, 0U);
  visit("latent_norm_eps_units", config.latent_norm_epsilon, 0U);
  visit("index_heads", config.index.heads, 0U);
  visit("index_count", config.index.count, 0U);
  visit("index_layers", config.index.layers, std::vector<uint32_t>());
}

template <typename Integer>
bool holds(const json& value) {
  if (value.is_number_unsigned()) return std::in_range<Integer>(value.get<uint64_t>());
  return value.is_number_integer() && std::in_range<Integer>(value.get<int64_t>());
}

template <typename Integer>
std::string range_of() {
  return fmt::format("from {} to {}", +std::numeric_limits<Integer>::min(),
                     +std::numeric_limits<Integer>::max());
}

Result<> read_field(const json& value, const char* key, bool& field) {
  if (!value.is_boolean()) return fail(fmt::format("needs `{}` to be true or false", key));
  field = value;
  return {};
}

template <typename Integer>
Result<> read_field(const json& value, const char* key, Integer& field) {
  if (!holds<Integer>(value))
    return fail(fmt::format("needs `{}` to be an integer {}", key, range_of<Integer>()));
  field = value;
  return {};
}

template <typename Integer>
Result<> read_field(const json& value, const char* key, std::vector<Integer>& field) {
  if (!value.is_array() || !std::all_of(value.begin(), value.end(), holds<Integer>))
    return fail(fmt::format("needs `{}` to be a list of integers {}", key, range_of<Integer>()));
  value.get_to(field);
  return {};
}

// A narrow model has no such key.
Result<> read_arithmetic(json& object, ModelConfig& config) {
  if (!object.contains("arithmetic_version")) return {};
  const json& version = object["arithmetic_version"];
  config.dithers_long_attention = version == kDitheredVersion;
  config.arithmetic = version == Arithmetic::kWholeRow ? Arithmetic::kWholeRow : Arithmetic::kWide;
  if (version == config.arithmetic_version()) return {};
  return fail("has an `arithmetic_version` that this program does not know");
}

json object_of(const ModelConfig& config) {
  json object = {{"model_type", kModelType}, {"name", config.name}, {"seed", config.seed}};
  for (const Dimension& dimension : kDimensions) object[dimension.key] = config.*dimension.member;
  if (config.arithmetic != Arithmetic::kNarrow) object["arithmetic_version"] = config.arithmetic_version();
  visit_fields(config, [&](const char* key, const auto& field) { object[key] = field; });
  visit_optional_fields(config, [&](const char* key, const auto& field, const auto& if_absent) {
    if (field != if_absent) object[key] = field;
  });
  return object;
}

// A later program may give version 4 another mechanism, under a key that only the models which use it have.
Result<> refuse_unknown_keys(const json& object, const ModelConfig& config) {
  json known = object_of(config);
  visit_optional_fields(config, [&](const char* key, const auto& field, const auto&) { known[key] = field; });
  for (const auto& [key, value] : object.items()) {
    if (!known.contains(key))
      return fail(fmt::format("has `{:.100}`, which this program does not know", key));
  }
  return {};
}

Result<> read_fields(json& object, ModelConfig& config) {
  Result<> outcome = read_arithmetic(object, config);
  const auto read = [&](const char* key, auto& field) {
    if (outcome) outcome = read_field(object[key], key, field);
  };
  for (const auto& [key, member] : kDimensions) read(key, config.*member);
  visit_fields(config, read);
  visit_optional_fields(config, [&](const char* key, auto& field, const auto&) {
    if (object.contains(key)) read(key, field);
  });
  if (!outcome || !config.is_whole_row()) return outcome;
  config.shared_expert = config.shared_width > 0;
  return refuse_unknown_keys(object, config);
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

std::string config_to_json(const ModelConfig& config) { return object_of(config).dump(2) + '\n'; }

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
  if (const Result<> read = read_fields(object, config); !read) return tl::unexpected(read.error());
  const Result<> supported = check_supported(config);
  if (!supported) return fail("is not supported: " + supported.error().message);
  return config;
}

}  // namespace moehub
