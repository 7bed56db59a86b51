#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace moehub {

// Questions that are put to the group again and again, until the answers settle them or their time is up.
template <typename Search, typename Outcome>
class Searches {
 public:
  // Given nothing if the search fails.
  using Done = std::function<void(std::optional<Outcome>)>;

  Searches(const Clock& clock, Micros period, Micros timeout)
      : clock_(clock), period_(period), timeout_(timeout) {}

  void begin(Search search, Done done) {
    open_[++numbers_] = {std::move(search), std::move(done), clock_.now() + timeout_};
  }

  // Null once it is over.
  Search* find(uint64_t number) {
    const auto found = open_.find(number);
    return found == open_.end() ? nullptr : &found->second.search;
  }

  void for_each(const auto& visit) {
    for (auto& [number, open] : open_) visit(open.search);
  }

  // Calls ask(number, search) for those that are due. outcome_of(search) is empty until it is settled.
  Micros poll(const auto& ask, const auto& outcome_of) {
    if (open_.empty()) return kNever;
    const Micros now = clock_.now();
    Micros next = kNever;
    for (auto entry = open_.begin(); entry != open_.end();) {
      auto& [number, open] = *entry;
      if (now >= open.ask_at) {
        open.ask_at = now + period_;
        ask(number, open.search);
      }
      if (std::optional<Outcome> outcome = outcome_of(open.search); outcome || now >= open.fail_at) {
        open_.extract(entry++).mapped().done(std::move(outcome));
        continue;
      }
      next = std::min({next, open.ask_at, open.fail_at});
      ++entry;
    }
    return next;
  }

  void fail_all() {
    for (const auto& [number, open] : std::exchange(open_, {})) open.done(std::nullopt);
  }

 private:
  struct Open {
    Search search;
    Done done;
    Micros fail_at = 0;
    Micros ask_at = 0;
  };

  const Clock& clock_;
  const Micros period_;
  const Micros timeout_;
  std::map<uint64_t, Open> open_;
  uint64_t numbers_ = 0;
};

}  // namespace moehub
