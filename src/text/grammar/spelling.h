#pragma once

// What the writers of strings and of numbers share.

#include <algorithm>
#include <deque>
#include <functional>
#include <map>

#include "text/grammar/sketch.h"

namespace moehub::spelling {

using State = Sketch::State;

// Gives each key a state, and visits each once.
template <typename Key>
class Exploration {
 public:
  explicit Exploration(Sketch& sketch) : sketch_(sketch) {}

  State state_of(const Key& key) {
    const auto [found, is_new] = states_.try_emplace(key);
    if (is_new) waiting_.emplace_back(key, found->second = sketch_.add_state());
    return found->second;
  }
  void run(const auto& visit) {
    for (; !waiting_.empty(); waiting_.pop_front()) visit(waiting_.front().first, waiting_.front().second);
  }

 private:
  Sketch& sketch_;
  std::map<Key, State> states_;
  std::deque<std::pair<Key, State>> waiting_;
};

// Splits the numbers into runs of quotients by `unit` that have the same remainders.
void for_each_run(Interval numbers, uint32_t unit, const auto& visit) {
  for (uint32_t low = numbers.first; low <= numbers.last;) {
    const uint32_t whole_units = low % unit == 0 ? (numbers.last + 1 - low) / unit : 0;
    const uint32_t high = std::min(numbers.last, low - low % unit + std::max(whole_units, 1U) * unit - 1);
    visit(Interval{low / unit, high / unit}, Interval{low % unit, high % unit});
    low = high + 1;
  }
}

// Writes numbers with a fixed count of digits. They share their ends.
class FixedDigits {
 public:
  using AddLast = std::function<void(State from, Interval bytes)>;

  FixedDigits(Sketch& sketch, uint32_t base, AddLast add_last)
      : sketch_(sketch), base_(base), add_last_(std::move(add_last)) {}

  // `unit` is what the first digit counts.
  void add(State from, Interval numbers, uint32_t unit) {
    for_each_run(numbers, unit, [&](Interval digits, Interval remainders) {
      for (const Interval bytes : spellings_of(digits))
        unit == 1 ? add_last_(from, bytes) : sketch_.step(from, bytes, rest(remainders, unit / base_));
    });
  }

 private:
  static std::vector<Interval> spellings_of(Interval digits) {
    std::vector<Interval> bytes;
    if (digits.first < 10) bytes.push_back({'0' + digits.first, '0' + std::min(digits.last, 9U)});
    for (const uint32_t ten : {uint32_t{'A'}, uint32_t{'a'}}) {
      if (digits.last >= 10)
        bytes.push_back({ten + std::max(digits.first, 10U) - 10, ten + digits.last - 10});
    }
    return bytes;
  }

  State rest(Interval numbers, uint32_t unit) {
    const auto [found, is_new] = rests_.try_emplace({numbers, unit});
    if (is_new) add(found->second = sketch_.add_state(), numbers, unit);
    return found->second;
  }

  Sketch& sketch_;
  uint32_t base_;
  AddLast add_last_;
  std::map<std::pair<Interval, uint32_t>, State> rests_;
};

}  // namespace moehub::spelling
