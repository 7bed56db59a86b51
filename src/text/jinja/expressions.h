#pragma once

#include <optional>
#include <utility>

#include "text/jinja/program.h"

namespace moehub::jinja {

using Expression = std::function<Value(Scope& scope)>;

// Walks through lexemes, and compiles the expressions among them.
class ExpressionParser {
 public:
  explicit ExpressionParser(std::vector<Lexeme> lexemes) : lexemes_(std::move(lexemes)) {}

  Expression expression();
  // Stops before an `if`, which in a `for` tag would filter the items.
  Expression unconditional_expression() { return logical(true); }

  const Lexeme& next() const { return lexemes_[next_]; }
  bool at(std::string_view word, size_t ahead = 0) const;
  bool accept(std::string_view word);
  std::optional<std::string> accept(Lexeme::Kind kind);
  void expect(std::string_view word);
  std::string name();
  [[noreturn]] void reject_next() const;

  size_t position() const { return next_; }
  void move_to(size_t position) { next_ = position; }
  // Moves past the next `word`.
  void skip_past(std::string_view word);

  // Runs `parse` one level deeper, so that no file can overflow the stack.
  auto nested(auto parse) {
    if (depth_ == 64) unsupported("more than 64 levels of nesting");
    ++depth_;
    try {
      auto parsed = parse();
      --depth_;
      return parsed;
    } catch (const TemplateError&) {
      --depth_;
      throw;
    }
  }

 private:
  using Arguments = std::vector<std::pair<std::string, Expression>>;  // the name is empty if positional

  Expression logical(bool is_or);
  Expression negation();
  Expression binary(size_t level);
  Expression filtered();
  Expression postfixed();
  Expression subscript(const Expression& container);
  Expression primary();
  Expression known_primary();
  // From an opening bracket to just past the one that closes it. False if none does within the tag.
  bool skip_brackets();
  Expression call(const std::string& function);
  Arguments arguments_until(std::string_view closing);
  static std::vector<Value> evaluate(const Arguments& arguments, Scope& scope);

  std::vector<Lexeme> lexemes_;
  size_t next_ = 0;
  int depth_ = 0;
};

}  // namespace moehub::jinja
