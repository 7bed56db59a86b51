#pragma once

// The one place that turns a request body into a validated Generation. Null means absent, unknown fields and
// neutral values are accepted, and a setting that we lack and that would change the answer is refused by
// name.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>
#include <tl/expected.hpp>

#include "base/json_text.h"
#include "base/request.h"
#include "text/token_limits.h"
#include "text/tokenizer.h"

namespace moehub {

// A parsed value takes 16 to 100 bytes, so this bounds what a body can cost.
constexpr size_t kMaxJsonValues = 1 << 18;
// The answer's cap when the request names none, or less if the context leaves less.
constexpr uint32_t kDefaultMaxTokens = 4096;
constexpr size_t kMaxStopStrings = 16;
constexpr size_t kMaxStopBytes = 256;

// Always the client's mistake: a 400. The message names the field and never quotes the prompt.
struct RequestError {
  std::string field;  // empty if the body as a whole is at fault
  // invalid_json, missing_required_parameter, invalid_type, invalid_value, unsupported_parameter or
  // context_length_exceeded
  std::string code;
  std::string message;
};

template <typename T = void>
using Parsed = tl::expected<T, RequestError>;

// The message is "`field` complaint".
tl::unexpected<RequestError> refuse_field(std::string_view field, std::string_view code,
                                          std::string_view complaint);

// A JSON object within kMaxJsonDepth and kMaxJsonValues. Its strings are valid UTF-8.
Parsed<nlohmann::json> parse_request_body(std::string_view text);

// Null if the field is absent or null.
const nlohmann::json* find_field(const nlohmann::json& object, std::string_view field);
// False if absent.
Parsed<bool> parse_flag(const nlohmann::json& object, std::string_view field);
// A list, maybe empty, of ids within the vocabulary.
Parsed<std::vector<Token>> parse_token_ids(const nlohmann::json& list, std::string_view field,
                                           const TokenLimits& limits);
// Refuses a text that cannot fit in the context before spending time on it.
Parsed<std::vector<Token>> encode_prompt(std::string_view text, std::string_view field,
                                         const Tokenizer& tokenizer, const TokenLimits& limits);

struct ParsedGeneration {
  Generation generation;
  bool seed_given = false;  // if not, the seed is 0 and the caller may choose one
};

// What an API calls these two fields.
struct FieldNames {
  std::string_view prompt = "prompt";
  std::string_view max_tokens = "max_tokens";
};

// What every API shares: the answer's length, temperature, top_p, top_k, seed, stop and ignore_eos; the
// refusal of n, penalties, logit_bias, logprobs, response_format, tools and the like; the context limit.
Parsed<ParsedGeneration> parse_generation(const nlohmann::json& body, std::vector<Token> prompt,
                                          const TokenLimits& limits, const FieldNames& names = {});

// A /v1/completions body. `model`, `stream` and other fields that leave the answer alone are the caller's.
Parsed<ParsedGeneration> parse_completion(const nlohmann::json& body, const Tokenizer& tokenizer,
                                          const TokenLimits& limits);

}  // namespace moehub
