#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "text/request_parsing.h"

namespace moehub {

struct Turn {
  std::string role;  // system, user or assistant
  std::string content;
};

// What else a message can tell a template. A Turn does not keep these.
constexpr const char* kMessageDetails[] = {"name", "reasoning_content"};

// For a response, whose `input` ends `turns`, which are as they will be rendered: refuses a detail that would
// change the prompt.
Parsed<> refuse_details_in(const nlohmann::json& body, const std::vector<Turn>& turns,
                           const Tokenizer& tokenizer);

// `messages` is a chat's list, or the same list as the `input` of a response.
Parsed<std::vector<Turn>> parse_turns(const nlohmann::json& messages, std::string_view field);

// The turns of a prompt in the synthetic models' format. Tokens in no such turn make one of the user's.
std::vector<Turn> synthetic_turns_in(std::span<const Token> prompt, const Tokenizer& tokenizer);

struct Chat {
  std::vector<Turn> turns;
  std::string_view field;                    // what the request calls them
  int64_t now_s = 0;                         // for a template that tells the date; 0 if that must not be told
  const nlohmann::json* messages = nullptr;  // if set, one for each turn, with its details
};

// By the checkpoint's template, which also sees `chat_template_kwargs` and `documents` in `body`.
//
// For a synthetic model each turn is "ROLE:\n", its text and the end token; then comes "assistant:\n".
//
// No text yields a control token, so a message cannot forge a turn.
Parsed<std::vector<Token>> encode_chat(const Chat& chat, const nlohmann::json& body,
                                       const Tokenizer& tokenizer, const TokenLimits& limits);

}  // namespace moehub
