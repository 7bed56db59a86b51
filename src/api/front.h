#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "api/catalogue.h"
#include "api/keys/keyring.h"
#include "api/lane/queue_places.h"
#include "api/lane/shared_room.h"
#include "api/monitoring/metrics.h"
#include "api/options.h"
#include "api/shapes/bodies.h"

namespace moehub {

inline ApiError no_room() {
  return {429, "overloaded",
          "this key's open requests and unread answers have their share of this node's memory"};
}

// What a coordinator's API lanes share. All of it is constant or thread-safe.
struct Front {
  Front(ApiOptions given, std::shared_ptr<const Catalogue> models, std::unique_ptr<Keyring> keyring)
      : options(std::move(given)), keyring(std::move(keyring)) {
    set_models(std::move(models));
  }

  const ApiOptions options;
  const std::unique_ptr<Keyring> keyring;
  ApiMetrics metrics;
  // For whatever a request makes this node hold, from its parsing until its client has taken the answer.
  const std::shared_ptr<SharedRoom> room = std::make_shared<SharedRoom>(options.listen.limits.readers_bytes);
  const QueuePlaces slot_places{options.listen.limits.queued_for_slots};
  const QueuePlaces flex_places{options.listen.limits.queued_flex};
  const Micros started_wall = SystemClock().wall();

  void send_error(HttpExchange& exchange, const ApiError& error) {
    metrics.of_default_model().count_error(error.code);
    exchange.respond(error.to_response());
  }

  std::shared_ptr<const Catalogue> models() const {
    const std::lock_guard lock(models_mutex_);
    return models_;
  }
  void set_models(std::shared_ptr<const Catalogue> models) {
    for (const Catalogue::Name& name : models->names()) metrics.of(name.model->made_with.name);
    metrics.set_default_model(models->names().front().model->made_with.name);
    const std::lock_guard lock(models_mutex_);
    models_.swap(models);
  }
  BodyParser parser() const { return BodyParser(models()); }

 private:
  mutable std::mutex models_mutex_;
  std::shared_ptr<const Catalogue> models_;
};

}  // namespace moehub
