#include "text/grammar/pattern.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <map>
#include <string>

#include <fmt/core.h>
#include <utf8proc.h>

#include "text/grammar/sketch.h"

namespace moehub {
namespace {

constexpr size_t kMaxExpressionBytes = 4096;
constexpr size_t kMaxNodes = 1 << 15;
constexpr int kMaxGroupDepth = 32;
constexpr uint32_t kNoLimit = UINT32_MAX;

[[noreturn]] void refuse(std::string_view what) { throw GrammarError(fmt::format("has {}", what)); }

class PatternParser {
 public:
  explicit PatternParser(std::string_view expression) : rest_(expression) {}

  Pattern parse() {
    if (rest_.size() > kMaxExpressionBytes) refuse(fmt::format("over {} bytes", kMaxExpressionBytes));
    do {
      const uint32_t first = take("^") ? Pattern::kStart : add_any_text(Pattern::kStart);
      const uint32_t last = add_sequence(first, 0);
      link(take("$") ? last : add_any_text(last), Pattern::kEnd);
    } while (take("|"));
    if (!rest_.empty()) refuse("a stray `)`, or text after `$`");
    return std::move(pattern_);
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

  void link(uint32_t from, uint32_t to) { pattern_.nodes[from].next.push_back(to); }

  uint32_t add_node(uint32_t from) {
    if (pattern_.nodes.size() == kMaxNodes) refuse("too many repetitions");
    link(from, pattern_.nodes.size());
    pattern_.nodes.emplace_back();
    return pattern_.nodes.size() - 1;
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

  uint32_t add_sequence(uint32_t from, int depth) {
    while (!rest_.empty() && rest_[0] != '|' && rest_[0] != ')' && rest_[0] != '$')
      from = add_repeated(from, depth);
    return from;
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
      character = *code;
    } else {
      refuse(fmt::format("the escape `\\{}`, which is not supported", letter));
    }
    return {{character, character}};
  }

  std::string_view rest_;
  Pattern pattern_;
  std::map<Characters, uint32_t> class_ids_;
};

std::map<std::string_view, std::string> format_expressions() {
  const std::string fourth = "(0[48]|[2468][048]|[13579][26])";
  const std::string date = fmt::format(
      R"(([1-9]\d\d\d-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31))"
      R"(|([1-9]\d{}|([2468][048]|[13579][26])00)-02-29))",
      fourth);
  const std::string time = R"(([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d{1,6})?(Z|[+-]([01]\d|2[0-3]):[0-5]\d))";
  const std::string label = "[a-zA-Z0-9](-?[a-zA-Z0-9]){0,19}";
  const std::string host = R"(([a-zA-Z0-9](-?[a-zA-Z0-9])*\.)+[a-zA-Z]{2,})";
  const std::string octet = R"((25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d))";
  const std::string hex = "[0-9a-fA-F]";
  std::string ipv6 = fmt::format("({0}{{1,4}}:){{7}}{0}{{1,4}}", hex);
  for (int before = 0; before < 7; ++before) {
    ipv6 += fmt::format("|{1}:({0}{{1,4}}(:{0}{{1,4}}){{0,{2}}})?", hex,
                        before == 0 ? ":" : fmt::format("({}{{1,4}}:){{{}}}", hex, before), 6 - before);
  }
  const std::string clock = R"(T(#H(#M(#S)?)?|#M(#S)?|#S))";
  std::string duration = fmt::format("P((#Y(#M(#D)?)?|#M(#D)?|#D)({0})?|{0}|#W)", clock);
  for (size_t place = 0; (place = duration.find('#')) != std::string::npos;)
    duration.replace(place, 1, R"(\d{1,5})");
  std::map<std::string_view, std::string> expressions{
      {"date", date},
      {"time", time},
      {"date-time", date + "T" + time},
      {"duration", duration},
      {"email", R"([\w+-]+(\.[\w+-]+)*@)" + host},
      {"hostname", fmt::format(R"(({0}\.){{0,4}}{0})", label)},
      {"ipv4", fmt::format(R"(({0}\.){{3}}{0})", octet)},
      {"ipv6", ipv6},
      {"uri", "[a-z]{2,16}://" + host +
                  R"((:[1-9]\d{0,3})?([/?]([\w.~!$&'()*+,;=:@/?-]|%[0-9A-F]{2})*)?(#[\w.~/-]*)?)"},
      {"uuid", fmt::format("{0}{{8}}(-{0}{{4}}){{3}}-{0}{{12}}", hex)}};
  for (auto& [format, expression] : expressions) expression = fmt::format("^({})$", expression);
  return expressions;
}

}  // namespace

Pattern Pattern::parse(std::string_view expression) { return PatternParser(expression).parse(); }

std::string_view expression_of_format(std::string_view format) {
  static const auto kExpressions = format_expressions();
  const auto found = kExpressions.find(format);
  return found == kExpressions.end() ? std::string_view() : found->second;
}

}  // namespace moehub
