#include <array>
#include <limits>

#include <fmt/core.h>

#include "text/grammar/scalars.h"
#include "text/grammar/spelling.h"

namespace moehub {
namespace {

using spelling::Exploration;
using spelling::FixedDigits;
using spelling::State;

// Enough for any whole number of 64 bits.
constexpr size_t kMostWholeDigits = 20;
// With no more, a number is on the same side of a bound when both have been rounded to doubles.
constexpr size_t kMostBoundedDigits = 15;
constexpr size_t kMostDigits = 20;

// How the digits so far compare with a bound's.
struct Comparison {
  int order = 0;
  size_t next_digit = 0;  // of the bound, while they are equal

  void take(uint32_t digit, const std::string& bound) {
    if (order != 0) return;
    const uint32_t wanted = next_digit < bound.size() ? bound[next_digit++] - '0' : 0;
    if (digit != wanted) *this = {digit < wanted ? -1 : 1};
  }
  int order_at_end(const std::string& bound) const {
    return order == 0 && next_digit < bound.size() ? -1 : order;
  }
  auto operator<=>(const Comparison&) const = default;
};

struct Magnitude {
  int sign = 0;
  size_t whole_digits = 0;
  std::string digits;  // with no point, and no zeros at the end
};

Magnitude magnitude_of(const NumberRules::Bound& bound, Sketch& work) {
  std::string digits = bound.decimal;
  work.spend(digits.size());
  const bool is_negative = std::erase(digits, '-') > 0;
  const size_t whole_digits = std::min(digits.find('.'), digits.size());
  std::erase(digits, '.');
  digits.erase(digits.find_last_not_of('0') + 1);
  return {digits.empty() ? 0 : is_negative ? -1 : 1, whole_digits, digits};
}

// `difference` has the sign of a number less the bound.
bool is_beyond(const NumberRules::Bound& bound, int difference) {
  return difference == 0 ? bound.is_exclusive : (difference > 0) == bound.is_upper;
}

void add_each_digit(Sketch& sketch, State from, const auto& state_after) {
  std::array<State, 10> next{};
  for (uint32_t digit = 0; digit < 10; ++digit) next[digit] = state_after(digit);
  sketch.spend(40);
  for (uint32_t first = 0, digit = 0; digit < 10; ++digit) {
    if (digit < 9 && next[digit + 1] == next[digit]) continue;
    sketch.step(from, {'0' + std::exchange(first, digit + 1), '0' + digit}, next[digit]);
  }
}

// Numbers with one digit from 1 to 9 before any point, and an exponent that keeps them within their bounds
// and a double's range.
class ScientificWriter {
 public:
  ScientificWriter(Sketch& sketch, const NumberRules& rules, State to)
      : sketch_(sketch),
        is_bounded_(!rules.bounds.empty()),
        states_(sketch),
        exponent_digits_(sketch, 10,
                         [&sketch, to](State from, Interval bytes) { sketch.step(from, bytes, to); }) {
    for (const NumberRules::Bound& bound : rules.bounds) add_limit(bound);
    for (const bool is_upper : {false, true}) {
      if (std::ranges::count(rules.bounds, is_upper, &NumberRules::Bound::is_upper) == 0)
        add_limit({fmt::format("{:.0f}", is_upper ? Double::max() : Double::lowest()), is_upper});
    }
  }

  void write(State from) {
    const std::vector<Comparison> equal(limits_.size());
    const State dead_end = sketch_.add_state();
    sketch_.skip(from, states_.state_of({1, 0, equal}));
    sketch_.text(from, "-", states_.state_of({is_bounded_ ? -1 : 1, 0, equal}));
    states_.run([&](const Mantissa& mantissa, State state) {
      if (mantissa.count > 0) sketch_.skip(state, exponent_after(mantissa));
      if (mantissa.count == (is_bounded_ ? kMostBoundedDigits : kMostDigits)) return;
      add_each_digit(sketch_, mantissa.count == 1 ? sketch_.text(state, ".") : state, [&](uint32_t digit) {
        return mantissa.count == 0 && digit == 0 ? dead_end : states_.state_of(after_digit(mantissa, digit));
      });
    });
  }

 private:
  using Double = std::numeric_limits<double>;
  struct Limit {
    NumberRules::Bound bound;
    int sign = 0;
    int exponent = 0;
    std::string digits;  // with no zeros at either end
  };
  struct Mantissa {
    int sign = 0;
    size_t count = 0;
    std::vector<Comparison> comparisons;

    auto operator<=>(const Mantissa&) const = default;
  };

  void add_limit(const NumberRules::Bound& bound) {
    const auto [sign, whole_digits, digits] = magnitude_of(bound, sketch_);
    const size_t zeros = std::min(digits.find_first_not_of('0'), digits.size());
    limits_.push_back(
        {bound, sign, static_cast<int>(whole_digits) - static_cast<int>(zeros) - 1, digits.substr(zeros)});
  }

  Mantissa after_digit(Mantissa mantissa, uint32_t digit) const {
    ++mantissa.count;
    for (size_t i = 0; i < limits_.size(); ++i) {
      if (limits_[i].sign == mantissa.sign) mantissa.comparisons[i].take(digit, limits_[i].digits);
    }
    return mantissa;
  }

  State exponent_after(const Mantissa& mantissa) {
    // Smaller doubles have too few digits to be told from a bound.
    int least = Double::min_exponent10 - (is_bounded_ ? 0 : Double::max_digits10);
    int most = Double::max_exponent10;
    for (size_t i = 0; i < limits_.size(); ++i) {
      const auto& [bound, sign, exponent, digits] = limits_[i];
      const int misses = is_beyond(bound, sign * mantissa.comparisons[i].order_at_end(digits)) ? 1 : 0;
      if (sign != mantissa.sign) {
        if (is_beyond(bound, mantissa.sign)) most = least - 1;
      } else if (bound.is_upper == (sign > 0)) {
        most = std::min(most, exponent - misses);
      } else {
        least = std::max(least, exponent + misses);
      }
    }
    const auto [found, is_new] = exponents_.try_emplace({least, most});
    if (!is_new) return found->second;
    const State letter = sketch_.text(found->second = sketch_.add_state(), "e");
    sketch_.text(found->second, "E", letter);
    add_exponents(sketch_.optional_text(letter, "+"), least, most);
    add_exponents(sketch_.text(letter, "-"), -most, -least);
    return found->second;
  }

  void add_exponents(State from, int least, int most) {
    if (most < 0) return;
    for (const uint32_t unit : {1, 10, 100})
      exponent_digits_.add(
          from, {static_cast<uint32_t>(std::max(least, 0)), std::min<uint32_t>(most, 10 * unit - 1)}, unit);
  }

  Sketch& sketch_;
  bool is_bounded_;
  std::vector<Limit> limits_;
  Exploration<Mantissa> states_;
  FixedDigits exponent_digits_;
  std::map<std::pair<int, int>, State> exponents_;
};

struct DigitsSoFar {
  enum class Part : uint8_t { kSign, kZero, kWhole, kPoint, kFraction };

  bool is_negative = false;
  Part part = Part::kSign;
  size_t count = 0;
  uint64_t remainder = 0;
  std::vector<Comparison> comparisons;
  // Once only its length can put a whole number out of bounds, this stands for its sign, count and
  // comparisons. Bit n says that it may end after n more digits.
  std::optional<uint32_t> endings;

  auto operator<=>(const DigitsSoFar&) const = default;
};

class NumberWriter {
 public:
  NumberWriter(Sketch& sketch, const NumberRules& rules) : sketch_(sketch), rules_(rules), states_(sketch) {
    for (const NumberRules::Bound& bound : rules.bounds) magnitudes_.push_back(magnitude_of(bound, sketch));
  }

  void write(State from, State to) {
    State end = to;
    if (!rules_.is_whole && rules_.bounds.empty()) add_exponent(end = sketch_.add_state(), to);
    const std::vector<Comparison> equal(magnitudes_.size());
    sketch_.skip(from, states_.state_of({.comparisons = equal}));
    // Without bounds the sign does not matter.
    sketch_.text(from, "-", states_.state_of({.is_negative = !magnitudes_.empty(), .comparisons = equal}));
    states_.run([&](const DigitsSoFar& digits, State state) {
      if (may_end(digits)) sketch_.skip(state, end);
      add_digits(digits, state);
      const bool is_whole = digits.part == Part::kZero || digits.part == Part::kWhole;
      if (is_whole && !rules_.is_whole) sketch_.text(state, ".", states_.state_of(after_point(digits)));
    });
  }

 private:
  using Part = DigitsSoFar::Part;

  void add_exponent(State from, State to) {
    const State sign = sketch_.text(from, "e");
    sketch_.text(from, "E", sign);
    const State first = sketch_.optional_text(sign, "-");
    const State second = sketch_.add_state();
    sketch_.text(sign, "+", first);
    sketch_.step(first, {'0', '9'}, second);
    sketch_.step(second, {'0', '9'}, to);
    sketch_.skip(second, to);
    sketch_.skip(from, to);
  }

  void add_digits(const DigitsSoFar& digits, State state) {
    const size_t most = digits.part < Part::kPoint ? kMostWholeDigits
                        : rules_.bounds.empty()    ? kMostDigits
                                                   : kMostBoundedDigits;
    if (digits.part == Part::kZero || digits.count >= most || (digits.endings && *digits.endings <= 1))
      return;
    add_each_digit(sketch_, state,
                   [&](uint32_t digit) { return states_.state_of(after_digit(digits, digit)); });
  }

  // Remainders are alike if the same shortest digits make a multiple of them, so one stands for them all.
  uint64_t like_remainder(uint64_t remainder) {
    const uint64_t divisor = rules_.multiple_of;
    uint64_t missing = (divisor - remainder) % divisor;
    uint64_t reach = 1;
    for (; missing >= reach; reach *= 10) missing = 10 * missing % divisor;
    return remainders_.try_emplace({reach, missing}, remainder).first->second;
  }

  DigitsSoFar after_digit(DigitsSoFar digits, uint32_t digit) {
    if (digits.part == Part::kSign) digits.part = digit == 0 ? Part::kZero : Part::kWhole;
    if (digits.part == Part::kPoint) digits.part = Part::kFraction;
    digits.remainder = like_remainder((10 * digits.remainder + digit) % rules_.multiple_of);
    if (digits.endings) {
      *digits.endings >>= 1;
      return digits;
    }
    ++digits.count;
    for (size_t i = 0; i < magnitudes_.size(); ++i) {
      Comparison& comparison = digits.comparisons[i];
      if (digits.part < Part::kPoint && digits.count > magnitudes_[i].whole_digits) comparison = {1};
      comparison.take(digit, magnitudes_[i].digits);
    }
    const bool is_settled = rules_.is_whole && digits.part == Part::kWhole &&
                            std::ranges::count(digits.comparisons, 0, &Comparison::order) == 0;
    if (!is_settled) return digits;
    return {.part = Part::kWhole, .remainder = digits.remainder, .endings = endings_of(digits)};
  }

  uint32_t endings_of(DigitsSoFar digits) {
    sketch_.spend(kMostWholeDigits);
    uint32_t endings = 0;
    for (uint32_t bit = 1; digits.count <= kMostWholeDigits; ++digits.count, bit <<= 1) {
      for (size_t i = 0; i < magnitudes_.size(); ++i) {
        if (digits.count > magnitudes_[i].whole_digits) digits.comparisons[i] = {1};
      }
      if (is_within_bounds(digits)) endings |= bit;
    }
    return endings;
  }

  DigitsSoFar after_point(DigitsSoFar digits) const {
    digits.part = Part::kPoint;
    for (size_t i = 0; i < magnitudes_.size(); ++i) {
      if (digits.count < magnitudes_[i].whole_digits) digits.comparisons[i] = {-1};
    }
    return digits;
  }

  bool may_end(const DigitsSoFar& digits) const {
    if (digits.part == Part::kSign || digits.part == Part::kPoint || digits.remainder != 0) return false;
    return digits.endings ? (*digits.endings & 1) != 0 : is_within_bounds(digits);
  }

  bool is_within_bounds(const DigitsSoFar& digits) const {
    const DigitsSoFar settled = digits.part == Part::kFraction ? digits : after_point(digits);
    const int sign = digits.is_negative ? -1 : 1;
    for (size_t i = 0; i < magnitudes_.size(); ++i) {
      const int order = settled.comparisons[i].order_at_end(magnitudes_[i].digits);
      const int difference = magnitudes_[i].sign == -sign ? sign : sign * order;
      if (is_beyond(rules_.bounds[i], difference)) return false;
    }
    return true;
  }

  Sketch& sketch_;
  const NumberRules& rules_;
  std::vector<Magnitude> magnitudes_;
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> remainders_;
  Exploration<DigitsSoFar> states_;
};

}  // namespace

void add_number(Sketch& sketch, State from, const NumberRules& rules, State to) {
  NumberWriter(sketch, rules).write(from, to);
  if (!rules.is_whole) ScientificWriter(sketch, rules, to).write(from);
}

}  // namespace moehub
