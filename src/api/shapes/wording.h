#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "api/http/error.h"
#include "api/requests/token_sizes.h"
#include "api/shapes/presentation.h"
#include "base/json_text.h"
#include "base/request.h"
#include "text/answer_parts.h"
#include "text/logprobs.h"

namespace moehub {

// Where a client wants to carry on.
struct Cursor {
  uint32_t token = 0;
  uint32_t event = 0;  // Responses only: the first sequence_number wanted
};

// What every wording is made from. It must outlive the wording.
struct Subject {
  StreamId id;
  const Request& request;
  const std::string& model_name;
  Presentation presentation;
  Cursor cursor;
  const Tokenizer& tokenizer;
  const TokenSizes& sizes;
  const Logprobs* logprobs = nullptr;  // null unless they were asked for
};

// The tokens so far; `finish` is kNone while there may be more.
struct AnswerSoFar {
  std::span<const Token> tokens;
  std::string text;
  Finish finish = Finish::kNone;
};

// One stream in the words of one API. The append functions add whole server-sent events to `out`, and those
// depend on nothing but the saved record. It takes every token from index 0, by take_token and then by
// append_token or pass_token.
class Wording {
 public:
  virtual ~Wording() = default;
  virtual void append_opening(std::string& /*out*/) const {}
  // Returns the most bytes of text and scores in the token's events, if they can have earlier tokens' too.
  virtual size_t take_token(Token token, const TextPiece& piece) = 0;
  // For plain text it allocates nothing, but for logprobs and an echo.
  virtual void append_token(uint32_t index, Token token, const TextPiece& piece, std::string& out) = 0;
  // For one that the client already has.
  virtual void pass_token(uint32_t index) = 0;
  // For a complete answer. `finish_sent`: the last token's event went to this client.
  virtual void append_closing(const AnswerSoFar& answer, bool finish_sent, std::string& out) const = 0;
  virtual void append_error(const ApiError& error, const AnswerSoFar& answer, std::string& out) const = 0;
  // The body of a response that is not streamed.
  virtual std::string whole(const AnswerSoFar& answer) const = 0;
};

// /v1/completions and /v1/chat/completions.
std::unique_ptr<Wording> word_as_completion(const Subject& subject);
// /v1/responses.
std::unique_ptr<Wording> word_as_response(const Subject& subject);

// For a request that has an AnswerFormat, and so says what it was made with.
AnswerText text_of_saved(const Request& request, const Tokenizer& tokenizer);
// Null if the answer is only text.
std::unique_ptr<AnswerParts> parts_of(const Subject& subject, const AnswerSoFar& answer);
// All that no event has had of an answer that was cut short. `held` is what AnswerText holds.
std::string held_text_of(const Subject& subject, std::span<const Token> tokens, const std::string& held);

constexpr std::string_view kDoneEvent = "data: [DONE]\n\n";

void append_number(uint64_t number, std::string& out);

// stop, length, cancelled, deadline_exceeded or diverged.
std::string_view name_of(Finish finish);
constexpr bool is_failure(Finish finish) {
  return finish == Finish::kDeadline || finish == Finish::kDiverged;
}
// For an ending that is not a complete answer.
ApiError error_of(Finish finish, const StreamId& id);

}  // namespace moehub
