#pragma once

// The one place that turns a request body into a validated Generation. Null means absent, unknown fields and
// neutral values are accepted, and a setting that we lack and that would change the answer is refused by
// name.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/request.h"
#include "text/grammar/answer_grammar.h"
#include "text/request_fields.h"
#include "text/token_limits.h"
#include "text/tokenizer.h"

namespace moehub {

// The answer's cap when the request names none, or less if the context leaves less.
constexpr uint32_t kDefaultMaxTokens = 4096;
// The same for a response that may reason or call tools, since Codex CLI can name none.
constexpr uint32_t kAgentsDefaultMaxTokens = 32768;
constexpr size_t kMaxStopStrings = 16;
constexpr size_t kMaxStopBytes = 256;
constexpr uint32_t kMaxTopLogprobs = 20;

// A list, maybe empty, of ids within the vocabulary.
Parsed<std::vector<Token>> parse_token_ids(const nlohmann::json& list, std::string_view field,
                                           const TokenLimits& limits);
// Refuses a text that cannot fit in the context before spending time on it.
Parsed<std::vector<Token>> encode_prompt(std::string_view text, std::string_view field,
                                         const Tokenizer& tokenizer, const TokenLimits& limits);

// For a model folder with older rules for its tokenizer: refuses `ids` unless the newest rules give the same.
Parsed<> refuse_outdated_ids(std::span<const Token> ids, std::span<const Token> newest_ids,
                             std::string_view field, const Tokenizer& newest);
// The same for the `ids` of a plain text, if `limits` asks for it.
Parsed<> refuse_outdated_text(std::string_view text, std::span<const Token> ids, std::string_view field,
                              const Tokenizer& tokenizer, const TokenLimits& limits);

struct ParsedGeneration {
  Generation generation;
  bool seed_given = false;  // if not, the seed is 0 and the caller may choose one
};

// Whether it has `max_tokens`, under any of its names.
bool limits_answer(const nlohmann::json& body);

// What an API calls these fields, and how it takes them.
struct FieldNames {
  std::string_view prompt = "prompt";
  std::string_view max_tokens = "max_tokens";
  bool has_echo = false;
  uint32_t default_max_tokens = kDefaultMaxTokens;
};

// What a prompt's template and schemas say about its answer.
struct AnswerRules {
  Bytes grammar;  // empty if the answer is free
  std::optional<Framing> framing;
};

// What every API shares: the answer's length, the sampling settings, logprobs, stop and ignore_eos; the
// refusal of best_of and the like; the context limit.
Parsed<ParsedGeneration> parse_generation(const nlohmann::json& body, std::vector<Token> prompt,
                                          AnswerRules rules, const Tokenizer& tokenizer,
                                          const TokenLimits& limits, FieldNames names = {});

// Whether parsing it may take far longer than its size suggests. It looks only at the text.
bool may_have_schema(std::string_view body);

// A /v1/completions body. `model`, `stream` and other fields that leave the answer alone are the caller's.
// Without `body_text` a schema's properties are sorted.
Parsed<ParsedGeneration> parse_completion(const nlohmann::json& body, const Tokenizer& tokenizer,
                                          const TokenLimits& limits, std::string_view body_text = {},
                                          KnownGrammars* grammars = nullptr);

}  // namespace moehub
