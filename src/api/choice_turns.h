#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "protocol/reading.h"

namespace moehub {

// The choices of one streamed request. Its answer begins only once all are saved, so they cannot wait
// unsaved for each other's room. If any has found room, those that find none are saved for later. They are
// not computed until they are read, and each is read when another has ended. One at a time also queues for
// room of its own, so that more run as the cluster has room.
class ChoiceTurns {
 public:
  void add() { ++unsaved_; }

  // Each of these three is followed by take_refused() and then by take_next() until it returns nothing.
  void on_overloaded(ReaderId choice) { refused_.push_back(choice); }
  void on_saved(ReaderId choice, bool runs) {
    --unsaved_;
    (runs ? running_ : for_later_).insert(choice);
    most_running_ = std::max(most_running_, running_.size());
  }
  void on_ended(ReaderId choice) { running_.erase(choice); }

  bool none_has_room() const { return most_running_ == 0 && refused_.size() == unsaved_; }
  // Those that are now to be saved for later.
  std::vector<ReaderId> take_refused() {
    return most_running_ > 0 ? std::exchange(refused_, {}) : std::vector<ReaderId>{};
  }
  // One that is now to be read. A choice's tokens are held until each earlier choice has sent one, so the
  // first of the unfinished always runs.
  std::optional<ReaderId> take_next() {
    if (unsaved_ > 0 || for_later_.empty()) return std::nullopt;
    const ReaderId next = *for_later_.begin();
    if (!running_.empty() && running_.size() >= most_running_ && *running_.begin() < next)
      return std::nullopt;
    running_.insert(for_later_.extract(next));
    return next;
  }

  // One that is now to queue for room. It is the last, so that no turn waits for it.
  std::optional<ReaderId> take_one_to_queue() {
    if (unsaved_ > 0 || for_later_.empty() || queued_) return std::nullopt;
    return queued_ = for_later_.extract(*for_later_.rbegin()).value();
  }
  bool is_queued(ReaderId choice) const { return queued_ == choice; }
  void on_left_queue(ReaderId choice, bool runs) {
    queued_.reset();
    add();
    on_saved(choice, runs);
  }

 private:
  size_t unsaved_ = 0;
  size_t most_running_ = 0;  // as many as there was room for
  std::vector<ReaderId> refused_;
  // Ids ascend with the choices' indexes.
  std::set<ReaderId> running_;
  std::set<ReaderId> for_later_;
  std::optional<ReaderId> queued_;
};

}  // namespace moehub
