#include "text/request_parsing.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace moehub {
namespace {

using nlohmann::json;

constexpr double kMaxTemperature = 2;
constexpr int64_t kNoSeed = -1;  // as clients of vLLM and llama.cpp write it

// Settings of OpenAI's, vLLM's and llama.cpp's APIs that we lack, each with the values that change nothing.
const json& unsupported_settings() {
  static const json settings = json::parse(R"({
    "n": [1], "best_of": [1], "use_beam_search": [false], "length_penalty": [1], "echo": [false], "suffix": [""],
    "frequency_penalty": [0], "presence_penalty": [0], "repetition_penalty": [1], "repeat_penalty": [1],
    "min_p": [0], "typical_p": [1], "mirostat": [0], "min_tokens": [0], "logit_bias": [{}],
    "logprobs": [false], "top_logprobs": [0], "prompt_logprobs": [],
    "stop_token_ids": [[]], "include_stop_str_in_output": [false], "skip_special_tokens": [true],
    "bad_words": [[]], "allowed_token_ids": [], "truncate_prompt_tokens": [], "prompt_embeds": [],
    "response_format": [{"type": "text"}], "structured_outputs": [{}], "grammar": [""], "json_schema": [],
    "guided_json": [], "guided_regex": [], "guided_choice": [], "guided_grammar": [],
    "tools": [[]], "tool_choice": ["none", "auto"], "functions": [[]], "function_call": ["none", "auto"]})");
  return settings;
}

// Tools that the model is told not to call.
bool is_switched_off(const json& body, std::string_view field) {
  if (field != "tools" && field != "functions") return false;
  return body.value(field == "tools" ? "tool_choice" : "function_call", json()) == "none";
}

Parsed<> refuse_unsupported(const json& body) {
  for (const auto& [field, neutral] : unsupported_settings().items()) {
    if (is_switched_off(body, field)) continue;
    const json* value = find_field(body, field);
    if (value == nullptr || std::find(neutral.begin(), neutral.end(), *value) != neutral.end()) continue;
    return refuse_field(field, "unsupported_parameter",
                        neutral.empty() ? "is not supported"
                                        : fmt::format("is not supported, except as {}", neutral[0].dump()));
  }
  return {};
}

// Takes 5.0 for 5, as JSON Schema does. Values past the range of the result become its largest.
std::optional<int64_t> whole_number(const json& value) {
  constexpr double kExactLimit = 1ULL << 53;
  if (value.is_number_unsigned()) {
    return std::min<uint64_t>(value.get<uint64_t>(), std::numeric_limits<int64_t>::max());
  }
  if (value.is_number_integer()) return value.get<int64_t>();
  if (!value.is_number_float()) return {};
  const double number = value.get<double>();
  if (number != std::trunc(number) || std::abs(number) > kExactLimit) return {};
  return static_cast<int64_t>(number);
}

Parsed<int64_t> parse_integer(const json& body, std::string_view field, int64_t least, int64_t if_absent) {
  const json* value = find_field(body, field);
  if (value == nullptr) return if_absent;
  const std::optional<int64_t> number = whole_number(*value);
  if (!number) return refuse_field(field, "invalid_type", "must be an integer");
  if (*number < least) return refuse_field(field, "invalid_value", fmt::format("must be at least {}", least));
  return *number;
}

// To the nearest 1/65536, and 1 if absent.
Parsed<uint32_t> parse_fixed_point(const json& body, std::string_view field, double most) {
  const json* value = find_field(body, field);
  if (value == nullptr) return Sampling::kOne;
  if (!value->is_number()) return refuse_field(field, "invalid_type", "must be a number");
  const double number = value->get<double>();
  if (number < 0 || number > most) {
    return refuse_field(field, "invalid_value", fmt::format("must be between 0 and {}", most));
  }
  return std::lround(number * Sampling::kOne);
}

Parsed<Sampling> parse_sampling(const json& body, const TokenLimits& limits) {
  const auto temperature = parse_fixed_point(body, "temperature", kMaxTemperature);
  if (!temperature) return tl::unexpected(temperature.error());
  const auto top_p = parse_fixed_point(body, "top_p", 1);
  if (!top_p) return tl::unexpected(top_p.error());
  const auto top_k = parse_integer(body, "top_k", /*least=*/-1, /*if_absent=*/0);
  if (!top_k) return tl::unexpected(top_k.error());
  const auto seed = parse_integer(body, "seed", std::numeric_limits<int64_t>::min(), /*if_absent=*/0);
  if (!seed) return tl::unexpected(seed.error());
  const bool seed_was_capped = *seed == std::numeric_limits<int64_t>::max();
  return Sampling{.seed = seed_was_capped ? body.at("seed").get<uint64_t>() : (*seed == kNoSeed ? 0 : *seed),
                  .temperature = *temperature,
                  .top_p = std::max(*top_p, 1U),
                  .top_k = *top_k > 0 && *top_k < limits.vocabulary ? static_cast<uint32_t>(*top_k) : 0};
}

Parsed<std::vector<std::string>> parse_stop(const json& body) {
  std::vector<std::string> stops;
  const json* value = find_field(body, "stop");
  if (value == nullptr) return stops;
  if (value->size() > kMaxStopStrings) {
    return refuse_field("stop", "invalid_value", fmt::format("may have at most {} strings", kMaxStopStrings));
  }
  for (const json& stop : value->is_array() ? *value : json::array({*value})) {
    if (!stop.is_string())
      return refuse_field("stop", "invalid_type", "must be a string or a list of strings");
    const auto& text = stop.get_ref<const std::string&>();
    if (text.size() > kMaxStopBytes) {
      return refuse_field("stop", "invalid_value",
                          fmt::format("strings may have at most {} bytes", kMaxStopBytes));
    }
    if (!text.empty()) stops.push_back(text);
  }
  return stops;
}

tl::unexpected<RequestError> context_exceeded(std::string_view field, const TokenLimits& limits,
                                              std::string_view detail) {
  // Clients such as LiteLLM recognize the error by how it starts.
  return tl::unexpected(RequestError{std::string(field), "context_length_exceeded",
                                     fmt::format("This model's maximum context length is {} tokens, but {}.",
                                                 limits.context_limit, detail)});
}

Parsed<uint32_t> parse_max_tokens(const json& body, size_t prompt_tokens, const TokenLimits& limits,
                                  const FieldNames& names) {
  const int64_t room = int64_t{limits.context_limit} - static_cast<int64_t>(prompt_tokens);
  const auto asked =
      parse_integer(body, names.max_tokens, 1, std::clamp<int64_t>(room, 1, kDefaultMaxTokens));
  if (!asked) return tl::unexpected(asked.error());
  if (*asked <= room) return *asked;
  return context_exceeded(
      room > 0 ? names.max_tokens : names.prompt, limits,
      fmt::format("the request needs {}: {} in `{}` and {} for `{}`", prompt_tokens + *asked, prompt_tokens,
                  names.prompt, *asked, names.max_tokens));
}

Parsed<std::vector<Token>> parse_prompt(const json& body, const Tokenizer& tokenizer,
                                        const TokenLimits& limits) {
  const json* prompt = find_field(body, "prompt");
  if (prompt == nullptr) return refuse_field("prompt", "missing_required_parameter", "is required");
  if (prompt->is_array() && !prompt->empty() && (prompt->front().is_string() || prompt->front().is_array())) {
    if (prompt->size() > 1) {
      return refuse_field("prompt", "unsupported_parameter", "must be one prompt; send a request for each");
    }
    prompt = &prompt->front();
  }
  if (prompt->is_string())
    return encode_prompt(prompt->get_ref<const std::string&>(), "prompt", tokenizer, limits);
  if (prompt->is_array()) return parse_token_ids(*prompt, "prompt", limits);
  return refuse_field("prompt", "invalid_type", "must be a string or a list of token ids");
}

}  // namespace

tl::unexpected<RequestError> refuse_field(std::string_view field, std::string_view code,
                                          std::string_view complaint) {
  return tl::unexpected(
      RequestError{std::string(field), std::string(code), fmt::format("`{}` {}", field, complaint)});
}

Parsed<json> parse_request_body(std::string_view text) {
  Result<json> body = parse_json_object(text, kMaxJsonValues);
  if (!body) return tl::unexpected(RequestError{"", "invalid_json", "The request " + body.error().message});
  return std::move(*body);
}

const json* find_field(const json& object, std::string_view field) {
  const auto found = object.find(field);
  return found == object.end() || found->is_null() ? nullptr : &*found;
}

Parsed<bool> parse_flag(const json& object, std::string_view field) {
  const json* value = find_field(object, field);
  if (value == nullptr) return false;
  if (!value->is_boolean()) return refuse_field(field, "invalid_type", "must be true or false");
  return value->get<bool>();
}

Parsed<std::vector<Token>> parse_token_ids(const json& list, std::string_view field,
                                           const TokenLimits& limits) {
  if (!list.is_array()) return refuse_field(field, "invalid_type", "must be a list of token ids");
  std::vector<Token> tokens;
  tokens.reserve(list.size());
  for (const json& item : list) {
    const std::optional<int64_t> id = whole_number(item);
    if (!id || *id < 0 || *id >= limits.vocabulary) {
      return refuse_field(
          field, id ? "invalid_value" : "invalid_type",
          fmt::format("item {} is not a token id from 0 to {}", tokens.size(), limits.vocabulary - 1));
    }
    tokens.push_back(*id);
  }
  return tokens;
}

Parsed<std::vector<Token>> encode_prompt(std::string_view text, std::string_view field,
                                         const Tokenizer& tokenizer, const TokenLimits& limits) {
  const size_t fewest_tokens = text.size() / tokenizer.longest_token_bytes();
  if (fewest_tokens > limits.context_limit) {
    return context_exceeded(field, limits, fmt::format("`{}` has at least {} tokens", field, fewest_tokens));
  }
  return tokenizer.encode(text);
}

Parsed<ParsedGeneration> parse_generation(const json& body, std::vector<Token> prompt,
                                          const TokenLimits& limits, const FieldNames& names) {
  if (const auto supported = refuse_unsupported(body); !supported) return tl::unexpected(supported.error());
  if (prompt.empty()) return refuse_field(names.prompt, "invalid_value", "must not be empty");
  const auto sampling = parse_sampling(body, limits);
  if (!sampling) return tl::unexpected(sampling.error());
  const auto max_tokens = parse_max_tokens(body, prompt.size(), limits, names);
  if (!max_tokens) return tl::unexpected(max_tokens.error());
  const auto ignore_eos = parse_flag(body, "ignore_eos");
  if (!ignore_eos) return tl::unexpected(ignore_eos.error());
  auto stop = parse_stop(body);
  if (!stop) return tl::unexpected(stop.error());
  const json* seed = find_field(body, "seed");
  return ParsedGeneration{{std::move(prompt), *sampling, *max_tokens, *ignore_eos, std::move(*stop)},
                          seed != nullptr && whole_number(*seed) != kNoSeed};
}

Parsed<ParsedGeneration> parse_completion(const json& body, const Tokenizer& tokenizer,
                                          const TokenLimits& limits) {
  auto prompt = parse_prompt(body, tokenizer, limits);
  if (!prompt) return tl::unexpected(prompt.error());
  // Some clients send chat's name for the limit here too.
  const bool chat_name = !find_field(body, "max_tokens") && find_field(body, "max_completion_tokens");
  return parse_generation(body, std::move(*prompt), limits,
                          {.max_tokens = chat_name ? "max_completion_tokens" : "max_tokens"});
}

}  // namespace moehub
