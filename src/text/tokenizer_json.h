#pragma once

// Reads Hugging Face's tokenizer.json.

#include <map>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/result.h"
#include "text/byte_pair_encoder.h"
#include "text/tokenizer.h"

namespace moehub {

struct BytePairVocabulary {
  BytePairEncoder encoder;
  std::vector<std::string> token_bytes;  // empty for control tokens and unused ids
  std::map<Token, std::string> control_tokens;
  bool depends_on_version = false;
};

// `config` is tokenizer_config.json, which may add tokens. The error names a setting that we would get wrong.
// Throws a json::exception if a field is missing or of the wrong type.
Result<BytePairVocabulary> read_tokenizer_json(const nlohmann::json& file, const nlohmann::json& config,
                                               const TokenLimits& limits, TokenizerVersion version);

// Fails unless each field of `object` that `allowed` names is absent, null or one of the values listed there.
Result<> check_settings(const nlohmann::json& object, std::string_view prefix, const char* allowed);

}  // namespace moehub
