#pragma once

// From request bodies to what they ask for. Thread-safe, and slow for a long prompt.

#include <string>
#include <vector>

#include "api/http/error.h"
#include "api/options.h"
#include "api/shapes/conversation.h"
#include "api/shapes/generations.h"
#include "api/shapes/presentation.h"
#include "base/request.h"
#include "protocol/key_search.h"
#include "text/tokenizer.h"

namespace moehub {

struct Submission {
  StreamId id;  // not yet in a group
  Request request;
  bool idempotent = false;
  bool streamed = false;
  // With an Idempotency-Key, these two are as in KeyQuery.
  uint64_t digest = 0;
  UnmarkedClues unmarked;
};

// What one POST asks for.
struct Order {
  std::vector<Submission> choices;
  size_t choices_per_prompt = 1;
  bool tells_date = false;
  // If there are any, nothing else is set: read those streams, and parse again with what they stand for.
  std::vector<Mention> mentions;
};

class BodyParser {
 public:
  // Both must outlive this.
  BodyParser(const ApiOptions& options, const Tokenizer& tokenizer);

  // For new requests.
  const TokenLimits& limits() const { return limits_; }
  const MadeWith& made_with() const { return made_with_; }

  // Validates everything, and names each stream: at random, or by a hash if there is an Idempotency-Key.
  ApiResult<Order> order(Shape shape, const HttpRequest& request, OwnerId owner, Micros wall,
                         const Recalled& recalled) const;

  // The same for /v1/responses/input_tokens: one choice, which has only a prompt.
  ApiResult<Order> input_to_count(const HttpRequest& request, Micros wall, const Recalled& recalled) const;

  // These two return the response's body.
  ApiResult<std::string> tokenize(const std::string& body, Micros wall) const;
  ApiResult<std::string> detokenize(const std::string& body, Micros wall) const;

 private:
  struct Posted;

  ApiResult<nlohmann::json> parse_for_our_model(const std::string& text) const;
  ApiResult<Order> order_of(nlohmann::json body, const Posted& posted, const Served& served) const;
  // As every release would name its streams, which is with no date that the key lacks.
  ApiResult<> name_as_released(Order& order, const nlohmann::json& body, const Posted& posted,
                               Served served) const;

  const ApiOptions& options_;
  const Tokenizer& tokenizer_;
  const MadeWith made_with_;
  const TokenLimits limits_;
};

}  // namespace moehub
