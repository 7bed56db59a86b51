#pragma once

#include "api/lane/shared_room.h"

namespace moehub {

// Bounds a queue that all of a node's lanes share. One key may have `for_one_key` places, and all keys
// together twice as many. Thread-safe.
class QueuePlaces {
 public:
  using Place = std::unique_ptr<RoomShare>;

  explicit QueuePlaces(size_t for_one_key) : room_(std::make_shared<SharedRoom>(2 * for_one_key)) {}

  // Null if there is none.
  Place take(OwnerId owner) const {
    auto place = std::make_unique<RoomShare>(room_, owner);
    return place->try_resize(1) ? std::move(place) : nullptr;
  }

 private:
  std::shared_ptr<SharedRoom> room_;
};

}  // namespace moehub
