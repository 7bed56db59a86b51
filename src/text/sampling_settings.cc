#include "text/sampling_settings.h"

#include <charconv>
#include <cmath>
#include <limits>
#include <map>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace moehub {
namespace {

using nlohmann::json;

constexpr int64_t kNoSeed = -1;  // as clients of vLLM and llama.cpp write it
constexpr double kMaxBias = 100;

// To the nearest 1/65536.
Parsed<int32_t> fixed_point_of(const json& value, std::string_view field, double least, double most) {
  if (!value.is_number()) return refuse_field(field, "invalid_type", "must be a number");
  const double number = value.get<double>();
  if (number < least || number > most) {
    return refuse_field(field, "invalid_value", fmt::format("must be between {} and {}", least, most));
  }
  return std::lround(number * Sampling::kOne);
}

Parsed<> parse_biases(const json& body, const TokenLimits& limits, std::vector<LogitBias>& biases) {
  const json* given = find_field(body, "logit_bias");
  if (given == nullptr) return {};
  if (!given->is_object()) return refuse_field("logit_bias", "invalid_type", "must map token ids to numbers");
  if (given->size() > kMaxLogitBiases) {
    return refuse_field("logit_bias", "invalid_value", fmt::format("may name {} tokens", kMaxLogitBiases));
  }
  std::map<Token, int32_t> amounts;
  for (const auto& item : given->items()) {
    const std::string& key = item.key();
    Token token = 0;
    std::from_chars(key.data(), key.data() + key.size(), token);
    if (std::to_string(token) != key || token >= limits.vocabulary) {
      return refuse_field(
          "logit_bias", "invalid_value",
          fmt::format("has a key that is not a token id from 0 to {}", limits.vocabulary - 1));
    }
    const Parsed<int32_t> amount = fixed_point_of(item.value(), "logit_bias", -kMaxBias, kMaxBias);
    if (!amount) return tl::unexpected(amount.error());
    if (*amount != 0) amounts[token] = *amount;
  }
  for (const auto& [token, amount] : amounts) biases.push_back({token, amount});
  return {};
}

Parsed<> parse_seed(const json& body, SamplingSettings& settings) {
  return parse_integer(body, "seed", std::numeric_limits<int64_t>::min(), kNoSeed).map([&](int64_t seed) {
    const bool was_capped = seed == std::numeric_limits<int64_t>::max();
    settings.seed_given = seed != kNoSeed;
    if (settings.seed_given) settings.sampling.seed = was_capped ? body.at("seed").get<uint64_t>() : seed;
  });
}

}  // namespace

Parsed<SamplingSettings> parse_sampling_settings(const json& body, const json& defaults,
                                                 const TokenLimits& limits) {
  SamplingSettings settings;
  Sampling& sampling = settings.sampling;
  Extras& extras = settings.extras;
  const auto source_of = [&](const char* field) -> const json& {
    return find_field(body, field) != nullptr ? body : defaults;
  };
  const auto read = [&](const char* field, double least, double most, auto& setting) -> Parsed<> {
    const json* value = find_field(source_of(field), field);
    if (value == nullptr) return {};
    return fixed_point_of(*value, field, least, most).map([&](int32_t number) { setting = number; });
  };
  return read("temperature", 0, 2, sampling.temperature)
      .and_then([&] { return read("top_p", 0, 1, sampling.top_p); })
      .and_then([&] { return read("min_p", 0, 1, extras.min_p); })
      .and_then([&] { return read("presence_penalty", -2, 2, extras.presence_penalty); })
      .and_then([&] { return read("frequency_penalty", -2, 2, extras.frequency_penalty); })
      .and_then([&] { return read("repetition_penalty", 0.1, 10, extras.repetition_penalty); })
      .and_then([&] { return parse_biases(body, limits, extras.biases); })
      .and_then([&] { return parse_seed(body, settings); })
      .and_then([&] { return parse_integer(source_of("top_k"), "top_k", /*least=*/-1, /*if_absent=*/0); })
      .map([&](int64_t top_k) {
        sampling.top_p = std::max(sampling.top_p, 1U);
        sampling.top_k = top_k > 0 && top_k < limits.vocabulary ? top_k : 0;
        return std::move(settings);
      });
}

}  // namespace moehub
