#include "text/grammar/pattern.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <map>
#include <set>
#include <string>

#include <fmt/core.h>
#include <utf8proc.h>

#include "text/jinja/strings.h"

namespace moehub {
namespace {

constexpr size_t kMaxExpressionBytes = 4096;
constexpr size_t kMaxNodes = 1 << 15;
constexpr int kMaxGroupDepth = 32;
constexpr uint32_t kNoLimit = UINT32_MAX;

[[noreturn]] void refuse(std::string_view what) { throw GrammarError(fmt::format("has {}", what)); }

class PatternParser {
 public:
  PatternParser(std::string_view expression, Pattern& pattern) : rest_(expression), pattern_(pattern) {
    for (const Characters& characters : pattern.classes) class_ids_.emplace(characters, class_ids_.size());
  }

  void parse() {
    if (rest_.size() > kMaxExpressionBytes) refuse(fmt::format("over {} bytes", kMaxExpressionBytes));
    do {
      const uint32_t first = take("^") ? Pattern::kStart : add_any_text(Pattern::kStart);
      const uint32_t last = add_sequence(first, 0);
      link(take("$") ? last : add_any_text(last), Pattern::kEnd);
    } while (take("|"));
    if (!rest_.empty()) refuse("a stray `)`, or text after `$`");
  }

  uint32_t add_sequence(uint32_t from, int depth) {
    while (!rest_.empty() && rest_[0] != '|' && rest_[0] != ')' && rest_[0] != '$')
      from = add_repeated(from, depth);
    return from;
  }

 private:
  bool take(std::string_view text) {
    const bool found = rest_.starts_with(text);
    if (found) rest_.remove_prefix(text.size());
    return found;
  }

  uint32_t take_character() {
    int32_t character = 0;
    const auto size = utf8proc_iterate(reinterpret_cast<const uint8_t*>(rest_.data()),
                                       static_cast<utf8proc_ssize_t>(rest_.size()), &character);
    if (size <= 0) refuse("an unfinished class or escape");
    rest_.remove_prefix(size);
    return character;
  }

  std::optional<uint32_t> take_number(int base, size_t most_digits) {
    uint32_t number = 0;
    const std::string_view digits = rest_.substr(0, most_digits);
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, base);
    if (error != std::errc() || (base == 16 && end != rest_.data() + most_digits)) return {};
    rest_.remove_prefix(end - rest_.data());
    return number;
  }

  void link(uint32_t from, uint32_t to) { pattern_.link(from, to); }

  uint32_t add_node(uint32_t from) {
    const uint32_t node = pattern_.add_node();
    link(from, node);
    return node;
  }

  uint32_t add_one_of(uint32_t from, const Characters& characters) {
    const auto [found, is_new] = class_ids_.try_emplace(characters, pattern_.classes.size());
    if (is_new) pattern_.classes.push_back(characters);
    const uint32_t node = add_node(from);
    pattern_.nodes[node].characters = found->second;
    return add_node(node);
  }

  uint32_t add_any_text(uint32_t from) {
    const uint32_t loop = add_node(from);
    link(add_one_of(loop, complement_of({})), loop);
    return loop;
  }

  // An atom's nodes are a run that links to nothing else, so each further repetition is a copy of it.
  uint32_t add_repeated(uint32_t from, int depth) {
    const uint32_t first = add_node(from);
    const uint32_t last = add_atom(first, depth);
    const auto [least, most] = take_quantifier();
    if (least == 1 && most == 1) return last;
    const std::vector<Pattern::Node> atom(pattern_.nodes.begin() + first, pattern_.nodes.end());
    const uint32_t copies = most == kNoLimit ? std::max(least, 1U) : most;
    if (pattern_.nodes.size() + uint64_t{copies} * atom.size() >= kMaxNodes) refuse("too many repetitions");
    for (uint32_t copy = 1; copy < copies; ++copy) {
      for (Pattern::Node node : atom) {
        for (uint32_t& next : node.next) next += copy * atom.size();
        pattern_.nodes.push_back(std::move(node));
      }
    }
    const auto in_copy = [&](uint32_t node, uint32_t copy) -> uint32_t { return node + copy * atom.size(); };
    if (most == 0) return add_node(from);
    const uint32_t end = add_node(in_copy(last, copies - 1));
    if (least == 0) link(from, end);
    if (most == kNoLimit) link(in_copy(last, copies - 1), in_copy(first, copies - 1));
    for (uint32_t copy = 1; copy < copies; ++copy) {
      link(in_copy(last, copy - 1), in_copy(first, copy));
      if (copy >= least) link(in_copy(last, copy - 1), end);
    }
    return end;
  }

  Interval take_quantifier() {
    Interval counts{0, kNoLimit};
    if (take("+")) {
      counts.first = 1;
    } else if (take("?")) {
      counts.last = 1;
    } else if (take("{")) {
      const std::optional<uint32_t> least = take_number(10, 9);
      counts = {least.value_or(0), take(",") ? take_number(10, 9).value_or(kNoLimit) : least.value_or(0)};
      if (!least || !take("}") || counts.first > counts.last) refuse("a malformed count of repetitions");
    } else if (!take("*")) {
      return {1, 1};
    }
    take("?");  // a lazy one matches the same strings
    return counts;
  }

  uint32_t add_atom(uint32_t from, int depth) {
    if (take("(")) return add_group(from, depth + 1);
    if (take("[")) return add_one_of(from, take_class());
    if (take(".")) return add_one_of(from, complement_of({{'\n', '\n'}, {'\r', '\r'}, {0x2028, 0x2029}}));
    if (std::string_view("^*+?{").find(rest_[0]) != std::string_view::npos)
      refuse(fmt::format("a misplaced `{}`", rest_[0]));
    return add_one_of(from, take_member());
  }

  uint32_t add_group(uint32_t from, int depth) {
    if (depth > kMaxGroupDepth) refuse("too many nested groups");
    if (!take("?:") && take("?")) refuse("a lookaround, flag or named group, which is not supported");
    const uint32_t end = add_node(add_sequence(from, depth));
    while (take("|")) link(add_sequence(from, depth), end);
    if (!take(")")) refuse("an unclosed group, or `$` inside one");
    return end;
  }

  Characters take_class() {
    const bool is_negated = take("^");
    Characters characters;
    const auto is_single = [](const Characters& some) {
      return some.size() == 1 && some[0].first == some[0].last;
    };
    while (!take("]")) {
      Characters member = take_member();
      if (is_single(member) && !rest_.starts_with("-]") && take("-")) {
        const Characters last = take_member();
        if (!is_single(last) || last[0].last < member[0].first) refuse("a malformed range of characters");
        member[0].last = last[0].last;
      }
      characters.insert(characters.end(), member.begin(), member.end());
    }
    return is_negated ? complement_of(characters) : without(characters, {});
  }

  // Two escapes may be one character.
  uint32_t with_low_surrogate(uint32_t high) {
    const std::string_view before = rest_;
    if (high >= 0xD800 && high < 0xDC00 && take("\\u")) {
      const uint32_t low = take_number(16, 4).value_or(0);
      if (low >= 0xDC00 && low <= 0xDFFF) return 0x10000 + ((high - 0xD800) << 10) + (low - 0xDC00);
    }
    rest_ = before;
    return high;
  }

  Characters take_member() {
    static const std::map<uint32_t, Characters> kClasses{
        {'d', {{'0', '9'}}},
        {'w', {{'0', '9'}, {'A', 'Z'}, {'_', '_'}, {'a', 'z'}}},
        {'s',
         {{'\t', '\r'},
          {' ', ' '},
          {0xA0, 0xA0},
          {0x1680, 0x1680},
          {0x2000, 0x200A},
          {0x2028, 0x2029},
          {0x202F, 0x202F},
          {0x205F, 0x205F},
          {0x3000, 0x3000},
          {0xFEFF, 0xFEFF}}}};
    const bool is_escaped = take("\\");
    uint32_t character = take_character();
    if (!is_escaped || character > 0x7F || std::isalnum(static_cast<int>(character)) == 0)
      return {{character, character}};
    const char letter = static_cast<char>(character);
    if (const auto known = kClasses.find(std::tolower(letter)); known != kClasses.end())
      return known->first == character ? known->second : complement_of(known->second);
    if (const size_t place = std::string_view("tnvfr").find(letter); place != std::string_view::npos) {
      character = '\t' + place;
    } else if (const auto code =
                   letter == 'x' || letter == 'u' ? take_number(16, letter == 'x' ? 2 : 4) : std::nullopt) {
      character = with_low_surrogate(*code);
    } else {
      refuse(fmt::format("the escape `\\{}`, which is not supported", letter));
    }
    return {{character, character}};
  }

  std::string_view rest_;
  Pattern& pattern_;
  std::map<Characters, uint32_t> class_ids_;
};

}  // namespace

Pattern Pattern::parse(std::string_view expression) {
  Pattern pattern;
  PatternParser(expression, pattern).parse();
  return pattern;
}

uint32_t Pattern::add(uint32_t from, std::string_view expression) {
  return PatternParser(expression, *this).add_sequence(from, 0);
}

uint32_t Pattern::add_node() {
  if (nodes.size() == kMaxNodes) refuse("too many repetitions");
  nodes.emplace_back();
  return nodes.size() - 1;
}

bool Pattern::matches(std::string_view text, Sketch& work) const {
  // Those with such a limit take only ASCII.
  if (text.size() > longest) return false;
  // A node, and how many bytes are left.
  using Place = std::pair<uint32_t, size_t>;
  std::set<Place> seen;
  for (std::vector<Place> waiting{{kStart, text.size()}}; !waiting.empty();) {
    const auto [id, left] = waiting.back();
    waiting.pop_back();
    work.spend(8);
    if (!seen.emplace(id, left).second) continue;
    std::string_view rest = text.substr(text.size() - left);
    if (const std::optional<uint32_t> wanted = nodes[id].characters) {
      if (rest.empty()) continue;
      const uint32_t character = jinja::code_point_of(jinja::take_character(rest));
      if (!without({{character, character}}, classes[*wanted]).empty()) continue;
    }
    for (const uint32_t next : nodes[id].next) waiting.emplace_back(next, rest.size());
  }
  return seen.contains({kEnd, 0});
}

}  // namespace moehub
