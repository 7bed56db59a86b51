#include "text/jinja/lexer.h"

#include <algorithm>
#include <charconv>

#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/utf.hpp>

#include "text/jinja/strings.h"

namespace moehub::jinja {
namespace {

using Kind = Lexeme::Kind;

class Lexer {
 public:
  explicit Lexer(std::string_view source) : rest_(source) {}

  std::vector<Lexeme> run() {
    while (read_text()) read_tag();
    lexemes_.push_back({Kind::kEnd, "the end"});
    return std::move(lexemes_);
  }

 private:
  std::string_view take(size_t length) {
    const std::string_view taken = rest_.substr(0, length);
    rest_.remove_prefix(taken.size());
    return taken;
  }
  bool accept(std::string_view prefix) { return rest_.starts_with(prefix) && !take(prefix.size()).empty(); }
  void skip_spaces() { rest_ = without_spaces(rest_, true, false); }

  // False if no tag follows.
  bool read_text() {
    size_t tag = rest_.find('{');
    while (tag < rest_.size() && rest_.substr(tag + 1, 1).find_first_of("{%#") != 0)
      tag = rest_.find('{', tag + 1);
    std::string_view text = take(tag);
    if (rest_.size() > 2 && rest_[2] == '-') {
      text = without_spaces(text, false, true);
    } else if (!rest_.empty() && rest_[1] != '{' && !rest_.substr(2).starts_with('+')) {
      const size_t line = text.rfind('\n') + 1;
      if ((line > 0 || at_line_start_) && without_spaces(text.substr(line), true, false).empty())
        text = text.substr(0, line);
    }
    if (!text.empty()) lexemes_.push_back({Kind::kText, std::string(text)});
    return !rest_.empty();
  }

  void read_tag() {
    const std::string opening(take(2));
    const bool prints = opening == "{{";
    const std::string closing = prints ? "}}" : opening.substr(1) + "}";
    const auto at_closing = [&] {
      return rest_.starts_with(closing) || rest_.starts_with("-" + closing) ||
             (!prints && rest_.starts_with("+" + closing));
    };
    if (!accept("-")) accept("+");
    if (opening == "{#") {
      while (!rest_.empty() && !at_closing()) take(1);
    } else {
      lexemes_.push_back({Kind::kWord, opening});
      int open_braces = 0;
      for (skip_spaces(); !rest_.empty() && ((prints && open_braces > 0) || !at_closing()); skip_spaces()) {
        open_braces += static_cast<int>(rest_[0] == '{') - static_cast<int>(rest_[0] == '}');
        lexemes_.push_back(next_lexeme());
      }
      lexemes_.push_back({Kind::kWord, closing});
    }
    const bool strips = accept("-");
    const bool keeps_line = !strips && accept("+");
    if (!accept(closing)) throw TemplateError(fmt::format("has a `{}` that is never closed", opening));
    if (strips) skip_spaces();
    at_line_start_ = !prints && !keeps_line && accept("\n");
  }

  Lexeme next_lexeme() {
    if (rest_[0] == '\'' || rest_[0] == '"') return read_string();
    if (std::isdigit(static_cast<uint8_t>(rest_[0])) != 0) return read_number();
    const auto in_name = [](unsigned char letter) { return std::isalnum(letter) || letter == '_'; };
    if (const size_t length = std::ranges::find_if_not(rest_, in_name) - rest_.begin(); length > 0)
      return {Kind::kWord, std::string(take(length))};
    if (static_cast<uint8_t>(rest_[0]) >= 0x80) unsupported("a name that is not ASCII");
    for (const char* pair : {"==", "!=", "<=", ">=", "//", "**"}) {
      if (accept(pair)) return {Kind::kWord, pair};
    }
    return {Kind::kWord, std::string(take(1))};
  }

  Lexeme read_number() {
    const auto take_digits_after = [this](std::string_view prefix) {
      const size_t end = std::min(rest_.find_first_not_of("0123456789", prefix.size()), rest_.size());
      return rest_.starts_with(prefix) && end > prefix.size() ? take(end) : "";
    };
    std::string number(take_digits_after(""));
    // In `a.0.1` both are indexes.
    if (lexemes_.back().kind != Kind::kWord || lexemes_.back().text != ".") {
      for (const char* prefix : {".", "e", "E", "e-", "E-", "e+", "E+"}) number += take_digits_after(prefix);
    }
    return {Kind::kNumber, number};
  }

  // One with an escape that we lack is a word that the parser rejects.
  Lexeme read_string() {
    const std::string_view quote = take(1);
    std::string text;
    bool understood = true;
    while (!accept(quote)) {
      if (rest_.size() < 2) throw TemplateError("has a string that is never closed");
      if (accept("\\")) {
        understood &= read_escape(text);
      } else {
        text += take(1);
      }
    }
    return understood ? Lexeme{Kind::kString, text} : Lexeme{Kind::kWord, "\\"};
  }

  bool read_escape(std::string& text) {
    constexpr std::string_view kEscapes = "abfnrtv\\'\"";
    constexpr std::string_view kMeanings = "\a\b\f\n\r\t\v\\'\"";
    const char letter = take(1)[0];
    if (const size_t escape = kEscapes.find(letter); escape != std::string_view::npos) {
      text += kMeanings[escape];
    } else if (const size_t width = std::string_view("xuU").find(letter); width != std::string_view::npos) {
      const std::string_view digits = rest_.substr(0, 2 << width);
      uint32_t point = 0;
      if (digits.empty() || std::from_chars(digits.begin(), digits.end(), point, 16).ptr != digits.end() ||
          !boost::locale::utf::is_valid_codepoint(point)) {
        return false;
      }
      take(digits.size());
      boost::locale::utf::utf_traits<char>::encode(point, std::back_inserter(text));
    } else if (letter == 'N' || (letter >= '0' && letter <= '7') || static_cast<uint8_t>(letter) >= 0x80) {
      return false;
    } else if (letter != '\n') {
      text += {'\\', letter};
    }
    return true;
  }

  std::string_view rest_;
  bool at_line_start_ = true;
  std::vector<Lexeme> lexemes_;
};

}  // namespace

std::vector<Lexeme> lexemes_of(std::string source) {
  boost::replace_all(source, "\r\n", "\n");
  std::ranges::replace(source, '\r', '\n');
  if (source.ends_with('\n')) source.pop_back();
  return Lexer(source).run();
}

}  // namespace moehub::jinja
