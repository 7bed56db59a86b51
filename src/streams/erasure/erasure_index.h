#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "streams/records/bucket_sums.h"

namespace moehub {

// Whether `known` has gained from `other`, which covers the same ids.
inline bool merge_into(Erasure& known, const Erasure& other) {
  const bool gains_key = known.key.complete_from(other.key);
  const bool gains =
      gains_key || other.lapses_wall > known.lapses_wall || other.cause < known.cause ||
      other.before_wall > known.before_wall || other.expired_wall < known.expired_wall ||
      other.had_ended > known.had_ended || (known.expired_wall == 0 && other.made_at() > known.made_wall) ||
      other.end_of_follow_ups() > known.end_of_follow_ups() || other.of_unknown_id > known.of_unknown_id;
  const Micros end_of_follow_ups = std::max(known.end_of_follow_ups(), other.end_of_follow_ups());
  known.lapses_wall = std::max(known.lapses_wall, other.lapses_wall);
  known.cause = std::min(known.cause, other.cause);
  known.before_wall = std::max(known.before_wall, other.before_wall);
  if (known.expired_wall == 0 || other.expired_wall == 0)
    known.made_wall = std::max(known.made_at(), other.made_at());
  known.expired_wall = std::min(known.expired_wall, other.expired_wall);
  known.had_ended |= other.had_ended;
  known.with_follow_ups |= other.with_follow_ups;
  known.follow_ups_before_wall.reset();
  if (end_of_follow_ups < known.end_of_follow_ups()) known.follow_ups_before_wall = end_of_follow_ups;
  known.of_unknown_id |= other.of_unknown_id;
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
    return found == items_.end() ? nullptr : found->second.get();
  }

  // Of any owner or cause.
  bool has_any_of(const StreamId& id) const {
    const auto first = items_.lower_bound(Scope(Erasure{id}));
    return first != items_.end() && first->first.id == id;
  }

  // No other may cover the same ids.
  void add(const Erasure& erasure, uint64_t commit) {
    const Item& item = *(items_[Scope(erasure)] = std::make_unique<Item>(Item{erasure, commit, ++head_}));
    sums_.add(erasure.lapses_wall, erasure);
    by_change_[head_] = &item.erasure;
    by_time_.emplace(erasure.lapses_wall, head_);
    if (is_unseen(erasure)) ++unseen_[budget_of(erasure)];
  }

  void remove(const Erasure& like) {
    const Item item = *items_.extract(Scope(like)).mapped();
    const Erasure& erasure = item.erasure;
    sums_.remove(erasure.lapses_wall, erasure);
    by_change_.erase(item.change);
    by_time_.erase({erasure.lapses_wall, item.change});
    if (is_unseen(erasure) && --unseen_[budget_of(erasure)] == 0) unseen_.erase(budget_of(erasure));
  }

  const Erasure* first_to_lapse() const {
    return by_time_.empty() ? nullptr : by_change_.at(by_time_.begin()->second);
  }

  std::vector<Erasure> all() const {
    std::vector<Erasure> erasures;
    erasures.reserve(by_change_.size());
    for (const auto& [change, erasure] : by_change_) erasures.push_back(*erasure);
    return erasures;
  }

  // With its owner and cause.
  size_t unseen_like(const Erasure& like) const {
    return unseen_.contains(budget_of(like)) ? unseen_.at(budget_of(like)) : 0;
  }
  bool has_unseen() const { return !unseen_.empty(); }

  uint64_t head() const { return head_; }
  const BucketSums& sums() const { return sums_; }

  // As in EndedIndex.
  uint64_t list(uint64_t after, size_t limit, std::span<const BucketSum> held,
                std::vector<Erasure>& erasures) const {
    const BucketSums::Buckets same = sums_.same_as(held);
    size_t passed = 0;
    for (auto next = by_change_.upper_bound(after); next != by_change_.end(); ++next) {
      if (limit == 0 || ++passed > kMostPassed) return next->first - 1;
      if (same[BucketSums::bucket_of(next->second->lapses_wall)]) continue;
      erasures.push_back(*next->second);
      --limit;
    }
    return head_;
  }

 private:
  static constexpr size_t kMostPassed = 8192;

  using Budget = std::pair<OwnerId, Cause>;

  static Budget budget_of(const Erasure& erasure) { return {erasure.owner, erasure.cause}; }
  static bool is_unseen(const Erasure& erasure) {
    return (erasure.cause == Cause::kErasedUnseen && (!erasure.with_follow_ups || erasure.of_unknown_id)) ||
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

  absl::btree_map<Scope, std::unique_ptr<Item>> items_;
  absl::btree_map<uint64_t, const Erasure*> by_change_;
  absl::btree_set<std::pair<Micros, uint64_t>> by_time_;
  std::map<Budget, size_t> unseen_;
  uint64_t head_ = 0;
  BucketSums sums_;
};

}  // namespace moehub
