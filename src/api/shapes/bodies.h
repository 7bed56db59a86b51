#pragma once

// From request bodies to what they ask for. Thread-safe, and slow for a long prompt.

#include <string>
#include <vector>

#include "api/catalogue.h"
#include "api/http/error.h"
#include "api/shapes/attempt.h"
#include "api/shapes/choices.h"
#include "api/shapes/conversation.h"
#include "api/shapes/generations.h"
#include "api/shapes/presentation.h"
#include "base/request.h"
#include "protocol/key_search.h"
#include "protocol/sources_read.h"

namespace moehub {

struct Submission {
  StreamId id;  // not yet in a group
  Request request;
  bool idempotent = false;
  bool streamed = false;
  // With an Idempotency-Key. Its epoch is only the digest of the catalogue that chose its model.
  KeyMark key;
  UnmarkedClues unmarked;
  bool only_joins = false;  // an earlier attempt's stream, since it has no request that could be saved
  SourcesRead sources_read;
};

// What one POST asks for.
struct Order {
  std::vector<Submission> choices;
  size_t choices_per_prompt = 1;
  bool tells_date = false;
  std::optional<KeyedAttempt> attempt;   // with an Idempotency-Key
  std::optional<ApiError> cannot_begin;  // so its choices only join
  // If there are any, nothing else is set: read those streams, and parse again with what they stand for.
  std::vector<Mention> mentions;
  std::optional<ApiError> over_limits;  // of its key. Then too nothing else is set
};

// The most choices that a key may ask for at once. 0 is no limit.
struct ChoiceLimits {
  size_t streams = 0;
  size_t prompts_per_minute = 0;

  ApiResult<> check(ChoiceCount count) const;
};

class BodyParser {
 public:
  explicit BodyParser(std::shared_ptr<const Catalogue> models) : models_(std::move(models)) {}

  // Validates everything, and names each stream: at random, or by a hash if there is an Idempotency-Key.
  // With a key, what this model refuses is in `cannot_begin`, since another may have taken an earlier
  // attempt.
  ApiResult<Order> order(Shape shape, const HttpRequest& request, OwnerId owner, Micros wall,
                         const Recalled& recalled, const Precedent& precedent,
                         const ChoiceLimits& limits) const;

  // The same for /v1/responses/input_tokens: one choice, which has only a prompt.
  ApiResult<Order> input_to_count(const HttpRequest& request, Micros wall, const Recalled& recalled) const;

  // These two return the response's body.
  ApiResult<std::string> tokenize(const std::string& body, Micros wall) const;
  ApiResult<std::string> detokenize(const std::string& body, Micros wall) const;

 private:
  const std::shared_ptr<const Catalogue> models_;
};

}  // namespace moehub
