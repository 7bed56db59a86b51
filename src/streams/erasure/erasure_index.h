#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "protocol/records.h"

namespace moehub {

// Whether `known` has gained from `other`, which covers the same ids.
inline bool merge_into(Erasure& known, const Erasure& other) {
  const bool gains_key = known.key.digest == 0 && other.key.digest != 0;
  const bool gains = gains_key || other.lapses_wall > known.lapses_wall || other.cause < known.cause ||
                     other.before_wall > known.before_wall || other.expired_wall < known.expired_wall ||
                     other.had_ended > known.had_ended || other.with_follow_ups > known.with_follow_ups;
  known.lapses_wall = std::max(known.lapses_wall, other.lapses_wall);
  known.cause = std::min(known.cause, other.cause);
  known.before_wall = std::max(known.before_wall, other.before_wall);
  known.expired_wall = std::min(known.expired_wall, other.expired_wall);
  known.had_ended |= other.had_ended;
  known.with_follow_ups |= other.with_follow_ups;
  if (gains_key) known.key = other.key;
  return gains;
}

// A member's erasures, by what they cover, in order of arrival, and in order of lapsing.
class ErasureIndex {
 public:
  using Cause = Erasure::Cause;

  struct Item {
    Erasure erasure;
    uint64_t commit = 0;  // the one that stores it
    uint64_t change = 0;
  };

  // The one that covers the same ids.
  const Item* find(const Erasure& like) const {
    const auto found = items_.find(Scope(like));
    return found == items_.end() ? nullptr : &found->second;
  }

  // No other may cover the same ids.
  void add(const Erasure& erasure, uint64_t commit) {
    const Item& item = items_[Scope(erasure)] = {erasure, commit, ++head_};
    by_change_[head_] = &item.erasure;
    by_time_.emplace(erasure.lapses_wall, head_);
    if (is_unseen(erasure)) ++unseen_[erasure.owner];
  }

  void remove(const Erasure& like) {
    const Item item = items_.extract(Scope(like)).mapped();
    const Erasure& erasure = item.erasure;
    by_change_.erase(item.change);
    by_time_.erase({erasure.lapses_wall, item.change});
    if (is_unseen(erasure) && --unseen_[erasure.owner] == 0) unseen_.erase(erasure.owner);
  }

  const Erasure* first_to_lapse() const {
    return by_time_.empty() ? nullptr : by_change_.at(by_time_.begin()->second);
  }

  std::vector<Erasure> all() const {
    std::vector<Erasure> erasures;
    list(0, SIZE_MAX, erasures);
    return erasures;
  }

  size_t unseen_of(OwnerId owner) const { return unseen_.contains(owner) ? unseen_.at(owner) : 0; }

  uint64_t head() const { return head_; }

  // Appends up to `limit` that arrived after that change, and returns the change that they reach.
  uint64_t list(uint64_t after, size_t limit, std::vector<Erasure>& erasures) const {
    for (auto next = by_change_.upper_bound(after); next != by_change_.end(); ++next) {
      if (limit-- == 0) return next->first - 1;
      erasures.push_back(*next->second);
    }
    return head_;
  }

 private:
  // One for follow-ups comes only after a stream or a follow-up has been found.
  static bool is_unseen(const Erasure& erasure) {
    return (erasure.cause == Cause::kErasedUnseen && !erasure.with_follow_ups) ||
           erasure.cause == Cause::kDenied;
  }

  struct Scope {
    explicit Scope(const Erasure& erasure)
        : id(erasure.id),
          owner(erasure.is_of_a_record() ? 0 : erasure.owner),
          cause(erasure.is_of_a_record() ? Cause::kExpired : erasure.cause) {}
    auto operator<=>(const Scope&) const = default;

    StreamId id;
    OwnerId owner;
    Cause cause;
  };

  std::map<Scope, Item> items_;
  std::map<uint64_t, const Erasure*> by_change_;
  std::set<std::pair<Micros, uint64_t>> by_time_;
  std::map<OwnerId, size_t> unseen_;
  uint64_t head_ = 0;
};

}  // namespace moehub
