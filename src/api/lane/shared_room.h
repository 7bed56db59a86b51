#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "base/ids.h"

namespace moehub {

// Memory that clients can make a node hold, shared out by key. An owner may hold only as much as is left. So
// one alone gets half, and there is always room for the next: what an owner holds past half, as it may for
// one large request or answer, does not count against the others. Thread-safe.
class SharedRoom {
 public:
  explicit SharedRoom(size_t capacity) : capacity_(capacity) {}

  size_t capacity() const { return capacity_; }
  bool is_in_use() {
    const std::lock_guard lock(mutex_);
    return !owners_.empty();
  }

 private:
  friend class RoomShare;
  struct Use {
    size_t shares = 0;
    size_t bytes = 0;
    size_t answers = 0;
    Micros served_at = 0;
  };

  size_t counted(const Use& use) const { return std::min(use.bytes, capacity_ / 2); }

  const size_t capacity_;
  std::mutex mutex_;
  size_t total_ = 0;  // as counted()
  std::map<OwnerId, Use> owners_;
};

// One request's part of a room, until it is destroyed. For one thread at a time.
class RoomShare {
 public:
  RoomShare(std::shared_ptr<SharedRoom> room, OwnerId owner);
  RoomShare(const RoomShare&) = delete;
  RoomShare& operator=(const RoomShare&) = delete;
  ~RoomShare();

  // False, with no change, if the owner may not have so much. Anything fits for an owner that holds nothing
  // else while the room is half empty, so no request is refused for ever.
  [[nodiscard]] bool try_resize(size_t bytes) { return try_resize_within(bytes, room_->capacity_); }
  // The same without the room's last quarter, which is kept for small needs.
  [[nodiscard]] bool try_resize_large(size_t bytes) { return try_resize_within(bytes, large_limit()); }
  // For memory that is in use already.
  void resize(size_t bytes);

  // Like try_resize_large(), and true again once it has been. Sending an answer is what frees a reader's
  // room, so an owner that has no other answer under way may take whatever is left, and more.
  [[nodiscard]] bool try_take_for_answer(size_t bytes, Micros now);
  // When that last succeeded, so that those who wait can tell whether their turn is coming.
  Micros owner_served_at() const;

 private:
  bool try_resize_within(size_t bytes, size_t limit);
  size_t large_limit() const { return room_->capacity_ / 4 * 3; }
  bool fits_within(size_t bytes, size_t limit) const;
  void count(size_t bytes);

  const std::shared_ptr<SharedRoom> room_;
  const OwnerId owner_;
  SharedRoom::Use* use_ = nullptr;
  size_t bytes_ = 0;
  bool is_answer_ = false;
};

}  // namespace moehub
