#include <bit>
#include <tuple>

#include "text/grammar/scalars.h"
#include "text/grammar/spelling.h"

namespace moehub {
namespace {

using spelling::Exploration;
using spelling::FixedDigits;
using spelling::for_each_run;
using spelling::State;
using Place = Sketch::Tally::Place;

// What follows `\u` in these characters. It is written once, with that `u` and its last digit as brackets.
State numbered_escape(Sketch& sketch, const Characters& characters) {
  constexpr uint32_t kFirstHigh = 0xD800;
  constexpr uint32_t kFirstLow = 0xDC00;
  constexpr uint32_t kLows = 0x400;
  constexpr uint32_t kFirstPaired = 0x10000;
  constexpr uint32_t kUnit = 0x1000;
  const auto [found, is_new] = sketch.escapes().try_emplace(characters);
  if (!is_new) return found->second;
  const State inside = found->second = sketch.add_state();
  FixedDigits last_four(sketch, 16, [&](State from, Interval bytes) { sketch.close(from, bytes, inside); });
  for (const Interval each :
       without(characters, {{kFirstHigh, kFirstLow + kLows - 1}, {kFirstPaired, kLastCharacter}}))
    last_four.add(inside, each, kUnit);
  for (const Interval each : without(characters, {{0, kFirstPaired - 1}})) {
    for_each_run(
        {each.first - kFirstPaired, each.last - kFirstPaired}, kLows, [&](Interval highs, Interval lows) {
          const State middle = sketch.add_state();
          FixedDigits(sketch, 16, [&](State from, Interval bytes) {
            sketch.step(from, bytes, middle);
          }).add(inside, {kFirstHigh + highs.first, kFirstHigh + highs.last}, kUnit);
          last_four.add(sketch.text(middle, "\\u"), {kFirstLow + lows.first, kFirstLow + lows.last}, kUnit);
        });
  }
  return inside;
}

// The bytes of one character of a string. Spellings share their ends, which halves a long string's states.
class CharacterBytes {
 public:
  CharacterBytes(const Characters& characters, bool is_quoted, std::optional<State> numbered = {})
      : numbered_(numbered) {
    if (numbered) add_backslash();
    for (const Spelling& spelling : utf8_spellings(without(characters, escaped_in_json()))) add(spelling);
    const Characters escaped = without(characters, complement_of(escaped_in_json()));
    for (const auto [first, last] : escaped) {
      for (uint32_t character = first; character <= last; ++character)
        add_escape(static_cast<char>(character), is_quoted);
    }
    // Where no backslash is allowed, a model cannot be led into another escape.
    if (escape_ != kBefore && without({{'/', '/'}}, characters).empty()) add_escape('/', is_quoted);
  }

  void write(Sketch& sketch, State from, State to) const {
    std::vector<State> states{from, to};
    while (states.size() < places_) states.push_back(sketch.add_state());
    for (const auto& [place, bytes, next] : steps_) sketch.step(states[place], bytes, states[next]);
    if (numbered_) sketch.open(states[escape_], 'u', *numbered_, to);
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

  void add_backslash() {
    if (escape_ == kBefore) steps_.push_back({kBefore, {'\\', '\\'}, escape_ = places_++});
  }

  void add_escape(char character, bool is_quoted) {
    constexpr std::string_view kEscaped = "\"\\\b\f\n\r\t/";
    constexpr std::string_view kLetters = R"("\bfnrt/)";
    const size_t index = kEscaped.find(character);
    if (index == kEscaped.npos) return;
    if (const uint8_t byte = character; !is_quoted) return add({{byte, byte}});
    add_backslash();
    const uint8_t letter = kLetters[index];
    steps_.push_back({escape_, {letter, letter}, kAfter});
  }

  std::optional<State> numbered_;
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
  std::optional<State> numbered;
  if (form.is_quoted && !without(characters, {{' ', '~'}}).empty())
    numbered = numbered_escape(sketch, characters);
  std::vector<Branch> branches;
  for (const size_t place : {matched, size_t{0}}) {
    if (form.forbidden.empty()) break;
    const uint8_t next = form.forbidden[place];
    const Characters one{{next, next}};
    if (without(one, characters).empty() && place + 1 < form.forbidden.size())
      branches.push_back({{one, form.is_quoted}, place + 1});
    characters = without(characters, one);
  }
  if (!characters.empty()) branches.push_back({{characters, form.is_quoted, numbered}});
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

// No answer has so many characters.
constexpr uint64_t kLongestCounted = 1 << 30;

}  // namespace

void add_scalar(Sketch& sketch, State from, std::string_view json, State to) {
  size_t written = 0;
  for (size_t at = json.find('\\'); at != json.npos; at = json.find('\\', at + 2)) {
    if (json[at + 1] != 'u') continue;
    const State backslash = sketch.text(from, json.substr(written, at + 1 - written));
    const State inside = sketch.add_state();
    sketch.open(backslash, 'u', inside, from = sketch.add_state());
    sketch.close(sketch.text(inside, json.substr(at + 2, 3)), json[at + 5], inside);
    written = at + 6;
  }
  sketch.text(from, json.substr(written), to);
}

void add_string(Sketch& sketch, State from, const Pattern& pattern, Count length, StringForm form, State to) {
  const uint64_t limit = std::min(length.most.value_or(UINT64_MAX), pattern.longest);
  const bool in_blocks = is_counted(pattern, length);
  if (in_blocks && length.least > limit) return;
  // No such string is empty, and its first state must be told apart.
  if (in_blocks) length = {.least = std::max<uint64_t>(length.least, 1)};
  std::map<std::pair<uint32_t, size_t>, std::vector<Branch>> branches;
  Exploration<std::tuple<uint32_t, uint64_t, size_t>> states(sketch);
  std::vector<std::pair<State, Place>> boundaries;
  const State first = states.state_of({Pattern::kStart, 0, 0});
  states.run([&](const auto& place, State state) {
    const auto [id, count, matched] = place;
    const Pattern::Node& node = pattern.nodes[id];
    if (id == Pattern::kEnd && count >= length.least) sketch.skip(state, to);
    if (!in_blocks) sketch.set_characters(state, static_cast<int32_t>(count));
    boundaries.emplace_back(state, count == 0 ? Place::kFirst : Place::kAfterCharacter);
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
  const auto most = static_cast<int32_t>(std::min(limit, kLongestCounted));
  // About as many characters in a block as there are blocks. A host name's labels are its blocks.
  const int32_t block = pattern.longest != UINT64_MAX ? 1 : 1 << std::bit_width<uint32_t>(most) / 2;
  if (!in_blocks || limit > kLongestCounted || sketch.limit_length(boundaries, most, block))
    sketch.skip(from, first);
}

}  // namespace moehub
