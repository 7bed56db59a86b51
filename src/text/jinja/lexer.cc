#include "text/jinja/lexer.h"

#include <algorithm>

#include <fmt/core.h>
#include <boost/algorithm/string.hpp>

#include "text/jinja/values.h"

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
    std::string_view text = take(std::min({rest_.find("{{"), rest_.find("{%"), rest_.find("{#")}));
    if (rest_.size() > 2 && rest_[2] == '-') {
      text = without_spaces(text, false, true);
    } else if (!rest_.empty() && rest_[1] != '{') {
      const size_t line = text.rfind('\n') + 1;
      if ((line > 0 || at_line_start_) && without_spaces(text.substr(line), true, false).empty())
        text = text.substr(0, line);
    }
    if (!text.empty()) lexemes_.push_back({Kind::kText, std::string(text)});
    return !rest_.empty();
  }

  void read_tag() {
    const std::string opening(take(2));
    const std::string closing = opening == "{{" ? "}}" : opening.substr(1) + "}";
    accept("-");
    if (opening == "{#") {
      take(std::min(rest_.find("-#}"), rest_.find("#}")));
    } else {
      lexemes_.push_back({Kind::kWord, opening});
      for (skip_spaces(); !rest_.empty() && !rest_.starts_with(closing) && !rest_.starts_with("-" + closing);
           skip_spaces()) {
        lexemes_.push_back(next_lexeme());
      }
      lexemes_.push_back({Kind::kWord, closing});
    }
    const bool strips = accept("-");
    if (!accept(closing)) throw TemplateError(fmt::format("has a `{}` that is never closed", opening));
    if (strips) skip_spaces();
    at_line_start_ = opening != "{{" && accept("\n");
  }

  Lexeme next_lexeme() {
    if (rest_[0] == '\'' || rest_[0] == '"') return read_string();
    const auto in_name = [](unsigned char letter) { return std::isalnum(letter) || letter == '_'; };
    if (const size_t length = std::ranges::find_if_not(rest_, in_name) - rest_.begin(); length > 0) {
      const std::string word(take(length));
      return {boost::all(word, boost::is_digit()) && length < 10 ? Kind::kNumber : Kind::kWord, word};
    }
    if (static_cast<uint8_t>(rest_[0]) >= 0x80) unsupported("a name that is not ASCII");
    const bool compares = std::string_view("=!<>").find(rest_[0]) != std::string_view::npos;
    return {Kind::kWord, std::string(take(compares && rest_.substr(1).starts_with('=') ? 2 : 1))};
  }

  // One with an unknown escape is a word that the parser rejects.
  Lexeme read_string() {
    constexpr std::string_view kEscapes = "ntr\\'\"";
    constexpr std::string_view kMeanings = "\n\t\r\\'\"";
    const std::string_view quote = take(1);
    std::string text;
    std::string unknown_escape;
    while (!accept(quote)) {
      if (rest_.size() < 2) throw TemplateError("has a string that is never closed");
      if (!accept("\\")) {
        text += take(1);
        continue;
      }
      const std::string_view letter = take(1);
      if (const size_t escape = kEscapes.find(letter); escape != std::string_view::npos) {
        text += kMeanings[escape];
      } else {
        unknown_escape = fmt::format("\\{}", letter);
      }
    }
    return unknown_escape.empty() ? Lexeme{Kind::kString, text} : Lexeme{Kind::kWord, unknown_escape};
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
