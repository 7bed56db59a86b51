#include "text/grammar/scalars.h"

#include <algorithm>
#include <deque>
#include <map>
#include <tuple>

namespace moehub {
namespace {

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

// The bytes of one character of a string. Spellings share their ends, which halves a long string's states.
class CharacterBytes {
 public:
  CharacterBytes(const Characters& characters, bool is_quoted) {
    for (const Spelling& spelling : utf8_spellings(without(characters, escaped_in_json()))) add(spelling);
    const Characters escaped = without(characters, complement_of(escaped_in_json()));
    for (const auto [first, last] : escaped) {
      for (uint32_t character = first; character <= last; ++character)
        add_escape(static_cast<char>(character), is_quoted);
    }
  }

  void write(Sketch& sketch, State from, State to) const {
    std::vector<State> states{from, to};
    while (states.size() < places_) states.push_back(sketch.add_state());
    for (const auto& [place, bytes, next] : steps_) sketch.step(states[place], bytes, states[next]);
  }

 private:
  static constexpr uint32_t kBefore = 0;
  static constexpr uint32_t kAfter = 1;
  struct Step {
    uint32_t place = 0;
    Interval bytes;
    uint32_t next = 0;
  };

  void add(const Spelling& spelling) {
    uint32_t next = kAfter;
    for (size_t i = spelling.size() - 1; i > 0; --i) {
      const auto [found, is_new] = ends_.try_emplace({spelling[i], next}, places_);
      if (is_new) steps_.push_back({places_++, spelling[i], next});
      next = found->second;
    }
    steps_.push_back({kBefore, spelling[0], next});
  }

  // Control characters that have no short escape are left out.
  void add_escape(char character, bool is_quoted) {
    constexpr std::string_view kEscaped = "\"\\\b\f\n\r\t";
    constexpr std::string_view kLetters = R"("\bfnrt)";
    const size_t index = kEscaped.find(character);
    if (index == kEscaped.npos) return;
    if (const uint8_t byte = character; !is_quoted) return add({{byte, byte}});
    if (escape_ == kBefore) steps_.push_back({kBefore, {'\\', '\\'}, escape_ = places_++});
    const uint8_t letter = kLetters[index];
    steps_.push_back({escape_, {letter, letter}, kAfter});
  }

  uint32_t places_ = 2;
  uint32_t escape_ = kBefore;
  std::vector<Step> steps_;
  std::map<std::pair<Interval, uint32_t>, uint32_t> ends_;
};

// Some characters, and how much of the forbidden text a string ends with after one of them.
struct Branch {
  CharacterBytes bytes;
  size_t matched = 0;
};

std::vector<Branch> branches_of(Sketch& sketch, Characters characters, StringForm form, size_t matched) {
  sketch.spend(64 * (1 + characters.size()));
  std::vector<Branch> branches;
  for (const size_t place : {matched, size_t{0}}) {
    if (form.forbidden.empty()) break;
    const uint8_t next = form.forbidden[place];
    const Characters one{{next, next}};
    if (without(one, characters).empty() && place + 1 < form.forbidden.size())
      branches.push_back({{one, form.is_quoted}, place + 1});
    characters = without(characters, one);
  }
  if (!characters.empty()) branches.push_back({{characters, form.is_quoted}});
  return branches;
}

// The next node that takes a character or has a choice.
uint32_t past_plain_links(Sketch& work, const Pattern& pattern, uint32_t node) {
  while (!pattern.nodes[node].characters && pattern.nodes[node].next.size() == 1) {
    work.spend(1);
    node = pattern.nodes[node].next[0];
  }
  return node;
}

// How far a pattern's early nodes reach, in characters.
constexpr uint64_t kLongestStart = 255;

// A whole number then fits in 64 bits.
constexpr size_t kMostWholeDigits = 18;
// With no more, a number is on the same side of a bound when both have been rounded to doubles.
constexpr size_t kMostBoundedDigits = 15;
constexpr size_t kMostDigits = 20;

// How the digits so far compare with a bound's.
struct Comparison {
  int order = 0;
  size_t next_digit = 0;  // of the bound, while they are equal

  auto operator<=>(const Comparison&) const = default;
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
    for (const NumberRules::Bound& bound : rules.bounds) {
      std::string digits = bound.decimal;
      sketch.spend(digits.size());
      const bool is_negative = std::erase(digits, '-') > 0;
      const size_t whole_digits = std::min(digits.find('.'), digits.size());
      std::erase(digits, '.');
      digits.erase(digits.find_last_not_of('0') + 1);
      magnitudes_.push_back({digits.empty() ? 0 : is_negative ? -1 : 1, whole_digits, digits});
    }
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
  struct Magnitude {
    int sign = 0;
    size_t whole_digits = 0;
    std::string digits;  // with no point, and no zeros at the end
  };

  void add_exponent(State from, State to) {
    const State sign = sketch_.text(from, "e");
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
    std::array<State, 10> next{};
    for (uint32_t digit = 0; digit < 10; ++digit) next[digit] = states_.state_of(after_digit(digits, digit));
    sketch_.spend(40);
    for (uint32_t first = 0, digit = 0; digit < 10; ++digit) {
      if (digit < 9 && next[digit + 1] == next[digit]) continue;
      sketch_.step(state, {'0' + std::exchange(first, digit + 1), '0' + digit}, next[digit]);
    }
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
      const std::string& own = magnitudes_[i].digits;
      if (digits.part < Part::kPoint && digits.count > magnitudes_[i].whole_digits) comparison = {1};
      if (comparison.order != 0) continue;
      const uint32_t wanted = comparison.next_digit < own.size() ? own[comparison.next_digit++] - '0' : 0;
      if (digit != wanted) comparison = {digit < wanted ? -1 : 1};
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
      const auto [order, next_digit] = settled.comparisons[i];
      const bool is_shorter = order == 0 && next_digit < magnitudes_[i].digits.size();
      const int difference = magnitudes_[i].sign == -sign ? sign : sign * (is_shorter ? -1 : order);
      const NumberRules::Bound& bound = rules_.bounds[i];
      if (difference == 0 ? bound.is_exclusive : (difference > 0) == bound.is_upper) return false;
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

void add_string(Sketch& sketch, State from, const Pattern& pattern, Count length, StringForm form, State to) {
  if (length.most >= pattern.longest) length = {.least = length.least};
  std::map<std::pair<uint32_t, size_t>, std::vector<Branch>> branches;
  Exploration<std::tuple<uint32_t, uint64_t, size_t>> states(sketch);
  sketch.skip(from, states.state_of({Pattern::kStart, 0, 0}));
  states.run([&](const auto& place, State state) {
    const auto [id, count, matched] = place;
    const Pattern::Node& node = pattern.nodes[id];
    if (id == Pattern::kEnd && count >= length.least) sketch.skip(state, to);
    if (length.most && count > kLongestStart && id < pattern.first_late_node) return;
    for (const uint32_t linked : node.next) {
      const uint32_t next = past_plain_links(sketch, pattern, linked);
      if (!node.characters) {
        sketch.skip(state, states.state_of({next, count, matched}));
      } else if (const std::optional<uint64_t> more = length.after(count)) {
        const auto [found, is_new] = branches.try_emplace({*node.characters, matched});
        if (is_new) found->second = branches_of(sketch, pattern.classes[*node.characters], form, matched);
        for (const Branch& branch : found->second)
          branch.bytes.write(sketch, state, states.state_of({next, *more, branch.matched}));
      }
    }
  });
}

void add_number(Sketch& sketch, State from, const NumberRules& rules, State to) {
  NumberWriter(sketch, rules).write(from, to);
}

}  // namespace moehub
