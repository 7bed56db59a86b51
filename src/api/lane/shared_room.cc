#include "api/lane/shared_room.h"

#include <utility>

namespace moehub {

RoomShare::RoomShare(std::shared_ptr<SharedRoom> room, OwnerId owner)
    : room_(std::move(room)), owner_(owner) {
  const std::lock_guard lock(room_->mutex_);
  use_ = &room_->owners_[owner];
  ++use_->shares;
}

RoomShare::~RoomShare() {
  const std::lock_guard lock(room_->mutex_);
  count(0);
  use_->answers -= is_answer_;
  if (--use_->shares == 0) room_->owners_.erase(owner_);
}

bool RoomShare::fits_within(size_t bytes, size_t limit) const {
  const size_t own_beside = use_->bytes - bytes_;
  const size_t others = room_->total_ - room_->counted(*use_);
  return bytes <= bytes_ || others + 2 * (own_beside + bytes) <= limit ||
         (own_beside == 0 && others < limit / 2);
}

bool RoomShare::try_resize_within(size_t bytes, size_t limit) {
  const std::lock_guard lock(room_->mutex_);
  const bool fits = fits_within(bytes, limit);
  if (fits) count(bytes);
  return fits;
}

void RoomShare::resize(size_t bytes) {
  const std::lock_guard lock(room_->mutex_);
  count(bytes);
}

void RoomShare::count(size_t bytes) {
  room_->total_ -= room_->counted(*use_);
  use_->bytes += bytes - std::exchange(bytes_, bytes);
  room_->total_ += room_->counted(*use_);
}

bool RoomShare::try_take_for_answer(size_t bytes, Micros now) {
  if (is_answer_) return true;
  const std::lock_guard lock(room_->mutex_);
  is_answer_ = fits_within(bytes, large_limit()) || (use_->answers == 0 && room_->total_ < room_->capacity_);
  if (!is_answer_) return false;
  count(bytes);
  ++use_->answers;
  use_->served_at = now;
  return true;
}

Micros RoomShare::owner_served_at() const {
  const std::lock_guard lock(room_->mutex_);
  return use_->served_at;
}

}  // namespace moehub
