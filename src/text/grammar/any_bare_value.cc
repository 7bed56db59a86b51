#include "text/grammar/any_bare_value.h"

#include <map>

#include "text/syntax/bare_value.h"

namespace moehub {
namespace {

using State = Sketch::State;

constexpr uint32_t kFirstOfSeveralBytes = 0x80;

// The states of a BareValue, by number. The first is its start.
struct ValuePlace {
  struct Step {
    Interval bytes;
    uint32_t next = 0;
  };

  std::vector<Step> steps;
  std::optional<uint32_t> closing_byte;
  uint32_t after_other_character = 0;
};

std::vector<ValuePlace> explore(CallSyntax syntax, bool may_have_keys) {
  using enum BareValue::Found;
  std::vector<BareValue> values{BareValue(syntax, /*deepest=*/1)};
  std::map<BareValue, uint32_t> numbers{{values[0], 0}};
  std::vector<ValuePlace> places;
  while (places.size() < values.size()) {
    ValuePlace place;
    for (uint32_t byte = 0; byte <= kFirstOfSeveralBytes; ++byte) {
      BareValue value = values[places.size()];
      const BareValue::Found found = value.take(static_cast<char>(byte));
      if (found == kClosingTag) place.closing_byte = byte;
      const bool goes_on = found == kNothing || (found == kInnerKey && may_have_keys) ||
                           (found == kClosingTag && value.open_elements() > 0);
      if (!goes_on) continue;
      const auto [entry, is_new] = numbers.try_emplace(value, values.size());
      if (is_new) values.push_back(value);
      const uint32_t next = entry->second;
      if (byte == kFirstOfSeveralBytes) {
        place.after_other_character = next;
      } else if (!place.steps.empty() && place.steps.back().next == next &&
                 place.steps.back().bytes.last + 1 == byte) {
        place.steps.back().bytes.last = byte;
      } else {
        place.steps.push_back({{byte, byte}, next});
      }
    }
    places.push_back(std::move(place));
  }
  return places;
}

// Returns the state before any character that is not ASCII. A control token must not come within one, since
// it would be read first.
State add_other_character(Sketch& sketch, bool must_be_whole, State to) {
  static const std::vector<Spelling> kWhole = utf8_spellings({{kFirstOfSeveralBytes, kLastCharacter}});
  static const std::vector<Spelling> kAnyByte{{{kFirstOfSeveralBytes, 0xFF}}};
  const State from = sketch.add_state();
  for (const Spelling& spelling : must_be_whole ? kWhole : kAnyByte) {
    State state = from;
    for (const Interval& bytes : spelling) {
      const State next = &bytes == &spelling.back() ? to : sketch.add_state();
      sketch.step(std::exchange(state, next), bytes, next);
    }
  }
  return from;
}

}  // namespace

void add_any_bare_value(Sketch& sketch, State from, const BareValueForm& form, State to) {
  using enum CallSyntax;
  static const std::vector<ValuePlace> kPlaces[2][2] = {{explore(kPairs, false), explore(kPairs, true)},
                                                        {explore(kXml, false), explore(kXml, true)}};
  const auto& [syntax, may_have_keys, closing_token] = form;
  const std::vector<ValuePlace>& places = kPlaces[syntax == kXml][may_have_keys];
  std::vector<State> states;
  while (states.size() < places.size()) states.push_back(sketch.add_state());
  sketch.skip(from, states[0]);
  std::map<uint32_t, State> before_other_character;
  for (size_t number = 0; const auto& [steps, closing_byte, after_other] : places) {
    const State state = states[number++];
    for (const auto& [bytes, next] : steps) sketch.step(state, bytes, states[next]);
    if (closing_byte) sketch.step(state, {*closing_byte, *closing_byte}, to);
    if (closing_token) sketch.control(state, *closing_token, to);
    const auto [entry, is_new] = before_other_character.try_emplace(after_other);
    if (is_new) entry->second = add_other_character(sketch, closing_token.has_value(), states[after_other]);
    sketch.skip(state, entry->second);
  }
}

}  // namespace moehub
