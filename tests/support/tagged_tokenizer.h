#pragma once

#include "support/byte_tokenizer.h"
#include "text/token_limits.h"
#include "text/tokenizer.h"

namespace moehub {

inline const TokenLimits kTaggedLimits{
    .vocabulary = 300, .context_limit = 10'000, .eos_token = 200, .other_end_tokens = {201, 202}};

// Each tag of every syntax is a token, with text or without.
inline std::shared_ptr<const Tokenizer> tokenizer_with_tags(
    bool are_controls, const std::string& chat_template = "{{ messages[0].content }}") {
  nlohmann::json file = byte_tokenizer_file();
  nlohmann::json& added = file["added_tokens"];
  for (const std::string_view tag :
       {"<|eos|>", "<|return|>", "<|call|>", "<|start|>", "<|channel|>", "<|constrain|>", "<|message|>",
        "<|end|>", "<|tool_call|>", "<tool_call>", "</tool_call>", "<think>", "</think>", "<arg_key>",
        "</arg_key>", "<arg_value>", "</arg_value>"}) {
    added.push_back(
        {{"id", 200 + added.size()}, {"content", tag}, {"special", are_controls || tag[1] == '|'}});
  }
  return Tokenizer::from_checkpoint({{"tokenizer.json", file.dump()}, {"chat_template.jinja", chat_template}},
                                    kTaggedLimits)
      .value();
}

}  // namespace moehub
