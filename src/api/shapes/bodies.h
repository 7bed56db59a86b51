#pragma once

// From request bodies to what they ask for. Thread-safe, and slow for a long prompt.

#include <optional>
#include <string>

#include "api/http/error.h"
#include "api/options.h"
#include "api/shapes/presentation.h"
#include "base/request.h"
#include "text/tokenizer.h"

namespace moehub {

struct Submission {
  StreamId id;  // not yet in a group
  Request request;
  bool idempotent = false;
  bool streamed = false;
  // If set, nothing else is: read that stream, and parse again with it as `earlier`.
  std::optional<StreamId> follows;
};

// The finished stream that a previous_response_id names.
struct EarlierStream {
  Request request;
  std::string answer;
};

// The id may be bare, or as an object carries it: cmpl-ID, chatcmpl-ID or resp_ID.
inline std::optional<StreamId> parse_public_id(std::string_view text) {
  return StreamId::parse(text.substr(text.find_first_of("-_") + 1));
}

class BodyParser {
 public:
  // Both must outlive this.
  BodyParser(const ApiOptions& options, const Tokenizer& tokenizer)
      : options_(options), tokenizer_(tokenizer) {}

  // Validates everything, and names the stream: at random, or by a hash if there is an Idempotency-Key.
  ApiResult<Submission> submission(Shape shape, const HttpRequest& request, OwnerId owner, Micros wall,
                                   const std::optional<EarlierStream>& earlier) const;

  // These two return the response's body.
  ApiResult<std::string> tokenize(const std::string& body, Micros wall) const;
  ApiResult<std::string> detokenize(const std::string& body, Micros wall) const;

 private:
  ApiResult<nlohmann::json> parse_for_our_model(const std::string& text) const;

  const ApiOptions& options_;
  const Tokenizer& tokenizer_;
};

}  // namespace moehub
