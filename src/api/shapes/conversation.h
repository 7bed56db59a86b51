#pragma once

// The turns behind /v1/responses: those that a body gives, and those that it takes from saved streams.

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/http/error.h"
#include "base/request.h"
#include "text/chat_prompt.h"

namespace moehub {

// The id may be bare, or as an object carries it: cmpl-ID, chatcmpl-ID or resp_ID.
inline std::optional<StreamId> parse_public_id(std::string_view text) {
  // A follow-up saves the text as it was given.
  constexpr size_t kLongestPrefix = sizeof "chatcmpl";
  return StreamId::parse(text.substr(text.substr(0, kLongestPrefix).find_first_of("-_") + 1));
}

// A saved stream as it is now.
struct EarlierStream {
  Request request;
  std::string answer;
  bool finished = false;
  std::vector<Token> tokens;
  std::shared_ptr<const Tokenizer> tokenizer;  // of its own model, which need not be a follow-up's
  Micros read_wall = kNever;                   // as in OldestSource
};

// A place where a body names a saved stream, or an item of it.
struct Mention {
  enum class Part : uint8_t { kEverything, kAnswer, kTurn };

  std::string field;
  StreamId stream;
  Part part = Part::kEverything;
  size_t index = 0;            // among the answer's parts or the turns
  std::optional<size_t> item;  // of a turn that is listed as several
  // Reasoning from before the user's last turn, which templates drop. If it is gone, it stands for nothing.
  bool may_be_gone = false;
};

// What each mention stands for, by its field.
using Recalled = std::map<std::string, std::vector<Turn>>;

// Its previous_response_id and item references.
Parsed<std::vector<Mention>> mentions_in(const nlohmann::json& body);

ApiResult<std::vector<Turn>> recall(const Mention& mention, const EarlierStream& earlier);

// As if the client had sent it all. As with OpenAI, no instructions are among them.
Parsed<std::vector<Turn>> conversation_of(const nlohmann::json& body, const Recalled& recalled,
                                          const Tokenizer& tokenizer);

struct ItemPage {
  bool ascending = false;
  size_t limit = 0;
  std::string after;  // an item's id, or empty
};

// The body of GET /v1/responses/{id}/input_items.
ApiResult<std::string> list_input_items(const StreamId& id, const Request& request, const ItemPage& page,
                                        const Tokenizer& tokenizer);

}  // namespace moehub
