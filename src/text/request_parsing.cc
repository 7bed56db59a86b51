#include "text/request_parsing.h"

#include <algorithm>
#include <optional>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/answer_layout.h"
#include "text/jinja/strings.h"
#include "text/response_format.h"
#include "text/sampling_settings.h"
#include "text/tools.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr std::string_view kUntilImportedAgain =
    "until its checkpoint is imported again with `moehub import`";

// Settings of OpenAI's, vLLM's, SGLang's and llama.cpp's APIs that we lack.
Parsed<> refuse_unsupported(const json& body) {
  static const json kLacking = json::parse(R"({
    "n": [1], "best_of": [1], "use_beam_search": [false], "length_penalty": [1], "suffix": [""],
    "repeat_penalty": [1], "typical_p": [1], "mirostat": [0], "min_tokens": [0], "prompt_logprobs": [],
    "stop_token_ids": [[]], "include_stop_str_in_output": [false], "skip_special_tokens": [true],
    "bad_words": [[]], "allowed_token_ids": [], "truncate_prompt_tokens": [], "prompt_embeds": [],
    "structured_outputs": [{}], "grammar": [""], "json_schema": [],
    "guided_json": [], "guided_regex": [], "guided_choice": [], "guided_grammar": [],
    "regex": [""], "ebnf": [""], "structural_tag": [], "min_new_tokens": [0], "stop_regex": [[]],
    "no_stop_trim": [false], "lora_path": [], "custom_logit_processor": [], "function_call": ["none", "auto"],
    "moderation": [{}], "n_predict": [-1], "max_new_tokens": [], "top_a": [0], "top_n_sigma": [-1, 0],
    "tfs_z": [1], "dry_multiplier": [0], "xtc_probability": [0], "dynatemp_range": [0], "lora": [[]],
    "no_repeat_ngram_size": [0], "logits_processors": [[]], "repetition_detection": [{}], "vllm_xargs": [{}],
    "return_tokens_as_token_ids": [false], "logprob_token_ids": [[]], "do_sample": [true],
    "stop_sequences": [[]], "random_seed": [], "sampling_params": [{}], "prompt_cache_options.prewarm": [false],
    "reasoning.mode": ["standard"], "reasoning.experimental": [{}]})");
  static const json kFunctions{{"functions", json::array({json::array()})}};
  return refuse_any_of(kLacking, body).and_then([&] {
    return body.value("function_call", json()) == "none" ? Parsed<>() : refuse_any_of(kFunctions, body);
  });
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
  std::string message =
      fmt::format("This model's maximum context length is {} tokens, but {}.", limits.context_limit, detail);
  if (limits.context_is_lowered)
    message += fmt::format(" It would get a longer one wrong, {}.", kUntilImportedAgain);
  return tl::unexpected(RequestError{std::string(field), "context_length_exceeded", std::move(message)});
}

// Clients mix up the APIs' names for the answer's limit. The API's own goes first.
std::string_view name_of_limit(const json& body, std::string_view own) {
  for (const std::string_view name :
       {own, {"max_tokens"}, {"max_completion_tokens"}, {"max_output_tokens"}}) {
    if (find_field(body, name) != nullptr) return name;
  }
  return own;
}

Parsed<uint32_t> parse_max_tokens(const json& body, size_t prompt_tokens, const TokenLimits& limits,
                                  const FieldNames& names, const Extras& extras) {
  const int64_t room = int64_t{limits.context_limit} - static_cast<int64_t>(prompt_tokens);
  // An answer has room for only so many scores.
  const uint32_t usual = extras.top_logprobs ? kDefaultMaxTokens : names.default_max_tokens;
  const auto asked = extras.prompt_only
                         ? Parsed<int64_t>(0)
                         : parse_integer(body, names.max_tokens, 1, std::clamp<int64_t>(room, 1, usual));
  if (!asked) return tl::unexpected(asked.error());
  // For a prompt alone one token is drawn, but it is never fed, and so needs no room.
  if (*asked <= room) return std::max<int64_t>(*asked, 1);
  return context_exceeded(
      room > 0 ? names.max_tokens : names.prompt, limits,
      fmt::format("the request needs {}: {} in `{}` and {} for `{}`", prompt_tokens + *asked, prompt_tokens,
                  names.prompt, *asked, names.max_tokens));
}

// Takes each API's spelling in all of them: `logprobs` as a count or a flag, `top_logprobs`, and `include`.
Parsed<> parse_scoring(const json& body, const FieldNames& names, uint32_t vocabulary, Extras& extras) {
  const json* logprobs = find_field(body, "logprobs");
  const bool counts = logprobs != nullptr && !logprobs->is_boolean();
  const char* field = counts ? "logprobs" : "top_logprobs";
  const auto top = parse_integer(body, field, /*least=*/0, /*if_absent=*/0);
  if (!top) return tl::unexpected(top.error());
  if (*top > kMaxTopLogprobs) {
    return refuse_field(field, "invalid_value", fmt::format("must be at most {}", kMaxTopLogprobs));
  }
  if (const json* other = find_field(body, "top_logprobs");
      counts && other != nullptr && *other != 0 && *other != *top)
    return refuse_field("top_logprobs", "invalid_value", "contradicts the number in `logprobs`");
  const json* include = find_field(body, "include");
  if (*top > 0 || (logprobs != nullptr && *logprobs != false) ||
      (include != nullptr &&
       std::count(include->begin(), include->end(), "message.output_text.logprobs") > 0)) {
    extras.top_logprobs = std::min<uint32_t>(*top, vocabulary);
  }
  const auto echo = parse_flag(body, "echo");
  if (!echo) return tl::unexpected(echo.error());
  if (*echo && !names.has_echo)
    return refuse_field("echo", "unsupported_parameter", "is only for completions");
  extras.echo = *echo;
  extras.prompt_only = *echo && body.value(names.max_tokens, json()) == 0;
  return {};
}

Parsed<> check_room_for_scores(const Generation& generation) {
  const uint64_t words = score_words_of(generation);
  if (words <= AnswerLayout::kMaxWords) return {};
  const AnswerLayout layout(generation);
  return refuse_field(
      "logprobs", "invalid_value",
      fmt::format("with {} alternatives can cover {} tokens, but the request needs {}",
                  layout.entry_words() / 2 - 1, AnswerLayout::kMaxWords / layout.entry_words(),
                  words / layout.entry_words()));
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
  if (prompt->is_string()) {
    const auto& text = prompt->get_ref<const std::string&>();
    return encode_prompt(text, "prompt", tokenizer, limits).and_then([&](std::vector<Token> ids) {
      return refuse_outdated_text(text, ids, "prompt", tokenizer, limits).map([&] { return std::move(ids); });
    });
  }
  if (prompt->is_array()) return parse_token_ids(*prompt, "prompt", limits);
  return refuse_field("prompt", "invalid_type", "must be a string or a list of token ids");
}

bool may_force_a_call(std::string_view body) {
  constexpr std::string_view kField = R"("tool_choice")";
  for (size_t at = jinja::find_text(body, kField); at != body.npos; at = jinja::find_text(body, kField)) {
    body.remove_prefix(std::min(body.find_first_not_of(": \t\r\n", at + kField.size()), body.size()));
    if (!body.starts_with(R"("auto")") && !body.starts_with(R"("none")")) return true;
  }
  return false;
}

}  // namespace

bool limits_answer(const json& body) {
  return find_field(body, name_of_limit(body, "max_tokens")) != nullptr;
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

Parsed<> refuse_outdated_ids(std::span<const Token> ids, std::span<const Token> newest_ids,
                             std::string_view field, const Tokenizer& newest) {
  const auto first_other = std::ranges::mismatch(ids, newest_ids);
  if (first_other.in1 == ids.end() && first_other.in2 == newest_ids.end()) return {};
  const auto& controls = newest.control_tokens();
  const auto forged = first_other.in1 != ids.end() ? controls.find(*first_other.in1) : controls.end();
  return refuse_field(
      field, "invalid_value",
      fmt::format(
          "would get wrong token ids from this model{}, {}",
          forged != controls.end() ? fmt::format(", such as the control token {}", forged->second) : "",
          kUntilImportedAgain));
}

Parsed<> refuse_outdated_text(std::string_view text, std::span<const Token> ids, std::string_view field,
                              const Tokenizer& tokenizer, const TokenLimits& limits) {
  const Tokenizer* newest = tokenizer.by_newest_rules();
  if (newest == nullptr || !limits.refuses_outdated_ids) return {};
  return refuse_outdated_ids(ids, newest->encode(text), field, *newest);
}

Parsed<ParsedGeneration> parse_generation(const json& body, std::vector<Token> prompt, AnswerRules rules,
                                          const Tokenizer& tokenizer, const TokenLimits& limits,
                                          FieldNames names) {
  names.max_tokens = name_of_limit(body, names.max_tokens);
  if (const auto supported = refuse_unsupported(body); !supported) return tl::unexpected(supported.error());
  if (prompt.empty()) return refuse_field(names.prompt, "invalid_value", "must not be empty");
  auto settings = parse_sampling_settings(body, tokenizer.default_settings(), limits);
  if (!settings) return tl::unexpected(settings.error());
  Extras& extras = settings->extras;
  if (const auto scoring = parse_scoring(body, names, limits.vocabulary, extras); !scoring)
    return tl::unexpected(scoring.error());
  const auto max_tokens = parse_max_tokens(body, prompt.size(), limits, names, extras);
  if (!max_tokens) return tl::unexpected(max_tokens.error());
  const auto ignore_eos = parse_flag(body, "ignore_eos");
  if (!ignore_eos) return tl::unexpected(ignore_eos.error());
  auto stop = parse_stop(body);
  if (!stop) return tl::unexpected(stop.error());
  if (!rules.grammar.empty() && (*ignore_eos || !stop->empty())) {
    return refuse_field(*ignore_eos ? "ignore_eos" : "stop", "unsupported_parameter",
                        "cannot be used with a JSON format, a strict tool or a forced call");
  }
  extras.grammar = std::move(rules.grammar);
  if (!stop->empty()) extras.framing = std::move(rules.framing);
  Generation generation{std::move(prompt), settings->sampling, *max_tokens, *ignore_eos, {},
                        std::move(*stop)};
  if (extras != Extras{}) generation.extras = std::move(extras);
  return check_room_for_scores(generation).map([&] {
    return ParsedGeneration{std::move(generation), settings->seed_given};
  });
}

bool may_have_schema(std::string_view body) {
  // The last four are for a word that is spelt with escapes.
  constexpr std::string_view kSigns[] = {R"("schema")", R"("strict")", R"("$ref")", R"("json_object")",
                                         R"(\u0024)",   R"(\u005)",    R"(\u006)",  R"(\u007)"};
  return may_force_a_call(body) || std::ranges::any_of(kSigns, [&](std::string_view sign) {
           return jinja::find_text(body, sign) != body.npos;
         });
}

Parsed<ParsedGeneration> parse_completion(const json& body, const Tokenizer& tokenizer,
                                          const TokenLimits& limits, std::string_view body_text,
                                          KnownGrammars* grammars) {
  if (const auto tools = parse_tools(body, {}, CallSyntax::kNone, /*is_response=*/false); !tools)
    return tl::unexpected(tools.error());
  auto prompt = parse_prompt(body, tokenizer, limits);
  if (!prompt) return tl::unexpected(prompt.error());
  return parse_response_format(in_order(body, body_text))
      .and_then([&](std::optional<Demands::Schema> text) {
        return answer_grammar({.text = std::move(text)}, {}, tokenizer, limits, grammars);
      })
      .and_then([&](Bytes grammar) {
        return parse_generation(body, std::move(*prompt), {std::move(grammar)}, tokenizer, limits,
                                {.has_echo = true});
      });
}

}  // namespace moehub
