#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "text/chat_format.h"
#include "text/request_parsing.h"
#include "text/turns.h"

namespace moehub {

struct Chat {
  std::vector<Turn> turns;
  std::string_view field;  // what the request calls them
  int64_t now_s = 0;       // for a template that tells the date; 0 if that must not be told
  // The body as it was sent, since a template shows a tool's keys in their order. If empty, they are sorted.
  std::string_view body_text;
  KnownGrammars* grammars = nullptr;
};

struct ChatPrompt {
  std::vector<Token> tokens;
  bool tells_date = false;
  std::optional<AnswerFormat> format;  // empty if the answer is only text
  AnswerRules rules;
  bool last_turn_goes_on = false;
};

// What joins the parts of a message's content, for this model.
std::string_view text_between_parts(const Tokenizer& tokenizer);

// By the checkpoint's template, with what `body` has for it: tools, documents, the reasoning effort and so
// on.
//
// For a synthetic model each turn is "ROLE:\n", its text and the end token; then comes "assistant:\n".
//
// No text yields a control token, so a message cannot forge a turn.
Parsed<ChatPrompt> encode_chat(const Chat& chat, const nlohmann::json& body, const Tokenizer& tokenizer,
                               const TokenLimits& limits);

// Whether a shorter conversation might not get this error.
bool is_for_length(const RequestError& error);

// The turns of a prompt in the synthetic models' format. Tokens in no such turn make one of the user's.
std::vector<Turn> synthetic_turns_in(std::span<const Token> prompt, bool last_turn_goes_on,
                                     const Tokenizer& tokenizer);

}  // namespace moehub
