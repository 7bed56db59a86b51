#pragma once

#include <functional>
#include <memory>

#include "api/keyring.h"
#include "api/metrics.h"
#include "api/options.h"
#include "api/queue_places.h"
#include "api/shapes/bodies.h"
#include "api/shared_room.h"
#include "api/token_sizes.h"
#include "text/tokenizer.h"

namespace moehub {

inline ApiError no_room() {
  return {429, "overloaded",
          "this key's open requests and unread answers have their share of this node's memory"};
}

// What a coordinator's API lanes share. All of it is constant or thread-safe.
struct Front {
  Front(ApiOptions given, const Tokenizer& tokenizer, std::unique_ptr<Keyring> keyring)
      : options(std::move(given)), tokenizer(tokenizer), keyring(std::move(keyring)) {}

  const ApiOptions options;
  const Tokenizer& tokenizer;
  const std::unique_ptr<Keyring> keyring;
  const BodyParser parser{options, tokenizer};
  const TokenSizes token_sizes{tokenizer};
  ApiMetrics metrics{options.model.name};
  // For whatever a request makes this node hold, from its parsing until its client has taken the answer.
  const std::shared_ptr<SharedRoom> room = std::make_shared<SharedRoom>(options.listen.limits.readers_bytes);
  const QueuePlaces slot_places{options.listen.limits.queued_for_slots};
  const QueuePlaces flex_places{options.listen.limits.queued_flex};
  const Micros started_wall = SystemClock().wall();

  void send_error(HttpExchange& exchange, const ApiError& error) {
    metrics.count_error(error.code);
    exchange.respond(error.to_response());
  }
};

}  // namespace moehub
