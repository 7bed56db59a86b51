#pragma once

#include <string_view>
#include <vector>

#include "text/request_parsing.h"

namespace moehub {

// What comes before a chat's messages, in this order.
struct Preamble {
  const std::string* instructions = nullptr;  // a system turn
  std::vector<Token> earlier_turns;
};

// Each turn is "ROLE:\n", its text and the end token; then comes "assistant:\n". No text yields the end
// token, so a message cannot forge a turn, and a conversation's tokens start with those of its earlier turns.
//
// `messages` is a chat's list, or the same list as the `input` of a response.
Parsed<std::vector<Token>> encode_chat(const nlohmann::json& messages, std::string_view field,
                                       const Tokenizer& tokenizer, const TokenLimits& limits,
                                       const Preamble& preamble = {});

}  // namespace moehub
