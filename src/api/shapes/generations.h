#pragma once

// From one API's body to what is to be generated, and the parts of its presentation that follow from the
// prompt.

#include "api/shapes/conversation.h"
#include "api/shapes/presentation.h"
#include "text/chat_prompt.h"

namespace moehub {

// What a body is read against.
struct Served {
  const Tokenizer& tokenizer;
  TokenLimits limits;
  int64_t now_s = 0;           // as in Chat
  std::string_view body_text;  // likewise
  // What truncation leaves for an answer that has no limit of its own, unless the context is under twice
  // that.
  uint32_t answer_room = kDefaultMaxTokens;
  uint32_t agents_max_tokens = kAgentsDefaultMaxTokens;
  std::shared_ptr<KnownGrammars> grammars = std::make_shared<KnownGrammars>();
};

struct ParsedBody : ParsedGeneration {
  Presentation presentation;
  bool tells_date = false;
};

// Asks for one answer: take_choices has been through it.
Parsed<ParsedBody> parse_body(Shape shape, const nlohmann::json& body, const Served& served,
                              const Recalled& recalled);

Parsed<ChatPrompt> parse_chat_prompt(const nlohmann::json& body, const Served& served);
// Without truncation it may be longer than the context.
Parsed<std::vector<Token>> parse_response_prompt(const nlohmann::json& body, const Served& served,
                                                 const Recalled& recalled);

bool truncates(const nlohmann::json& body);

}  // namespace moehub
